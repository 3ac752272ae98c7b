package blob

import (
	"bytes"
	"context"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
)

func requireCode(t *testing.T, err error, expected errcode.Code) {
	t.Helper()
	if !errcode.Has(err, expected) {
		t.Fatalf("error is %v, expected code %s", err, expected)
	}
}

func TestItemsAreReadableThroughEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5, newFiveNodeGroups()...)
		chunks := slices.Concat(f.putChunks(1, 7, 300, 2048), f.putChunks(2, 7, 2, MaxChunkBytes), f.putChunks(3, 9000, 1, 1))
		batches := []storedBatch{
			f.putSmallBatch(1, 5),
			f.putBatch(2, Batch{Bundles: [][]byte{bytes.Repeat([]byte("compressible "), 1000), {}, f.generateBundle(10)}}),
			f.putBatch(3, Batch{Bundles: [][]byte{f.generateBundle(10), f.generateBundle(5 << 20), f.generateBundle(2 << 20)}}),
		}
		for id := range f.holders {
			f.requireChunks(id, chunks)
			f.requireBatches(id, batches...)
		}
	})
}

func TestReadBodyReturnsEveryRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		var body []byte
		chunked := &object.Descriptor{Size: 15}
		for _, chunk := range f.putChunks(1, 1, 3, 5) {
			body, chunked.Chunks = append(body, chunk.data...), append(chunked.Chunks, chunk.ref)
		}
		for _, descriptor := range []*object.Descriptor{chunked, {Size: 15, Inline: body}} {
			for offset := range uint64(17) {
				for _, length := range []uint64{0, 1, 4, 5, 6, 11, 15, 1<<64 - 1} {
					data, err := f.clients[1].ReadBody(t.Context(), descriptor, offset, length)
					requireNoError(t, err)
					expected := body[min(offset, 15):]
					if expected = expected[:min(length, uint64(len(expected)))]; !bytes.Equal(data, expected) {
						t.Fatalf("offset %d and length %d gave %x, expected %x", offset, length, data, expected)
					}
				}
			}
		}
	})
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
		for _, length := range []int{0, MaxChunkBytes + 1} {
			_, err := f.clients[1].PutChunks(t.Context(), 1, [][]byte{make([]byte, length)})
			requireCode(t, err, errcode.InvalidArgument)
		}
		item := newItem(itemID{1, 1}, []byte("data"))
		item.Checksum++
		_, err := f.holders[1].handlePut(t.Context(), &blobpb.PutRequest{GroupId: 1, GroupEpoch: 1, Items: []*blobpb.Item{item}})
		requireCode(t, err, errcode.ChecksumMismatch)

		ref := f.putChunks(1, 1, 1, 10)[0].ref
		absent, mismatched, unknownGroup := ref, ref, ref
		absent.ID.Sequence++
		mismatched.Checksum++
		unknownGroup.GroupID++
		for _, ref := range []object.ChunkRef{absent, mismatched, unknownGroup} {
			_, err = f.clients[1].GetChunk(t.Context(), ref)
			requireCode(t, err, errcode.Unavailable)
		}
		batch := f.putSmallBatch(1, 1)
		batch.refs[1].Hash[0]++
		_, err = f.clients[1].GetBundles(t.Context(), batch.refs, allRanges, math.MaxInt)
		requireCode(t, err, errcode.Unavailable)
	})
}

func TestPushTargetsAndLateHoldersFetchNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5, newGroup(1, 2, 1, 2, 3))
		f.clients[1].ListPushTargets = func() []topology.NodeID { return []topology.NodeID{1, 2, 4, 5} }
		batch := f.putBatch(1, Batch{Bundles: [][]byte{[]byte("first"), []byte("second")}})
		synctest.Wait()
		f.requireBatches(4, batch)
		f.requireBatches(5, batch)

		writer, lateHolder := environmenttest.GetAddress(1), environmenttest.GetAddress(3)
		f.Network.SetBlocked(writer, lateHolder, true)
		lateBatch := f.putSmallBatch(1, 1)
		time.AfterFunc(arrivalTimeout/2, func() { f.Network.SetBlocked(writer, lateHolder, false) })
		f.requireBatches(3, lateBatch)
		for id, client := range f.clients {
			if count := getCount(client.metrics.fetchedBundles); count != 0 {
				t.Errorf("node %d fetched %d bundles, expected 0", id, count)
			}
		}
	})
}

func TestUnresponsiveHoldersDelayOnlyTheFirstWrites(t *testing.T) {
	for name, disable := range map[string]func(*fixture, uint64){
		"paused": func(f *fixture, id uint64) { f.setIsolated(id, true) },
		"dead":   (*fixture).stopNode,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 5, newFiveNodeGroups()...)
				var earlier []storedChunk
				for range 20 {
					earlier = append(earlier, f.putChunks(1, 1, 1, 100)...)
				}
				disable(f, 4)
				disable(f, 5)
				startTime := time.Now()
				for range 50 {
					writeTime := time.Now()
					batch := f.putSmallBatch(1, 1)
					if elapsed := time.Since(writeTime); elapsed > 100*time.Millisecond || batch.refs[0].Batch.GroupID != 1 {
						t.Fatalf("write to group %d took %v of simulated time", batch.refs[0].Batch.GroupID, elapsed)
					}
					f.putChunks(1, 1, 1, 100)
				}
				if elapsed := time.Since(startTime); elapsed > 200*time.Millisecond {
					t.Fatalf("writes took %v of simulated time in total", elapsed)
				}
				f.requireChunks(2, earlier)
			})
		})
	}
}

