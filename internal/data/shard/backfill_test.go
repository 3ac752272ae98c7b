package shard

import (
	"errors"
	"math/rand/v2"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// checkChanges compares all changes above after, read through one router, with the model.
func (c *testCluster) checkChanges(id topology.NodeID, after keyspace.Version) {
	c.t.Helper()
	for newest := c.log.getVersion(); after < newest; {
		changes, err := c.routers[id].ReadChanges(c.t.Context(), keyspace.FullRange, after, ChangeOptions{AwaitedVersion: newest, MaxWait: time.Second, MaxBytes: 500})
		if err != nil || changes.Through <= after || !storetest.AreCommitsEqual(changes.Commits, c.log.model.GetChanges(keyspace.FullRange, after, changes.Through)) {
			c.t.Fatalf("the changes after version %d, through %d, differ from the model; error: %v", after, changes.Through, err)
		}
		after = changes.Through
	}
}

func TestJournalMovesWithItsRanges(t *testing.T) {
	runCluster(t, 3, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		for _, shards := range [][]shardSpec{
			{newShard("", 2), newShard("b", 1)},
			{newShard("", 2), newShard("b", 3)},
			{newShard("", 3)},
			{newShard("", 1)},
		} {
			c.fillAndTruncate(50)
			c.setShards(shards...)
			c.waitUntilConverged()
			c.checkChanges(2, keyspace.InitialVersion)
			c.startNode(shards[0].replicas[0], c.cutPower(shards[0].replicas[0]))
			c.checkChanges(2, keyspace.InitialVersion)
		}
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.JournalFloor = 70 })
		c.checkChanges(2, 70)
		if _, err := c.routers[2].ReadChanges(t.Context(), keyspace.FullRange, 69, ChangeOptions{}); !errcode.Has(err, errcode.JournalTruncated) || errcode.From(err).OldestVersion != 70 {
			t.Errorf("a read below the floor returned error %v, expected JournalTruncated with oldest version 70", err)
		}
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.JournalFloor = c.log.getVersion() })
		for _, env := range c.Environments {
			c.waitUntil("the expired backfills are removed", func() bool {
				names, err := env.FS.List(path.Join(replicaDirectory, backfillDirectory))
				return err == nil && len(names) == 0
			})
		}
	})
}

func countSentProbes() (count uint64) {
	for _, traffic := range transport.GetTraffic().Messages {
		if traffic.Method == "shard.Probe" && traffic.Kind == "reply" {
			count += traffic.MessageCount
		}
	}
	return count
}

func TestBackfillAsksTheSourceOfItsImportFirst(t *testing.T) {
	const nodeCount = 20
	runCluster(t, nodeCount, []shardSpec{newShard("", nodeCount)}, func(t *testing.T, c *testCluster) {
		c.fillAndTruncate(50)
		previousCount := countSentProbes()
		c.setShards(newShard("", 1))
		c.waitUntilConverged()
		c.checkChanges(1, keyspace.InitialVersion)
		// The map no longer names the source, so the import itself asks every member.
		if count := countSentProbes() - previousCount; count >= 2*(nodeCount-1) {
			t.Errorf("the move took %d probes, expected only one search of the %d members", count, nodeCount)
		}
	})
}

func TestSlowBackfillTruncatesNothing(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		c.fillAndTruncate(50)
		c.throttleNode(2)
		c.setShards(newShard("", 2))
		c.waitUntil("the new replica holds the range", func() bool {
			held, _ := c.getReport(2)
			return held.Covers(keyspace.FullRange)
		})
		if _, err := c.routers[2].ReadChanges(t.Context(), keyspace.FullRange, keyspace.InitialVersion, ChangeOptions{}); !errcode.Has(err, errcode.Unavailable) {
			t.Errorf("a read during the backfill returned error %v, expected Unavailable", err)
		}
		c.waitUntilConverged()
		c.checkChanges(2, keyspace.InitialVersion)
	})
}

func TestDamagedJournalIsCopiedBack(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(t *testing.T, c *testCluster) {
		c.fillAndTruncate(200)
		for _, id := range []topology.NodeID{1, 2} {
			disk := c.stopNode(id)
			if err := storetest.CorruptLargestFile(disk, path.Join(replicaDirectory, journalDirectory)); err != nil {
				t.Fatal(err)
			}
			c.startNode(id, disk)
			c.fillAndTruncate(10)
			time.Sleep(time.Second)
		}
		c.checkChanges(1, keyspace.InitialVersion)
	})
}

