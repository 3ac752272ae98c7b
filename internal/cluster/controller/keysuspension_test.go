package controller

import (
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestOneMemberWithAnotherKeySuspendsNoToken(t *testing.T) {
	const tokenKey, otherKey = 1, 2
	for _, test := range []struct {
		// keyFiles has the keys of each member, the active one first, or nil if it is down. The first member leads.
		keyFiles [][]uint64
		expected bool
	}{
		{[][]uint64{{otherKey}, {otherKey}, nil}, true},
		{[][]uint64{{otherKey}, nil, nil}, false},
		{[][]uint64{nil, {otherKey}, {otherKey}}, false},
		{[][]uint64{{otherKey}, {otherKey}, {otherKey, tokenKey}}, false},
	} {
		input := placement.Input{Map: &topologypb.ClusterMap{}, Health: placement.Health{}, LeaderID: 1}
		for index, keys := range test.keyFiles {
			id := topology.NodeID(index + 1)
			if input.Map.Nodes = append(input.Map.Nodes, &topologypb.Node{Id: id}); keys != nil {
				input.Health[id] = placement.NodeHealth{IsUp: true, Report: &topologypb.NodeReport{ActiveKey: keys[0], StoredKeys: keys}}
			}
		}
		if actual := runsWithoutKeys(input, []uint64{tokenKey}); actual != test.expected {
			t.Errorf("runsWithoutKeys is %t for the key files %v, expected %t", actual, test.keyFiles, test.expected)
		}
	}
}
