package blob

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// restartWithStalledDisk makes the node's guard report a stall. Its files stay usable.
func (f *fixture) restartWithStalledDisk(id uint64) {
	f.stopNode(id)
	env, resumed := f.RestartNode(id, f.getFS(id)), make(chan struct{})
	env.Disk = disk.NewGuard(disk.Config{Logger: env.Logger, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpMkdirAll {
			<-resumed
		}
		return nil
	}))})
	env.Disk.StartMonitoring()
	f.t.Cleanup(env.Disk.Stop)
	f.t.Cleanup(func() { close(resumed) })
	go func() { _ = env.Disk.MkdirAll("directory", 0o700) }()
	f.waitUntil("the disk is stalled", env.Disk.IsStalled)
	f.openNode(env)
	f.waitUntilComplete(id)
}

// Node 3 answers calls, but its disk keeps it from adopting the map of the move.
func TestStalledMemberDoesNotBlockAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 4, newGroup(1, 2, 1, 2, 3))
		chunks := f.putChunks(1, 1, 5, 100)
		f.restartWithStalledDisk(3)

		joiningMap := topology.NewMap(f.changeGroup([]uint64{1, 2, 3}, []uint64{4}))
		for _, id := range []uint64{1, 2, 4} {
			f.Environments[id].View.SetMap(joiningMap)
		}
		f.waitUntil("the group is copied", func() bool { return len(f.getReport(4).CopiedGroups) == 1 })
		f.waitForLocalChunks(4, chunks)
	})
}

func TestStalledNodeReadsFromAGroupThatItsMapLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
		f.restartWithStalledDisk(3)
		next := f.clusterMap.CloneVT()
		next.Epoch, next.NextBlobGroupId, next.BlobGroups[0] = 2, 3, newGroup(2, 1, 2)
		for _, id := range []uint64{1, 2} {
			f.Environments[id].View.SetMap(topology.NewMap(next))
		}
		f.requireChunks(3, f.putChunks(2, 1, 5, 100))
	})
}

// stallUnindexedQuorumWrite damages a chunk of the node, and blocks the write of unindexedQuorumFileName until the test ends.
func (f *fixture) stallUnindexedQuorumWrite(id uint64) {
	f.stopNode(id)
	env, resumed := f.RestartNode(id, f.getFS(id)), make(chan struct{})
	env.Disk = disk.NewGuard(disk.Config{Logger: env.Logger, FS: errorfs.Wrap(env.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, unindexedQuorumFileName) {
			<-resumed
		}
		return nil
	}))})
	env.FS = env.Disk
	env.Disk.StartMonitoring()
	f.t.Cleanup(env.Disk.Stop)
	f.t.Cleanup(func() { close(resumed) })
	f.openNode(env)
	f.waitUntilComplete(id)
	f.setIsolated(id, true)
	f.flipBit(id, f.listFiles(id, "chunks/packs", ".wal")[0], getRecordOffset(1)+500)
	f.holders[id].scrubRequested.Send()
	f.waitUntil("the disk is stalled", env.Disk.IsStalled)
	f.setIsolated(id, false)
	time.Sleep(time.Minute)
}

func TestStalledWriteOfTheUnindexedQuorumBlocksNoMoveOrReclamation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 4, newGroup(1, 2, 1, 2, 3))
		chunks, batch := f.putChunks(1, 1, 5, 1000), f.putSmallBatch(1, 1)
		f.waitForLocalChunks(3, chunks)
		f.waitUntil("node 3 has the batch", func() bool { return f.hasLocalBatch(3, batch) })
		f.stallUnindexedQuorumWrite(3)

		joiningMap := topology.NewMap(f.changeGroup([]uint64{1, 2, 3}, []uint64{4}))
		for _, env := range f.Environments {
			env.View.SetMap(joiningMap)
		}
		f.waitUntil("the group is copied", func() bool { return len(f.getReport(4).CopiedGroups) == 1 })
		f.waitForLocalChunks(4, chunks)
		f.setBundleFloor(2 << bucketShift)
		f.waitUntil("node 3 has reclaimed the batch", func() bool { return !f.hasLocalBatch(3, batch) })
	})
}
