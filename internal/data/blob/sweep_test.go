package blob

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

func listSortedIDs(chunks []storedChunk) (ids []object.ChunkID) {
	for _, chunk := range chunks {
		ids = append(ids, chunk.ref.ID)
	}
	slices.SortFunc(ids, CompareChunkIDs)
	return ids
}

func TestSweepFreesSpaceAndKeepsLiveAndLeasedChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 3, 1, 2, 3))
		old, leased := f.putChunks(1, 99, 100, 10000), f.putChunks(1, 100, 5, 10000)
		live, dead := old[:10], old[10:]
		ids := listSortedIDs(live)
		requireCode(t, f.clients[1].Sweep(t.Context(), 1, 100, []object.ChunkID{ids[1], ids[0]}), errcode.InvalidArgument)
		// The live chunks straddle the boundary between two pages of ids.
		for sequence := range uint64(sweepPageIDs - 5) {
			ids = append(ids, object.ChunkID{LeaseEpoch: 1, Sequence: sequence})
		}
		slices.SortFunc(ids, CompareChunkIDs)
		requireNoError(t, f.clients[1].Sweep(t.Context(), 1, 100, ids))
		synctest.Wait() // The holders compact in the background.
		for id := range f.holders {
			if count, byteCount := f.countLocalChunks(id, dead), f.getPackBytes(id); count != 0 || byteCount > 160_000 {
				t.Errorf("node %d has %d dead chunks and %d bytes of packs", id, count, byteCount)
			}
			f.waitForLocalChunks(id, slices.Concat(live, leased))
			f.requireChunks(id, slices.Concat(live, leased))
		}
	})
}

func TestSpaceOfAReleasedGroupReturnsUnderSteadyDeletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunkBytes = 10000
		f := newFixture(t, 2, newGroup(1, 1, 1))
		moved := f.putChunks(1, 1, 20, chunkBytes)
		clusterMap := f.changeGroup([]uint64{1}, nil)
		clusterMap.BlobGroups[0].IsSealed = true
		clusterMap.BlobGroups = append(clusterMap.BlobGroups, newGroup(2, 1, 1))
		f.SetMap(clusterMap)
		kept := f.putChunks(1, 1, 80, chunkBytes)
		// The deletes then leave the pack of both groups as it is.
		_, err := f.holders[1].chunks.packs.Rotate()
		requireNoError(t, err)
		for _, change := range [][2][]uint64{{{1}, {2}}, {{2}, nil}} {
			next := f.changeGroup(change[0], change[1])
			next.BlobGroups = append(next.BlobGroups[:1], newGroup(2, 1, 1))
			f.SetMap(next)
			f.waitForLocalChunks(2, moved)
		}
		readWindow := time.Duration(topology.NewDefaultSettings().ReadWindowMs) * time.Millisecond
		for epoch := range uint64(12) {
			f.putChunks(1, epoch+2, 1, 100)
			requireNoError(t, f.clients[1].Sweep(t.Context(), 2, epoch+3, listSortedIDs(kept)))
			time.Sleep(readWindow / 2)
		}
		if byteCount := f.getPackBytes(1); byteCount > 85*chunkBytes {
			t.Errorf("the packs have %d bytes, expected about %d", byteCount, 80*chunkBytes)
		}
		f.requireChunks(1, kept)
	})
}

func TestMemberThatMissedASweepDoesNotResurrectGarbage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 3, 1, 2, 3))
		chunks := f.putChunks(1, 1, 10, 100)
		f.stopNode(3)
		if err := f.clients[1].Sweep(t.Context(), 1, 2, listSortedIDs(chunks[:2])); err == nil {
			t.Fatal("sweep succeeded without one member")
		}
		f.startNode(3, f.getFS(3))
		time.Sleep(2 * comparisonInterval)
		if count := f.countLocalChunks(1, chunks); count != 2 {
			t.Fatalf("swept member has %d chunks, expected 2", count)
		}
		for _, leaseFloor := range []uint64{3, 4 + tombstoneSeconds} {
			requireNoError(t, f.clients[1].Sweep(t.Context(), 1, leaseFloor, listSortedIDs(chunks[:2])))
		}
		time.Sleep(2 * comparisonInterval)
		for id, holder := range f.holders {
			rowCount := 0
			requireNoError(t, holder.chunks.index.scanAll(func(chunkEntry) bool { rowCount++; return true }))
			if rowCount != 2 {
				t.Errorf("node %d has %d index rows, expected 2", id, rowCount)
			}
		}
	})
}

func TestPowerLossAtAnyPointOfACompactionKeepsLiveChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		f.stopNode(1)
		fs := f.getFS(1)
		var isRecording atomic.Bool
		var mutex sync.Mutex
		var images []*vfs.MemFS
		f.startNode(1, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isRecording.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				mutex.Lock()
				defer mutex.Unlock()
				images = append(images, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: len(images) % 3 * 50, RNG: f.random}))
			}
			return nil
		})))
		var live []storedChunk
		for range 3 {
			live = append(live, f.putChunks(1, 1, 10, 2000)[:2]...)
			_, err := f.holders[1].chunks.packs.Rotate()
			requireNoError(t, err)
		}
		ids := listSortedIDs(live)
		isRecording.Store(true)
		requireNoError(t, f.holders[1].Sweep(t.Context(), 1, 2, func(id object.ChunkID) bool { return slices.Contains(ids, id) }))
		f.stopNode(1)
		for _, image := range images {
			f.startNode(1, image)
			f.requireChunks(1, live)
			if count := getCount(f.holders[1].metrics.damagedItems); count != 0 {
				t.Fatalf("recovery dropped %d copies", count)
			}
			f.stopNode(1)
		}
	})
}

func TestReadsAndWritesDuringCompactionSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		live := f.putChunks(1, 1000, 20, 100)
		var isDone atomic.Bool
		var reader sync.WaitGroup
		reader.Go(func() {
			for index := 0; !isDone.Load(); index++ {
				if _, err := f.clients[1].GetChunk(t.Context(), live[index%len(live)].ref); err != nil {
					t.Error(err)
					return
				}
			}
		})
		var written []storedChunk
		for epoch := range uint64(20) {
			f.putChunks(1, epoch, 20, 1000)
			var sweeper sync.WaitGroup
			sweeper.Go(func() {
				if err := f.clients[1].Sweep(t.Context(), 1, epoch+1, nil); err != nil {
					t.Error(err)
				}
			})
			for range 5 {
				written = append(written, f.putChunks(1, 1000, 1, 10)...)
			}
			sweeper.Wait()
		}
		isDone.Store(true)
		reader.Wait()
		f.requireChunks(1, written)
	})
}

func TestSealedGroupIsEmptyOnlyWithoutChunksAndBatches(t *testing.T) {
	for _, isChunkFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 3, newGroup(1, 3, 1, 2, 3))
			chunks, batch := f.putChunks(1, 1, 1, 100), f.putSmallBatch(1, 5)
			sealed := f.changeGroup([]uint64{1, 2, 3}, nil)
			sealed.BlobGroups[0].IsSealed = true
			f.SetMap(sealed)
			_, err := f.clients[1].PutChunks(t.Context(), 1, [][]byte{{1}})
			requireCode(t, err, errcode.Unavailable)
			f.requireChunks(2, chunks)
			f.requireBatches(2, batch)
			removals := []func(){func() { f.setBundleFloor(6) }, func() { requireNoError(t, f.clients[1].Sweep(t.Context(), 1, 2, nil)) }}
			if isChunkFirst {
				slices.Reverse(removals)
			}
			for index, removeItem := range removals {
				removeItem()
				time.Sleep(2 * comparisonInterval)
				if empty := f.getReport(2).EmptyGroups; len(empty) != index {
					t.Fatalf("after %d of 2 removals the empty groups are %v", index+1, empty)
				}
			}
		})
	}
}

func TestSweepDeletesChunkThatIsRelocatedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		dead, holder := f.putChunks(1, 1, 3, 100), f.holders[1]
		requireNoError(t, holder.useChunks(func(chunks *chunkStore) error {
			var relocation sync.Once
			_, err := chunks.sweepRange(t.Context(), 1, 2, itemID{}, maxItemID, func(id itemID) bool {
				relocation.Do(func() {
					entry, err := chunks.index.findEntry(1, id)
					requireNoError(t, err)
					_, err = chunks.relocateChunks([]chunkEntry{entry})
					requireNoError(t, err)
				})
				return false
			})
			return err
		}))
		if count := f.countLocalChunks(1, dead); count != 0 {
			t.Errorf("%d dead chunks remain after the sweep", count)
		}
	})
}

func TestSweepSkipsOnlyARetiredGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 3, 1, 2, 3), newGroup(2, 3, 1, 2, 3))
		next := f.clusterMap.CloneVT()
		next.Epoch, next.BlobGroups = next.Epoch+1, next.BlobGroups[:1]
		f.SetMap(next)
		requireNoError(t, f.clients[1].Sweep(t.Context(), 2, 100, nil))
		requireCode(t, f.clients[1].Sweep(t.Context(), 3, 100, nil), errcode.Unavailable)
	})
}

// yieldIDs yields ids, and then err unless that is nil.
func yieldIDs(ids []object.ChunkID, err error) iter.Seq2[object.ChunkID, error] {
	return func(yield func(object.ChunkID, error) bool) {
		if !slices.ContainsFunc(ids, func(id object.ChunkID) bool { return !yield(id, nil) }) && err != nil {
			yield(object.ChunkID{}, err)
		}
	}
}

// Sweep is SweepAndAudit without an audit.
func (c *Client) Sweep(ctx context.Context, groupID, leaseFloor uint64, liveIDs []object.ChunkID, heldEpochs ...uint64) error {
	return c.SweepAndAudit(ctx, groupID, leaseFloor, 0, yieldIDs(liveIDs, nil), heldEpochs)
}

func TestSweepKeepsTheChunksAfterAFailureOfTheLiveIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 3, 1, 2, 3))
		dead, live := f.putChunks(1, 1, 5, 100), f.putChunks(1, 3, 5, 100)
		var ids []object.ChunkID
		for sequence := range uint64(sweepPageIDs + 1) {
			ids = append(ids, object.ChunkID{LeaseEpoch: 2, Sequence: sequence})
		}
		err := f.clients[1].SweepAndAudit(t.Context(), 1, 100, 0, yieldIDs(ids, io.ErrUnexpectedEOF), nil)
		if deadCount, liveCount := f.countLocalChunks(2, dead), f.countLocalChunks(2, live); !errors.Is(err, io.ErrUnexpectedEOF) || deadCount != 0 || liveCount != len(live) {
			t.Errorf("%d dead and %d live chunks remain, and the error is %v", deadCount, liveCount, err)
		}
	})
}
