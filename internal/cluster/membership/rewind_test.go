package membership

import (
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestRewindKeepsUnappliedCommitsOfTheRetainedLog(t *testing.T) {
	recovery := &membershippb.Recovery{Id: 1, Retained: &topologypb.CommitPosition{Version: 10, Term: 2, LogIndex: 20}}
	clusterMap := &topologypb.ClusterMap{VersionGaps: []*topologypb.VersionGap{{Id: 1, LastShared: 10, LastAssigned: 14, End: 1000}}}
	for name, test := range map[string]struct {
		position topology.CommitPosition
		expected uint64
	}{
		"same leader":        {topology.CommitPosition{Version: 30, Term: 2, LogIndex: 40}, 14},
		"later leader":       {topology.CommitPosition{Version: 30, Term: 3, LogIndex: 40}, 10},
		"uncovered versions": {topology.CommitPosition{Version: 12, Term: 2, LogIndex: 18}, 12},
		"no position":        {topology.CommitPosition{}, 10},
	} {
		if version := findSharedVersion(SeenState{Version: 30, Position: test.position}, recovery, clusterMap); version != test.expected {
			t.Errorf("%s: got version %d, expected %d", name, version, test.expected)
		}
	}
}
