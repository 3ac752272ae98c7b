package placement

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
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
	for _, stalledID := range []uint64{1, 3} {
		// The shared zone raises the target quorum to 3, which needs a confirmation by every member.
		m := newLayoutModel(t, "a b c dv", "xxyz")
		group := m.input.Map.BlobGroups[0]
		group.Members, group.Joining, group.WriteQuorum, group.MoveEpoch = []uint64{1, 2}, []uint64{3}, 2, m.input.Map.Epoch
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

func TestFullSoleVoterHandsOverOnlyWithASeed(t *testing.T) {
	m := newModel(t, 1, 2, 1, nil)
	m.settle()
	m.input.Health[1].Report.DiskTotalBytes = 1 << 30
	for expected, seeds := range map[uint64][]string{1: nil, 2: {m.input.Map.Nodes[1].Address}} {
		m.input.LeaderSeeds = seeds
		if voters := GetDesiredVoters(PlanNextMap(m.input)); len(voters) != 1 || voters[0] != expected {
			t.Errorf("the voters are %v with the seeds %v, expected node %d", voters, seeds, expected)
		}
	}
}

func TestSilentNodeKeepsTheOnlyJournal(t *testing.T) {
	m := newModel(t, 1, 2, 1, nil)
	m.setMap(SetDraining(m.input.Map, 1, true))
	m.settle()
	m.input.Health[2].Report.JournalGapRanges = topology.EncodeRangeSet(m.input.Health[2].HeldRanges)
	for _, health := range []NodeHealth{{}, {Report: &topologypb.NodeReport{}, HeldRanges: m.input.Health[2].HeldRanges}} {
		health.Silence = 5 * time.Second
		m.input.Health[1] = health
		if _, err := RemoveNode(m.input, 1, Overrides{}); err == nil || AssessRedundancy(m.input).Assignments[1].IsEmpty {
			t.Errorf("node 1 counts as drained, or its removal returned %v, expected a refusal", err)
		}
	}
}

func TestStalledNodeTakesNoIndexPartition(t *testing.T) {
	m := newModel(t, 1, 5, 1, new(uint32(1)))
	m.settle()
	partition := m.input.Map.IndexPartitions[0]
	m.setMap(SetDraining(m.input.Map, partition.Builder, true))
	m.input.Health[partition.Standby].Report.IsDiskStalled = true
	if builder := PlanNextMap(m.input).IndexPartitions[0].Builder; builder == partition.Builder || builder == partition.Standby {
		t.Errorf("partition %v gets builder %d, expected a third node", partition, builder)
	}
}

func TestInterruptedRemovalOfASeedlessVoterAllowsNoGrowth(t *testing.T) {
	m := newModel(t, 1, 2, 1, nil)
	m.settle()
	m.setMap(RemoveNode(m.input, 1, Overrides{}))
	m.input.RaftVoters, m.input.LeaderID, m.input.LeaderSeeds = []uint64{2}, 2, []string{m.input.Map.Nodes[0].Address}
	next, err := AdmitNode(m.input.Map, m.describeNewNode())
	if err != nil || ValidateChange(m.input, next, Overrides{}) == nil {
		t.Fatalf("AdmitNode returned %v, expected a map that ValidateChange refuses", err)
	}
	m.input.Health[1].Report.Seeds = []string{m.input.Map.Nodes[1].Address}
	if err := ValidateChange(m.input, next, Overrides{}); err != nil {
		t.Errorf("ValidateChange returned %v after node 1 reported a seed", err)
	}
}
