package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/pagestore"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// reportedUsageFS reports availableBytes of a disk of 8 GiB.
type reportedUsageFS struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func (f *reportedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: f.availableBytes.Load()}, nil
}

// restartOnFullDisk makes the disk of node 1 report no free space, until addSpace is called.
func restartOnFullDisk(t *testing.T, c *testCluster) (addSpace func()) {
	fs := &reportedUsageFS{FS: vfs.NewMem()}
	c.RestartNode(1, c.stopNode(1))
	env := c.Environments[1]
	env.Disk = disk.NewGuard(disk.Config{FS: fs, Logger: slog.New(slog.DiscardHandler)})
	env.Disk.StartMonitoring()
	t.Cleanup(env.Disk.Stop)
	c.Environments[1], c.options.OpenStore = env, pagestore.Options{CacheBytes: 64 << 10}.Open
	c.openReplica(1)
	return func() { fs.availableBytes.Store(4 << 30) }
}

func TestFullReplicaFallsBehindInsteadOfExceedingItsMemory(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		addSpace := restartOnFullDisk(t, c)
		for index := range 100 {
			c.put(fmt.Sprint(index), strings.Repeat("d", 8000))
			time.Sleep(time.Second)
		}
		if _, report := c.getReport(1); report.AppliedVersion > 50 || !report.IsDiskStalled {
			t.Errorf("the replica reports version %d and IsDiskStalled %v, expected at most 50 and true", report.AppliedVersion, report.IsDiskStalled)
		}
		addSpace()
		c.waitUntilConverged()
		c.checkReplica(1, c.log.getVersion(), keyspace.FullRange)
		if _, report := c.getReport(1); report.IsDiskStalled {
			t.Error("the replica reports a stall after it has caught up")
		}
	})
}

func TestCheckpointOfARangeChangeWaitsForSpace(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(t *testing.T, c *testCluster) {
		addSpace := restartOnFullDisk(t, c)
		version := c.put("a", "a1")
		c.waitUntilConverged()
		c.setShards(newShard("", 1, 2), newShard("m", 2))
		time.Sleep(time.Minute)
		if c.replicas[1].checkpoint.Load().version >= version {
			t.Error("the replica wrote a checkpoint without free space")
		}
		addSpace()
		c.waitUntil("the checkpoint omits the range", func() bool { return !c.replicas[1].checkpoint.Load().held.Contains("m") })
	})
}

func TestFullReplicaCopiesItsRangesOnceTheFeedHasPassedIt(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(t *testing.T, c *testCluster) {
		const keyCount = 100
		c.waitUntilConverged()
		addSpace := restartOnFullDisk(t, c)
		for index := range keyCount {
			c.put(fmt.Sprint(index), strings.Repeat("d", 8000))
			time.Sleep(100 * time.Millisecond)
		}
		c.waitUntil("the replica waits for space", c.replicas[1].isWaitingForSpace.Load)
		for index := range keyCount {
			c.commit(object.Mutation{Key: fmt.Sprint(index)})
		}
		time.Sleep(5 * time.Second)
		c.truncateFeed(c.log.getVersion())
		c.waitUntil("the replica has skipped the puts", func() bool { return c.replicas[1].progress.getApplied() == c.log.getVersion() })
		addSpace()
		c.waitUntilConverged()
		c.checkReplica(1, c.log.getVersion(), keyspace.FullRange)
	})
}

func TestCallerWithSpaceHidesNoWaitingImport(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2), newShard("k", 2)}, func(t *testing.T, c *testCluster) {
		c.put("k1", "descriptor")
		c.waitUntilConverged()
		defer restartOnFullDisk(t, c)()
		c.setShards(newShard("", 1, 2))
		replica := c.replicas[1]
		c.waitUntil("the import waits for space", replica.isWaitingForSpace.Load)
		if err := replica.waitForSpace(t.Context(), time.Second, func(store.DeferringStore) bool { return true }); err != nil || !replica.isWaitingForSpace.Load() {
			t.Errorf("isWaitingForSpace is false after a call with the error %v, expected true", err)
		}
	})
}

