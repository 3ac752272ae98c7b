package blob

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/storage/wal"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

// itemIDOffset is a byte of the item id within a record.
const itemIDOffset = wal.RecordOverheadBytes + 20

// getRecordOffset returns the offset of a record in a pack whose chunks have 1,000 bytes.
func getRecordOffset(index int64) int64 {
	return wal.SegmentOverheadBytes + index*(wal.RecordOverheadBytes+recordHeaderBytes+1000)
}

func isLogSegment(path string, _ int64) bool { return strings.HasSuffix(path, ".wal") }

// restartOnDevices cuts the power of all nodes, and starts node index+1 on devices[index].
func (f *fixture) restartOnDevices(devices []faultfs.Device) {
	var ids []uint64
	for index := range devices {
		ids = append(ids, uint64(index+1))
	}
	images := f.cutPower(0, ids...)
	for index, id := range ids {
		f.startNode(id, devices[index].Mount(images[id]))
	}
}

func (f *fixture) waitForUnreadableReports(isExpected bool) {
	f.t.Helper()
	for id := range f.holders {
		f.waitUntil(fmt.Sprintf("node %d reports unreadable data: %v", id, isExpected), func() bool {
			report := f.getReport(id)
			return report.UnreadableItemCount+report.UnindexedSegmentCount > 0 == isExpected && len(report.UnverifiedGroups) > 0 == isExpected
		})
	}
}

func TestTransientReadErrorOnEveryCopyLosesNothing(t *testing.T) {
	scrubAll := func(f *fixture, _ []faultfs.Device) {
		for _, holder := range f.holders {
			requireNoError(f.t, holder.Scrub(f.t.Context()))
		}
	}
	for name, trigger := range map[string]func(*fixture, []faultfs.Device){
		"compaction": func(*fixture, []faultfs.Device) {},
		"scrub":      scrubAll,
		"start":      func(f *fixture, devices []faultfs.Device) { f.restartOnDevices(devices) },
		"scrub and clean restart": func(f *fixture, devices []faultfs.Device) {
			scrubAll(f, devices)
			for id := range uint64(len(devices)) {
				f.stopNode(id + 1)
				f.startNode(id+1, devices[id].Mount(f.getFS(id+1)))
			}
		},
		"index rebuild": func(f *fixture, _ []faultfs.Device) {
			for _, holder := range f.holders {
				holder.chunks.index.markDamaged(errIndexDamaged)
			}
			time.Sleep(time.Second)
		},
	} {
		for _, members := range [][]uint64{{1}, {1, 2, 3}} {
			t.Run(fmt.Sprintf("%s/nodes=%d", name, len(members)), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f, devices := newFixture(t, uint64(len(members)), newGroup(1, uint32(len(members)/2+1), members...)), make([]faultfs.Device, len(members))
					f.restartOnDevices(devices)
					chunks, batch := f.putChunks(1, 1, 10, 1000), f.putSmallBatch(1, 5)
					sweepAll := func() {
						for _, holder := range f.holders {
							requireNoError(t, holder.Sweep(t.Context(), 1, 2, func(id object.ChunkID) bool { return id == chunks[0].ref.ID }))
						}
					}
					time.Sleep(2 * comparisonInterval)
					for _, id := range members {
						f.waitForLocalChunks(id, chunks)
					}
					for index := range devices {
						devices[index].FailReads(isLogSegment)
					}
					trigger(f, devices)
					sweepAll()
					f.setBundleFloor(2)
					time.Sleep(time.Minute)
					f.waitForUnreadableReports(true)

					for index := range devices {
						devices[index].FailReads(nil)
					}
					f.waitForUnreadableReports(false)
					sweepAll()
					for range 2 {
						f.requireChunks(1, chunks[:1])
						for _, id := range members {
							if f.countLocalChunks(id, chunks[:1]) != 1 || !f.hasLocalBatch(id, batch) || f.getPackBytes(id) > 5000 {
								t.Fatalf("node %d lacks a live item, or has garbage in its %d bytes of packs", id, f.getPackBytes(id))
							}
						}
						f.restartOnDevices(devices)
					}
				})
			})
		}
	}
}

func TestFormerMemberKeepsAnUnreadableSoleCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, devices := newFixture(t, 2, newGroup(1, 1, 1)), make([]faultfs.Device, 2)
		f.restartOnDevices(devices)
		chunks := f.putChunks(1, 1, 3, 1000)
		devices[0].FailReads(isLogSegment)
		f.SetMap(f.changeGroup([]uint64{1}, []uint64{2}))
		f.waitUntil("the group is copied", func() bool { return len(f.getReport(2).CopiedGroups) == 1 })
		if groups := f.getReport(2).UnverifiedGroups; len(groups) != 1 {
			t.Errorf("the joining node reports unverified groups %v, expected [1]", groups)
		}
		f.SetMap(f.changeGroup([]uint64{2}, nil))
		time.Sleep(time.Minute)
		devices[0].FailReads(nil)
		f.waitForLocalChunks(2, chunks)
	})
}

