package controller

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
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

func TestAnotherKeySuspendsTokensWithoutAFingerprint(t *testing.T) {
	const tokenKey, otherKey, confirmation = 1, 2, 0
	tokens := tokentable.Decode(&topologypb.TokenTable{Revision: 1, Tokens: []*topologypb.AccessToken{{AccessKeyId: "old", Revision: 1, CreationRevision: 1}}})
	for name, test := range map[string]struct {
		recordedKey uint64
		// steps has the key of each restart, or confirmation.
		steps             []uint64
		expectsSuspension bool
	}{
		"same key":                          {tokenKey, []uint64{tokenKey}, false},
		"no recorded key":                   {0, []uint64{tokenKey}, false},
		"return to the key":                 {tokenKey, []uint64{otherKey, tokenKey}, true},
		"confirmation after the return":     {tokenKey, []uint64{otherKey, tokenKey, confirmation}, false},
		"confirmation before the return":    {tokenKey, []uint64{otherKey, confirmation, tokenKey}, true},
		"wrong key file during the upgrade": {otherKey, []uint64{tokenKey, confirmation}, false},
	} {
		input := placement.Input{
			Map:    &topologypb.ClusterMap{ClusterVersion: uint32(release.ClusterVersion6), ActiveKey: test.recordedKey, Nodes: []*topologypb.Node{{Id: 1}}},
			Health: placement.Health{}, LeaderID: 1,
		}
		for _, key := range test.steps {
			if key == confirmation {
				input.Map = planKeyConfirmation(input, tokens)
			} else {
				input.Health[1] = placement.NodeHealth{IsUp: true, Report: &topologypb.NodeReport{ActiveKey: key, StoredKeys: []uint64{key}}}
			}
			input.Map = updateKeySuspension(input, input.Map, tokens)
		}
		if endRevision := input.Map.KeySuspensionEndRevision; hasTokenBefore(tokens, endRevision) != test.expectsSuspension {
			t.Errorf("%s: KeySuspensionEndRevision is %d, and expectsSuspension is %t", name, endRevision, test.expectsSuspension)
		}
	}
}
