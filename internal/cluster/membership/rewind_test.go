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
		if version := findSharedVersion(SeenState{Version: 30, Position: test.position}, nil, recovery, clusterMap); version != test.expected {
			t.Errorf("%s: got version %d, expected %d", name, version, test.expected)
		}
	}
}

func TestRewindKeepsTheCommitsOfSharedTerms(t *testing.T) {
	type termEnds = []*topologypb.TermEnd
	recovery := &membershippb.Recovery{Id: 1, Retained: &topologypb.CommitPosition{Version: 10, Term: 4, LogIndex: 20}}
	clusterMap := &topologypb.ClusterMap{VersionGaps: []*topologypb.VersionGap{
		{Id: 1, LastShared: 10, LastAssigned: 18, End: 1000, TermEnds: termEnds{{Term: 2, Version: 14}, {Term: 4, Version: 18}}},
	}}
	seen := SeenState{Version: 30, Position: topology.CommitPosition{Version: 30, Term: 5, LogIndex: 40}}
	for name, test := range map[string]struct {
		ends     termEnds
		expected uint64
	}{
		"whole log":                {termEnds{{Term: 2, Version: 14}, {Term: 4, Version: 25}, {Term: 5, Version: 30}}, 18},
		"overwritten tail":         {termEnds{{Term: 2, Version: 14}, {Term: 4, Version: 16}, {Term: 5, Version: 30}}, 16},
		"overwritten last term":    {termEnds{{Term: 2, Version: 17}, {Term: 5, Version: 30}}, 14},
		"other intermediate terms": {termEnds{{Term: 2, Version: 12}, {Term: 3, Version: 20}, {Term: 5, Version: 30}}, 12},
		"no shared term":           {termEnds{{Term: 5, Version: 30}}, 10},
	} {
		if version := findSharedVersion(seen, test.ends, recovery, clusterMap); version != test.expected {
			t.Errorf("%s: got version %d, expected %d", name, version, test.expected)
		}
	}
}