func TestChunksSpreadEvenlyAndBatchesStayLocal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5, newFiveNodeGroups()...)
		counts := map[uint64]int{}
		for range 500 {
			counts[f.putChunks(5, 1, 1, 10)[0].ref.GroupID]++
		}
		for _, group := range f.clusterMap.BlobGroups {
			if counts[group.Id] < 10 {
				t.Errorf("group %d got %d of 500 chunks", group.Id, counts[group.Id])
			}
			if !f.hasLocalBatch(5, f.putSmallBatch(5, 1)) {
				t.Error("batch went to a group without its writer")
			}
		}
	})
}

func TestWriteWithoutQuorumFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
		f.setIsolated(1, true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for _, ctx := range []context.Context{ctx, t.Context()} {
			_, err := f.clients[1].PutBatch(ctx, Batch{Bundles: [][]byte{{1}}})
			requireCode(t, err, errcode.Unavailable)
		}
		f.setIsolated(1, false)
		f.requireBatches(2, f.putSmallBatch(1, 1))
	})
}

func TestStragglersAreBoundedAndMissedWritesAreRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
		lane := &f.clients[1].bulkLane
		lane.maxStragglerBytes = 100 << 10
		f.setIsolated(3, true)
		var chunks []storedChunk
		for range 50 {
			chunks = append(chunks, f.putChunks(1, 1, 1, 10<<10)...)
		}
		synctest.Wait()
		if byteCount := lane.members[3].stragglerBytes; byteCount > lane.maxStragglerBytes+10<<10+callOverheadBytes {
			t.Fatalf("stragglers hold %d bytes, limit %d", byteCount, lane.maxStragglerBytes)
		}
		f.setIsolated(3, false)
		f.waitForLocalChunks(3, chunks)
	})
}

func TestStragglersOfAllMembersShareABudget(t *testing.T) {
	const budgetBytes, chunkBytes = 200 << 10, 10 << 10
	synctest.Test(t, func(t *testing.T) {
		f, slowIDs := newFixture(t, 5, newGroup(1, 2, 1, 2, 3, 4, 5)), []uint64{3, 4, 5}
		lane := &f.clients[1].bulkLane
		lane.maxStragglerBytes, lane.stragglerBudgetBytes = budgetBytes, budgetBytes
		for _, id := range slowIDs {
			f.setIsolated(id, true)
		}
		var chunks []storedChunk
		for range 50 {
			chunks = append(chunks, f.putChunks(1, 1, 1, chunkBytes)...)
		}
		getStragglerBytes := func() int {
			synctest.Wait()
			lane.mutex.Lock()
			defer lane.mutex.Unlock()
			return lane.stragglerBytes
		}
		if actual, limit := getStragglerBytes(), budgetBytes+len(slowIDs)*(chunkBytes+callOverheadBytes); actual <= budgetBytes || actual > limit {
			t.Errorf("stragglers hold %d bytes, expected above %d and at most %d", actual, budgetBytes, limit)
		}
		time.Sleep(callTimeout + time.Second)
		if actual := getStragglerBytes(); actual != 0 {
			t.Errorf("stragglers hold %d bytes after callTimeout, expected 0", actual)
		}
		for _, id := range slowIDs {
			f.setIsolated(id, false)
		}
		for _, id := range slowIDs {
			f.waitForLocalChunks(id, chunks)
		}
	})
}

func TestFullDisksRefuseChunksButNotBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5, newFiveNodeGroups()...)
		full := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20}
		f.getFS(1).TestingSetDiskUsage(full)
		var chunks []storedChunk
		for range 20 {
			chunks = append(chunks, f.putChunks(1, 1, 1, 100)...)
		}
		for id := range f.holders {
			f.getFS(id).TestingSetDiskUsage(full)
		}
		_, err := f.clients[1].PutChunks(t.Context(), 1, [][]byte{{1}})
		requireCode(t, err, errcode.NoSpace)
		f.requireBatches(2, f.putSmallBatch(1, 1))
		f.requireChunks(1, chunks)
		for id := range f.holders {
			f.getFS(id).TestingSetDiskUsage(vfs.DiskUsage{})
		}
		f.putChunks(1, 1, 1, 100)
	})
}

func TestReadWaitsForARestartingHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, newGroup(1, 1, 1))
		chunks := f.putChunks(2, 1, 1, 100)
		f.stopNode(1)
		result := make(chan error)
		client := f.clients[2]
		go func() {
			_, err := client.GetChunk(t.Context(), chunks[0].ref)
			result <- err
		}()
		time.Sleep(300 * time.Millisecond)
		f.startNode(1, f.getFS(1))
		requireNoError(t, <-result)
	})
}
