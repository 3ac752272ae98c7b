package blob

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// timedDisk counts and delays the syncs of one bundle log.
type timedDisk struct{ syncCount, delay atomic.Int64 }

func newTimedFixture(t *testing.T) (*fixture, map[uint64]*timedDisk) {
	f, disks := newFixture(t, 3, newGroup(1, 2, 1, 2, 3)), map[uint64]*timedDisk{1: {}, 2: {}, 3: {}}
	for id, disk := range disks {
		f.interceptLogSyncs(id, "batches", func() error {
			disk.syncCount.Add(1)
			time.Sleep(time.Duration(disk.delay.Load()))
			return nil
		})
	}
	time.Sleep(10 * time.Second)
	for _, disk := range disks {
		disk.syncCount.Store(0)
		disk.delay.Store(int64(time.Millisecond))
	}
	return f, disks
}

func (f *fixture) putSmallBatches(count int) (batches []storedBatch) {
	for range count {
		batches = append(batches, f.putSmallBatch(1, 1))
	}
	return batches
}

func TestFrequentBatchesShareTheSyncsBeyondTheQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, disks := newTimedFixture(t)
		batches := f.putSmallBatches(100)
		time.Sleep(2 * deferralDelay)
		if count := disks[1].syncCount.Load() + disks[2].syncCount.Load() + disks[3].syncCount.Load(); count > 230 {
			t.Errorf("100 batches took %d syncs, expected at most 230", count)
		}
		for id, image := range f.cutPower(0, 1, 2, 3) {
			f.startNode(id, image)
			for index, batch := range batches {
				if !f.hasLocalBatch(id, batch) {
					t.Fatalf("node %d lacks batch %d", id, index)
				}
			}
		}
	})
}

func TestAcknowledgedBatchesSurviveTheLossOfAnyMemberDuringDeferral(t *testing.T) {
	for _, lostID := range []uint64{1, 2, 3} {
		synctest.Test(t, func(t *testing.T) {
			f, _ := newTimedFixture(t)
			batches := f.putSmallBatches(23)
			for id, image := range f.cutPower(0, 1, 2, 3) {
				if id != lostID {
					f.startNode(id, image)
				}
			}
			f.requireBatches(lostID%3+1, batches...)
		})
	}
}

func TestASlowMemberBecomesTheDeferredOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, disks := newTimedFixture(t)
		for _, slowID := range []uint64{2, 1, 3} {
			f.putSmallBatches(10)
			disks[slowID].delay.Store(int64(30 * time.Millisecond))
			startTime := time.Now()
			f.putSmallBatches(20)
			if elapsed, limit := time.Since(startTime), 21*time.Millisecond+deferralDelay; elapsed > limit {
				t.Errorf("with node %d slow, 20 batches took %v of simulated time, expected at most %v", slowID, elapsed, limit)
			}
			disks[slowID].delay.Store(int64(time.Millisecond))
			time.Sleep(10 * time.Second)
		}
	})
}
