package gateway_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestBacklogOfARestartOfAllNodesTakesTurns(t *testing.T) {
	const nodeCount, folderCount, transactionCount, maxAttemptCount, outageDuration = 3, 10, 200, 250, 3 * time.Second
	runWithOptions(t, testcluster.Options{NodeCount: nodeCount}, func(f *fixture) {
		f.cluster.WaitUntilHealthy(time.Minute)
		f.cluster.Network.SetDelay(500*time.Microsecond, 0)
		var attemptCount atomic.Int64
		runTransactions := func() {
			var callers sync.WaitGroup
			defer callers.Wait()
			attemptCount.Store(0)
			for index := range transactionCount {
				callers.Go(func() {
					ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
					defer cancel()
					folder := fmt.Sprint("acme/", index%folderCount, "/")
					result, err := f.client.Transact(ctx, func(tx *quire.Tx) error {
						_, err := tx.List(ctx, folder)
						tx.Put(folder+"manifest", nil)
						return err
					})
					if attemptCount.Add(int64(result.Attempts)); err != nil {
						f.Errorf("transaction %d failed: %v", index, err)
					}
				})
			}
		}
		runTransactions()
		f.cluster.CutPower(0, 1, 2)
		var backlog sync.WaitGroup
		backlog.Go(runTransactions)
		time.Sleep(outageDuration)
		for index := range nodeCount {
			f.cluster.Restart(index)
		}
		if backlog.Wait(); attemptCount.Load() > maxAttemptCount {
			f.Errorf("%d transactions took %d attempts, expected at most %d", transactionCount, attemptCount.Load(), maxAttemptCount)
		}
	})
}
