package shard

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

// fillAndTruncate commits, and then drops the feed, so that only replicas have the data.
func (c *testCluster) fillAndTruncate(commitCount int) keyspace.Version {
	version := c.commitRandomly(commitCount)
	c.waitUntilConverged()
	c.truncateFeed(version)
	return version
}

// throttleNode restarts a node with a background rate at which a transfer takes minutes.
func (c *testCluster) throttleNode(id topology.NodeID) {
	c.background = throttle.NewLimiter(100)
	// This uses up the limiter's burst.
	if err := c.background.WaitForBytes(c.t.Context(), 4<<20); err != nil {
		c.t.Fatal(err)
	}
	c.startNode(id, c.cutPower(id))
	c.background = nil
}

func (c *testCluster) waitUntilPartlyHeld(id topology.NodeID) (held keyspace.RangeSet) {
	c.waitUntil("a part of the range is held", func() bool {
		held, _ = c.getReport(id)
		return len(held) > 0
	})
	if held.Covers(keyspace.FullRange) {
		c.t.Fatal("the transfer has finished, expected it to be in progress")
	}
	return held
}

func TestMoveKeepsHistoryAndTheOnlyCopy(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		version := c.fillAndTruncate(100)
		disk := c.cutPower(2)
		c.setShards(newShard("", 2))
		time.Sleep(time.Minute)
		c.checkReplica(1, version, keyspace.FullRange)
		c.startNode(2, disk)
		c.waitUntilConverged()
		c.checkReplica(2, version/2, keyspace.FullRange)
		if byteCount, splitKey := c.replicas[2].EstimateRange(keyspace.FullRange); byteCount == 0 || splitKey == "" {
			t.Errorf("the new replica has %d bytes and split key %q", byteCount, splitKey)
		}
		c.waitUntil("the old replica has no data", func() bool {
			byteCount, _, err := c.replicas[1].store.EstimateRange(keyspace.FullRange)
			return err == nil && byteCount == 0
		})
	})
}

func TestImportedRangeInheritsTheFloorOfItsSource(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		version := c.fillAndTruncate(50)
		// Node 2 has not heard of this floor.
		c.Environments[1].View.SetWatermarks(&topologypb.Watermarks{LogIndex: 100, ReadFloor: version})
		time.Sleep(2 * maintenanceInterval)
		c.setShards(newShard("", 1, 2))
		c.waitUntilConverged()
		if _, err := c.routers[2].List(t.Context(), version/2, ListOptions{Range: keyspace.FullRange}); !errcode.Has(err, errcode.SnapshotTooOld) {
			t.Fatalf("List below the source's floor returned error %v, expected SnapshotTooOld", err)
		}
	})
}

func TestCommitInFlightReachesANewRange(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1), newShard("m", 2)}, func(_ *testing.T, c *testCluster) {
		c.fillAndTruncate(10)
		c.log.bundleDelay.Store(int64(time.Second))
		version := c.commit(object.Mutation{Key: "a", Descriptor: []byte("new")}, object.Mutation{Key: "z"})
		synctest.Wait()
		c.setShards(newShard("", 1, 2), newShard("m", 2))
		c.waitUntilConverged()
		c.checkReplica(2, version, keyspace.FullRange)
	})
}

func TestLeaseLetsASlowTransferFinish(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1)}, func(_ *testing.T, c *testCluster) {
		version := c.fillAndTruncate(400)
		c.throttleNode(2)
		c.setShards(shardSpec{replicas: []topology.NodeID{1}, joining: []topology.NodeID{2}})
		c.waitUntilPartlyHeld(2)
		newest := c.commitRandomly(20)
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.ReadFloor = newest })
		time.Sleep(10 * time.Second)
		c.waitUntilPartlyHeld(2)
		if floor := c.replicas[1].ranges.Load().floors.Get("é"); floor > version {
			c.t.Fatalf("the source's floor is %d, above the transfer's version %d", floor, version)
		}
		c.waitUntilConverged()
		c.checkReplica(2, newest, keyspace.FullRange)
		c.waitUntil("the lease has ended", func() bool { return c.replicas[1].ranges.Load().floors.Get("é") == newest })
	})
}

