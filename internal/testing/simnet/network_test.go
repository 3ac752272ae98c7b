package simnet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func requireErrorIs(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("got error %v, expected %v", actual, expected)
	}
}

// runWithConnection runs test with a connection from address "a" to address "b".
func runWithConnection(t *testing.T, test func(t *testing.T, network *Network, dialed, accepted net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		network := New(1)
		listener, err := network.Listen("b")
		requireErrorIs(t, err, nil)
		dialed, err := network.NewDialer("a")(t.Context(), "b")
		requireErrorIs(t, err, nil)
		accepted, err := listener.Accept()
		requireErrorIs(t, err, nil)
		test(t, network, dialed, accepted)
	})
}

func TestJitterDelaysBytesWithoutReordering(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, dialed, accepted net.Conn) {
		network.SetDelay(time.Second, time.Second)
		var sent, tapped []byte
		network.SetTap(func(_, _ string, _ uint64, data []byte) { tapped = append(tapped, data...) })
		startTime := time.Now()
		for value := range byte(200) {
			sent = append(sent, value)
			_, err := dialed.Write([]byte{value})
			requireErrorIs(t, err, nil)
		}
		requireErrorIs(t, dialed.Close(), nil)
		received, err := io.ReadAll(accepted)
		requireErrorIs(t, err, nil)
		if !bytes.Equal(received, sent) || !bytes.Equal(tapped, sent) {
			t.Fatalf("received %v and tapped %v, expected %v", received, tapped, sent)
		}
		if elapsed := time.Since(startTime); elapsed <= time.Second || elapsed > 2*time.Second {
			t.Fatalf("delivery took %v, expected 1s to 2s", elapsed)
		}
		_, err = accepted.Write(sent)
		requireErrorIs(t, err, syscall.EPIPE)
	})
}

func TestBlockedDirectionHoldsBytesCloseAndDials(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, dialed, accepted net.Conn) {
		network.SetBlocked("a", "b", true)
		_, err := accepted.Write([]byte{1})
		requireErrorIs(t, err, nil)
		_, err = dialed.Read(make([]byte, 1))
		requireErrorIs(t, err, nil)

		requireErrorIs(t, dialed.SetDeadline(time.Now().Add(time.Second)), nil)
		writtenBytes, err := dialed.Write(make([]byte, 2*bufferBytes))
		requireErrorIs(t, err, os.ErrDeadlineExceeded)
		requireErrorIs(t, dialed.Close(), nil)
		requireErrorIs(t, accepted.SetDeadline(time.Now().Add(time.Second)), nil)
		_, err = accepted.Read(make([]byte, 1))
		requireErrorIs(t, err, os.ErrDeadlineExceeded)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = network.NewDialer("a")(ctx, "b")
		requireErrorIs(t, err, context.DeadlineExceeded)

		requireErrorIs(t, accepted.SetDeadline(time.Time{}), nil)
		time.AfterFunc(time.Second, func() { network.SetBlocked("a", "b", false) })
		received, err := io.ReadAll(accepted)
		if err != nil || len(received) != bufferBytes || writtenBytes != bufferBytes {
			t.Fatalf("wrote %d and received %d bytes with error %v, expected %d", writtenBytes, len(received), err, bufferBytes)
		}
	})
}

func TestResetInterruptsBothEnds(t *testing.T) {
	runWithConnection(t, func(t *testing.T, network *Network, dialed, accepted net.Conn) {
		time.AfterFunc(time.Second, func() { network.ResetConnections("b") })
		_, err := dialed.Write(make([]byte, 2*bufferBytes))
		requireErrorIs(t, err, syscall.ECONNRESET)
		_, err = accepted.Read(make([]byte, 1))
		requireErrorIs(t, err, syscall.ECONNRESET)
	})
}

func TestListenerOwnsItsAddressUntilClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := New(1)
		listener, err := network.Listen("b")
		requireErrorIs(t, err, nil)
		_, err = network.Listen("b")
		requireErrorIs(t, err, syscall.EADDRINUSE)
		time.AfterFunc(time.Second, func() { _ = listener.Close() })
		_, err = listener.Accept()
		requireErrorIs(t, err, net.ErrClosed)
		_, err = network.NewDialer("a")(t.Context(), "b")
		requireErrorIs(t, err, syscall.ECONNREFUSED)
		_, err = network.Listen("b")
		requireErrorIs(t, err, nil)
	})
}
