package shard

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// Node 1 has not received the watermarks, which would show that the image of node 2 is below the feed floor.
func TestDamagedReplicaIsNotClearedForAnOldImage(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(_ *testing.T, c *testCluster) {
		c.fillAndTruncate(20)
		oldImage := c.Environments[2].FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		version := c.commitRandomly(20)
		c.waitUntilConverged()
		c.log.update(func() { c.log.floor = version })
		c.stopNode(2)
		c.startNode(2, oldImage)
		c.replicas[1].reportCorruption(store.ErrCorrupt)
		time.Sleep(time.Minute)
		c.checkReplica(1, version, keyspace.FullRange)
	})
}

func TestRangeIsNotReleasedToAnOldImage(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(_ *testing.T, c *testCluster) {
		c.fillAndTruncate(20)
		oldImage := c.Environments[2].FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		c.fillAndTruncate(20)
		completeDisk := c.stopNode(1)
		c.stopNode(2)
		c.startNode(2, oldImage)
		c.setShards(newShard("", 2))
		time.Sleep(time.Minute)
		c.startNode(1, completeDisk)
		c.waitUntilConverged()
		c.checkReplica(2, c.log.getVersion(), keyspace.FullRange)
		c.checkChanges(2, keyspace.InitialVersion)
	})
}
