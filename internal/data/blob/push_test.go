package blob

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
)

func TestPushesReachEveryRecipient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 9, newGroup(1, 2, 1, 2, 3))
		recipients := [][]object.Recipient{
			{{NodeID: 2}, {NodeID: 4}, {NodeID: 5}}, {{NodeID: 5}, {NodeID: 6}, {NodeID: 7}}, {{NodeID: 1}, {NodeID: 8}, {NodeID: 9}},
		}
		for range 20 {
			batch := f.putBatch(1, Batch{Bundles: [][]byte{[]byte("first"), []byte("second"), []byte("third")}, Recipients: recipients})
			synctest.Wait()
			for index := range recipients {
				for _, recipient := range recipients[index] {
					f.requireBatches(recipient.NodeID, storedBatch{batch.refs[index:][:1], batch.bundles[index:][:1]})
				}
			}
		}
		for id, client := range f.clients {
			if count := getCount(client.metrics.fetchedBundles); count != 0 {
				t.Errorf("node %d fetched %d bundles, expected 0", id, count)
			}
		}
	})
}

func TestRelayKeepsMoreBatchesThanOtherHolders(t *testing.T) {
	const batchCount = 40
	bundle := make([]byte, 1<<20)
	batch, oldest := appendBundle(newBatchBuffer(len(bundle)), 0, bundle), []object.BundleRef{{}}
	for _, isRelay := range []bool{false, true} {
		holder := &Holder{cache: newBatchCache()}
		holder.env.MemoryBytes = 8 << 30
		if isRelay {
			holder.FindCachedBundles(oldest)
		}
		for id := range uint64(batchCount) {
			holder.cache.insertBatch(id, batch)
		}
		if found := holder.FindCachedBundles(oldest)[0]; (len(found) == len(bundle)) != isRelay {
			t.Errorf("with isRelay=%v the oldest bundle has %d cached bytes", isRelay, len(found))
		}
	}
}

func TestRelayCacheDoesNotGrowAtALowRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, batch := newBatchCache(), make([]byte, 1<<20)
		cache.relayLimitBytes.Store(maxRelayCacheBytes)
		for id := range uint64(100) {
			cache.insertBatch(id, batch)
			time.Sleep(2 * time.Second)
		}
		if cache.byteCount > batchCacheBytes {
			t.Errorf("the cache has %d bytes, expected at most %d", cache.byteCount, batchCacheBytes)
		}
	})
}

func TestFetchFromAHolderWidensItsPushesTemporarily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 1, 1))
		for _, isExpected := range []bool{false, true, false} {
			batch := f.putBatch(1, Batch{Bundles: [][]byte{[]byte("first"), []byte("second")}, Recipients: [][]object.Recipient{{{NodeID: 2}}, {{NodeID: 3}}}})
			synctest.Wait()
			if isPushed := f.holders[3].FindCachedBundles(batch.refs)[0] != nil; isPushed != isExpected {
				t.Fatalf("isPushed is %v for the bundle of another recipient, expected %v", isPushed, isExpected)
			}
			f.requireBatches(3, batch)
			time.Sleep(wholePushDuration * 2 / 3)
		}
	})
}
