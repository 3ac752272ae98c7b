package membership

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestForkWithUnappliedChangesIsNotIdle(t *testing.T) {
	const version = 9
	markRestart := func(current *topologypb.ClusterMap) *topologypb.ClusterMap {
		next := current.CloneVT()
		next.Epoch++
		topology.AppendRestartMark(next, next.Epoch, next.Epoch, version)
		return next
	}
	original := &topologypb.ClusterMap{Epoch: 3, Nodes: []*topologypb.Node{{Id: 1}}}
	applied := markRestart(original)
	changed := applied.CloneVT()
	changed.Epoch++
	for name, test := range map[string]struct {
		unapplied UnappliedLog
		expected  bool
	}{
		"nothing":        {UnappliedLog{Maps: []*topologypb.ClusterMap{applied}}, true},
		"a restart mark": {UnappliedLog{Maps: []*topologypb.ClusterMap{applied, markRestart(applied)}}, true},
		"a map change":   {UnappliedLog{Maps: []*topologypb.ClusterMap{applied, changed, markRestart(changed)}}, false},
		"a transaction":  {UnappliedLog{Maps: []*topologypb.ClusterMap{applied}, LastBatch: topology.CommitPosition{Term: 4, LogIndex: 20}}, false},
	} {
		member := &Member{config: Config{
			GetAppliedMap:     func() *topologypb.ClusterMap { return applied },
			GetAppliedVersion: func() keyspace.Version { return version },
			ReadUnappliedLog:  func() (UnappliedLog, error) { return test.unapplied, nil },
		}}
		if actual := member.isIdleFork(original); actual != test.expected {
			t.Errorf("with %s unapplied, isIdleFork is %t, expected %t", name, actual, test.expected)
		}
	}
}
