package blob

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

// publishGroup gives the first group members, a write quorum of 2 and pendingHandoffs, and then runs for 5 minutes.
func (f *fixture) publishGroup(members []uint64, pendingHandoffs ...uint64) {
	nextMap := f.changeGroup(members, nil)
	nextMap.BlobGroups[0].WriteQuorum, nextMap.BlobGroups[0].PendingHandoffs = 2, pendingHandoffs
	f.SetMap(nextMap)
	time.Sleep(5 * time.Minute)
}

func TestDrainAfterGrowthKeepsUnreadableSoleCopies(t *testing.T) {
	for name, isUnindexed := range map[string]bool{"unindexed pack": true, "damaged chunks": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, devices := newFixture(t, 4, newGroup(1, 1, 1)), make([]faultfs.Device, 1)
				f.restartOnDevices(devices)
				chunks := f.putChunks(1, 1, 3, 1000)
				if devices[0].FailReads(isLogSegment); isUnindexed {
					f.restartOnDevices(devices)
				}
				f.publishGroup([]uint64{1, 2, 3})
				drainingMap := f.changeGroup([]uint64{1, 2, 3}, []uint64{4}).CloneVT()
				drainingMap.BlobGroups[0].Leaving = []uint64{1}
				f.SetMap(drainingMap)
				f.waitUntil("the group is copied", func() bool { return len(f.getReport(4).CopiedGroups) == 1 })
				if groups := f.getReport(4).UnverifiedGroups; len(groups) != 1 {
					t.Errorf("the joining node reports unverified groups %v, expected [1]", groups)
				}
				f.publishGroup([]uint64{2, 3, 4}, 1)
				if report := f.getReport(1); len(report.HandedOffGroups) > 0 || report.UnreadableItemCount+report.UnindexedSegmentCount == 0 {
					t.Errorf("node 1 reports %v, expected unreadable data and no handoff", report)
				}
				devices[0].FailReads(nil)
				f.waitForLocalChunks(4, chunks)
				f.waitForUnreadableReports(false)
			})
		})
	}
}

func TestUnreadablePackIsKeptAfterTheOtherHolderLeaves(t *testing.T) {
	for name, replaceSecondNode := range map[string]func(*fixture){
		"drain": func(f *fixture) { f.publishGroup([]uint64{1, 3, 4}, 2) },
		"repair": func(f *fixture) {
			f.stopNode(2)
			f.publishGroup([]uint64{1, 3, 4}, 2)
		},
		"forced removal": func(f *fixture) {
			f.stopNode(2)
			repairMap := f.changeGroup([]uint64{1, 2, 3}, []uint64{4})
			repairMap.Nodes = slices.Delete(repairMap.Nodes, 1, 2)
			f.SetMap(repairMap)
			f.waitUntil("the group is copied", func() bool { return len(f.getReport(4).CopiedGroups) == 1 })
			f.publishGroup([]uint64{1, 3, 4})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, devices := newFixture(t, 4, newGroup(1, 2, 1, 2, 3)), make([]faultfs.Device, 2)
				f.stopNode(3)
				chunks := f.putChunks(1, 1, 3, 1000)
				devices[0].FailReads(isLogSegment)
				devices[1].FailReads(isLogSegment)
				f.restartOnDevices(devices)
				f.startNode(3, f.getFS(3))
				replaceSecondNode(f)
				f.restartOnDevices(devices[:1])
				time.Sleep(time.Minute)
				devices[0].FailReads(nil)
				f.waitForLocalChunks(4, chunks)
			})
		})
	}
}

func TestUnindexedPackWithOtherCopiesIsReleased(t *testing.T) {
	for name, changeMap := range map[string]func(*fixture){
		"member with a pending handoff": func(f *fixture) { f.changeGroup([]uint64{1, 2, 3}, nil).BlobGroups[0].PendingHandoffs = []uint64{1} },
		"higher write quorum":           func(f *fixture) { f.changeGroup([]uint64{1, 2, 3, 4, 5}, nil).BlobGroups[0].WriteQuorum = 3 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 5, newGroup(1, 2, 1, 2, 3))
				chunks, pack := f.putChunks(1, 1, 3, 1000), f.listFiles(1, "chunks/packs", ".wal")[0]
				time.Sleep(2 * comparisonInterval)
				images := f.cutPower(100, 1, 2)
				flipFileBit(t, images[1], pack, getRecordOffset(1)+itemIDOffset)
				f.startNode(1, images[1])
				changeMap(f)
				f.SetMap(f.clusterMap)
				f.startNode(2, images[2])
				f.waitForUnreadableReports(false)
				f.waitForLocalChunks(1, chunks)
			})
		})
	}
}

func TestPackThatIsReadableAfterARestartIsSentBeforeVerification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, devices := newFixture(t, 3, newGroup(1, 1, 1)), make([]faultfs.Device, 1)
		chunks := f.putChunks(1, 1, 3, 1000)
		devices[0].FailReads(isLogSegment)
		f.restartOnDevices(devices)
		f.publishGroup([]uint64{1, 2, 3})
		f.restartOnDevices(make([]faultfs.Device, 1))
		f.waitForUnreadableReports(false)
		if count := max(f.countLocalChunks(2, chunks), f.countLocalChunks(3, chunks)); count != len(chunks) {
			t.Errorf("another member has %d chunks, expected %d", count, len(chunks))
		}
	})
}
