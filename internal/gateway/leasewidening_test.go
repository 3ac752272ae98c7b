package gateway_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// These attempts are the first with a lease on a folder, and on all keys.
const folderLeaseAttemptCount, rootLeaseAttemptCount = 17, 31

// requireSlowCommit runs a transaction that calls performReads and then takes functionDuration.
func (f *fixture) requireSlowCommit(client *quire.Client, functionDuration time.Duration, maxAttemptCount int, performReads func(*quire.Tx) error) {
	f.Helper()
	attemptCount := 0
	if _, err := client.Transact(f.Context(), func(tx *quire.Tx) error {
		if attemptCount++; attemptCount > maxAttemptCount {
			return fmt.Errorf("none of %d attempts committed", maxAttemptCount)
		}
		err := performReads(tx)
		time.Sleep(functionDuration)
		tx.Put("acme/project/manifest", nil)
		return err
	}); err != nil {
		f.Error(err)
	}
}

func TestSlowListingCommitsWhileTheWitnessOfASubfolderChanges(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		defer f.startWriter(func(tx *quire.Tx, number int) {
			tx.Delete(fmt.Sprintf("acme/project/inbox/%06d", number))
			tx.Put(fmt.Sprintf("acme/project/inbox/%06d", number+1), nil)
		}).Stop()
		f.requireSlowCommit(f.connectWithDelay(50*time.Millisecond), time.Second, folderLeaseAttemptCount, func(tx *quire.Tx) error {
			_, err := tx.List(f.Context(), "acme/project/")
			return err
		})
	})
}

func TestSlowTransactionCommitsWhileItsReadsFollowAPointer(t *testing.T) {
	for targetFormat, maxAttemptCount := range map[string]int{
		"acme/logs/%d": folderLeaseAttemptCount, "acme/runs/%d/output/log": folderLeaseAttemptCount, "%d/log": rootLeaseAttemptCount, "log-%d": rootLeaseAttemptCount,
	} {
		t.Run(targetFormat, func(t *testing.T) {
			runWithCluster(t, func(f *fixture) {
				writers, targetIndex := lifetime.NewGroup(), 0
				defer writers.Stop()
				// targetIndex stands for the pointer. Each attempt reads another key, which is then written.
				f.requireSlowCommit(f.client, time.Second, maxAttemptCount, func(tx *quire.Tx) error {
					targetIndex++
					key := fmt.Sprintf(targetFormat, targetIndex)
					tx.DependOnKey(key)
					_, err := tx.GetSnapshot(f.Context())
					writers.Start(func(ctx context.Context) { _, _ = f.client.Put(ctx, key, nil) })
					return err
				})
			})
		})
	}
}

func TestSlowTransactionCommitsBesideMoreWritersThanTheLeaseTableHolds(t *testing.T) {
	// One flow can have 3,276 leases.
	const writerCount, functionDuration = 3600, 2 * time.Second
	if testing.Short() {
		t.Skip("the test runs thousands of concurrent puts")
	}
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		writers, attemptCount := lifetime.NewGroup(), 0
		defer writers.Stop()
		var committedCount atomic.Int64
		f.requireSlowCommit(f.cluster.Connect(), functionDuration, 2, func(tx *quire.Tx) error {
			_, err := tx.List(f.Context(), "acme/inbox/")
			if attemptCount++; attemptCount == 1 {
				f.commitWrites(newPut("acme/inbox/first", ""))
				time.Sleep(functionDuration)
			}
			for index := 0; attemptCount == 2 && index < writerCount; index++ {
				writers.Start(func(ctx context.Context) {
					if _, err := f.client.Put(ctx, fmt.Sprint("acme/inbox/", index), nil); err == nil {
						committedCount.Add(1)
					}
				})
			}
			return err
		})
		if time.Sleep(5 * time.Second); committedCount.Load() != writerCount {
			f.Errorf("%d of %d blocked puts committed after the transaction", committedCount.Load(), writerCount)
		}
	})
}
