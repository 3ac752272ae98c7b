package blob

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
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

func TestStalledHolderDelaysASmallFetchByOneHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 2, 1, 2))
		batch := f.putSmallBatch(1, 1)
		for range 500 {
			f.requireBatches(3, batch)
		}
		for _, id := range []uint64{1, 2} {
			f.Network.SetBlocked(environmenttest.GetAddress(id), environmenttest.GetAddress(3), true)
			for range 10 {
				startTime := time.Now()
				if f.requireBatches(3, batch); time.Since(startTime) > 2*hedge.MinDelay {
					t.Fatalf("with holder %d stalled, the fetch took %v, expected at most %v", id, time.Since(startTime), 2*hedge.MinDelay)
				}
			}
			f.Network.SetBlocked(environmenttest.GetAddress(id), environmenttest.GetAddress(3), false)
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