func TestImportWithoutSpaceIsAbandoned(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2), newShard("k", 2)}, func(t *testing.T, c *testCluster) {
		c.put("k1", "descriptor")
		c.waitUntilConverged()
		addSpace := restartOnFullDisk(t, c)
		c.setShards(newShard("", 1, 2))
		c.waitUntil("the import waits for space", c.replicas[1].isWaitingForSpace.Load)
		c.setShards(newShard("", 1, 2), newShard("k", 2))
		c.waitUntil("the range is dropped", func() bool { return !c.replicas[1].ranges.Load().tracked.Contains("k1") })
		c.setShards(newShard("", 1, 2))
		addSpace()
		c.waitUntilConverged()
		c.checkReplica(1, c.log.getVersion(), keyspace.FullRange)
	})
}

func TestReplicaWithoutAnySpaceFreesItByAReset(t *testing.T) {
	for name, cacheBytes := range map[string]int64{"unapplied commits": 64 << 10, "unsynced commits": 64 << 20} {
		t.Run(name, func(t *testing.T) { checkResetWithoutSpace(t, cacheBytes) })
	}
}

func checkResetWithoutSpace(t *testing.T, cacheBytes int64) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(_ *testing.T, c *testCluster) {
		c.waitUntilConverged()
		c.RestartNode(1, c.stopNode(1))
		env, fs := c.Environments[1], &reportedUsageFS{}
		var isFull, isTruncated atomic.Bool
		fs.availableBytes.Store(4 << 30)
		fs.FS = errorfs.Wrap(env.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRemove && strings.HasSuffix(operation.Path, ".data") && isTruncated.Load() {
				fs.availableBytes.Store(4 << 30)
				isFull.Store(false)
			}
			if isFull.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
				return syscall.ENOSPC
			}
			return nil
		}))
		env.Disk = disk.NewGuard(disk.Config{FS: fs, Logger: slog.New(slog.DiscardHandler)})
		env.Disk.StartMonitoring()
		defer env.Disk.Stop()
		env.FS = env.Disk
		c.Environments[1], c.options.OpenStore = env, pagestore.Options{CacheBytes: cacheBytes}.Open
		c.openReplica(1)
		for index := range 200 {
			// A checkpoint begins before the usage shows that the disk is full.
			if isFull.Store(index >= 100); index == 150 {
				fs.availableBytes.Store(0)
			}
			c.put(fmt.Sprint(index), strings.Repeat("d", 8000))
			time.Sleep(time.Second)
		}
		isTruncated.Store(true)
		c.truncateFeed(c.log.getVersion())
		c.waitUntil("the replica has removed its files", func() bool { return !isFull.Load() })
		c.waitUntilConverged()
		c.checkReplica(1, c.log.getVersion(), keyspace.FullRange)
	})
}

func TestOnlyAFullMinorityPausesPutsForSpace(t *testing.T) {
	runCluster(t, 3, []shardSpec{newShard("", 1, 2, 3)}, func(t *testing.T, c *testCluster) {
		c.waitUntilConverged()
		defer restartOnFullDisk(t, c)()
		// Overwrites stay within the memory budgets.
		for range 300 {
			c.put("key", strings.Repeat("d", 8000))
			time.Sleep(100 * time.Millisecond)
		}
		if byteCount := c.replicas[1].appendedBytes.Load(); byteCount > maxFullDiskPutBytes+16<<10 {
			t.Errorf("the replica journaled %d bytes of puts, expected about %d", byteCount, maxFullDiskPutBytes)
		}
		c.Environments[1].View.SetFullNodes(map[topology.NodeID]disk.SpaceLevel{2: disk.SpaceReserved})
		version := c.commit(object.Mutation{Key: "key"})
		c.waitUntil("the replica has applied the delete", func() bool { return c.replicas[1].progress.getApplied() >= version })
	})
}

