package blob

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
)

func TestNodeWithoutBatchesFetchesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, newGroup(1, 1, 1))
		batch, startTime := f.putSmallBatch(1, 1), time.Now()
		if f.requireBatches(2, batch); time.Since(startTime) > 0 {
			t.Errorf("the fetch took %v on a network without delay, expected 0", time.Since(startTime))
		}
	})
}

func TestRelayKeepsMoreBatchesThanOtherHolders(t *testing.T) {
	const batchCount = 40
	bundle := make([]byte, 1<<20)
	batch, oldest := appendBundle(newBatchBuffer(len(bundle)), 0, bundle), []object.BundleRef{{}}
	for _, isRelay := range []bool{false, true} {
		holder := &Holder{storeKeeper: &storeKeeper{}, cache: newBatchCache()}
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
