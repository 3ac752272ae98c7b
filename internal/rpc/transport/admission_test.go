package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

const maxAdmittedBytes = 4 << 20

// countedCall counts the calls that have not been released.
type countedCall struct {
	context.Context
	count *atomic.Int64
}

func (countedCall) AdmitDecoding([]byte) error { return nil }
func (countedCall) GetOwner() string           { return "" }
func (countedCall) AdmitResponse(int) error    { return nil }
func (c countedCall) Release()                 { c.count.Add(-1) }

// limitRequests returns a function that checks the number of admitted calls.
func (f *fixture) limitRequests(t *testing.T) (expectAdmittedCount func(int64)) {
	var count atomic.Int64
	f.server.SetAdmission(func(ctx context.Context, _ string, payloadBytes int) (AdmittedCall, error) {
		if payloadBytes > maxAdmittedBytes {
			return nil, errcode.New(errcode.Overloaded, "no room")
		}
		count.Add(1)
		return countedCall{ctx, &count}, nil
	})
	return func(expected int64) {
		t.Helper()
		time.Sleep(time.Second)
		if synctest.Wait(); count.Load() != expected {
			t.Fatalf("%d calls are admitted, expected %d", count.Load(), expected)
		}
	}
}

// sendEchoRequest writes all but the last omittedBytes of a request of 3 MiB.
func (f *fixture) sendEchoRequest(t *testing.T, omittedBytes int) net.Conn {
	socket, _, err := f.pool.dialAndUpgrade(t.Context(), f.peer, LaneRead)
	requireNoError(t, err)
	t.Cleanup(func() { closeSocket(socket) })
	payload, err := (&testMessage{Data: make([]byte, 3<<20)}).MarshalVT()
	requireNoError(t, err)
	request := buildFrame(frameHeader{kind: kindRequest, callID: 1, methodID: echoMethod.info.id}, payload)
	_, err = socket.Write(request[:len(request)-omittedBytes])
	requireNoError(t, err)
	return socket
}

func TestRefusedRequestIsDiscardedAndKeepsTheConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		expectAdmittedCount := f.limitRequests(t)
		requireError(t, callEcho(t.Context(), f.peer, make([]byte, maxAdmittedBytes+1)), errcode.Overloaded, ErrNotSent)
		requireNoError(t, callEcho(t.Context(), f.peer, make([]byte, maxAdmittedBytes/2)))
		if f.dialCount.Load() != 1 {
			t.Errorf("the pool dialed %d times, expected once", f.dialCount.Load())
		}
		expectAdmittedCount(0)
	})
}

func TestIncompleteRequestLosesItsAdmission(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		expectAdmittedCount := f.limitRequests(t)
		socket := f.sendEchoRequest(t, 1000)
		expectAdmittedCount(1)
		for range GetBodyTimeout(3<<20) / time.Second {
			time.Sleep(time.Second)
			_, _ = socket.Write([]byte{0})
		}
		expectAdmittedCount(0)
	})
}

func TestCallKeepsItsAdmissionUntilItsResponseIsWritten(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		expectAdmittedCount := f.limitRequests(t)
		reading, closing := f.sendEchoRequest(t, 0), f.sendEchoRequest(t, 0)
		expectAdmittedCount(2)
		_, err := io.CopyN(io.Discard, reading, 3<<20)
		requireNoError(t, err)
		expectAdmittedCount(1)
		closeSocket(closing)
		expectAdmittedCount(0)
	})
}

func TestOneWayRequestIsAdmittedAndKeepsTheConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		expectAdmittedCount := f.limitRequests(t)
		finished := make(chan struct{})
		customMethod.Handle(f.server, func(ctx context.Context, request *testMessage) (*testMessage, error) {
			select {
			case <-finished:
			case <-ctx.Done():
			}
			return request, nil
		})
		requireNoError(t, customMethod.Send(f.peer, &testMessage{Data: make([]byte, maxAdmittedBytes+1)}))
		expectAdmittedCount(0)
		requireNoError(t, customMethod.Send(f.peer, &testMessage{Snapshot: 1}))
		expectAdmittedCount(1)
		close(finished)
		expectAdmittedCount(0)
		if f.dialCount.Load() != 1 {
			t.Errorf("the pool dialed %d times, expected once", f.dialCount.Load())
		}
	})
}
