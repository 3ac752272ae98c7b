package blob

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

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

func TestDamagedLastChunkOfASoleCopyIsReportedUntilItsPackIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		intact, pack := f.putChunks(1, 1, 1, 1000), f.listFiles(1, "chunks/packs", ".wal")[0]
		f.putChunks(1, 1, 1, 1000)
		image := f.cutPower(0, 1)[1]
		flipFileBit(t, image, pack, 2000)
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
