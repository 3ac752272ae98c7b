package placement

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestReplicaThatCannotStoreItsLostCopyIsReplaced(t *testing.T) {
	for _, c := range []struct{ isFull, isStalled, hasCopy, expectsMove bool }{
		{isFull: true, expectsMove: true}, {isStalled: true, expectsMove: true}, {isFull: true, isStalled: true, hasCopy: true}, {},
	} {
		m := newModel(t, 1, 5, 1, new(uint32(1)))
		m.settle()
		id := m.input.Map.Shards[0].Replicas[0]
		health := m.input.Health[id]
		health.Report.IsDiskStalled = c.isStalled
		if c.isFull {
			health.Report.DiskTotalBytes = 1 << 30
		}
		if !c.hasCopy {
			health.HeldRanges = nil
		}
		m.input.Health[id] = health
		if shard := PlanNextMap(m.input).Shards[0]; c.expectsMove != (slices.Contains(shard.Leaving, id) && len(shard.Joining) == 1) {
			t.Errorf("%+v for node %d: the next map has shard %v", c, id, shard)
		}
	}
}

func TestToleratedFailuresCountTheRemainingCopiesOfAShard(t *testing.T) {
	m := newModel(t, 1, 5, 1, new(uint32(1)))
	m.settle()
	for index, expected := range []int{1, 0, -1} {
		id := m.input.Map.Shards[0].Replicas[index]
		health := m.input.Health[id]
		health.HeldRanges = nil
		m.input.Health[id] = health
		if a := AssessRedundancy(m.input); a.ToleratedFailures != expected || a.Shards.DegradedCount == 0 {
			t.Errorf("without %d copies: got %d tolerated failures and %d degraded shards, expected %d and at least 1", index+1, a.ToleratedFailures, a.Shards.DegradedCount, expected)
		}
	}
}

func TestFullDisksAreNotReportedAsDeadNodes(t *testing.T) {
	m := newModel(t, 1, 3, 1, new(uint32(1)))
	m.settle()
	for _, health := range m.input.Health {
		health.Report.DiskTotalBytes = 1 << 30
	}
	expected := []string{"3 of 3 disks are full; delete objects or add nodes"}
	if problems := AssessRedundancy(m.input).Problems; !slices.Equal(problems, expected) {
		t.Errorf("got the problems %q, expected %q", problems, expected)
	}
}

func TestToleranceNoticeOfASingleHostCountsNodes(t *testing.T) {
	m := newModel(t, 1, 5, 1, new(uint32(1)))
	m.settle()
	for index, role := range []string{RoleVoter, RoleVoter, RoleVoter, RoleStorage, RoleStorage} {
		m.input.Map.Nodes[index].Host, m.input.Map.Nodes[index].DeclaredRole = "host", role
	}
	if notices := strings.Join(AssessRedundancy(m.input).Notices, "\n"); !strings.Contains(notices, "1 of the 5 nodes") {
		t.Errorf("got the notices %q, expected one about 1 of the 5 nodes", notices)
	}
}

func TestStalledReplicaThatHoldsTheFeedFloorIsReplaced(t *testing.T) {
	m := newModel(t, 1, 5, 1, new(uint32(2)))
	m.settle()
	id := m.input.Map.Shards[0].Replicas[0]
	report := m.input.Health[id].Report
	report.IsDiskStalled = true
	for _, lag := range []uint64{0, 1} {
		m.input.Watermarks.ReadFloor = report.DurableVersion + lag
		if shard := PlanNextMap(m.input).Shards[0]; (lag > 0) != (slices.Contains(shard.Leaving, id) && len(shard.Joining) == 1) {
			t.Errorf("with node %d at %d versions below the read floor, the next map has shard %v", id, lag, shard)
		}
	}
}

func TestOnlyTheSecondWorkingReplicaIsCopiedIntoTheReserve(t *testing.T) {
	const totalBytes, reservedBytes = 1000 << 20, 100 << 20
	for _, c := range []struct {
		downCount, expectedJoiningCount int
		freeBytes, shardBytes           uint64
	}{
		{downCount: 2, freeBytes: reservedBytes - 1, expectedJoiningCount: 1}, {downCount: 1, freeBytes: reservedBytes - 1},
		{downCount: 2, freeBytes: reservedBytes / 2}, {downCount: 2, freeBytes: reservedBytes - 1, shardBytes: reservedBytes / 2},
	} {
		m := newModel(t, 1, 5, 1, new(uint32(2)))
		m.settle()
		shard := m.input.Map.Shards[0]
		shard.InheritedBytes = c.shardBytes
		for _, health := range m.input.Health {
			health.Report.DiskTotalBytes, health.Report.DiskFreeBytes, health.Report.Shards = totalBytes, c.freeBytes, nil
		}
		for _, id := range shard.Replicas[:c.downCount] {
			m.input.Health[id] = NodeHealth{Silence: time.Hour}
		}
		m.input.Map = PlanNextMap(m.input)
		first, second := m.input.Map.Shards[0], PlanNextMap(m.input).Shards[0]
		if len(first.Joining) != c.expectedJoiningCount || second.MoveEpoch != first.MoveEpoch {
			t.Errorf("%+v: the next two maps have the shards %v and %v", c, first, second)
		}
	}
}