// A partitioned replica cannot fill its gap, but the other replica retains the commits.
func TestPartitionedReplicaWithAGapTruncatesNothing(t *testing.T) {
	runCluster(t, 4, []shardSpec{newShard("", 1, 2)}, func(t *testing.T, c *testCluster) {
		c.fillAndTruncate(200)
		disk := c.stopNode(2)
		if err := storetest.CorruptLargestFile(disk, path.Join(replicaDirectory, journalDirectory)); err != nil {
			t.Fatal(err)
		}
		c.Network.SetBlocked(environmenttest.GetAddress(1), environmenttest.GetAddress(2), true)
		c.startNode(2, disk)
		c.waitUntil("node 2 reports its gap", func() bool { return errors.Is(c.tryChanges(2, keyspace.InitialVersion), ErrJournalGap) })
		// One of these routers asks node 2 first, and must go on to node 1.
		c.checkChanges(3, keyspace.InitialVersion)
		c.checkChanges(4, keyspace.InitialVersion)
		if err := c.tryChanges(2, keyspace.InitialVersion); !errcode.Has(err, errcode.Unavailable) {
			t.Errorf("a read above the floor returned error %v, expected Unavailable", err)
		}
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.JournalFloor = 3 })
		if err := c.tryChanges(2, 2); !errcode.Has(err, errcode.JournalTruncated) {
			t.Errorf("a read below the floor returned error %v, expected JournalTruncated", err)
		}
		c.Network.SetBlocked(environmenttest.GetAddress(1), environmenttest.GetAddress(2), false)
		c.waitUntil("the changes are readable", func() bool { return c.tryChanges(2, 3) == nil })
		c.checkChanges(2, 3)
	})
}

// tryChanges returns the error of one read of the changes above after, through one router.
func (c *testCluster) tryChanges(id topology.NodeID, after keyspace.Version) error {
	_, err := c.routers[id].ReadChanges(c.t.Context(), keyspace.FullRange, after, ChangeOptions{})
	return err
}

// stopFormerHolder moves the only shard from node 1 to node 2, and stops node 1 before node 2 has
// copied its journal. It returns the disk of node 1.
func (c *testCluster) stopFormerHolder() vfs.FS {
	c.t.Helper()
	c.fillAndTruncate(50)
	c.throttleNode(2)
	c.setShards(newShard("", 2))
	c.waitUntil("the new replica holds the range", func() bool {
		held, _ := c.getReport(2)
		return held.Covers(keyspace.FullRange)
	})
	disk := c.stopNode(1)
	time.Sleep(2 * maxBackfillDelay)
	if err := c.tryChanges(2, keyspace.InitialVersion); !errcode.Has(err, errcode.Unavailable) || !errors.Is(err, ErrJournalGap) {
		c.t.Fatalf("a read while the former holder is down returned error %v, expected Unavailable and ErrJournalGap", err)
	}
	return disk
}

func TestUnreachableFormerHolderTruncatesNothing(t *testing.T) {
	runCluster(t, 3, []shardSpec{newShard("", 1)}, func(_ *testing.T, c *testCluster) {
		c.startNode(1, c.stopFormerHolder())
		time.Sleep(2 * maxBackfillDelay)
		c.checkChanges(3, keyspace.InitialVersion)
	})
}

func TestFormerHolderBelowTheFeedFloorKeepsItsJournal(t *testing.T) {
	runCluster(t, 3, []shardSpec{newShard("", 1)}, func(_ *testing.T, c *testCluster) {
		disk := c.stopFormerHolder()
		c.fillAndTruncate(10)
		c.startNode(1, disk)
		time.Sleep(2 * maxBackfillDelay)
		c.checkChanges(3, keyspace.InitialVersion)
		c.waitUntilConverged()
	})
}

func TestGapThatNoMemberCanFillIsTruncated(t *testing.T) {
	runCluster(t, 3, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		c.stopFormerHolder()
		c.startNode(1, vfs.NewCrashableMem())
		time.Sleep(2 * maxBackfillDelay)
		err := c.tryChanges(3, keyspace.InitialVersion)
		if !errcode.Has(err, errcode.JournalTruncated) {
			t.Fatalf("a read of changes that no member has returned error %v, expected JournalTruncated", err)
		}
		c.checkChanges(3, errcode.From(err).OldestVersion)
	})
}

func TestFormerHolderKeepsItsJournalUntilAWriteQuorumHasIt(t *testing.T) {
	runCluster(t, 3, []shardSpec{newShard("", 1, 2)}, func(t *testing.T, c *testCluster) {
		holdsAllKeys := func(id topology.NodeID) bool {
			held, _ := c.getReport(id)
			return held.Covers(keyspace.FullRange)
		}
		c.fillAndTruncate(50)
		c.throttleNode(3)
		clusterMap := c.newMap([]shardSpec{newShard("", 2, 3)})
		clusterMap.FaultTolerance = 1
		c.SetMap(clusterMap)
		c.waitUntil("the former holder has released the range", func() bool { return !holdsAllKeys(1) })
		if _, report := c.getReport(3); !holdsAllKeys(3) || len(report.JournalGapRanges) > 0 {
			t.Error("the former holder released the range while only one replica had its journal")
		}
	})
}

