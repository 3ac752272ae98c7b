package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
)

const (
	faultNodeCount = 5
	faultSeedCount = 24
)

// TestReadsMatchModelUnderFaults mixes commits with power loss, wiped disks, splits, moves and
// rising floors. Every answer must be exact, and everything must be readable once the faults end.
func TestReadsMatchModelUnderFaults(t *testing.T) {
	for seed := range uint64(faultSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, faultNodeCount, []shardSpec{newShard("", 1, 2, 3)}, func(t *testing.T, c *testCluster) {
				checkReadsUnderFaults(t, c, seed)
			})
		})
	}
}

// At the latest cluster version, replicas below the feed floor replay the journals of their peers.
func TestReadsMatchModelUnderFaultsAtTheLatestClusterVersion(t *testing.T) {
	for seed := range uint64(faultSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runLatestCluster(t, faultNodeCount, []shardSpec{newShard("", 1, 2, 3)}, func(t *testing.T, c *testCluster) {
				checkReadsUnderFaults(t, c, faultSeedCount+seed)
			})
		})
	}
}

func checkReadsUnderFaults(t *testing.T, c *testCluster, seed uint64, extraActions ...func()) {
	c.generator = storetest.NewGenerator(seed)
	c.log.bundleDelay.Store(int64(seed%3) * int64(10*time.Millisecond))
	h := &faultHistory{testCluster: c, disks: map[topology.NodeID]*vfs.MemFS{}}
	actions := []func(){h.togglePower, h.togglePower, h.wipeDisk, h.reassignShards, h.raiseFloors, h.raiseFeedFloor, h.togglePin}
	actions = append(actions, extraActions...)
	for range 40 {
		c.commitRandomly(c.generator.IntN(15))
		actions[c.generator.IntN(len(actions))]()
		time.Sleep(time.Duration(c.generator.IntN(1<<c.generator.IntN(22))) * time.Microsecond)
		if id := h.drawNode(); c.routers[id] != nil {
			for _, err := range c.checkRouter(id) {
				if !errcode.Has(err, errcode.Unavailable) {
					t.Fatalf("read through node %d failed: %v", id, err)
				}
			}
		}
	}
	for id, disk := range h.disks {
		c.startNode(id, disk)
	}
	c.waitUntilConverged()
	c.checkAllRouters()
	for id := range c.replicas {
		held, _ := c.getReport(id)
		for _, keyRange := range held {
			c.checkReplica(id, max(c.watermarks.ReadFloor, keyspace.InitialVersion), keyRange)
			c.checkReplica(id, c.log.getVersion(), keyRange)
		}
	}
}

type faultHistory struct {
	*testCluster
	// disks holds the disks of the stopped nodes.
	disks map[topology.NodeID]*vfs.MemFS
}

func (h *faultHistory) drawNode() topology.NodeID { return 1 + h.generator.Uint64N(faultNodeCount) }

// togglePower starts a stopped node, or cuts the power of a running one. Sometimes it restarts that
// node at once, and checks that it has what it reported as durable.
func (h *faultHistory) togglePower() {
	id := h.drawNode()
	if disk := h.disks[id]; disk != nil {
		delete(h.disks, id)
		h.startNode(id, disk)
		return
	}
	held, report := h.getReport(id)
	isSettled := !h.replicas[id].isStalled.Load()
	disk := h.cutPower(id)
	if h.generator.IntN(2) == 0 {
		h.disks[id] = disk
		return
	}
	// With a feed that has nothing to offer, the replica's state comes from its disk alone.
	recovered, err := RecoverReplica(h.RestartNode(id, disk), replicaDirectory, Options{})
	if err != nil {
		h.t.Fatal(err)
	}
	recovered.Start(blockedFeed{}, h.log)
	h.replicas[id] = recovered
	assigned := h.Environments[id].View.GetState().Map.GetAssignedRanges(id)
	for _, keyRange := range held.Intersect(assigned) {
		if applied := recovered.progress.getApplied(); isSettled && applied < report.DurableVersion {
			h.t.Fatalf("node %d recovered version %d after reporting %d as durable", id, applied, report.DurableVersion)
		} else if isSettled && applied >= max(h.watermarks.ReadFloor, recovered.ranges.Load().floors.GetMax(keyRange)) {
			h.checkReplica(id, applied, keyRange)
		}
	}
	h.startNode(id, h.cutPower(id))
}

// getRedundantVersion returns the highest version through which two running nodes, other than
// excluded, are durable for every key that is assigned to them.
func (h *faultHistory) getRedundantVersion(excluded topology.NodeID) keyspace.Version {
	redundant := h.log.getVersion()
	for shard, keyRange := range h.Environments[1].View.GetState().Map.SplitRange(keyspace.FullRange) {
		versions := []keyspace.Version{0, 0}
		for _, id := range shard.Replicas {
			if h.replicas[id] != nil && id != excluded {
				if held, report := h.getReport(id); held.Covers(keyRange) {
					versions = append(versions, report.DurableVersion)
				}
			}
		}
		slices.Sort(versions)
		redundant = min(redundant, versions[len(versions)-2])
	}
	return redundant
}

func (h *faultHistory) wipeDisk() {
	if id := h.drawNode(); h.replicas[id] != nil && h.getRedundantVersion(id) > h.log.floor {
		h.cutPower(id)
		h.startNode(id, vfs.NewCrashableMem())
	}
}

func (h *faultHistory) raiseFeedFloor() {
	h.truncateFeed(max(h.log.floor, h.getRedundantVersion(0)))
}

// reassignShards draws a new map without waiting for the copies, which a controller would do.
func (h *faultHistory) reassignShards() {
	starts := []string{""}
	for range h.generator.IntN(5) {
		starts = append(starts, h.generator.DrawKey())
	}
	slices.Sort(starts)
	var shards []shardSpec
	for _, start := range slices.Compact(starts) {
		nodes := h.generator.Perm(faultNodeCount)
		shards = append(shards, newShard(start, uint64(nodes[0]+1), uint64(nodes[1]+1), uint64(nodes[2]+1)))
	}
	h.setShards(shards...)
}

func (h *faultHistory) raiseFloors() {
	h.updateWatermarks(func(watermarks *topologypb.Watermarks) {
		watermarks.Version = h.log.getVersion()
		watermarks.ReadFloor = h.generator.DrawVersion(watermarks.ReadFloor, watermarks.Version)
		watermarks.JournalFloor = watermarks.ReadFloor / 2
	})
}

func (h *faultHistory) togglePin() {
	h.updateWatermarks(func(watermarks *topologypb.Watermarks) {
		if len(watermarks.Pins) > 0 {
			watermarks.Pins = nil
			return
		}
		pinned := keyspace.NewPrefixRange([]string{"", "a"}[h.generator.IntN(2)])
		watermarks.Pins = []*topologypb.Pin{{Version: max(watermarks.ReadFloor, keyspace.InitialVersion), Range: topology.EncodeRange(pinned)}}
	})
}
