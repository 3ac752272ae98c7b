package blob

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
)

// damageRecords restarts three nodes after flipping a bit at each of offsets in one record of nodes 1 and 2.
func (f *fixture) damageRecords(firstNodeRecord, secondNodeRecord int64, offsets ...int64) {
	pack := f.listFiles(1, "chunks/packs", ".wal")[0]
	images := f.cutPower(100, 1, 2, 3)
	for _, offset := range offsets {
		flipFileBit(f.t, images[1], pack, getRecordOffset(firstNodeRecord)+offset)
		flipFileBit(f.t, images[2], pack, getRecordOffset(secondNodeRecord)+offset)
	}
	for id, image := range images {
		f.startNode(id, image)
	}
}

// sweepWithProof sweeps group 1 at leaseFloor, after telling the holders that every lease epoch is below 5.
func (f *fixture) sweepWithProof(leaseFloor uint64, live []storedChunk) {
	var liveIDs []object.ChunkID
	for _, chunk := range live {
		liveIDs = append(liveIDs, chunk.ref.ID)
	}
	slices.SortFunc(liveIDs, CompareChunkIDs)
	for _, holder := range f.holders {
		requireNoError(f.t, holder.BeginSweepProof(func() (uint64, error) { return 5, nil }))
	}
	requireNoError(f.t, f.clients[1].Sweep(f.t.Context(), 1, leaseFloor, liveIDs))
	time.Sleep(2 * maxRereadDelay)
}

func (f *fixture) requireUnindexedPacks() {
	f.t.Helper()
	for _, id := range []uint64{1, 2} {
		if report := f.getReport(id); report.UnindexedSegmentCount != 1 {
			f.t.Fatalf("node %d reports %v, expected 1 unindexed segment", id, report)
		}
	}
}

func TestDifferentDamagedRecordHeadersOnTwoMembersAreRepaired(t *testing.T) {
	for name, offsets := range map[string][]int64{"item id": {itemIDOffset}, "length and data": {0, 1000}, "checksum and item id": {8, itemIDOffset}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
				chunks := f.putChunks(1, 1, 5, 1000)
				time.Sleep(2 * comparisonInterval)
				f.damageRecords(1, 2, offsets...)
				f.waitForUnreadableReports(false)
				f.waitForLocalChunks(1, chunks)
				f.waitForLocalChunks(2, chunks)
			})
		})
	}
}

func TestSweepReleasesPacksWithUnidentifiableRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
		chunks := f.putChunks(1, 1, 5, 1000)
		time.Sleep(2 * comparisonInterval)
		f.damageRecords(1, 2, 8, itemIDOffset, 1000)
		time.Sleep(time.Minute)
		f.sweepWithProof(4, chunks)
		f.requireUnindexedPacks()
		f.sweepWithProof(5, chunks)
		f.waitForUnreadableReports(false)
	})
}

func TestChunkWithOnlyDamagedHeadersIsReportedWhileItIsLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
		f.setIsolated(3, true)
		chunks := f.putChunks(1, 1, 1, 1000)
		f.damageRecords(0, 0, itemIDOffset)
		f.setIsolated(3, false)
		time.Sleep(time.Minute)
		others := f.putChunks(1, 1, 3, 1000)
		f.sweepWithProof(5, append(chunks, others...))
		f.requireUnindexedPacks()
		f.sweepWithProof(5, others)
		f.waitForUnreadableReports(false)
	})
}
