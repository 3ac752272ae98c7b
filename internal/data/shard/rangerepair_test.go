package shard

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

func (c *testCluster) waitUntilReadable(id topology.NodeID, keyRange keyspace.Range) {
	c.t.Helper()
	c.waitUntil("the damaged range is readable", func() bool {
		_, err := c.replicas[id].listEntries(c.replicas[id].GetAppliedVersion(), HistoryScope{}, ListOptions{Range: keyRange, Limit: 1 << 30, MaxBytes: 1 << 30})
		return err == nil && c.replicas[id].GetAppliedVersion() == c.log.getVersion()
	})
	c.checkReplica(id, c.log.getVersion(), keyRange)
}

// The damaged range of node 1 has an intact copy on node 2. Its other range has no other replica.
func TestRangeWithoutASourceDoesNotBlockTheRepairOfOthers(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2), newShard("m", 1)}, func(t *testing.T, c *testCluster) {
		c.put("a", strings.Repeat("descriptor", 10_000))
		c.put("b", "descriptor")
		c.put("z", "descriptor")
		c.fillAndTruncate(0)
		disk := c.stopNode(1)
		if err := storetest.CorruptLargestFile(disk, path.Join(replicaDirectory, storeDirectory)); err != nil {
			t.Fatal(err)
		}
		c.startNode(1, disk)
		c.waitUntilReadable(1, keyspace.Range{End: "m"})
	})
}

// Skipped writes to the sole copy block every checkpoint during the repair of the other range.
func TestRepairOfOneRangeKeepsAnUnreadableSoleCopyOfAnother(t *testing.T) {
	for _, hasCrash := range []bool{false, true} {
		runCluster(t, 2, []shardSpec{newShard("", 1, 2), newShard("m", 1)}, func(_ *testing.T, cluster *testCluster) {
			c := &readErrorCluster{testCluster: cluster, ids: []topology.NodeID{1}, devices: make([]faultfs.Device, 1)}
			c.put("a", "descriptor")
			c.put("z", "descriptor")
			c.fillAndTruncate(50)
			c.restartNodes(true)
			c.failReads(".data", func() {
				c.put("y", "descriptor")
				c.put("b", "descriptor")
				c.waitUntilReadable(1, keyspace.Range{End: "m"})
				c.put("x", "descriptor")
				version := c.commitRandomly(20)
				time.Sleep(2 * checkpointInterval)
				c.truncateFeed(version)
			})
			if hasCrash {
				c.restartNodes(false)
			}
			c.waitUntilReadable(1, keyspace.FullRange)
			c.waitUntilConverged()
			c.checkReplica(1, 30, keyspace.FullRange)
			c.checkChanges(1, keyspace.InitialVersion)
		})
	}
}

func TestReadErrorsOnEveryReplicaOfSeveralShardsLoseNoRange(t *testing.T) {
	ids := []topology.NodeID{1, 2, 3}
	runCluster(t, 3, []shardSpec{newShard("", ids...), newShard("m", ids...)}, func(_ *testing.T, cluster *testCluster) {
		c := &readErrorCluster{testCluster: cluster, ids: ids, devices: make([]faultfs.Device, 3)}
		c.put("z", "descriptor")
		c.fillAndTruncate(100)
		c.restartNodes(true)
		c.failReads(".data", func() { c.commitRandomly(20) })
		c.waitUntilConverged()
		for _, id := range ids {
			c.waitUntilReadable(id, keyspace.FullRange)
		}
	})
}
