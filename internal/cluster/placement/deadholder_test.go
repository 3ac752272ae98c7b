package placement

import (
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestDeadNodeWithAnUnindexedPackNeedsNoForcedRemoval(t *testing.T) {
	m := newModel(t, 1, 7, 1, new(uint32(1)))
	m.settle()
	m.nodes[7].isRunning = false
	m.input.Health[7].Report.UnindexedSegmentCount = 1
	m.settle()
	if err := validateRetirement(m.input, 7); err != nil {
		t.Errorf("validateRetirement returned %v after the repair, expected nil", err)
	}
}

func TestDeadNodeWithPossiblyOnlyCopiesNeedsForcedRemoval(t *testing.T) {
	m := newModel(t, 1, 7, 1, new(uint32(1)))
	m.settle()
	m.nodes[7].isRunning = false
	m.input.Health[7].Report.UnindexedSegmentCount = 1
	m.runSteps(3)
	for id := range m.input.Health {
		m.input.Health[id].Report.UnindexedSegmentCount = 1
	}
	if validateRetirement(m.input, 7) == nil {
		t.Error("validateRetirement returned nil, although the other holders have unreadable data too")
	}
	m.input.Health[7].Report.UnindexedQuorum = 1
	m.settle()
	if validateRetirement(m.input, 7) == nil {
		t.Error("validateRetirement returned nil, although the unreadable data had a write quorum of 1")
	}
}

func TestNewLeaderKnowsOfTheUnreadableDataOfAStoppedNode(t *testing.T) {
	m := newModel(t, 1, 7, 1, new(uint32(1)))
	m.settle()
	m.input.Health[7].Report.UnreadableItemCount, m.input.Health[7].Report.UnindexedQuorum = 1, 1
	m.setMap(PlanNextMap(m.input), nil)
	m.nodes[7].isRunning, m.nodes[7].health = false, NodeHealth{}
	m.settle()
	if err, problems := validateRetirement(m.input, 7), AssessRedundancy(m.input).Problems; err == nil || len(problems) == 0 {
		t.Errorf("validateRetirement returned %v, and the status has the problems %q; expected both", err, problems)
	}
}

func TestGroupThatLostAQuorumTakesNoWritesOnOneStorageHost(t *testing.T) {
	m := newModelWithLayout(t, 1, 8, 1, nil, func(index int, node *topologypb.Node) {
		if node.DeclaredRole = RoleVoter; index >= 3 {
			node.DeclaredRole, node.Host = RoleStorage, "storage"
		}
	})
	m.settle()
	lastIndex := len(m.input.Map.BlobGroups) - 1
	for _, id := range m.input.Map.BlobGroups[lastIndex].Members[:2] {
		next, err := RemoveNode(m.input, id, Overrides{AcceptsLowerTolerance: true, AcceptsDataLoss: true})
		if err != nil {
			t.Fatal(err)
		}
		m.setMap(next, nil)
	}
	if quorum := m.input.Map.BlobGroups[lastIndex].WriteQuorum; quorum != 1 {
		t.Fatalf("the last group has write quorum %d, expected 1", quorum)
	}
	for _, group := range ListWritableGroups(m.input.Map) {
		if group.WriteQuorum < 2 {
			t.Errorf("group %d is writable with quorum %d at fault tolerance %d", group.Id, group.WriteQuorum, m.input.Map.FaultTolerance)
		}
	}
}

func TestUnreadableDataOutlastsTheFirstReportAfterARestart(t *testing.T) {
	m := newModel(t, 1, 7, 1, new(uint32(1)))
	m.settle()
	report := m.input.Health[7].Report
	report.UnreadableItemCount = 1
	m.setMap(PlanNextMap(m.input), nil)
	report.UnreadableItemCount, report.IncompleteGroups = 0, []uint64{m.input.Map.BlobGroups[0].Id}
	if !PlanNextMap(m.input).Nodes[6].HasUnreadableData {
		t.Error("a report from before the node's first comparison cleared HasUnreadableData")
	}
	if report.IncompleteGroups = nil; PlanNextMap(m.input).Nodes[6].HasUnreadableData {
		t.Error("a complete report did not clear HasUnreadableData")
	}
}
