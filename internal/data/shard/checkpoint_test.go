package shard

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard/store/pagestore"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
)

// deferEveryCheckpoint restarts all nodes with options under which any history defers a checkpoint.
func (c *testCluster) deferEveryCheckpoint(historyDelay time.Duration) {
	c.options.MinDeferredBytes = 1
	c.options.OpenStore = pagestore.Options{PageBytes: 256, GroupPageCount: 4, SegmentBytes: 256, FileBytes: 1 << 10, HistoryDelay: historyDelay}.Open
	for id := range uint64(c.nodeCount) {
		c.startNode(id+1, c.stopNode(id+1))
	}
}

// commitAndOpenCheckpoint returns the version of the next periodic checkpoint, after it has begun.
func (c *testCluster) commitAndOpenCheckpoint() keyspace.Version {
	version := c.commitRandomly(100)
	time.Sleep(checkpointInterval + time.Second)
	return version
}

func (c *testCluster) requireCheckpointVersion(expected keyspace.Version) {
	c.t.Helper()
	if version := c.replicas[1].checkpoint.Load().version; version != expected {
		c.t.Fatalf("node 1 has finished the checkpoint of version %d, expected %d", version, expected)
	}
}

func TestReadsMatchModelUnderFaultsWithDeferredCheckpoints(t *testing.T) {
	for seed := range uint64(faultSeedCount / 2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, faultNodeCount, []shardSpec{newShard("", 1, 2, 3)}, func(t *testing.T, c *testCluster) {
				c.deferEveryCheckpoint(3 * checkpointInterval)
				waitForCheckpoint := func() { time.Sleep(checkpointInterval) }
				checkReadsUnderFaults(t, c, seed, waitForCheckpoint, waitForCheckpoint, waitForCheckpoint)
			})
		})
	}
}

func TestCheckpointIsDeferredUntilTheFloorPassesIt(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(_ *testing.T, c *testCluster) {
		c.deferEveryCheckpoint(time.Hour)
		first, _ := c.commitAndOpenCheckpoint(), c.commitAndOpenCheckpoint()
		c.requireCheckpointVersion(keyspace.InitialVersion)
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) {
			watermarks.ReadFloor, watermarks.JournalFloor = first, c.log.getVersion()
		})
		time.Sleep(3 * maintenanceInterval)
		c.requireCheckpointVersion(first)
		c.truncateFeed(c.log.getVersion())
		for _, stop := range []func() vfs.FS{func() vfs.FS { return c.cutPower(1) }, func() vfs.FS { return c.stopNode(1) }} {
			c.startNode(1, stop())
			c.requireCheckpointVersion(first)
			for version := first; version <= c.log.getVersion(); version++ {
				c.checkReplica(1, version, keyspace.FullRange)
			}
		}
	})
}

func TestHistoryBelowMinDeferredBytesIsWrittenBeforeTheCheckpoint(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		c.deferEveryCheckpoint(time.Hour)
		c.options.MinDeferredBytes = 1 << 20
		c.startNode(1, c.stopNode(1))
		c.commitRandomly(100)
		time.Sleep(2 * maintenanceInterval)
		c.requireCheckpointVersion(keyspace.InitialVersion)
		if byteCount := c.replicas[1].store.(*pagestore.Store).GetUnwrittenBytes(); byteCount > 0 {
			t.Errorf("%d bytes of history wait for the checkpoint with MinDeferredBytes=%d", byteCount, c.options.MinDeferredBytes)
		}
	})
}

func TestDeferralEndsAfterHistoryDelay(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(_ *testing.T, c *testCluster) {
		c.deferEveryCheckpoint(2 * checkpointInterval)
		version := c.commitAndOpenCheckpoint()
		c.requireCheckpointVersion(keyspace.InitialVersion)
		time.Sleep(2 * checkpointInterval)
		c.requireCheckpointVersion(version)
	})
}

func TestDeferralDoesNotLetTheJournalGrowWithoutBound(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		c.options.JournalMaxBytes = 32 << 10
		c.deferEveryCheckpoint(time.Hour)
		for range 100 {
			c.commitRandomly(50)
			time.Sleep(2 * maintenanceInterval)
			if byteCount := c.replicas[1].journal.GetDiskBytes(); byteCount > 3*c.options.JournalMaxBytes {
				t.Fatalf("the journal has %d bytes with JournalMaxBytes=%d", byteCount, c.options.JournalMaxBytes)
			}
		}
		if c.replicas[1].journal.GetEvictedThrough() == 0 {
			t.Error("the journal never reached JournalMaxBytes")
		}
	})
}

func TestJournalDamageBehindADeferredCheckpointIsRepairedFromAPeer(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(t *testing.T, c *testCluster) {
		c.deferEveryCheckpoint(time.Hour)
		for range 3 {
			c.commitAndOpenCheckpoint()
		}
		c.truncateFeed(c.log.getVersion())
		disk := c.stopNode(1)
		if err := storetest.CorruptLargestFile(disk, path.Join(replicaDirectory, journalDirectory)); err != nil {
			t.Fatal(err)
		}
		c.startNode(1, disk)
		c.waitUntilConverged()
		for version := keyspace.InitialVersion; version <= c.log.getVersion(); version += 10 {
			c.checkReplica(1, version, keyspace.FullRange)
		}
	})
}

func TestCheckpointsOfNodesThatStartTogetherSpreadOverTheInterval(t *testing.T) {
	const nodeCount, bucketCount = 48, 6
	var counts [bucketCount]int
	for id := range uint64(nodeCount) {
		var uptime time.Duration
		for range 3 {
			delay := getCheckpointDelay(id, uptime)
			if delay < checkpointInterval/2 || delay > checkpointInterval {
				t.Fatalf("node %d waits %v, expected half to all of %v", id, delay, checkpointInterval)
			}
			uptime += delay + maintenanceInterval
		}
		counts[uptime%checkpointInterval*bucketCount/checkpointInterval]++
	}
	if slices.Max(counts[:]) > nodeCount/bucketCount+2 {
		t.Errorf("the checkpoint counts per bucket are %v, expected about %d each", counts, nodeCount/bucketCount)
	}
}
