package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// delayHistoryPages makes the node id send one page of old values per second. It returns the count of those pages.
func (c *testCluster) delayHistoryPages(id topology.NodeID) *atomic.Int64 {
	source, pageCount := c.replicas[id], new(atomic.Int64)
	transferMethod.Handle(c.Environments[id].Server, func(ctx context.Context, request *shardpb.TransferRequest) (*shardpb.TransferResponse, error) {
		if request.IsHistory {
			lifetime.Sleep(ctx, time.Second)
			pageCount.Add(1)
		}
		return source.handleTransfer(ctx, request)
	})
	return pageCount
}

// pinAndFill pins an early version of all keys, and moves the read floor and the feed floor far above it.
func (c *testCluster) pinAndFill() (pinnedVersion, version keyspace.Version) {
	pinnedVersion = c.commitRandomly(20)
	version = c.fillAndTruncate(200)
	c.updateWatermarks(func(marks *topologypb.Watermarks) {
		marks.ReadFloor, marks.Pins = version, []*topologypb.Pin{{Version: pinnedVersion, Range: topology.EncodeRange(keyspace.FullRange)}}
	})
	return pinnedVersion, version
}

func TestRangeWithIncompleteHistoryServesOnlyCurrentReads(t *testing.T) {
	runLatestCluster(t, 3, []shardSpec{newShard("", 1, 3)}, func(t *testing.T, c *testCluster) {
		pinnedVersion, _ := c.pinAndFill()
		otherDisk, pageCount := c.cutPower(3), c.delayHistoryPages(1)
		c.setShards(newShard("", 1, 2, 3))
		c.waitUntil("the history is being copied", func() bool { return pageCount.Load() > 2 })
		version, target := c.commitRandomly(20), c.replicas[2]
		c.waitUntil("the commits are applied", func() bool { return target.GetAppliedVersion() == version })
		c.checkReplica(2, version, keyspace.FullRange)

		_, listErr := target.listEntries(pinnedVersion, HistoryScope{}, ListOptions{Range: keyspace.FullRange, Limit: 1, MaxBytes: 1})
		_, getErr := target.handleGet(t.Context(), &shardpb.GetRequest{Version: pinnedVersion, Keys: []string{"a"}})
		_, _, exportErr := target.exportPage(t.Context(), exportScope{keyRange: keyspace.FullRange, through: version}, store.Cursor{})
		scanErr := target.ScanDescriptors(t.Context(), keyspace.FullRange, version, func([]byte) error { return nil }, func(object.Entry) {})
		for name, err := range map[string]error{"pinned listing": listErr, "pinned get": getErr, "export": exportErr, "scan of the collector": scanErr} {
			if !errcode.Has(err, errcode.Unavailable) {
				t.Errorf("the %s has returned error %v, expected Unavailable", name, err)
			}
		}
		answer, err := target.handleProbe(t.Context(), &shardpb.ProbeRequest{Ranges: topology.EncodeRangeSet(allKeys)})
		if held, _ := c.getReport(2); err != nil || len(held) > 0 || len(answer.HeldRanges) > 0 {
			t.Errorf("the replica reports %v and offers %v with error %v, expected no range", held, answer.HeldRanges, err)
		}
		c.checkAllRouters()

		c.cutPower(1)
		time.Sleep(time.Minute)
		if held, _ := c.getReport(2); len(held) > 0 {
			t.Fatalf("the replica holds %v after the loss of its source", held)
		}
		c.startNode(3, otherDisk)
		c.waitUntilConverged()
		c.startNode(2, c.cutPower(2))
		for _, readVersion := range []keyspace.Version{pinnedVersion, version / 2, version} {
			c.checkReplica(2, readVersion, keyspace.FullRange)
		}
	})
}

// The cursor of the old values is valid only in the process that returned it.
func TestImportStartsAgainAfterARestartOfItsSource(t *testing.T) {
	runLatestCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		pinnedVersion, version := c.pinAndFill()
		pageCount := c.delayHistoryPages(1)
		c.setShards(newShard("", 1, 2))
		c.waitUntil("the history is being copied", func() bool { return pageCount.Load() > 2 })
		c.startNode(1, c.cutPower(1))
		request := &shardpb.TransferRequest{Ranges: topology.EncodeRangeSet(allKeys), Through: version, LeaseOwner: 2, IsHistory: true}
		if _, err := c.replicas[1].handleTransfer(t.Context(), request); !errcode.Has(err, errcode.PreconditionFailed) {
			t.Errorf("the restarted source has continued the transfer with error %v, expected PreconditionFailed", err)
		}
		c.waitUntilConverged()
		c.checkReplica(2, pinnedVersion, keyspace.FullRange)
	})
}

