package transport

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"
)

func getQueuedBytes(peer *Peer, lane Lane) int {
	queue := peer.connections[lane].Load().queue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.queuedBytes
}

func TestQueuesOfPausedPeersShareABudgetAndDelayNoOtherPeer(t *testing.T) {
	const pausedCount, requestBytes, budgetBytes = 4, 512 << 10, 4 << 20
	request, lane := &testMessage{Data: make([]byte, requestBytes)}, echoMethod.info.lane
	for name, sendRequest := range map[string]func(context.Context, *Peer) error{
		"abandoned calls":  func(ctx context.Context, peer *Peer) error { return callEcho(ctx, peer, request.Data) },
		"one-way requests": func(_ context.Context, peer *Peer) error { return echoMethod.Send(peer, request) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				pool := f.newPool(t, PoolConfig{MemoryBytes: budgetBytes * queueMemoryDivisor})
				var paused *Peer
				queuedBytes := 0
				for index := range pausedCount {
					address := fmt.Sprintf("paused%d:1", index)
					serveHTTP(t, f.listen(t, address), f.server, nil)
					paused = pool.GetPeer(Target{Address: address})
					requireNoError(t, callEcho(t.Context(), paused, nil))
					f.network.SetBlocked(clientAddress, address, true)
					for range 40 {
						ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
						_ = sendRequest(ctx, paused)
						cancel()
					}
					queuedBytes += getQueuedBytes(paused, lane)
				}
				if maxBytes := budgetBytes + pausedCount*(overBudgetOneWayBytes+requestBytes); queuedBytes <= budgetBytes || queuedBytes > maxBytes {
					t.Errorf("queuedBytes is %d, expected above %d and at most %d", queuedBytes, budgetBytes, maxBytes)
				}

				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				startCalls := func(callers *sync.WaitGroup, peer *Peer) {
					for range 20 {
						callers.Go(func() {
							if err := callEcho(ctx, peer, request.Data); err != nil {
								t.Error(err)
							}
						})
					}
				}
				var pausedCallers, healthyCallers sync.WaitGroup
				startCalls(&pausedCallers, paused)
				startCalls(&healthyCallers, pool.GetPeer(Target{Address: serverAddress}))
				healthyCallers.Wait()
				f.network.SetBlocked(clientAddress, paused.target.Address, false)
				pausedCallers.Wait()

				time.Sleep(2 * closeTickCount * tickInterval)
				if chargedBytes := pool.queueBudgets[lane].queuedBytes.Load(); chargedBytes != 0 {
					t.Errorf("chargedBytes is %d after the silent connections have closed, expected 0", chargedBytes)
				}
			})
		})
	}
}

func TestCallThatWaitsToBeQueuedDetectsASilentPeer(t *testing.T) {
	for _, memoryBytes := range []int64{0, queueMemoryDivisor} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			// Without a shared budget, only a large request waits.
			large, waiting := &testMessage{Data: make([]byte, bulkRequestBudgetBytes)}, &testMessage{}
			if memoryBytes == 0 {
				waiting = large
			}
			bulkEchoMethod.Handle(f.server, handleEcho)
			peer := f.newPool(t, PoolConfig{MemoryBytes: memoryBytes}).GetPeer(Target{Address: serverAddress})
			_, err := bulkEchoMethod.Call(t.Context(), peer, &testMessage{})
			requireNoError(t, err)
			connection := peer.connections[LaneBulk].Load()
			f.setPartitioned(true)
			callWithTimeout := func(request *testMessage, timeout time.Duration) {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, _ = bulkEchoMethod.Call(ctx, peer, request)
			}
			callWithTimeout(large, time.Millisecond)
			// The last pong arrives after the abandoned call, while the next one waits.
			time.AfterFunc(time.Millisecond, connection.recordReceive)
			if callWithTimeout(waiting, 2*unhealthyTickCount*tickInterval); peer.IsHealthy() {
				t.Errorf("the silent peer is healthy with memoryBytes %d, expected unhealthy", memoryBytes)
			}
		})
	}
}

func TestOneWayAllowanceShrinksFarAboveTheSharedBudget(t *testing.T) {
	const pausedCount, requestBytes, budgetBytes = 40, 64 << 10, 2 << 20
	runWithFixture(t, func(t *testing.T, f *fixture) {
		pool, request := f.newPool(t, PoolConfig{MemoryBytes: budgetBytes * queueMemoryDivisor}), &testMessage{Data: make([]byte, requestBytes)}
		for index := range pausedCount {
			address := fmt.Sprintf("paused%d:1", index)
			serveHTTP(t, f.listen(t, address), f.server, nil)
			paused := pool.GetPeer(Target{Address: address})
			requireNoError(t, callEcho(t.Context(), paused, nil))
			f.network.SetBlocked(clientAddress, address, true)
			for range 100 {
				_ = echoMethod.Send(paused, request)
			}
		}
		const maxBytes = oneWayBudgetFactor*budgetBytes + pausedCount*(overBudgetCallBytes+requestBytes)
		if queuedBytes := pool.queueBudgets[echoMethod.info.lane].queuedBytes.Load(); queuedBytes > maxBytes {
			t.Errorf("queuedBytes is %d, expected at most %d", queuedBytes, maxBytes)
		}
		healthy := pool.GetPeer(Target{Address: serverAddress})
		for range 20 {
			requireNoError(t, echoMethod.Send(healthy, &testMessage{Data: make([]byte, overBudgetOneWayBytes)}))
			requireNoError(t, callEcho(t.Context(), healthy, nil))
		}
	})
}
