package collector

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
)

func TestFetchReturnsEachIDOnceAcrossPages(t *testing.T) {
	marks := markSet{}
	for groupID, count := range []int{idsPerPage, 0, 7, 2*idsPerPage - 7, 5} {
		for sequence := range 2 * count {
			marks.addID(uint64(groupID), object.ChunkID{LeaseEpoch: 3, Sequence: uint64(sequence % count)})
		}
		if count > 0 {
			marks[uint64(groupID)] = sortDistinct(marks[uint64(groupID)])
		}
	}
	var store markStore
	store.saveResult(taskKey{1, 2}, marks)
	request := &collectorpb.FetchRequest{CycleId: 1, TaskIndex: 2, GroupIds: []uint64{0, 1, 2, 3, 4}}
	fetched := markSet{}
	for isLast := false; !isLast; {
		response, err := store.handleFetch(t.Context(), request)
		if err != nil {
			t.Fatal(err)
		}
		for _, group := range response.Groups {
			ids, err := object.DecodeChunkIDs(group.Ids)
			if err != nil {
				t.Fatal(err)
			}
			fetched[group.GroupId] = append(fetched[group.GroupId], ids...)
			request.Offset += uint64(len(ids))
		}
		isLast = response.IsLast
	}
	if !reflect.DeepEqual(fetched, marks) || request.Offset != 3*idsPerPage+5 {
		t.Errorf("the %d fetched ids differ from the marked ones", request.Offset)
	}
	store.saveResult(taskKey{9, 2}, markSet{})
	if _, err := store.handleFetch(t.Context(), request); err == nil {
		t.Error("the marks of a replaced cycle were served")
	}
}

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
		{"hints above the floors", func() { s.addHints(25, 60) }, false, cycleResult{}},
		{"lease has ended", func() { marks.LeaseFloor = 60 }, true, cycleResult{err: errors.New("failed")}},
		{"retry", func() {}, true, cycleResult{}},
		{"pinned removal", func() { marks.ReadFloor, marks.Pins = 25, []*topologypb.Pin{{Id: "a", Version: 24}} }, true, cycleResult{}},
		{"pin stays", func() {}, false, cycleResult{}},
		{"pin ends", func() { marks.Pins, state.DownNodes = nil, []uint64{1} }, true, cycleResult{missedHolders: []uint64{1}}},
		{"holder stays down", func() {}, false, cycleResult{}},
		{"holder returns", func() { state.DownNodes = nil }, true, cycleResult{maxScannedBytes: 90 * meanScanRate}},
		{"pause after a large scan", func() { s.addHints(1, 0) }, false, cycleResult{}},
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
