package blob

import (
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

func TestCrashAfterGrowthKeepsAnUnreadablePack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, devices := newFixture(t, 3, newGroup(1, 1, 1)), make([]faultfs.Device, 1)
		f.restartOnDevices(devices)
		chunks := f.putChunks(1, 1, 3, 1000)
		devices[0].FailReads(isLogSegment)
		// The planner raises the write quorum only after the new members have joined.
		f.SetMap(f.changeGroup([]uint64{1}, []uint64{2, 3}))
		time.Sleep(2 * time.Second)
		f.publishGroup([]uint64{1, 2, 3})
		f.restartOnDevices(devices)
		time.Sleep(5 * time.Minute)
		devices[0].FailReads(nil)
		f.waitForLocalChunks(1, chunks)
	})
}

func TestGrowthKeepsAnUnreadableBundleSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, devices := newFixture(t, 3, newGroup(1, 1, 1)), make([]faultfs.Device, 1)
		f.restartOnDevices(devices)
		batch := f.putSmallBatch(1, 10)
		devices[0].FailReads(isLogSegment)
		f.SetMap(f.changeGroup([]uint64{1}, []uint64{2, 3}))
		time.Sleep(2 * time.Second)
		f.publishGroup([]uint64{1, 2, 3})
		f.restartOnDevices(devices)
		time.Sleep(5 * time.Minute)
		f.setBundleFloor(5)
		time.Sleep(time.Second)
		devices[0].FailReads(nil)
		f.waitUntil("the batch is readable", func() bool { return f.hasLocalBatch(1, batch) })
	})
}

func TestIndexRebuildAfterGrowthKeepsAnUnreadablePack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, devices := newFixture(t, 3, newGroup(1, 1, 1)), make([]faultfs.Device, 1)
		f.restartOnDevices(devices)
		chunks, indexDirectory := f.putChunks(1, 1, 3, 1000), f.holders[1].directory+"/chunks/index"
		devices[0].FailReads(isLogSegment)
		f.SetMap(f.changeGroup([]uint64{1}, []uint64{2, 3}))
		time.Sleep(2 * time.Second)
		f.publishGroup([]uint64{1, 2, 3})
		image := f.cutPower(0, 1)[1]
		requireNoError(t, image.RemoveAll(indexDirectory))
		f.startNode(1, devices[0].Mount(image))
		time.Sleep(5 * time.Minute)
		devices[0].FailReads(nil)
		f.waitForLocalChunks(1, chunks)
	})
}

// Node 1 finds its damage only under the higher write quorum.
func TestQuorumRiseDuringAnOutageKeepsUnreadablePacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, devices := newFixture(t, 5, newGroup(1, 2, 1, 2, 3)), make([]faultfs.Device, 2)
		f.stopNode(3)
		chunks := f.putChunks(1, 1, 3, 1000)
		images := f.cutPower(0, 1, 2)
		devices[0].FailReads(isLogSegment)
		devices[1].FailReads(isLogSegment)
		f.startNode(2, devices[1].Mount(images[2]))
		f.startNode(3, f.getFS(3))
		f.changeGroup([]uint64{1, 2, 3, 4, 5}, nil).BlobGroups[0].WriteQuorum = 3
		f.SetMap(f.clusterMap)
		f.startNode(1, devices[0].Mount(images[1]))
		time.Sleep(5 * time.Minute)
		if report := f.getReport(1); report.UnindexedSegmentCount == 0 {
			t.Errorf("node 1 reports %v, expected unindexed segments", report)
		}
		devices[0].FailReads(nil)
		f.waitForLocalChunks(1, chunks)
	})
}

// Counting takes node 2 for an intact holder of the items.
func TestUnreadableSegmentsAreKeptAfterAnUnnoticedLossOfTheOtherCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, devices := newFixture(t, 3, newGroup(1, 2, 1, 2, 3)), make([]faultfs.Device, 1)
		f.stopNode(3)
		chunks, batch := f.putChunks(1, 1, 3, 1000), f.putSmallBatch(1, 10)
		images := f.cutPower(0, 1, 2)
		devices[0].FailReads(isLogSegment)
		f.startNode(1, devices[0].Mount(images[1]))
		f.startNode(2, vfs.NewCrashableMem())
		f.startNode(3, f.getFS(3))
		time.Sleep(5 * time.Minute)
		f.setBundleFloor(5)
		f.sweepWithProof(5, chunks)
		devices[0].FailReads(nil)
		f.waitForLocalChunks(2, chunks)
		f.waitUntil("the batch is copied", func() bool { return f.hasLocalBatch(2, batch) })
	})
}

func TestStartWithoutAReadErrorKeepsTheEarlierQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, devices := newFixture(t, 3, newGroup(1, 1, 1)), make([]faultfs.Device, 1)
		chunks := f.putChunks(1, 1, 3, 1000)
		devices[0].FailReads(isLogSegment)
		f.restartOnDevices(devices)
		f.publishGroup([]uint64{1, 2, 3})
		f.stopNode(2)
		f.stopNode(3)
		f.restartOnDevices(make([]faultfs.Device, 1))
		time.Sleep(time.Minute)
		f.stopNode(1)
		requireNoError(t, f.getFS(1).RemoveAll(path.Join(path.Dir(path.Dir(f.listFiles(1, "chunks/packs", ".wal")[0])), "index")))
		f.startNode(1, devices[0].Mount(f.getFS(1)))
		f.startNode(2, f.getFS(2))
		f.startNode(3, f.getFS(3))
		time.Sleep(5 * time.Minute)
		if report := f.getReport(1); report.UnindexedSegmentCount == 0 {
			t.Errorf("node 1 reports %v, expected unindexed segments", report)
		}
		devices[0].FailReads(nil)
		f.waitForLocalChunks(2, chunks)
		f.waitUntil("the earlier quorum is forgotten", func() bool { return f.holders[1].unindexedQuorum.Load() == 0 })
	})
}