func TestImportCopiesOldValuesBelowTheReadFloorOnlyInPinnedRanges(t *testing.T) {
	runLatestCluster(t, 3, []shardSpec{newShard("", 1), newShard("m", 3)}, func(t *testing.T, c *testCluster) {
		const overwriteCount, valueBytes = 50, 1000
		pinnedVersion := c.put("z", "pinned")
		for index := range overwriteCount {
			c.put("a", strings.Repeat(fmt.Sprint(index%10), valueBytes))
			c.put("z", fmt.Sprint(index))
		}
		version := c.fillAndTruncate(0)
		c.updateWatermarks(func(marks *topologypb.Watermarks) {
			marks.ReadFloor, marks.Pins = version, []*topologypb.Pin{{Version: pinnedVersion, Range: topology.EncodeRange(keyspace.NewPrefixRange("z"))}}
		})
		time.Sleep(2 * maintenanceInterval)
		c.setShards(newShard("", 1, 2), newShard("m", 3, 2))
		c.waitUntilConverged()
		c.checkReplica(2, pinnedVersion, keyspace.NewPrefixRange("z"))
		c.checkReplica(2, version, keyspace.FullRange)
		if importedBytes := testutil.ToFloat64(c.replicas[2].metrics.importedBytes); importedBytes > 3*valueBytes {
			t.Errorf("the replica has imported %v bytes, expected one value of %d and the small pinned ones", importedBytes, valueBytes)
		}
	})
}

// corruptOldValue flips one bit in each stored copy of value, which is incompressible, in the store of a stopped node.
func corruptOldValue(t *testing.T, disk vfs.FS, value string) {
	directory := path.Join(replicaDirectory, storeDirectory)
	names, err := disk.List(directory)
	if err != nil {
		t.Fatal(err)
	}
	corruptedCount := 0
	for _, name := range names {
		file, err := disk.OpenReadWrite(path.Join(directory, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		content, err := io.ReadAll(file)
		if offset := bytes.Index(content, []byte(value[:32])); err == nil && offset >= 0 {
			_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
			corruptedCount++
		}
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			t.Fatal(err)
		}
	}
	if corruptedCount == 0 {
		t.Fatalf("no file in %s has the old value", directory)
	}
}

// Each of the two replicas has the only readable copy of the pinned values of one shard.
func TestReplicasWithDamagedHistoriesRepairEachOther(t *testing.T) {
	runLatestCluster(t, 2, []shardSpec{newShard("", 1, 2), newShard("m", 1, 2)}, func(t *testing.T, c *testCluster) {
		keys, values, random := []string{"a", "m"}, make([]string, 2), rand.NewChaCha8([32]byte{})
		var pinnedVersion keyspace.Version
		for index, key := range keys {
			value := make([]byte, 100_000)
			_, _ = random.Read(value)
			values[index] = string(value)
			pinnedVersion = c.put(key, values[index])
		}
		c.put("a", "current")
		c.put("m", "current")
		version := c.fillAndTruncate(0)
		c.updateWatermarks(func(marks *topologypb.Watermarks) {
			marks.ReadFloor, marks.Pins = version, []*topologypb.Pin{{Version: pinnedVersion, Range: topology.EncodeRange(keyspace.FullRange)}}
		})
		disks := []vfs.FS{c.stopNode(1), c.stopNode(2)}
		for index, disk := range disks {
			corruptOldValue(t, disk, values[index])
			c.startNode(topology.NodeID(index+1), disk)
		}
		// The reads also find the damage.
		c.waitUntil("both replicas serve the pinned version", func() bool {
			errs := make([]error, len(disks))
			for index := range disks {
				_, errs[index] = c.replicas[topology.NodeID(index+1)].listEntries(pinnedVersion, HistoryScope{}, ListOptions{Range: keyspace.FullRange, Limit: 1 << 30, MaxBytes: 1 << 30})
			}
			return errors.Join(errs...) == nil
		})
		c.waitUntilConverged()
		for id := range c.replicas {
			c.checkReplica(id, pinnedVersion, keyspace.FullRange)
			c.checkReplica(id, version, keyspace.FullRange)
		}
	})
}
