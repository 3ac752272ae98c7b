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

func TestStalledNodeBlocksNoMove(t *testing.T) {
	for _, stalledID := range []uint64{1, 4} {
		m := newModel(t, 1, 4, 1, nil)
		m.settle()
		clusterMap := m.input.Map
		group := clusterMap.BlobGroups[0]
		// Only a confirmation by every member could end this move at the target quorum.
		group.Members, group.Joining, group.WriteQuorum, group.MoveEpoch = []uint64{1, 2}, []uint64{4}, 2, clusterMap.Epoch
		clusterMap.Nodes[0].Zone, clusterMap.Nodes[2].Zone = "x", "y"
		for id, health := range m.input.Health {
			if health.Report.IsDiskStalled = id == stalledID; id == stalledID {
				health.Report.IncompleteGroups = []uint64{group.Id}
			} else {
				health.Report.CopiedGroups = []*topologypb.GroupEpoch{{GroupId: group.Id, Epoch: group.Epoch}}
			}
		}
		if next := PlanNextMap(m.input).BlobGroups[0]; next.MoveEpoch == group.MoveEpoch {
			t.Errorf("the move of group %v waits for the stalled node %d", next, stalledID)
		}
	}
}
