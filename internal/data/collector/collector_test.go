package collector

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

func TestScheduleRunsOnlyWhenGarbageMayExist(t *testing.T) {
	marks, now := &topologypb.Watermarks{Version: 10, ReadFloor: 5}, time.Now()
	state := &topology.State{Watermarks: marks, Map: topology.NewMap(&topologypb.ClusterMap{
		Settings: topology.NewDefaultSettings(), Nodes: []*topologypb.Node{{Id: 1}},
	})}
	s := newSchedule(state, now)
	for _, step := range []struct {
		name   string
		change func()
		isDue  bool
		result cycleResult
	}{
		{"no lease has ended", func() {}, false, cycleResult{}},
		{"new leader", func() { marks.LeaseFloor = 1 }, true, cycleResult{}},
		{"removals before the election", func() { marks.ReadFloor = 10 }, true, cycleResult{}},
		{"only moves", func() { marks.Version, marks.ReadFloor, marks.LeaseFloor = 30, 20, 50 }, false, cycleResult{}},
		{"hints above the floors", func() { s.addHints(garbageHints{removalVersion: 25, uploadEpochBound: 60}) }, false, cycleResult{}},
		{"lease has ended", func() { marks.LeaseFloor = 60 }, true, cycleResult{err: errors.New("failed")}},
		{"retry", func() {}, true, cycleResult{}},
		{"pinned removal", func() { marks.ReadFloor, marks.Pins = 25, []*topologypb.Pin{{Id: "a", Version: 24}} }, true, cycleResult{}},
		{"pin stays", func() {}, false, cycleResult{}},
		{"pin ends", func() { marks.Pins, state.DownNodes = nil, []uint64{1} }, true, cycleResult{missedHolders: []uint64{1}}},
		{"holder stays down", func() {}, false, cycleResult{}},
		{"holder returns", func() { state.DownNodes = nil }, true, cycleResult{maxScannedBytes: 90 * meanScanRate}},
		{"pause after a large scan", func() { s.addHints(garbageHints{removalVersion: 1, removedBytes: 1}) }, false, cycleResult{}},
		{"pause has ended", func() {}, true, cycleResult{}},
		{"lost hints", func() { now = now.Add(maxCycleInterval) }, true, cycleResult{}},
	} {
		now = now.Add(time.Minute)
		if step.change(); s.isDue(state, now) != step.isDue {
			t.Fatalf("%s: a cycle is due: %t, expected %t", step.name, !step.isDue, step.isDue)
		}
		if step.isDue {
			s.beginCycle(state)
			s.endCycle(state, step.result, now)
		}
	}
}

func TestEveryUsableReplicaScansItsShards(t *testing.T) {
	const nodeCount, shardCount = 300, 3000
	var shards []topology.ShardPart
	for id := range uint64(shardCount) {
		shard := &topologypb.Shard{Id: id, Replicas: []uint64{id % nodeCount, (id + 7) % nodeCount, (id + 13) % nodeCount}}
		shards = append(shards, topology.ShardPart{Shard: shard, Ranges: keyspace.RangeSet{keyspace.NewPrefixRange(fmt.Sprint(id, "/"))}})
	}
	assigned, err := new(scanCoverage).assignShards(shards, func(id topology.NodeID) bool { return id != 5 })
	if err != nil || len(assigned[5]) > 0 || len(assigned) != nodeCount-1 {
		t.Fatalf("%d nodes scan, the unusable node has %d shards, and the error is %v", len(assigned), len(assigned[5]), err)
	}
	for id, nodeShards := range assigned {
		if len(nodeShards) != 3*shardCount/nodeCount {
			t.Errorf("node %d scans %d of %d shards", id, len(nodeShards), shardCount)
		}
	}
	if _, err := new(scanCoverage).assignShards(shards, func(id topology.NodeID) bool { return id != 0 && id != 7 }); err == nil {
		t.Error("a shard with one usable replica of three was assigned")
	}
}

func TestCycleTimeoutGrowsUntilACycleFits(t *testing.T) {
	state := &topology.State{Watermarks: &topologypb.Watermarks{}, Map: topology.NewMap(&topologypb.ClusterMap{Settings: topology.NewDefaultSettings()})}
	s := newSchedule(state, time.Now())
	for _, hasTimedOut := range []bool{true, false, true} {
		s.endCycle(state, cycleResult{err: errors.New("failed"), hasTimedOut: hasTimedOut}, time.Now())
	}
	if s.cycleTimeout != 4*minCycleTimeout {
		t.Errorf("after two timeouts the next is %v, expected %v", s.cycleTimeout, 4*minCycleTimeout)
	}
}

func TestLargeClusterCollectsAtTwoPercentOfGarbage(t *testing.T) {
	marks, now := &topologypb.Watermarks{Version: 10, ReadFloor: 10, LeaseFloor: 10}, time.Now()
	state := &topology.State{Watermarks: marks, Map: topology.NewMap(&topologypb.ClusterMap{Settings: topology.NewDefaultSettings()})}
	s := newSchedule(state, now)
	addRemoval := func(byteCount int64) {
		marks.ReadFloor++
		s.addHints(decodeHints(garbageHints{removalVersion: marks.ReadFloor, removedBytes: byteCount}.encodeRequest()))
	}
	for _, step := range []struct {
		name   string
		change func()
		isDue  bool
	}{
		{"new leader", func() {}, true},
		{"1.5% in many hints", func() {
			for range 3 * maxThresholdCount {
				addRemoval(5)
			}
		}, false},
		{"committed upload", func() {
			s.addHints(garbageHints{uploadEpochBound: 5, uncommittedBytes: 1e6})
			s.addHints(garbageHints{uploadEpochBound: 6, uncommittedBytes: -1e6})
		}, false},
		{"abandoned upload within its lease", func() { s.addHints(garbageHints{uploadEpochBound: 11, uncommittedBytes: 5000}) }, false},
		{"lease has ended", func() { marks.LeaseFloor++ }, true},
		{"small removal", func() { addRemoval(1) }, false},
		{"full disk", func() { state.FullNodes = map[topology.NodeID]disk.SpaceLevel{1: disk.SpaceExhausted} }, true},
		{"full disk without a hint", func() {}, false},
		{"pending purge", func() { addRemoval(0); state.FullNodes, s.erasures.lastPurgeTimeMs = nil, 1 }, true},
		{"erased purge", func() { addRemoval(0); s.erasures.erasedTimeMs = 1 }, false},
		{"hint without an estimate", func() { s.addHints(decodeHints(garbageHints{uploadEpochBound: 1, isRequired: true}.encodeRequest())) }, true},
		{"pinned removal", func() { addRemoval(20_000); marks.Pins = []*topologypb.Pin{{Version: 1}} }, true},
		{"pin advances", func() { addRemoval(1); marks.Pins = []*topologypb.Pin{{Version: 2}} }, true},
		{"pin advances again", func() { addRemoval(1); marks.Pins = []*topologypb.Pin{{Version: 3}} }, false},
		{"maximum interval", func() { now = now.Add(maxCycleInterval) }, true},
	} {
		now = now.Add(maxPause)
		if step.change(); s.isDue(state, now) != step.isDue {
			t.Fatalf("%s: a cycle is due: %t, expected %t", step.name, !step.isDue, step.isDue)
		}
		if step.isDue {
			s.beginCycle(state)
			s.endCycle(state, cycleResult{maxScannedBytes: maxCheapScanBytes + 1, referencedBytes: 1e6}, now)
		}
	}
}
