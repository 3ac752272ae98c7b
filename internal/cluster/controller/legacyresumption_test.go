package controller

import (
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestLegacyGapOfAResumptionIsCorrected(t *testing.T) {
	recoveries := []*membershippb.Recovery{{Id: 1, IsResumption: true}, {Id: 2}}
	legacy := &topologypb.ClusterMap{Epoch: 7, VersionGaps: []*topologypb.VersionGap{
		{Id: 1, LastShared: 10, LastAssigned: 13, End: 100}, {Id: 2, LastShared: 110, LastAssigned: 113, End: 200},
	}}
	corrected := correctLegacyGaps(legacy, recoveries)
	if corrected.Epoch != 8 || correctLegacyGaps(corrected, recoveries) != corrected || topology.GetLastProvenVersion(corrected.VersionGaps[0]) != 10 {
		t.Fatalf("got the map %v, expected epoch 8, last_proven 10 and no further change", corrected)
	}
	for version, isForeign := range map[uint64]bool{11: false, 13: false, 14: true, 97: true, 111: true} {
		if topology.IsForeignVersion(corrected, version) != isForeign {
			t.Errorf("IsForeignVersion(%d) is %t, expected %t", version, !isForeign, isForeign)
		}
	}
	for alias, expected := range map[uint64]uint64{topology.GetVersionAlias(legacy, 11): 11, 97: 97} {
		if version := topology.ResolveVersionAlias(corrected, alias); version != expected {
			t.Errorf("version %d resolves to %d, expected %d", alias, version, expected)
		}
	}
}
