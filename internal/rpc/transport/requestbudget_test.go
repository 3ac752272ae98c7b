package transport

import (
	"context"
	"sync"
	"testing"
	"time"
)

func TestBulkRequestsWaitUnencodedForAPausedPeer(t *testing.T) {
	const callCount, requestBytes = 40, 1 << 20
	runWithFixture(t, func(t *testing.T, f *fixture) {
		bulkEchoMethod.Handle(f.server, func(context.Context, *testMessage) (*testMessage, error) { return &testMessage{}, nil })
		peer := f.newPool(t, PoolConfig{Path: PeerPath, Dial: f.network.NewDialer("other:1")}).GetPeer(Target{Address: serverAddress})
		_, err := bulkEchoMethod.Call(t.Context(), peer, &testMessage{})
		requireNoError(t, err)
		connection := peer.connections[LaneBulk].Load()
		f.network.SetBlocked("other:1", serverAddress, true)
		canceledContext, cancel := context.WithCancel(t.Context())
		request := &testMessage{Data: make([]byte, requestBytes)}
		var callers sync.WaitGroup
		for index := range callCount {
			callers.Go(func() {
				if index%4 == 0 {
					_, _ = bulkEchoMethod.Call(canceledContext, peer, request)
				} else if _, err := bulkEchoMethod.Call(t.Context(), peer, request); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(500 * time.Millisecond)
		connection.queue.mutex.Lock()
		queuedBytes := connection.queue.queuedBytes
		connection.queue.mutex.Unlock()
		if queuedBytes > bulkRequestBudgetBytes {
			t.Errorf("queuedBytes is %d, expected at most %d", queuedBytes, bulkRequestBudgetBytes)
		}
		cancel()
		f.network.SetBlocked("other:1", serverAddress, false)
		callers.Wait()
		// This request needs the whole budget.
		_, err = bulkEchoMethod.Call(t.Context(), peer, &testMessage{Data: make([]byte, 2*bulkRequestBudgetBytes)})
		requireNoError(t, err)
	})
}
