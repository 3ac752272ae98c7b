package placement

import (
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

func TestRepairIsAnnouncedOnlyWithADestination(t *testing.T) {
	for _, test := range []struct {
		nodeCount, downSeconds int
		expected               string
	}{
		{3, 5, "no other node can take its copies"},
		{3, 100, "no other node can take its copies"},
		{4, 5, "repair starts in"},
	} {
		m := newModel(t, 1, test.nodeCount, 1, nil)
		m.nodes[3].isRunning = false
		m.runSteps(test.downSeconds)
		problems := strings.Join(AssessRedundancy(m.input).Problems, "\n")
		if !strings.Contains(problems, test.expected) {
			t.Errorf("%d nodes, of which one is down for %d s, have the problems %q, expected %q", test.nodeCount, test.downSeconds, problems, test.expected)
		}
	}
}

func TestReseedingCountsAsARepair(t *testing.T) {
	m := newModel(t, 1, 3, 1, nil)
	m.settle()
	for _, isCatchingUp := range []bool{false, true} {
		health := m.input.Health[3]
		health.HeldRanges, health.heldShards, health.IsCatchingUp = nil, nil, isCatchingUp
		m.input.Health[3] = health
		problems := strings.Join(AssessRedundancy(m.input).Problems, "\n")
		if !strings.Contains(problems, "lack a copy") || strings.Contains(problems, "wait for the repair") != isCatchingUp {
			t.Errorf("the problems are %q with IsCatchingUp=%t, expected a repair only if it is true", problems, isCatchingUp)
		}
	}
}

func TestUnreadableOnlyCompleteReplicaIsNamed(t *testing.T) {
	m := newModel(t, 1, 3, 1, nil)
	m.settle()
	allRanges := topology.EncodeRangeSet(keyspace.NewRangeSet(keyspace.FullRange))
	health := m.input.Health[3]
	servingHealth := health
	health.Report.UnreadableRanges, health.HeldRanges = allRanges, nil
	m.input.Health[3] = health
	for _, lackingID := range []topology.NodeID{1, 2} {
		m.input.Health[lackingID].Report.LackingRanges = allRanges
		problems := strings.Join(AssessRedundancy(m.input).Problems, "\n")
		if isExpected := lackingID == 2; strings.Contains(problems, "`quire cluster remove --accept-data-loss 3`") != isExpected {
			t.Errorf("the problems are %q with %d lacking replicas, expected the step for node 3 only with 2", problems, lackingID)
		}
	}
	// A node with a damaged journal reports the ranges that it serves as unreadable too.
	m.input.Health[3] = servingHealth
	if problems := strings.Join(AssessRedundancy(m.input).Problems, "\n"); strings.Contains(problems, "--accept-data-loss 3") {
		t.Errorf("the problems are %q, expected no removal of node 3, which holds its ranges", problems)
	}
}
