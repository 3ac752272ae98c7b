package transport

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

func TestPeerBudgetRefusesOnlyTheExcess(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.server.SetPeerMemory(0)
		customMethod.Handle(f.server, blockUntilCanceled)
		large := make([]byte, minPeerBudgetBytes+1)
		ctx, cancel := context.WithCancel(t.Context())
		blocked := startCustomCall(ctx, f.peer, &testMessage{Data: large})
		time.Sleep(time.Second)
		large = large[:minPeerBudgetBytes/2]
		requireError(t, callEcho(t.Context(), f.peer, large), errcode.Overloaded, ErrNotSent)
		requireNoError(t, callEcho(t.Context(), f.peer, large[:1<<20]))
		cancel()
		requireError(t, <-blocked, errcode.Unavailable, ErrNoReply, context.Canceled)
		time.Sleep(time.Second)
		requireNoError(t, callEcho(t.Context(), f.peer, large))
	})
}

func TestChargedPeerRequestsKeepTheirOrderAndReleaseTheBudget(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const requestCount = 20
		f.server.SetPeerMemory(0)
		budget, data := f.server.peerBudgets[LaneRead], make([]byte, 2*maxUnchargedPeerBytes)
		f.server.SetResponseAdmission(func(ctx context.Context, _ string) AdmittedCall { return &peerCall{Context: ctx, budget: budget} })
		echoMethod.WithResponseAdmission().Handle(f.server, handleEcho)
		var receivedCount uint64
		customMethod.HandleInOrder(f.server, func(request *testMessage) {
			if request.Snapshot == receivedCount {
				receivedCount++
			}
		})
		for index := range requestCount {
			requireNoError(t, customMethod.Send(f.peer, &testMessage{Snapshot: uint64(index), Data: data[:index%2*len(data)]}))
		}
		requireNoError(t, callEcho(t.Context(), f.peer, data))
		synctest.Wait()
		if heldBytes := budget.GetUsage().HeldCost; receivedCount != requestCount || heldBytes != 0 {
			t.Errorf("%d requests arrived in order and %d bytes are held, expected %d and 0", receivedCount, heldBytes, requestCount)
		}
	})
}