func TestTransferResumesAfterLossOfTheSourceAndACrash(t *testing.T) {
	runCluster(t, 3, []shardSpec{newShard("", 1, 2)}, func(t *testing.T, c *testCluster) {
		version := c.fillAndTruncate(300)
		secondDisk := c.cutPower(2)
		c.throttleNode(3)
		c.setShards(newShard("", 1, 2, 3))
		heldBefore := c.waitUntilPartlyHeld(3)
		c.cutPower(1)
		time.Sleep(10 * time.Second)
		c.startNode(3, c.cutPower(3))
		if held, _ := c.getReport(3); len(heldBefore.Subtract(held)) > 0 {
			t.Fatalf("the restarted replica holds %v, expected at least %v", held, heldBefore)
		}
		c.commitRandomly(20)
		c.startNode(2, secondDisk)
		c.waitUntilConverged()
		c.checkReplica(3, version/2, keyspace.FullRange)
		c.checkReplica(3, c.log.getVersion(), keyspace.FullRange)
	})
}

func TestReplicaBehindTheFeedKeepsItsDataUntilASourceExists(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(_ *testing.T, c *testCluster) {
		oldVersion := c.fillAndTruncate(50)
		staleDisk := c.cutPower(2)
		version := c.fillAndTruncate(50)
		currentDisk := c.cutPower(1)
		c.startNode(2, staleDisk)
		time.Sleep(time.Minute)
		c.checkReplica(2, oldVersion, keyspace.FullRange)
		c.startNode(1, currentDisk)
		c.waitUntilConverged()
		c.checkReplica(2, version, keyspace.FullRange)
	})
}

func TestDamageIsRepairedFromAPeer(t *testing.T) {
	storePath := path.Join(replicaDirectory, storeDirectory)
	for name, damage := range map[string]func(disk vfs.FS) error{
		"journal": func(disk vfs.FS) error {
			return storetest.CorruptLargestFile(disk, path.Join(replicaDirectory, journalDirectory))
		},
		"missing data files": func(disk vfs.FS) error {
			names, err := disk.List(storePath)
			for _, name := range names {
				if path.Ext(name) == ".data" {
					err = errors.Join(err, disk.Remove(path.Join(storePath, name)))
				}
			}
			return err
		},
		"missing store": func(disk vfs.FS) error { return disk.RemoveAll(storePath) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(t *testing.T, c *testCluster) {
				c.fillAndTruncate(1000)
				c.startNode(2, c.cutPower(2))
				version := c.fillAndTruncate(1500)
				disk := c.cutPower(2)
				if err := damage(disk); err != nil {
					t.Fatal(err)
				}
				c.startNode(2, disk)
				page, err := c.routers[2].List(t.Context(), version, ListOptions{Range: keyspace.FullRange})
				if err != nil || !storetest.AreEntriesEqual(page.Entries, c.log.model.List(version, keyspace.FullRange)) {
					t.Fatalf("List through the damaged node returned %d entries; error: %v", len(page.Entries), err)
				}
				c.waitUntilConverged()
				c.checkReplica(2, version, keyspace.FullRange)
				c.checkReplica(2, 500, keyspace.FullRange)
				c.waitUntil("the damaged store is removed", func() bool {
					_, err := disk.Stat(c.replicas[2].getQuarantine().GetPath())
					return errors.Is(err, fs.ErrNotExist)
				})
			})
		})
	}
}

func TestDamageFoundByAReadIsRepairedOnceASourceExists(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(t *testing.T, c *testCluster) {
		for index := range 300 {
			c.put(fmt.Sprint("key", index), fmt.Sprint(c.generator.Perm(100)))
		}
		version := c.fillAndTruncate(0)
		intactDisk, damagedDisk := c.cutPower(1), c.stopNode(2)
		if err := storetest.CorruptLargestFile(damagedDisk, path.Join(replicaDirectory, storeDirectory)); err != nil {
			t.Fatal(err)
		}
		c.startNode(2, damagedDisk)
		if _, err := c.routers[2].List(t.Context(), version, ListOptions{Range: keyspace.FullRange}); !errcode.Has(err, errcode.Unavailable) {
			t.Fatalf("List of the damaged store returned error %v, expected Unavailable", err)
		}
		time.Sleep(10 * time.Second)
		if held, _ := c.getReport(2); len(held) > 0 || !c.replicas[2].isDamaged.Load() {
			t.Fatalf("the replica reports %v, expected it to be damaged and report nothing", held)
		}
		c.checkReplica(2, version, keyspace.NewPrefixRange("key0"))
		c.startNode(1, intactDisk)
		c.waitUntilConverged()
		c.checkReplica(2, version, keyspace.FullRange)
	})
}

func TestEmptyDiskNeverAnswersForLostData(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		version := c.fillAndTruncate(10)
		c.cutPower(1)
		c.startNode(1, vfs.NewCrashableMem())
		time.Sleep(time.Minute)
		if _, err := c.routers[1].Get(t.Context(), version, []string{"a"}); !errcode.Has(err, errcode.Unavailable) {
			t.Fatalf("Get returned error %v, expected Unavailable", err)
		}
	})
}
