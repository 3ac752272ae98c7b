package controller

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestRepeatedRotationIsRefusedWhileAKeyFileLacksTheActiveKey(t *testing.T) {
	const previousKey, activeKey = 1, 2
	for _, storedKeys := range [][]uint64{{previousKey}, {activeKey, previousKey}} {
		input := placement.Input{
			Map:    &topologypb.ClusterMap{Nodes: []*topologypb.Node{{Id: 1}}, PreviousKey: previousKey, ActiveKey: activeKey},
			Health: placement.Health{1: {IsUp: true, Report: &topologypb.NodeReport{ActiveKey: storedKeys[0], StoredKeys: storedKeys}}}, LeaderID: 1,
		}
		_, err := planKeyRotation(input, tokentable.Decode(nil), false)
		if isRefused := len(storedKeys) == 1; errcode.Has(err, errcode.InvalidArgument) != isRefused || (err == nil) == isRefused {
			t.Errorf("the rotation returned %v for the stored keys %v, while isRefused is %t", err, storedKeys, isRefused)
		}
	}
}
