package gateway_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestBurstAtOneShardDelaysNoOtherTenant(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		const burstCount, thinkTime = 900, 40 * time.Millisecond
		f.openConnections()
		runTransaction := func(folder string) {
			f.requireOneAttempt(f.transactInFolder(folder, thinkTime, func(tx *quire.Tx) { tx.Put(folder+"manifest", nil) }))
		}
		var clients sync.WaitGroup
		defer clients.Wait()
		for index := range burstCount {
			// Without a wait in their queues, the burst would end within one thinkTime.
			clients.Go(func() { runTransaction(fmt.Sprintf("hot/%d/", index%100)) })
		}
		time.Sleep(2 * thinkTime)
		startTime := time.Now()
		if runTransaction("hotel/folder/"); time.Since(startTime) > 3*thinkTime {
			f.Errorf("another tenant's transaction took %v, expected at most %v", time.Since(startTime), 3*thinkTime)
		}
	})
}

// tryRawTransaction writes into folder under a turn, without a turn_id or a timeout_ms. It reports whether that commits.
func tryRawTransaction(ctx context.Context, peer *transport.Peer, folder string) bool {
	read := &quirev1.ReadResponse{TurnPending: true}
	for err := error(nil); read.TurnPending; {
		if read, err = api.Read.Call(ctx, peer, &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: folder}}, TurnHoldMs: 350, TurnTicket: read.TurnTicket}); err != nil {
			return false
		}
	}
	request := newRequest(newPut(folder+"manifest", ""))
	request.Snapshot, request.TurnTicket = read.Snapshot, read.TurnTicket
	request.Reads = []*quirev1.ReadDependency{{Target: &quirev1.ReadDependency_Listing{Listing: folder}}}
	response, _ := api.Commit.Call(ctx, peer, request)
	return response.GetOutcome().GetCommitted()
}

func TestAbandonedWaitersStopNoHotFolder(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		// The folder can commit about twice as often.
		const arrivalInterval, callerTimeout, burstCount, arrivalCount = 50 * time.Millisecond, 250 * time.Millisecond, 30, 100
		f.openConnections()
		peer := f.openPeer(3)
		countCommits := func(callCount int, interval time.Duration) int64 {
			var commitCount atomic.Int64
			var callers sync.WaitGroup
			for index := range callCount {
				callers.Go(func() {
					ctx, cancel := context.WithTimeout(f.Context(), callerTimeout)
					defer cancel()
					if tryRawTransaction(ctx, peer, "hot/") {
						commitCount.Add(1)
					}
				})
				if index < callCount-1 {
					time.Sleep(interval)
				}
			}
			callers.Wait()
			return commitCount.Load()
		}
		if commitCount := countCommits(arrivalCount, arrivalInterval); commitCount != arrivalCount {
			f.Fatalf("%d of %d transactions committed before the burst, expected all", commitCount, arrivalCount)
		}
		countCommits(burstCount, 0)
		if commitCount := countCommits(arrivalCount, arrivalInterval); commitCount < arrivalCount*8/10 {
			f.Errorf("%d of %d transactions after the burst committed, expected 80%%", commitCount, arrivalCount)
		}
	})
}
