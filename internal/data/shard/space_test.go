package shard

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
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