// The former holder is behind the feed, and cannot reach the end of the later of two gaps.
func TestSourceBehindTheFeedFillsTheGapsThatItReaches(t *testing.T) {
	runCluster(t, 3, []shardSpec{newShard("", 1), newShard("m", 1, 3)}, func(_ *testing.T, c *testCluster) {
		lower := keyspace.Range{End: "m"}
		moveToNode2 := func(keyRange keyspace.Range, shards ...shardSpec) {
			for range 30 {
				c.put(keyRange.Start+"key", "a value that makes the journal larger than the store")
			}
			version := c.log.getVersion()
			c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.ReadFloor = version })
			time.Sleep(5 * time.Second)
			c.truncateFeed(version)
			c.setShards(shards...)
			c.waitUntil("node 2 holds the range", func() bool {
				held, _ := c.getReport(2)
				return held.Covers(keyRange)
			})
		}
		c.throttleNode(2)
		moveToNode2(lower, newShard("", 2), newShard("m", 1, 3))
		disk := c.stopNode(1)
		moveToNode2(keyspace.Range{Start: "m", End: keyspace.MaxBound}, newShard("", 2), newShard("m", 2))
		c.stopNode(3)
		c.startNode(2, c.stopNode(2))
		c.startNode(1, disk)
		c.waitUntil("the changes of the lower range are readable on node 2", func() bool {
			return c.replicas[2].getJournalGaps(keyspace.RangeSet{lower}).GetMax(lower) == 0
		})
	})
}

func TestMoveKeepsAJournalThatIsNearItsLimit(t *testing.T) {
	const maxBytes, descriptorBytes = 1 << 20, 2000
	for _, sourceCount := range []int{1, 2} {
		shards := []shardSpec{newShard("", 1), newShard("b", 1), newShard("c", topology.NodeID(sourceCount)), newShard("d", topology.NodeID(sourceCount))}
		runCluster(t, 3, shards, func(_ *testing.T, c *testCluster) {
			c.options.JournalMaxBytes, c.options.TransferPageBytes = maxBytes, 8<<10
			for id := range topology.NodeID(3) {
				c.startNode(id+1, c.cutPower(id+1))
			}
			// Each source gets seven eighths of its limit.
			var versions []keyspace.Version
			random, descriptor := rand.NewChaCha8([32]byte{}), make([]byte, descriptorBytes)
			for index := range sourceCount * 7 * maxBytes / 8 / descriptorBytes {
				// The journal cannot compress a random descriptor.
				_, _ = random.Read(descriptor)
				versions = append(versions, c.put(string(rune('a'+index%4)), string(descriptor)))
			}
			c.fillAndTruncate(0)
			for _, shard := range shards {
				shard.replicas[0] = 3
				c.setShards(shards...)
				c.waitUntilConverged()
			}
			if sourceCount == 1 {
				c.checkChanges(3, keyspace.InitialVersion)
				return
			}
			// The two journals exceed the limit of one node, which keeps the newer commits.
			c.checkChanges(3, versions[len(versions)/2])
			c.waitUntil("the oldest commits are dropped", func() bool { return c.replicas[3].getJournalFloor() > versions[0] })
		})
	}
}

// The floor passes parallel copies during their syncs, so each is closed, with another sync, as soon as it ends.
// A goroutine that waits for a sync.Mutex meanwhile stops the simulated clock.
func TestParallelBackfillsExpireDuringSlowSyncs(t *testing.T) {
	runCluster(t, 3, []shardSpec{newShard("", 1), newShard("b", 2)}, func(_ *testing.T, c *testCluster) {
		c.fillAndTruncate(50)
		c.throttleNode(3)
		c.setShards(newShard("", 3), newShard("b", 3))
		c.waitUntil("the new replica holds both ranges", func() bool {
			held, _ := c.getReport(3)
			return held.Covers(keyspace.FullRange)
		})
		// After a restart, one attempt sees both gaps, and copies each in one page.
		c.options.TransferPageBytes = 1 << 20
		var activeSyncCount atomic.Int32
		c.startNode(3, errorfs.Wrap(c.stopNode(3), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, backfillDirectory) {
				activeSyncCount.Add(1)
				defer activeSyncCount.Add(-1)
				time.Sleep(5 * time.Second)
			}
			return nil
		})))
		c.waitUntil("two backfills sync at once", func() bool { return activeSyncCount.Load() == 2 })
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.JournalFloor = c.log.getVersion() })
		c.waitUntil("the expired backfills are removed", func() bool {
			names, err := c.Environments[3].FS.List(path.Join(replicaDirectory, backfillDirectory))
			return err == nil && len(names) == 0
		})
	})
}
