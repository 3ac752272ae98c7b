package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestWaitsForLocksDoNotExhaustTheRetryTimeout(t *testing.T) {
	moveCount := 500
	if testing.Short() {
		moveCount = 5
	}
	checkMovesBesideSlowWorkers(t, 4, 3, moveCount)
}

func checkMovesBesideSlowWorkers(t *testing.T, folderCount, workersPerFolder, moveCount int) {
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		for range workersPerFolder {
			defer f.startSlowWorkers(make([]atomic.Int64, folderCount), 6*time.Second).Stop()
		}
		for number := range moveCount {
			ctx, cancel := context.WithTimeout(f.Context(), 5*time.Minute)
			_, err := f.client.Transact(ctx, func(tx *quire.Tx) error {
				tx.MovePrefix("acme/", fmt.Sprint("archive/", number, "/"))
				tx.Put("acme/a", nil)
				return nil
			}, quire.LimitRetriesToTimeout())
			if cancel(); err != nil {
				f.Fatalf("move %d returned %v, expected a commit", number, err)
			}
			time.Sleep(300 * time.Millisecond)
		}
	})
}

func TestMoveCommitsBehindManyLeaseHolders(t *testing.T) {
	checkMovesBesideSlowWorkers(t, 1, 24, 1)
}

func TestRenewalRegistersALeaseAtANewLeader(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.cluster.WaitUntilHealthy(time.Minute)
		var puts errgroup.Group
		attemptCount := 0
		result, err := f.client.Transact(f.Context(), func(tx *quire.Tx) error {
			_, err := tx.List(f.Context(), "acme/", quire.Recursive())
			if attemptCount++; attemptCount == 2 {
				f.cluster.Kill(f.cluster.FindLeader())
			}
			time.Sleep(4 * time.Second)
			puts.Go(func() error {
				_, err := f.client.Put(f.Context(), "acme/inbox/a", nil)
				return err
			})
			time.Sleep(2 * time.Second)
			tx.Put("acme/manifest", nil)
			return err
		})
		if err = errors.Join(err, puts.Wait()); err != nil || result.Attempts != 2 {
			f.Errorf("Transact returned %v after %d attempts, expected a commit after 2", err, result.Attempts)
		}
	})
}

// The second duration also exceeds the timeout of the puts beside it.
func TestTransactionAboveTheLongestTermCommitsBesideAWriter(t *testing.T) {
	for _, functionDuration := range []time.Duration{lease.MaxTerm + time.Second, 25 * time.Second} {
		runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
			commitCounts, secondWriter := make([]atomic.Int64, 1), lifetime.NewGroup()
			defer secondWriter.Stop()
			// The client queues these puts behind those of startSlowWorkers.
			secondWriter.StartPeriodic(time.Second, func(ctx context.Context) {
				if _, err := f.client.Put(ctx, "acme/team-0/inbox/a", nil); err != nil && ctx.Err() == nil {
					f.Errorf("the second writer failed: %v", err)
				}
			})
			defer f.startSlowWorkers(commitCounts, functionDuration).Stop()
			if time.Sleep(functionDuration); commitCounts[0].Load() == 0 {
				f.Errorf("no slow transaction committed with a function of %v", functionDuration)
			}
		})
	}
}