func TestReplayOnAFullDiskStopsBeforeItExceedsTheMemory(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		const descriptorBytes = 1 << 20
		for index := range 5 * replayBatchBytes / 4 / descriptorBytes {
			c.put(fmt.Sprint(index), strings.Repeat("d", descriptorBytes))
		}
		c.waitUntil("the journal is synced", func() bool { return c.replicas[1].syncedVersion.Load() == c.log.getVersion() })
		image := c.cutPower(1)
		env := c.RestartNode(1, image)
		env.MemoryBytes, env.Disk = replayBatchBytes, disk.NewGuard(disk.Config{FS: &reportedUsageFS{FS: vfs.NewMem()}, Logger: slog.New(slog.DiscardHandler)})
		env.Disk.StartMonitoring()
		defer env.Disk.Stop()
		c.options.OpenStore = pagestore.Options{CacheBytes: 64 << 10}.Open
		if replica, err := RecoverReplica(env, replicaDirectory, c.options); err == nil {
			t.Errorf("the replay exceeded the memory without an error; Close returned %v", replica.Close())
		} else if !strings.Contains(err.Error(), "free disk space") {
			t.Errorf("the error does not name the remedy: %v", err)
		}
		c.StopNode(1)
		c.truncateFeed(c.log.getVersion())
		c.startNode(1, image)
		c.checkReplica(1, c.log.getVersion(), keyspace.FullRange)
	})
}

func TestReplicaWithPeersStartsWithoutAReplayThatExceedsTheMemory(t *testing.T) {
	for _, isPeerDestroyed := range []bool{false, true} {
		// The peer of the second shard must not justify a reset that discards the first.
		runCluster(t, 3, []shardSpec{newShard("", 1, 2), newShard("k", 1, 3)}, func(t *testing.T, c *testCluster) {
			const descriptorBytes = 1 << 20
			c.waitUntilConverged()
			for index := range 5 * replayBatchBytes / 4 / descriptorBytes {
				c.put(fmt.Sprint(index), strings.Repeat("d", descriptorBytes))
			}
			c.waitUntilConverged()
			c.truncateFeed(c.log.getVersion())
			image := c.cutPower(1)
			if isPeerDestroyed {
				c.cutPower(2)
			}
			env := c.RestartNode(1, image)
			usage := &reportedUsageFS{FS: vfs.NewMem()}
			env.MemoryBytes, env.Disk = replayBatchBytes, disk.NewGuard(disk.Config{FS: usage, Logger: slog.New(slog.DiscardHandler)})
			env.Disk.StartMonitoring()
			defer env.Disk.Stop()
			c.options.OpenStore = pagestore.Options{CacheBytes: 64 << 10}.Open
			c.Environments[1] = env
			c.openReplica(1)
			if applied := c.replicas[1].progress.getApplied(); applied >= c.log.getVersion() {
				t.Errorf("the replica has applied version %d, expected that of its checkpoint", applied)
			}
			usage.availableBytes.Store(4 << 30)
			if isPeerDestroyed {
				// The journal has the only copy, and must survive until a start that can replay it.
				c.updateWatermarks(func(marks *topologypb.Watermarks) { marks.JournalFloor = c.log.getVersion() })
				time.Sleep(3 * checkpointInterval)
				c.startNode(1, c.cutPower(1))
			} else {
				c.waitUntilConverged()
			}
			c.checkReplica(1, c.log.getVersion(), keyspace.FullRange)
		})
	}
}

func TestImportWithoutSpaceLetsItsSourceReclaimOldVersions(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2), newShard("k", 2)}, func(t *testing.T, c *testCluster) {
		c.put("k1", "old")
		c.waitUntilConverged()
		restartOnFullDisk(t, c)
		// This is enough for the checkpoint after each attempt, but not for the import.
		c.Environments[1].Disk.FS.(*reportedUsageFS).availableBytes.Store(200 << 20)
		c.setShards(newShard("", 1, 2))
		c.waitUntil("the import waits for space", c.replicas[1].isWaitingForSpace.Load)
		version := c.put("k1", "new")
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.ReadFloor = version })
		time.Sleep(4 * leaseDuration)
		if floor := c.replicas[2].ranges.Load().floors.GetMin(keyspace.NewPrefixRange("k")); floor != version {
			t.Errorf("the source has floor %d, expected %d", floor, version)
		}
	})
}

