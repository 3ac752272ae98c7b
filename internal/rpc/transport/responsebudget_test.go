package transport

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"
)

func TestUnwrittenPeerResponsesStayWithinTheirBudget(t *testing.T) {
	const callCount, responseBytes = 48, 1 << 20
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.server.SetPeerMemory(0)
		var mutex sync.Mutex
		var responses []weak.Pointer[testMessage]
		started := make(chan struct{})
		bulkEchoMethod.Handle(f.server, func(_ context.Context, request *testMessage) (*testMessage, error) {
			<-started
			response := &testMessage{Snapshot: request.Snapshot, Data: make([]byte, responseBytes+request.Snapshot<<10)}
			mutex.Lock()
			defer mutex.Unlock()
			responses = append(responses, weak.Make(response))
			return response, nil
		})
		canceledContext, cancel := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		for index := range uint64(callCount) {
			callers.Go(func() {
				request := &testMessage{Snapshot: index}
				if index%4 == 0 {
					_, _ = bulkEchoMethod.Call(canceledContext, f.peer, request)
				} else if response, err := bulkEchoMethod.Call(t.Context(), f.peer, request); response.GetSnapshot() != index {
					t.Errorf("call %d returned the response of call %d, and error %v", index, response.GetSnapshot(), err)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		f.network.SetBlocked(serverAddress, clientAddress, true)
		close(started)
		synctest.Wait()
		runtime.GC()
		retainedCount := 0
		for _, response := range responses {
			if response.Value() != nil {
				retainedCount++
			}
		}
		if maxCount := minPeerBudgetBytes / connectionBudgetDivisor / responseBytes; retainedCount > maxCount {
			t.Errorf("the server retains %d responses for a peer that does not read, expected at most %d", retainedCount, maxCount)
		}

		otherPeer := f.newPool(t, PoolConfig{Dial: f.network.NewDialer("other:1")}).GetPeer(Target{Address: serverAddress})
		_, err := bulkEchoMethod.Call(t.Context(), otherPeer, &testMessage{})
		requireNoError(t, err)

		cancel()
		f.network.SetBlocked(serverAddress, clientAddress, false)
		callers.Wait()
		time.Sleep(time.Second)
		if budget := f.server.responseBudgets[LaneBulk]; !budget.TryAcquire(budget.capacity) {
			t.Error("the finished calls still hold a part of the budget")
		}
	})
}

func TestReserveResponseBoundsTheConcurrentAllocations(t *testing.T) {
	const callCount, responseBytes = 10, 4 << 20
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.server.SetPeerMemory(0)
		var reservedCount atomic.Int32
		resumed := make(chan struct{})
		bulkEchoMethod.AsLongPoll().Handle(f.server, func(ctx context.Context, request *testMessage) (*testMessage, error) {
			if err := ReserveResponse(ctx, responseBytes); err != nil {
				return nil, err
			}
			reservedCount.Add(1)
			<-resumed
			return request, nil
		})
		var callers sync.WaitGroup
		for range callCount {
			callers.Go(func() {
				if _, err := bulkEchoMethod.Call(t.Context(), f.peer, &testMessage{}); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(time.Second)
		if expected := int32(minPeerBudgetBytes / connectionBudgetDivisor / responseBytes); reservedCount.Load() != expected {
			t.Errorf("%d handlers hold a reservation, expected %d", reservedCount.Load(), expected)
		}
		close(resumed)
		callers.Wait()
	})
}

func TestPausedPeersAreDisconnectedOnlyIfOthersWaitForTheBudget(t *testing.T) {
	for _, pausedCount := range []int{1, 2 * connectionBudgetDivisor} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.server.SetPeerMemory(0)
			response := &testMessage{Data: make([]byte, minPeerBudgetBytes/connectionBudgetDivisor)}
			bulkEchoMethod.Handle(f.server, func(context.Context, *testMessage) (*testMessage, error) { return response, nil })
			var callers sync.WaitGroup
			defer callers.Wait()
			started := make(chan struct{})
			pausedMethod := NewMethod[testMessage, testMessage]("test.Paused", LaneBulk)
			pausedMethod.Handle(f.server, func(context.Context, *testMessage) (*testMessage, error) {
				<-started
				return response, nil
			})
			for range pausedCount {
				peer := f.newPool(t, PoolConfig{Dial: f.network.NewDialer("paused:1")}).GetPeer(Target{Address: serverAddress})
				callers.Go(func() { _, _ = pausedMethod.Call(t.Context(), peer, &testMessage{}) })
			}
			time.Sleep(100 * time.Millisecond)
			f.network.SetBlocked(serverAddress, "paused:1", true)
			f.network.SetBlocked("paused:1", serverAddress, true)
			close(started)
			synctest.Wait()

			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err := bulkEchoMethod.Call(ctx, f.peer, &testMessage{})
			requireNoError(t, err)
			<-ctx.Done()
			if budget := f.server.responseBudgets[LaneBulk]; pausedCount == 1 && budget.TryAcquire(budget.capacity) {
				t.Error("the paused peer was disconnected although no call waited")
			}
		})
	}
}
