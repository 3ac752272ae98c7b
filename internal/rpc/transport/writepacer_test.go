package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

type writeCountingSocket struct {
	net.Conn
	writeCount *atomic.Int64
}

func (s writeCountingSocket) Write(data []byte) (int, error) {
	s.writeCount.Add(1)
	return s.Conn.Write(data)
}

func TestDeferrableRequestsShareWritesAndDelayNoOther(t *testing.T) {
	const callCount, callInterval, handlerDuration = 2000, 700 * time.Microsecond, maxMedianDuration
	runWithFixture(t, func(t *testing.T, f *fixture) {
		customMethod.Handle(f.server, func(_ context.Context, request *testMessage) (*testMessage, error) {
			time.Sleep(handlerDuration)
			return request, nil
		})
		var writeCount atomic.Int64
		peer := f.newPool(t, PoolConfig{Path: ClientPath, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			socket, err := f.network.NewDialer(clientAddress)(ctx, address)
			return writeCountingSocket{socket, &writeCount}, err
		}}).GetPeer(Target{Address: serverAddress})
		requireNoError(t, callEcho(t.Context(), peer, nil))
		startTime := time.Now()
		requireNoError(t, callEcho(t.Context(), peer, nil))
		pacedDuration := time.Since(startTime) + handlerDuration + 2*maxMedianDuration/pacingDivisor

		var calls sync.WaitGroup
		for index := range 2 * callCount {
			if index == callCount {
				writeCount.Store(0)
			}
			method, maxDuration := customMethod.AsDeferrable(), pacedDuration+maxMedianDuration/deferralDivisor
			if index%50 == 0 {
				method, maxDuration = customMethod, pacedDuration
			}
			calls.Go(func() {
				startTime := time.Now()
				if _, err := method.Call(t.Context(), peer, &testMessage{}); err != nil || time.Since(startTime) > maxDuration {
					t.Errorf("call %d took %v, expected at most %v; error: %v", index, time.Since(startTime), maxDuration, err)
				}
			})
			time.Sleep(callInterval)
		}
		calls.Wait()
		if writeCount.Load() > callCount/4 {
			t.Errorf("%d calls took %d writes, expected at most %d", callCount, writeCount.Load(), callCount/4)
		}
	})
}

func TestOnlyDenseStreamsOfSlowCallsArePaced(t *testing.T) {
	const callCount = 1000
	for name, test := range map[string]struct {
		handlerDuration, callInterval, maxDelay time.Duration
		maxWriteCount                           int64
		path                                    string
	}{
		"dense and slow":               {10 * time.Millisecond, 50 * time.Microsecond, 2 * maxMedianDuration / pacingDivisor, callCount / 8, ClientPath},
		"dense and slow between nodes": {10 * time.Millisecond, 500 * time.Microsecond, maxMedianDuration/peerPacingDivisor + maxMedianDuration/pacingDivisor, callCount / 8, PeerPath},
		"dense and fast":               {time.Millisecond, 50 * time.Microsecond, 0, callCount, ClientPath},
		"sparse and slow":              {10 * time.Millisecond, 2 * time.Millisecond, 0, callCount, ClientPath},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			customMethod.Handle(f.server, func(_ context.Context, request *testMessage) (*testMessage, error) {
				time.Sleep(test.handlerDuration)
				return request, nil
			})
			var writeCount atomic.Int64
			peer := f.newPool(t, PoolConfig{Path: test.path, Dial: func(ctx context.Context, address string) (net.Conn, error) {
				socket, err := f.network.NewDialer(clientAddress)(ctx, address)
				return writeCountingSocket{socket, &writeCount}, err
			}}).GetPeer(Target{Address: serverAddress})
			requireNoError(t, callEcho(t.Context(), peer, nil))
			startTime := time.Now()
			requireNoError(t, callEcho(t.Context(), peer, nil))
			maxDuration := time.Since(startTime) + test.handlerDuration + test.maxDelay

			var calls sync.WaitGroup
			for index := range 2 * callCount {
				if index == callCount {
					writeCount.Store(0)
				}
				calls.Go(func() {
					startTime := time.Now()
					if _, err := customMethod.Call(t.Context(), peer, &testMessage{}); err != nil || time.Since(startTime) > maxDuration {
						t.Errorf("%s: call %d took %v, expected at most %v; error: %v", name, index, time.Since(startTime), maxDuration, err)
					}
				})
				time.Sleep(test.callInterval)
			}
			calls.Wait()
			if writeCount.Load() > test.maxWriteCount {
				t.Errorf("%s: %d calls took %d writes, expected at most %d", name, callCount, writeCount.Load(), test.maxWriteCount)
			}
		})
	}
}
