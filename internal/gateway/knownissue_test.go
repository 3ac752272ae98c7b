package gateway_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestKnownIssueTransactionAboveTheLockHoldLosesEveryConflict(t *testing.T) {
	knownissue.ExpectFailure(t, "no slow transaction committed")
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		const functionDuration = turn.MaxLockHold + time.Second
		commitCounts := make([]atomic.Int64, 1)
		defer f.startSlowWorkers(commitCounts, functionDuration).Stop()
		if time.Sleep(20 * functionDuration); commitCounts[0].Load() == 0 {
			f.Errorf("no slow transaction committed with a function of %v", functionDuration)
		}
	})
}

func TestKnownIssueMoveBesideSlowTransactionsExhaustsItsTimeout(t *testing.T) {
	knownissue.ExpectFailure(t, "expected a commit within Config.Timeout")
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		for range 3 { // The workers of one folder abort each other, which raises their priority.
			defer f.startSlowWorkers(make([]atomic.Int64, 4), 6*time.Second).Stop()
		}
		for number := range 500 {
			ctx, cancel := context.WithTimeout(f.Context(), 5*time.Minute)
			_, err := f.client.Transact(ctx, func(tx *quire.Tx) error {
				tx.MovePrefix("acme/", fmt.Sprint("archive/", number, "/"))
				tx.Put("acme/a", nil)
				return nil
			}, quire.LimitRetriesToTimeout())
			if cancel(); err != nil {
				f.Fatalf("move %d returned %v, expected a commit within Config.Timeout", number, err)
			}
			time.Sleep(300 * time.Millisecond)
		}
	})
}
