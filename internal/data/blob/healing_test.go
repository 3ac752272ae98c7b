package blob

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
)

// interceptLogSyncs restarts a node so that hook runs before each sync of a file in subdirectory.
func (f *fixture) interceptLogSyncs(id uint64, subdirectory string, hook func() error) {
	f.stopNode(id)
	fs := f.getFS(id)
	f.startNode(id, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && fs.PathBase(fs.PathDir(operation.Path)) == subdirectory {
			return hook()
		}
		return nil
	})))
}

func TestAcknowledgedItemsSurviveRepeatedPowerLoss(t *testing.T) {
	for _, unsyncedPercent := range []int{0, 30, 70, 100} {
		t.Run(fmt.Sprint(unsyncedPercent), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
				var chunks []storedChunk
				var batches []storedBatch
				for round := range uint64(4) {
					chunks = append(chunks, f.putChunks(1+round%3, round<<bucketShift, 20, 3000)...)
					batches = append(batches, f.putSmallBatch(1, round))
					for id, image := range f.cutPower(unsyncedPercent, 1, 2, 3) {
						f.startNode(id, image)
					}
					f.requireChunks(2, chunks)
					f.requireBatches(3, batches...)
				}
			})
		})
	}
}

func TestReturningMemberCopiesWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
		f.putChunks(1, 1, 10, 10)
		image := f.cutPower(0, 3)[3]
		chunks := slices.Concat(f.putChunks(1, 1, 2*listPageItems+5, 10), f.putChunks(2, 5000, 3, 2<<20))
		garbage, live := f.putSmallBatch(1, 9), f.putSmallBatch(1, 10)
		f.setBundleFloor(10)

		f.setIsolated(3, true)
		f.startNode(3, image)
		time.Sleep(10 * time.Second)
		if groups := f.getReport(3).IncompleteGroups; len(groups) != 1 {
			t.Fatalf("isolated member reports incomplete groups %v, expected [1]", groups)
		}
		f.setIsolated(3, false)
		f.waitUntilComplete(3)
		if f.countLocalChunks(3, chunks) != len(chunks) || !f.hasLocalBatch(3, live) || f.hasLocalBatch(3, garbage) {
			t.Fatal("member does not have exactly the live items")
		}
	})
}

func TestPeriodicComparisonFindsWritesOfADeadWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 4, newGroup(1, 2, 1, 2, 3))
		f.setIsolated(3, true)
		chunks := f.putChunks(4, 1, 5, 100)
		f.stopNode(4)
		f.Network.ResetConnections(f.clusterMap.Nodes[2].Address)
		f.setIsolated(3, false)
		time.Sleep(2 * comparisonInterval)
		f.waitForLocalChunks(3, chunks)
	})
}

func TestDamagedFilesAreRepaired(t *testing.T) {
	getPack := func(f *fixture) string { return f.listFiles(1, "chunks/packs", ".wal")[0] }
	for name, damage := range map[string]func(*fixture){
		"pack record":  func(f *fixture) { f.flipBit(1, getPack(f), 5000) },
		"pack header":  func(f *fixture) { f.flipBit(1, getPack(f), 9) },
		"pack missing": func(f *fixture) { requireNoError(f.t, f.getFS(1).Remove(getPack(f))) },
		"batch record": func(f *fixture) { f.flipBit(1, f.listFiles(1, "batches", ".wal")[0], 200) },
		"index table":  func(f *fixture) { f.flipBit(1, f.listFiles(1, "chunks/index", ".sst")[0], 50) },
		"index lost":   func(f *fixture) { requireNoError(f.t, f.getFS(1).RemoveAll(testDirectory+"/chunks/index")) },
		"all lost":     func(f *fixture) { requireNoError(f.t, f.getFS(1).RemoveAll(testDirectory)) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 3, newGroup(1, 3, 1, 2, 3))
				chunks, batch := f.putChunks(1, 1, 20, 1000), f.putSmallBatch(1, 1)
				f.stopNode(1)
				damage(f)
				f.startNode(1, f.getFS(1))
				time.Sleep(firstScrubDelay + time.Minute)
				f.waitUntilComplete(1)
				f.stopNode(2)
				f.stopNode(3)
				f.requireChunks(1, chunks)
				f.requireBatches(1, batch)
			})
		})
	}
}

