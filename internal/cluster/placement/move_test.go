package placement

import (
	"slices"
	"testing"
)

// The drain starts moves that leave node 2 as the only member of each set.
func TestMoveDoesNotCompleteOntoRemovedNode(t *testing.T) {
	m := newModel(t, 1, 2, 1, nil)
	m.progressPercent = 0
	m.setMap(SetDraining(m.input.Map, 1, true))
	m.setMap(PlanNextMap(m.input), nil)
	if group := m.input.Map.BlobGroups[0]; !slices.Contains(group.Leaving, 1) {
		t.Fatalf("node 1 is not leaving group %v", group)
	}
	m.setMap(SetDraining(m.input.Map, 1, false))
	next := beginNextMap(m.input.Map)
	next.Nodes = next.Nodes[:1]
	m.setMap(next, nil)
	if group := PlanNextMap(m.input).BlobGroups[0]; !slices.Contains(group.Members, 1) {
		t.Errorf("group %v has left the only remaining node", group)
	}
}
