package publicapi_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestBatchedMoveKeepsEachObjectOnceAtEveryVersion(t *testing.T) {
	const objectCount = 4500
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.expectCommit(f.root, nil, func(tx *quire.Tx) {
			for number := range objectCount {
				tx.Put(fmt.Sprintf("t/a/%d/%d", number%10, number), nil)
			}
		})
		f.setQuota(quire.Quota{Prefix: "t/", MaxObjectCount: new(int64(1))})
		firstVersion := f.getUsage("t/", 0).Version
		ctx, cancel := context.WithCancel(f.Context())
		interrupted, err := f.root.MovePrefixInBatches(ctx, "t/a/", "t/b/", func(quire.TreeResult) { cancel() })
		f.expectError("the canceled move", err, context.Canceled)

		hasFailed := false
		resumed, err := f.root.MovePrefixInBatches(f.Context(), "t/a/", "t/b/", func(quire.TreeResult) {
			if !hasFailed {
				hasFailed = true
				// This key lies below those that remain.
				f.expectCommit(f.root, nil, func(tx *quire.Tx) { tx.Move("t/b/0/0", "t/a/0/0") })
				f.cluster.Kill(f.cluster.FindLeader())
			}
		}, quire.Overwrite())
		if movedCount := interrupted.ObjectCount + resumed.ObjectCount; err != nil || movedCount != objectCount+1 {
			f.Fatalf("moved %d objects with error %v, expected %d", movedCount, err, objectCount+1)
		}
		f.expectUsage("t/b/", resumed.Version, 0, objectCount, 0)
		for version := firstVersion; version <= resumed.Version; version++ {
			snapshot, err := f.root.SnapshotAt(f.Context(), version)
			f.requireNoError(err)
			listing, err := snapshot.List(f.Context(), "t/", quire.Recursive())
			snapshot.Close()
			names := map[string]bool{}
			for _, entry := range listing.Entries {
				names[entry.Key[len("t/a/"):]] = true
			}
			if len(names) != objectCount || len(listing.Entries) != objectCount {
				f.Errorf("version %d has %d objects with %d names and error %v, expected %d", version, len(listing.Entries), len(names), err, objectCount)
			}
		}
		deleted, err := f.root.DeletePrefixInBatches(f.Context(), "t/b/", nil)
		if err != nil || deleted.ObjectCount != objectCount {
			f.Errorf("the delete returned %+v and %v, expected %d objects", deleted, err, objectCount)
		}
		f.expectUsage("", 0, 22, 2, 0)
	})
}

func TestBatchedMoveWithOverwriteEndsWithAnEmptyBatch(t *testing.T) {
	const objectCount = 1001
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		f.expectCommit(f.root, nil, func(tx *quire.Tx) {
			for number := range objectCount {
				tx.Put(fmt.Sprint("t/a/", number), nil)
			}
		})
		if moved, err := f.root.MovePrefixInBatches(f.Context(), "t/a/", "t/b/", nil, quire.Overwrite()); err != nil || moved.ObjectCount != objectCount {
			f.Fatalf("the move returned %+v and %v, expected %d objects", moved, err, objectCount)
		}
	})
}
