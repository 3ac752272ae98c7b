package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// revertNode restarts a node without its items, except those of which no other node has a copy.
func (m *model) revertNode(id topology.NodeID) {
	node := m.nodes[id]
	for _, group := range m.input.Map.BlobGroups {
		others := subtractItems(slices.Concat(group.Members, group.PendingHandoffs), id)
		maps.DeleteFunc(node.items[group.Id], func(item int, _ bool) bool {
			isLost := slices.ContainsFunc(others, func(other topology.NodeID) bool { return m.nodes[other].items[group.Id][item] })
			m.revertedItems[item] = m.revertedItems[item] || isLost
			return isLost
		})
	}
	node.restartProcess()
}

// The model checks at each map change that a member or a node with a pending handoff has each item.
func TestOldImagesLoseNoItem(t *testing.T) {
	handoffCount := 0
	for seed := range uint64(150) {
		m := newModel(t, seed, 7, 1, new(uint32(1+seed%4/3)))
		for range 25 {
			id := m.input.Map.Nodes[m.random.IntN(len(m.input.Map.Nodes))].Id
			switch event := m.random.IntN(10); {
			case event < 3:
				m.nodes[id].isRunning = false
			case event < 7:
				m.revertNode(id)
			case event < 8:
				m.setMap(AdmitNode(m.input.Map, m.describeNewNode()))
			case !slices.Contains(m.input.RaftVoters, id):
				m.setMap(RemoveNode(m.input, id, false))
			}
			m.runSteps(2 + 20*m.random.IntN(2))
			for _, group := range m.input.Map.BlobGroups {
				handoffCount += len(group.PendingHandoffs)
			}
		}
		m.restoreNodes()
		m.settle()
		m.checkSettled()
	}
	if handoffCount == 0 {
		t.Error("no schedule had a pending handoff")
	}
}
