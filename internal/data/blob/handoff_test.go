package blob

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/object"
)

func (f *fixture) requireUnverifiedCount(expectedCount int, ids ...uint64) {
	f.t.Helper()
	for _, id := range ids {
		if groups := f.getReport(id).UnverifiedGroups; len(groups) != expectedCount {
			f.t.Fatalf("node %d reports unverified groups %v, expected %d", id, groups, expectedCount)
		}
	}
}

func TestFormerMemberHandsOffTheOnlyCopies(t *testing.T) {
	for name, isSealed := range map[string]bool{"open": false, "sealed": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 4, newGroup(1, 2, 1, 2, 3))
				oldImage := f.getFS(1).CrashClone(vfs.CrashCloneCfg{})
				f.stopNode(3)
				chunks, batch := slices.Concat(f.putChunks(1, 1, listPageItems+5, 10), f.putChunks(2, 5000, 3, 2<<20)), f.putSmallBatch(1, 1)
				f.stopNode(1)
				f.stopNode(2)
				f.startNode(1, oldImage)
				f.startNode(3, f.getFS(3))
				joiningMap := f.changeGroup([]uint64{1, 2, 3}, []uint64{4})
				joiningMap.BlobGroups[0].IsSealed = isSealed
				f.SetMap(joiningMap)
				f.waitUntil("the group is copied", func() bool { return len(f.getReport(4).CopiedGroups) == 1 })
				f.requireUnverifiedCount(1, 1, 3, 4)

				repairedMap := f.changeGroup([]uint64{1, 3, 4}, nil)
				repairedMap.BlobGroups[0].PendingHandoffs = []uint64{2}
				f.SetMap(repairedMap)
				f.stopNode(3)
				f.stopNode(4)
				f.startNode(2, f.getFS(2))
				time.Sleep(time.Minute)
				if f.countLocalChunks(2, chunks) != len(chunks) || !f.hasLocalBatch(2, batch) || len(f.getReport(2).HandedOffGroups) > 0 {
					t.Fatal("node 2 released the group although only one member has its items")
				}

				f.startNode(4, f.getFS(4))
				f.waitUntil("node 2 has deleted the group", func() bool { return f.countLocalChunks(2, chunks) == 0 && len(f.getReport(2).HandedOffGroups) == 1 })
				f.startNode(4, f.cutPower(0, 1, 2, 4)[4])
				f.requireChunks(4, chunks)
				f.requireBatches(4, batch)
			})
		})
	}
}

func TestHandoffSendsNoGarbage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, newGroup(1, 2, 1, 2))
		chunks := f.putChunks(1, 1, 5, 100)
		f.stopNode(2)
		requireNoError(t, f.holders[1].Sweep(t.Context(), 1, 2, func(object.ChunkID) bool { return false }))
		shrunkMap := f.changeGroup([]uint64{1}, nil)
		shrunkMap.BlobGroups[0].WriteQuorum = 1
		f.SetMap(shrunkMap)
		f.startNode(2, f.getFS(2))
		f.waitUntil("node 2 has deleted the group", func() bool { return f.countLocalChunks(2, chunks) == 0 })
		if count := f.countLocalChunks(1, chunks); count > 0 {
			t.Fatalf("the handoff restored %d swept chunks", count)
		}
	})
}

func TestVerificationEndsAtRestartAndAtDamage(t *testing.T) {
	for name, loseVerification := range map[string]func(*fixture){
		"restart": func(f *fixture) { f.startNode(1, f.cutPower(0, 1)[1]) },
		"damage": func(f *fixture) {
			f.flipBit(1, f.listFiles(1, "chunks/packs", ".wal")[0], 500)
			requireNoError(f.t, f.holders[1].Scrub(f.t.Context()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
				f.putChunks(1, 1, 1, 1000)
				f.stopNode(2)
				time.Sleep(2 * comparisonInterval)
				f.requireUnverifiedCount(0, 1, 3)
				loseVerification(f)
				f.waitUntilComplete(1)
				f.requireUnverifiedCount(1, 1)
				f.startNode(2, f.getFS(2))
				time.Sleep(5 * time.Second)
				f.requireUnverifiedCount(0, 1, 2, 3)
			})
		})
	}
}
