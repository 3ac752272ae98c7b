package shard

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
)

func TestReplicaServesBeforeItReadsOlderJournalSegments(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		// Each restart writes a checkpoint and starts a segment.
		for range 3 {
			c.commitRandomly(20)
			c.waitUntilConverged()
			c.startNode(1, c.stopNode(1))
		}
		version := c.commitRandomly(20)
		c.waitUntilConverged()
		disk, unblocked := c.cutPower(1), make(chan struct{})
		names, err := disk.List(disk.PathJoin(replicaDirectory, journalDirectory))
		if err != nil {
			t.Fatal(err)
		}
		slices.Sort(names)
		c.startNode(1, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Offset > 0 && disk.PathBase(operation.Path) == names[len(names)-2] {
				<-unblocked
			}
			return nil
		})))
		env := c.Environments[1]
		env.FS = disk // cutPower needs the unwrapped file system.
		c.Environments[1] = env

		c.checkReplica(1, version, keyspace.FullRange)
		options := ChangeOptions{MaxBytes: 1 << 30}
		if _, err := c.replicas[1].readChanges(t.Context(), keyspace.RangeSet{keyspace.FullRange}, keyspace.InitialVersion, options); !errcode.Has(err, errcode.Unavailable) {
			t.Errorf("a read of changes that are not indexed returned error %v, expected unavailable", err)
		}
		close(unblocked)
		page, err := c.replicas[1].readChanges(t.Context(), keyspace.RangeSet{keyspace.FullRange}, keyspace.InitialVersion, options)
		if expected := c.log.model.GetChanges(keyspace.FullRange, keyspace.InitialVersion, version); err != nil || !storetest.AreCommitsEqual(page.Commits, expected) {
			t.Errorf("got %d commits and error %v, expected %d commits", len(page.Commits), err, len(expected))
		}
	})
}

func TestRecoveryFromIntactJournalWritesNoCheckpoint(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		version := c.commitRandomly(100)
		c.waitUntilConverged()
		var writeCount atomic.Int64
		disk := errorfs.Wrap(c.cutPower(1), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && strings.Contains(operation.Path, storeDirectory) {
				writeCount.Add(1)
			}
			return nil
		}))
		replica, err := RecoverReplica(c.RestartNode(1, disk), replicaDirectory, Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer replica.Close()
		if replica.GetAppliedVersion() != version || writeCount.Load() > 0 {
			t.Errorf("recovered version %d with %d writes to the store, expected version %d with none", replica.GetAppliedVersion(), writeCount.Load(), version)
		}
	})
}

func TestCatchUpOverlapsBundleFetches(t *testing.T) {
	// One page of the feed has these commits in six blocks.
	const commitCount, fetchDuration = 2000, 10 * time.Second
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		disk := c.cutPower(1)
		version := c.commitRandomly(commitCount)
		c.log.bundleDelay.Store(int64(fetchDuration))
		c.startNode(1, disk)
		time.Sleep(2*fetchDuration + time.Second)
		if applied := c.replicas[1].GetAppliedVersion(); applied != version {
			t.Fatalf("the replica is at version %d after the duration of two fetches, expected %d", applied, version)
		}
		c.checkReplica(1, version, keyspace.FullRange)
	})
}

func TestReseedingIsFasterThanAMove(t *testing.T) {
	measureTransfer := func(shard shardSpec) (duration time.Duration) {
		runCluster(t, 2, []shardSpec{newShard("", 1)}, func(_ *testing.T, c *testCluster) {
			c.fillAndTruncate(100)
			c.throttleNode(2)
			startTime := time.Now()
			c.setShards(shard)
			c.waitUntilConverged()
			duration = time.Since(startTime)
		})
		return duration
	}
	moveDuration := measureTransfer(shardSpec{replicas: []topology.NodeID{1}, joining: []topology.NodeID{2}})
	if reseedDuration := measureTransfer(newShard("", 1, 2)); reseedDuration > moveDuration/3 {
		t.Errorf("reseeding took %v of simulated time, expected at most a third of the %v of a move", reseedDuration, moveDuration)
	}
	const retiredID = 9
	if repairDuration := measureTransfer(shardSpec{replicas: []topology.NodeID{1, retiredID}, joining: []topology.NodeID{2}}); repairDuration > moveDuration/3 {
		t.Errorf("a repair took %v of simulated time, expected at most a third of the %v of a move", repairDuration, moveDuration)
	}
}
