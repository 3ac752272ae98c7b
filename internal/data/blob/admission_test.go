package blob

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
)

const smallMemoryBytes = 32 << 20

// startStallableHolder restarts node 1 with smallMemoryBytes. It calls hook before each file operation of the given kind.
func startStallableHolder(t *testing.T, kind errorfs.OpKind, hook func()) *fixture {
	f := newFixture(t, 1, newGroup(1, 1, 1))
	f.stopNode(1)
	env := f.RestartNode(1, errorfs.Wrap(f.getFS(1), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind {
			hook()
		}
		return nil
	})))
	env.MemoryBytes = smallMemoryBytes
	f.openNode(env)
	f.waitUntilComplete(1)
	return f
}

func TestStalledDiskBoundsTheBytesOfWrites(t *testing.T) {
	const itemBytes, writeCount = 100 << 10, 100
	for _, test := range []struct {
		kind       blobpb.Kind
		isDeferred bool
		maxBytes   int64
	}{
		{blobpb.Kind_KIND_CHUNK, false, smallMemoryBytes / chunkWriteMemoryDivisor},
		{blobpb.Kind_KIND_BATCH, false, smallMemoryBytes / batchWriteMemoryDivisor},
		{blobpb.Kind_KIND_BATCH, true, smallMemoryBytes / batchWriteMemoryDivisor},
	} {
		synctest.Test(t, func(t *testing.T) {
			var isStalled atomic.Bool
			resumed := make(chan struct{})
			f := startStallableHolder(t, errorfs.OpFileSyncData, func() {
				if isStalled.Load() {
					<-resumed
				}
			})
			data := f.generateBytes(itemBytes)
			putItem := func(sequence uint64) error {
				_, err := f.holders[1].handlePut(t.Context(), &blobpb.PutRequest{
					GroupId: 1, GroupEpoch: 1, Kind: test.kind, IsDeferred: test.isDeferred, Items: []*blobpb.Item{newItem(itemID{1, sequence}, data)},
				})
				return err
			}
			isStalled.Store(true)
			var heldBytes atomic.Int64
			var writers sync.WaitGroup
			for sequence := range uint64(writeCount) {
				writers.Go(func() {
					heldBytes.Add(itemBytes)
					defer heldBytes.Add(-itemBytes)
					if err := putItem(sequence); err != nil && !errcode.Has(err, errcode.Overloaded) {
						t.Errorf("%+v: a write failed with %v, expected success or Overloaded", test, err)
					}
				})
			}
			time.Sleep(time.Minute)
			if byteCount := heldBytes.Load(); byteCount == 0 || byteCount > test.maxBytes+itemBytes {
				t.Errorf("%+v: writes hold %d bytes, expected some and at most maxBytes plus one item", test, byteCount)
			}
			close(resumed)
			writers.Wait()
			requireNoError(t, putItem(writeCount))
		})
	}
}

func TestStalledDiskBoundsTheBuffersOfReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		resumed := make(chan struct{})
		f := startStallableHolder(t, errorfs.OpFileReadAt, func() {
			if isStalled.Load() {
				<-resumed
			}
		})
		batch, chunks := f.putSmallBatch(1, 1), f.putChunks(1, 1, 1, 1000)
		isStalled.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var runningCount atomic.Int64
		var readers sync.WaitGroup
		for range 10 * minReadSlotCount {
			runningCount.Add(2)
			readers.Go(func() {
				defer runningCount.Add(-1)
				request := &blobpb.GetBundlesRequest{GroupId: 1, Locations: []*blobpb.BundleLocation{{BatchId: batch.refs[0].Batch.BatchID}}}
				_, _ = f.holders[1].handleGetBundles(ctx, request, maxBundleLaneBytes, 0)
			})
			readers.Go(func() {
				defer runningCount.Add(-1)
				request := &blobpb.FetchRequest{GroupId: 1, Kind: blobpb.Kind_KIND_CHUNK, Ids: appendItemIDs(nil, convertChunkID(chunks[0].ref.ID))}
				_, _ = f.holders[1].handleFetch(ctx, request)
			})
		}
		time.Sleep(2 * time.Second)
		if count := runningCount.Load(); count != 2*minReadSlotCount {
			t.Errorf("%d reads outlast their timeouts, expected %d of each kind", count, minReadSlotCount)
		}
		close(resumed)
		readers.Wait()
		f.requireChunks(1, chunks)
	})
}
