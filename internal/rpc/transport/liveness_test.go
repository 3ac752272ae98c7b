package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

func requireHealthAfter(t *testing.T, peer *Peer, delay time.Duration, expected bool) {
	t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	if actual := peer.IsHealthy(); actual != expected {
		t.Fatalf("IsHealthy() = %t after %v, expected %t", actual, delay, expected)
	}
}

func countServerConnections(server *Server) int {
	synctest.Wait()
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return len(server.connections)
}

func TestSilentPeerIsDetectedAndRecoversWithoutCalls(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		customMethod.Handle(f.server, blockUntilCanceled)
		result := startCustomCall(t.Context(), f.peer, nil)
		requireHealthAfter(t, f.peer, 2*serverReadTimeout, true)

		f.setPartitioned(true)
		requireHealthAfter(t, f.peer, 1250*time.Millisecond, false)
		f.setPartitioned(false)
		requireHealthAfter(t, f.peer, 0, true)

		f.setPartitioned(true)
		startTime := time.Now()
		requireError(t, <-result, errcode.Unavailable, ErrNoReply)
		if elapsed := time.Since(startTime); elapsed < 2500*time.Millisecond || elapsed > 3250*time.Millisecond {
			t.Fatalf("the call failed after %v, expected about 3s", elapsed)
		}
		for range 3000 {
			requireHealthAfter(t, f.peer, 100*time.Millisecond, false)
		}
		requireError(t, callEcho(t.Context(), f.peer, nil), errcode.Unavailable, ErrNotSent)
		f.setPartitioned(false)
		requireHealthAfter(t, f.peer, 0, true)
		requireNoError(t, callEcho(t.Context(), f.peer, nil))
	})
}

func TestSendDetectsASilentPeerAndProbingEnds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 100 {
			requireNoError(t, echoMethod.Send(f.peer, nil))
			requireHealthAfter(t, f.peer, 100*time.Millisecond, true)
		}
		requireHealthAfter(t, f.peer, 10*time.Second, true)
		f.network.SetBlocked(clientAddress, serverAddress, true)
		requireNoError(t, echoMethod.Send(f.peer, nil))
		requireHealthAfter(t, f.peer, time.Second, false)

		time.Sleep(2 * idleTimeout)
		dialCount := f.dialCount.Load()
		time.Sleep(time.Hour)
		if extraCount := f.dialCount.Load() - dialCount; extraCount != 0 {
			t.Fatalf("dialed an unused peer %d more times", extraCount)
		}
	})
}

func TestSendWithReceiverTimeoutNeedsFewPongsAndDetectsASilentPeer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const sendInterval, duration = 50 * time.Millisecond, 20 * time.Second
		method := echoMethod.WithReceiverTimeout()
		method.HandleInOrder(f.server, func(*testMessage) {})
		sendFor := func(duration time.Duration) {
			for range duration / sendInterval {
				requireNoError(t, method.Send(f.peer, nil))
				time.Sleep(sendInterval)
			}
		}
		countPongs := func() (count uint64) {
			for _, traffic := range GetTraffic().Messages {
				if traffic.Method == "transport.Ping" && traffic.Kind == "reply" {
					count += traffic.MessageCount
				}
			}
			return count
		}
		initialCount := countPongs()
		sendFor(duration)
		if count, maxCount := countPongs()-initialCount, uint64(1+duration/uncheckedSendDuration); count == 0 || count > maxCount || !f.peer.IsHealthy() {
			t.Fatalf("got %d pongs and IsHealthy = %t, expected 1 to %d and true", count, f.peer.IsHealthy(), maxCount)
		}
		f.setPartitioned(true)
		if sendFor(uncheckedSendDuration + (unhealthyTickCount+1)*tickInterval); f.peer.IsHealthy() {
			t.Fatal("the partitioned peer is still healthy")
		}
	})
}

func TestCanceledCallStillDetectsASilentPeer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, callEcho(t.Context(), f.peer, nil))
		f.setPartitioned(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		requireError(t, callEcho(ctx, f.peer, nil), errcode.Unavailable, ErrNoReply, context.DeadlineExceeded)
		requireHealthAfter(t, f.peer, 1250*time.Millisecond, false)
	})
}

// throttledConnection transfers 10 KiB/s in each direction.
type throttledConnection struct{ net.Conn }

func (c throttledConnection) Read(destination []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return c.Conn.Read(destination[:min(len(destination), 1<<10)])
}

func (c throttledConnection) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		time.Sleep(100 * time.Millisecond)
		var length int
		length, err = c.Conn.Write(data[writtenBytes:min(len(data), writtenBytes+1<<10)])
		writtenBytes += length
	}
	return writtenBytes, err
}

func (f *fixture) newThrottledPeer(t *testing.T) *Peer {
	return f.newPool(t, PoolConfig{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := f.network.NewDialer(clientAddress)(ctx, address)
		return throttledConnection{socket}, err
	}}).GetPeer(f.peer.GetTarget())
}

func TestSlowTransferIsNotSilence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		peer := f.newThrottledPeer(t)
		customMethod.Handle(f.server, handleEcho)
		result := startCustomCall(t.Context(), peer, &testMessage{Data: make([]byte, 200<<10)})
		for len(result) == 0 {
			requireHealthAfter(t, peer, 100*time.Millisecond, true)
		}
		requireNoError(t, <-result)
	})
}

func TestDialBackoffFailsFastAndSeesARestart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.stopServer()
		for range 2000 {
			time.Sleep(time.Millisecond)
			requireError(t, callEcho(t.Context(), f.peer, nil), errcode.Unavailable, ErrNotSent)
			requireHealthAfter(t, f.peer, 0, false)
		}
		if count := f.dialCount.Load(); count > 15 {
			t.Fatalf("dialed %d times in 2s, expected at most 15", count)
		}
		f.startServer(t)
		requireHealthAfter(t, f.peer, maxDialBackoff, true)
		requireNoError(t, callEcho(t.Context(), f.peer, nil))
	})
}

func TestIdleConnectionIsQuietThenCloses(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, callEcho(t.Context(), f.peer, nil))
		f.network.SetTap(func(from, _ string, _ uint64, data []byte) {
			t.Errorf("%s wrote %d bytes while idle", from, len(data))
		})
		time.Sleep(idleTimeout + time.Second)
		if count := countServerConnections(f.server); count != 0 {
			t.Fatalf("%d connections are open, expected 0", count)
		}
		f.network.SetTap(nil)
		requireNoError(t, callEcho(t.Context(), f.peer, nil))
	})
}

func TestServerDropsAnUnreachableCaller(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, callEcho(t.Context(), f.peer, nil))
		f.setPartitioned(true)
		time.Sleep(serverReadTimeout)
		if count := countServerConnections(f.server); count != 0 {
			t.Fatalf("%d connections are open, expected 0", count)
		}
	})
}

func TestPingBehindSendsWithReceiverTimeoutKeepsThePeerHealthy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const sendInterval, sendCount = 100 * time.Millisecond, 60
		method, request := echoMethod.WithReceiverTimeout(), &testMessage{Data: make([]byte, burstReadBufferBytes)}
		method.HandleInOrder(f.server, func(*testMessage) { time.Sleep(2 * sendInterval) })
		for index := range sendCount {
			requireNoError(t, method.Send(f.peer, request))
			if time.Sleep(sendInterval); !f.peer.IsHealthy() {
				t.Fatalf("IsHealthy is false after %d sends to a peer that is reading, expected true", index+1)
			}
		}
	})
}
