package placement

import (
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestVersionGapIsNoLag(t *testing.T) {
	m := newModel(t, 1, 5, 1, nil)
	m.settle()
	gap := &topologypb.VersionGap{Id: 1, LastAssigned: m.input.Watermarks.Version, End: 1 << 40}
	m.input.Map.VersionGaps, m.input.Watermarks.Version = []*topologypb.VersionGap{gap}, gap.End
	m.input.Health[m.input.Map.Shards[0].Replicas[0]].Report.DurableVersion = gap.End
	if p := newObserver(m.input); p.needsRepair(p.shards[0]) {
		t.Error("a shard needs a repair, although its replicas lack no commit")
	}
}
