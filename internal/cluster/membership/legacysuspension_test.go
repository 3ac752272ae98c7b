package membership

import (
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestOnlyTheSuspensionOfAResumptionEndsByItself(t *testing.T) {
	recoveries := []*membershippb.Recovery{{Id: 1, NeedsVersionGap: true}, {Id: 2, NeedsVersionGap: true, IsResumption: true}}
	awaitedIDs := []uint64{3}
	for name, test := range map[string]struct {
		gaps     []*topologypb.VersionGap
		expected bool
	}{
		"none":                   {gaps: []*topologypb.VersionGap{{Id: 1}, {Id: 2}}},
		"resumption":             {gaps: []*topologypb.VersionGap{{Id: 1}, {Id: 2, AwaitedNodeIds: awaitedIDs}}, expected: true},
		"both":                   {gaps: []*topologypb.VersionGap{{Id: 1, AwaitedNodeIds: awaitedIDs}, {Id: 2, AwaitedNodeIds: awaitedIDs}}},
		"recovery without a gap": {gaps: []*topologypb.VersionGap{{Id: 2, AwaitedNodeIds: awaitedIDs}}},
	} {
		if actual := isSuspendedOnlyByResumptions(&topologypb.ClusterMap{VersionGaps: test.gaps}, recoveries); actual != test.expected {
			t.Errorf("%s: got %t, expected %t", name, actual, test.expected)
		}
	}
}