// The damage hides the id of the chunk.
func TestDamagedLastChunkOfASoleCopyIsReportedUntilItsPackIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		intact, pack := f.putChunks(1, 1, 1, 1000), f.listFiles(1, "chunks/packs", ".wal")[0]
		f.putChunks(1, 1, 1, 1000)
		image := f.cutPower(0, 1)[1]
		flipFileBit(t, image, pack, getRecordOffset(1)+itemIDOffset)
		for range 2 {
			f.startNode(1, image)
			time.Sleep(time.Minute)
			f.waitForUnreadableReports(true)
			f.stopNode(1)
		}
		requireNoError(t, image.Remove(pack))
		f.startNode(1, image)
		f.waitForUnreadableReports(false)
		f.requireChunks(1, intact)
	})
}

func TestRelocationMovesAChunkThatIsMarkedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		id, store := convertChunkID(f.putChunks(1, 1, 1, 1000)[0].ref.ID), f.holders[1].chunks
		scanned, err := store.index.findEntry(1, id)
		requireNoError(t, err)
		requireNoError(t, store.markDamaged(scanned, wal.ErrCorrupt))
		isComplete, err := store.relocateChunks([]chunkEntry{scanned})
		requireNoError(t, err)
		if current, err := store.index.findEntry(1, id); err != nil || !isComplete || current.position == scanned.position {
			t.Errorf("the row is %+v with error %v and isComplete %v, expected a new position", current, err, isComplete)
		}
	})
}

func TestHigherWriteQuorumDoesNotReplaceAnUnreadablePack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, devices := newFixture(t, 3, newGroup(1, 1, 1)), make([]faultfs.Device, 3)
		chunks := f.putChunks(1, 1, 3, 1000)
		devices[0].FailReads(isLogSegment)
		f.restartOnDevices(devices)
		grownMap := f.changeGroup([]uint64{1, 2, 3}, nil)
		grownMap.BlobGroups[0].WriteQuorum = 2
		f.SetMap(grownMap)
		for range 2 {
			time.Sleep(5 * time.Minute)
			f.restartOnDevices(devices)
		}
		devices[0].FailReads(nil)
		time.Sleep(2 * comparisonInterval)
		f.waitForUnreadableReports(false)
		f.waitForLocalChunks(3, chunks)
	})
}

func TestUnindexedPackDelaysAHandoffOnlyWithoutOtherCopies(t *testing.T) {
	for writeQuorum, members := range map[uint32][]uint64{1: {1}, 2: {1, 2, 3}} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 4, newGroup(1, writeQuorum, members...))
			f.putChunks(1, 1, 3, 1000)
			time.Sleep(2 * comparisonInterval)
			pack := f.listFiles(1, "chunks/packs", ".wal")[0]
			image := f.cutPower(100, 1)[1]
			flipFileBit(t, image, pack, getRecordOffset(1)+itemIDOffset)
			repairedMap := f.changeGroup(append([]uint64{4}, members[1:]...), nil)
			repairedMap.BlobGroups[0].PendingHandoffs = []uint64{1}
			f.SetMap(repairedMap)
			f.startNode(1, image)
			time.Sleep(5 * time.Minute)
			report, hasOtherCopies := f.getReport(1), writeQuorum > 1
			if len(report.HandedOffGroups) == 1 != hasOtherCopies || report.UnindexedSegmentCount == 0 != hasOtherCopies {
				t.Errorf("write quorum %d: the former member reports %v", writeQuorum, report)
			}
		})
	}
}

func TestDifferentDamagedChunksOnTwoMembersAreRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
		chunks, pack := f.putChunks(1, 1, 5, 1000), f.listFiles(1, "chunks/packs", ".wal")[0]
		time.Sleep(2 * comparisonInterval)
		for id, image := range f.cutPower(100, 1, 2, 3) {
			if id < 3 {
				flipFileBit(t, image, pack, getRecordOffset(int64(id))+500)
			}
			f.startNode(id, image)
		}
		f.waitForUnreadableReports(false)
		f.waitForLocalChunks(1, chunks)
		f.waitForLocalChunks(2, chunks)
	})
}

func TestMemberIsUnverifiedUntilARereadChunkHasAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, devices := newFixture(t, 3, newGroup(1, 1, 1)), make([]faultfs.Device, 3)
		f.restartOnDevices(devices)
		chunks := f.putChunks(1, 1, 3, 1000)
		devices[0].FailReads(isLogSegment)
		grownMap := f.changeGroup([]uint64{1, 2, 3}, nil)
		grownMap.BlobGroups[0].WriteQuorum = 2
		f.SetMap(grownMap)
		time.Sleep(10 * time.Second)
		devices[0].FailReads(nil)
		f.waitForUnreadableReports(false)
		if count := max(f.countLocalChunks(2, chunks), f.countLocalChunks(3, chunks)); count != len(chunks) {
			t.Errorf("another member has %d chunks, expected %d", count, len(chunks))
		}
	})
}