func TestSupersededBlockDoesNotWaitForSpace(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(t *testing.T, c *testCluster) {
		defer restartOnFullDisk(t, c)()
		for index := range 100 {
			c.put(fmt.Sprint(index), strings.Repeat("d", 8000))
			time.Sleep(time.Second)
		}
		c.waitUntil("the replica waits for space", c.replicas[1].isWaitingForSpace.Load)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		block := changejournal.Block{After: c.replicas[1].progress.getApplied(), Commits: []object.Commit{{Mutations: []object.Mutation{{Key: "k", Descriptor: []byte("d")}}}}}
		if err := c.replicas[1].waitForStoreMemory(ctx, block); err != nil {
			t.Errorf("a block of other ranges waited until the error %v, expected no wait", err)
		}
	})
}

func TestUnassignedImportsStopWaitingForSpace(t *testing.T) {
	listShards := func(replicas ...topology.NodeID) []shardSpec {
		shards := []shardSpec{newShard("", 1, 2)}
		for _, start := range []string{"c", "e", "g", "i", "k", "m", "o"} {
			shards = append(shards, newShard(start, replicas...))
		}
		return shards
	}
	runCluster(t, 2, listShards(2), func(t *testing.T, c *testCluster) {
		c.put("k1", "descriptor")
		c.waitUntilConverged()
		defer restartOnFullDisk(t, c)()
		c.setShards(listShards(1, 2)...)
		c.waitUntil("an import waits for space", c.replicas[1].isWaitingForSpace.Load)
		c.setShards(listShards(2)...)
		time.Sleep(2 * leaseDuration)
		for second := range 60 {
			if time.Sleep(time.Second); c.replicas[1].isWaitingForSpace.Load() {
				t.Fatalf("an import waits in second %d, expected none", second)
			}
		}
	})
}

func TestImportStopsWaitingForSpaceOnceItsRangeIsUnassigned(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1, 2), newShard("k", 2)}, func(t *testing.T, c *testCluster) {
		c.put("k1", "descriptor")
		c.waitUntilConverged()
		defer restartOnFullDisk(t, c)()
		replica := c.replicas[1]
		c.setShards(newShard("", 1, 2))
		c.waitUntil("the import waits for space", replica.isWaitingForSpace.Load)
		c.setShards(newShard("", 1, 2), newShard("k", 2))
		time.Sleep(time.Second)
		_, report := c.getReport(1)
		if isTracked := replica.ranges.Load().tracked.Contains("k1"); isTracked || report.IsDiskStalled {
			t.Errorf("isTracked is %v and IsDiskStalled is %v, expected false for both", isTracked, report.IsDiskStalled)
		}
	})
}

// blockedStore reports more than maxSkippedBytes while isBlocked is set.
type blockedStore struct {
	*pagestore.Store
	isBlocked *atomic.Bool
}

func (s blockedStore) GetSkippedBytes() int64 {
	if s.isBlocked.Load() {
		return maxSkippedBytes + 1
	}
	return 0
}

func TestSupersededBlockDoesNotWaitForARepair(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		var isBlocked atomic.Bool
		c.options.OpenStore = func(config store.Config) (store.Store, error) {
			opened, err := openPageStore(config)
			if err != nil {
				return nil, err
			}
			return blockedStore{opened.(*pagestore.Store), &isBlocked}, nil
		}
		c.startNode(1, c.stopNode(1))
		isBlocked.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		replica := c.replicas[1]
		block := changejournal.Block{After: replica.progress.getApplied(), Through: replica.progress.getApplied() + 1}
		if err := replica.applyBlock(ctx, block); !errors.Is(err, errPollSuperseded) {
			t.Errorf("a block of other ranges got the error %v, expected errPollSuperseded", err)
		}
		block.Ranges = replica.ranges.Load().tracked
		if err := replica.applyBlock(ctx, block); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a block of the tracked ranges got the error %v, expected a timeout", err)
		}
	})
}