func TestReadOfDamagedCopyFailsOverAndRepairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 3, 1, 2, 3))
		chunks := f.putChunks(1, 1, 1, 1000)
		for _, id := range []uint64{1, 2} {
			f.flipBit(id, f.listFiles(id, "chunks/packs", ".wal")[0], 500)
		}
		f.requireChunks(1, chunks)
		requireNoError(t, f.holders[2].Scrub(t.Context()))
		for _, id := range []uint64{1, 2} {
			f.waitForLocalChunks(id, chunks)
			if count := getCount(f.holders[id].metrics.damagedItems); count != 1 {
				t.Errorf("node %d dropped %d copies, expected 1", id, count)
			}
		}
		f.stopNode(3)
		f.requireChunks(2, chunks)
	})
}

func TestIndexDamagedWhileRunningIsRebuilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		chunks := f.putChunks(1, 1, 500, 10)
		requireNoError(t, f.holders[1].chunks.index.flush(t.Context()))
		f.flipBit(1, f.listFiles(1, "chunks/index", ".sst")[0], 50)
		_, err := f.clients[1].GetChunk(t.Context(), chunks[0].ref)
		if err != nil {
			requireCode(t, err, errcode.Unavailable)
		}
		f.waitForLocalChunks(1, chunks)
		f.requireChunks(1, chunks)
	})
}

func TestJoiningNodeCopiesTheUnionAfterEnoughMembersAreFenced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 4, newGroup(1, 2, 1, 2, 3))
		var chunks []storedChunk
		var batches []storedBatch
		for _, holder := range []uint64{1, 2} { // Only node 3 and this holder get the write.
			f.setIsolated(3-holder, true)
			chunks, batches = append(chunks, f.putChunks(3, 1, 5, 100)...), append(batches, f.putSmallBatch(3, 1))
			f.Network.ResetConnections(f.clusterMap.Nodes[2-holder].Address)
			f.setIsolated(3-holder, false)
			time.Sleep(200 * time.Millisecond)
		}
		f.stopNode(3)

		joiningMap := topology.NewMap(f.changeGroup([]uint64{1, 2, 3}, []uint64{4}))
		f.Environments[1].View.SetMap(joiningMap)
		f.Environments[4].View.SetMap(joiningMap)
		time.Sleep(20 * time.Second)
		if copied := f.getReport(4).CopiedGroups; len(copied) > 0 {
			t.Fatalf("node reports %v although only one member has the new epoch", copied)
		}
		f.Environments[2].View.SetMap(joiningMap)
		f.waitUntil("the group is copied", func() bool { return len(f.getReport(4).CopiedGroups) == 1 })
		if epoch := f.getReport(4).CopiedGroups[0].Epoch; epoch != 2 {
			t.Fatalf("copied epoch is %d, expected 2", epoch)
		}
		_, err := f.clients[1].PutChunks(t.Context(), 1, [][]byte{{1}})
		requireCode(t, err, errcode.Unavailable)

		f.SetMap(f.changeGroup([]uint64{2, 3, 4}, nil))
		f.waitUntil("node 1 has deleted the group", func() bool { return f.countLocalChunks(1, chunks) == 0 && f.getPackBytes(1) < 100 })
		f.stopNode(2)
		f.requireChunks(1, chunks)
		f.requireBatches(4, batches...)
	})
}

func TestWriteInFlightIsFencedByANewEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, newGroup(1, 1, 1))
		var isStalled atomic.Bool
		resume := make(chan struct{})
		f.interceptLogSyncs(1, "packs", func() error {
			if isStalled.Load() {
				<-resume
			}
			return nil
		})
		isStalled.Store(true)
		request := &blobpb.PutRequest{GroupId: 1, GroupEpoch: 1, Items: []*blobpb.Item{newItem(itemID{1, 1}, []byte("data"))}}
		requireFenced := func() {
			if response, err := f.holders[1].handlePut(t.Context(), request); err != nil || !response.IsFenced {
				t.Errorf("write gave %v and error %v, expected it to be fenced", response, err)
			}
		}
		var writer sync.WaitGroup
		writer.Go(requireFenced)
		synctest.Wait()
		f.putSmallBatch(1, 1) // A stalled chunk sync does not delay a batch.

		f.SetMap(f.changeGroup([]uint64{1}, []uint64{2}))
		f.waitUntil("the group is copied", func() bool { return len(f.getReport(2).CopiedGroups) == 1 })
		close(resume)
		writer.Wait()
		requireFenced()
		request.GroupEpoch = 2
		requireFenced()
	})
}

func TestFailedSyncIsFatalAndNeverAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		f.stopNode(1)
		var failsNextSync, hasFailed atomic.Bool
		env := f.RestartNode(1, errorfs.Wrap(f.getFS(1), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && failsNextSync.Swap(false) {
				return errorfs.ErrInjected
			}
			return nil
		})))
		env.OnFatal = func(error) { hasFailed.Store(true) }
		holder, err := OpenHolder(env, testDirectory)
		requireNoError(t, err)
		client := NewClient(env, holder)
		defer client.Close()
		synctest.Wait()
		failsNextSync.Store(true)
		_, err = client.PutBatch(t.Context(), Batch{Bundles: [][]byte{{1}}})
		requireCode(t, err, errcode.Unavailable)
		if err := holder.Close(); err == nil || !hasFailed.Load() {
			t.Fatalf("Close returned %v and OnFatal was called: %v", err, hasFailed.Load())
		}
	})
}

func TestBundleFloorRemovesOnlyGarbageSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		var batches []storedBatch
		for _, snapshots := range [][]uint64{{1, 5000}, {2, 2999}, {3000}} {
			for _, snapshot := range snapshots {
				batches = append(batches, f.putSmallBatch(1, snapshot))
			}
			_, err := f.holders[1].batches.log.Rotate()
			requireNoError(t, err)
		}
		f.setBundleFloor(3000)
		synctest.Wait()
		if paths := f.listFiles(1, "batches", ".wal"); len(paths) != 3 {
			t.Fatalf("segments are %v, expected the first, the third and the active one", paths)
		}
		f.startNode(1, f.cutPower(0, 1)[1])
		f.requireBatches(1, batches[1], batches[4])
	})
}

func TestErasureRelocatesTheBatchesAtTheFloorOfAnIdleCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		f.putSmallBatch(1, 4)
		uncommitted, original := f.putSmallBatch(1, 5), f.listFiles(1, "batches", ".wal")[0]
		f.logIndex++
		f.SetWatermarks(&topologypb.Watermarks{LogIndex: f.logIndex, Version: 5, BundleFloor: 5})
		synctest.Wait()
		_, err := f.holders[1].EraseGarbage(t.Context())
		requireNoError(t, err)
		if paths := f.listFiles(1, "batches", ".wal"); slices.Contains(paths, original) {
			t.Errorf("segments are %v, expected the removal of %s", paths, original)
		}
		f.startNode(1, f.cutPower(0, 1)[1])
		f.requireBatches(1, uncommitted)
	})
}

// Scrub reads every copy on this node, and fetches again the damaged ones. It returns
// before those fetches end. A holder also scrubs by itself, daily and at a lower rate.
func (h *Holder) Scrub(ctx context.Context) error {
	return h.scrubFrom(ctx, h.batches, scrubCursor{}, nil, func(scrubCursor) {})
}

// Sweep deletes this node's chunks of the group that have a lease epoch below leaseFloor and are not
// live, and compacts sparse packs. isLive must be true for every such chunk that any readable
// version references.
func (h *Holder) Sweep(ctx context.Context, groupID, leaseFloor uint64, isLive func(object.ChunkID) bool) error {
	_, err := h.sweepRange(ctx, groupID, leaseFloor, itemID{}, maxItemID, func(id itemID) bool {
		return isLive(object.ChunkID{LeaseEpoch: id.epoch, Sequence: id.sequence})
	})
	if err != nil {
		return err
	}
	ctx, cancel := h.limitToLifetime(ctx)
	defer cancel()
	return h.useChunks(func(chunks *chunkStore) error { return chunks.compactPacks(ctx, maxLivePercent) })
}
