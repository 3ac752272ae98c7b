package placement

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestEmptyDirectoryReplacesNoNodeThatMayHaveTheOnlyCopy(t *testing.T) {
	for downCount := 1; downCount <= 3; downCount++ {
		m := newModelWithLayout(t, 1, 6, 1, new(uint32(1)), func(index int, node *topologypb.Node) {
			node.DeclaredRole = []string{RoleStorage, RoleVoter}[index/3]
		})
		m.settle()
		for _, node := range m.input.Map.Nodes[:downCount] {
			m.nodes[node.Id].isRunning = false
		}
		m.runSteps(3)
		replacement := m.input.Map.Nodes[0].CloneVT()
		replacement.DiskId += "+"
		next, err := AdmitNode(m.input.Map, replacement)
		if err != nil {
			t.Fatal(err)
		}
		if err = ValidateChange(m.input, next, Overrides{}); (err != nil) != (downCount > 1) || err != nil && !strings.Contains(err.Error(), "--accept-data-loss 1") {
			t.Errorf("with %d of 3 storage nodes down, the replacement of node 1 returned %v", downCount, err)
		}
	}
}

func TestStatusCountsTheCopiesOfTheJournal(t *testing.T) {
	m := newModel(t, 1, 3, 1, nil)
	m.settle()
	for index, expectedTolerance := range []int{1, 0} {
		m.input.Health[m.input.Map.Nodes[index].Id].Report.JournalGapRanges = topology.EncodeRangeSet(keyspace.RangeSet{keyspace.NewPrefixRange("a/")})
		assessment := AssessRedundancy(m.input)
		if assessment.ToleratedFailures != expectedTolerance || strings.Contains(fmt.Sprint(assessment.Problems), "change journal") != (expectedTolerance == 0) {
			t.Errorf("with %d of 3 journals incomplete, %d failures are tolerated and the problems are %q", index+1, assessment.ToleratedFailures, assessment.Problems)
		}
	}
}
