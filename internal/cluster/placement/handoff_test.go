package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// revertNode restarts a node without its items, except those of which no other node has a copy.
func (m *model) revertNode(id topology.NodeID) {
	node := m.nodes[id]
	for _, group := range m.input.Map.BlobGroups {
		others := subtractItems(slices.Concat(group.Members, group.PendingHandoffs), id)
		maps.DeleteFunc(node.items[group.Id], func(item int, _ bool) bool {
			isLost := slices.ContainsFunc(others, func(other topology.NodeID) bool { return m.nodes[other].items[group.Id][item] })
			m.revertedItems[item] = m.revertedItems[item] || isLost
			return isLost
		})
	}
	node.restartProcess()
}

// The model checks at each map change that a member or a node with a pending handoff has each item.
func TestOldImagesLoseNoItem(t *testing.T) {
	handoffCount := 0
	for seed := range uint64(150) {
		m := newModel(t, seed, 7, 1, new(uint32(1+seed%4/3)))
		for range 25 {
			id := m.input.Map.Nodes[m.random.IntN(len(m.input.Map.Nodes))].Id
			switch event := m.random.IntN(10); {
			case event < 3:
				m.nodes[id].isRunning = false
			case event < 7:
				m.revertNode(id)
			case event < 8:
				m.setMap(AdmitNode(m.input.Map, m.describeNewNode()))
			case !slices.Contains(m.input.RaftVoters, id):
				m.setMap(RemoveNode(m.input, id, Overrides{}))
			}
			m.runSteps(2 + 20*m.random.IntN(2))
			for _, group := range m.input.Map.BlobGroups {
				handoffCount += len(group.PendingHandoffs)
			}
		}
		m.restoreNodes()
		m.settle()
		m.checkSettled()
	}
	if handoffCount == 0 {
		t.Error("no schedule had a pending handoff")
	}
}

func TestGroupWithAPendingHandoffIsNotRetired(t *testing.T) {
	m := newModel(t, 1, 7, 1, new(uint32(1)))
	m.nodes[7].isRunning = false
	m.runSteps(3)
	// The planner keeps one surplus group open, so the second one has the item.
	var group *topologypb.BlobGroup
	for range 2 {
		group = &topologypb.BlobGroup{Id: m.input.Map.NextBlobGroupId, Epoch: 1, Members: []uint64{1, 2, 3}, WriteQuorum: 2, IsSealed: true}
		m.input.Map.BlobGroups = append(m.input.Map.BlobGroups, group)
		m.input.Map.NextBlobGroupId++
	}
	const item = -1
	group.PendingHandoffs, m.items[group.Id] = []uint64{7}, []int{item}
	m.nodes[7].getItems(group.Id)[item], m.revertedItems[item] = true, true
	m.runSteps(10)
	m.restoreNodes()
	m.settle()
	m.checkSettled()
}

func TestNodeWithUnreadableDataIsNeitherDrainedNorRemoved(t *testing.T) {
	for name, addUnreadableData := range map[string]func(*topologypb.NodeReport){
		"item":    func(report *topologypb.NodeReport) { report.UnreadableItemCount = 1 },
		"segment": func(report *topologypb.NodeReport) { report.UnindexedSegmentCount = 1 },
	} {
		m := newModel(t, 1, 7, 1, new(uint32(1)))
		m.settle()
		m.setMap(SetDraining(m.input.Map, 7, true))
		m.settle()
		for _, isUnreadable := range []bool{false, true} {
			if isUnreadable {
				addUnreadableData(m.input.Health[7].Report)
			}
			assessment := AssessRedundancy(m.input)
			if isEmpty := assessment.Assignments[7].IsEmpty; isEmpty == isUnreadable || len(assessment.Problems) > 0 != isUnreadable {
				t.Errorf("%s, isUnreadable %v: IsEmpty is %v with problems %q", name, isUnreadable, isEmpty, assessment.Problems)
			}
			if err := validateRetirement(m.input, 7); err != nil != isUnreadable {
				t.Errorf("%s, isUnreadable %v: validateRetirement returned %v", name, isUnreadable, err)
			}
			group := m.input.Map.BlobGroups[0].CloneVT()
			group.Members, group.Leaving = append(group.Members, 7), []uint64{7}
			newObserver(m.input).newGroupSet(group).addPendingHandoffs()
			if len(group.PendingHandoffs) > 0 != isUnreadable {
				t.Errorf("%s, isUnreadable %v: PendingHandoffs is %v", name, isUnreadable, group.PendingHandoffs)
			}
		}
	}
}

func TestHandoffWithoutAnUploadCheckGetsOne(t *testing.T) {
	m := newModel(t, 1, 7, 1, new(uint32(1)))
	m.settle()
	group := m.input.Map.BlobGroups[0]
	group.PendingHandoffs, group.HandoffLeaseEpoch = subtractItems([]uint64{4, 5, 6, 7}, group.Members...)[:1], 1
	if next := PlanNextMap(m.input).BlobGroups[0]; next.CheckedLeaseEpoch < next.HandoffLeaseEpoch {
		t.Errorf("CheckedLeaseEpoch is %d, expected at least %d", next.CheckedLeaseEpoch, next.HandoffLeaseEpoch)
	}
}

func TestForcedRemovalOfAPossibleOnlyCopyAcceptsItsLoss(t *testing.T) {
	for _, c := range []struct{ isHandoff, arePeersUnverified, isUnreadable, expectsLoss bool }{
		{isHandoff: true, expectsLoss: true}, {arePeersUnverified: true, expectsLoss: true}, {isUnreadable: true, expectsLoss: true}, {},
	} {
		m := newModel(t, 1, 7, 1, new(uint32(1)))
		m.settle()
		group := m.input.Map.BlobGroups[0]
		id := group.Members[0]
		if c.isHandoff {
			id = subtractItems([]uint64{4, 5, 6, 7}, group.Members...)[0]
			group.PendingHandoffs = []uint64{id}
		}
		if c.arePeersUnverified {
			for _, peerID := range group.Members[1:] {
				m.input.Health[peerID].Report.UnverifiedGroups = []uint64{group.Id}
			}
		}
		if c.isUnreadable {
			m.input.Health[id].Report.UnreadableItemCount = 1
		} else {
			m.input.Health[id] = NodeHealth{}
		}
		// The repetition must change nothing.
		for range 2 {
			next, err := RemoveNode(m.input, id, Overrides{AcceptsLowerTolerance: true, AcceptsDataLoss: true})
			if err != nil {
				t.Fatal(err)
			}
			m.input.Map = next
			if after := next.BlobGroups[0]; after.MinIntactLeaseEpoch != 0 != c.expectsLoss || next.IndexDropCount != uint64(convertBool(c.expectsLoss)) || after.WriteQuorum != group.WriteQuorum {
				t.Errorf("%+v: the next map has group %v and IndexDropCount %d", c, after, next.IndexDropCount)
			}
		}
	}
}

func TestOnlyReplicaThatLacksNoKeysIsNeitherRemovedNorReplaced(t *testing.T) {
	m := newModel(t, 1, 7, 1, new(uint32(1)))
	m.settle()
	replicas := m.input.Map.Shards[0].Replicas
	for _, id := range replicas[1:] {
		m.input.Health[id].Report.LackingRanges = topology.EncodeRangeSet(topology.NewMap(m.input.Map).GetShardRanges(m.input.Map.Shards[0].Id))
	}
	for index, id := range replicas {
		removalErr, replacementErr := validateRetirement(m.input, id), validateReplacement(m.input, topology.NewMap(m.input.Map).FindNode(id))
		if isRefused := index == 0; removalErr != nil != isRefused || replacementErr != nil != isRefused {
			t.Errorf("replica %d: the removal returned %v and the replacement %v, expected a refusal: %t", index, removalErr, replacementErr, isRefused)
		}
	}
}

func TestToleranceCountsNoReplicaThatLacksKeys(t *testing.T) {
	m := newModel(t, 1, 3, 1, nil)
	m.settle()
	lacking := topology.EncodeRangeSet(topology.NewMap(m.input.Map).GetShardRanges(m.input.Map.Shards[0].Id))
	for index, expected := range []int{1, 0} {
		m.input.Health[m.input.Map.Nodes[index].Id].Report.LackingRanges = lacking
		if tolerance := AssessRedundancy(m.input).ToleratedFailures; tolerance != expected {
			t.Errorf("with %d of 3 replicas lacking keys, ToleratedFailures is %d, expected %d", index+1, tolerance, expected)
		}
	}
}

// Node 1 is draining, so the failed node 2 remains a replica of the shards.
func TestFailedReplicaDoesNotDelayTheAuditOfItsHandoff(t *testing.T) {
	m := newModel(t, 1, 4, 1, new(uint32(1)))
	m.settle()
	m.setMap(SetDraining(m.input.Map, 1, true))
	m.settle()
	m.nodes[2].isRunning = false
	group := &topologypb.BlobGroup{Id: m.input.Map.NextBlobGroupId, Epoch: 1, Members: []uint64{1, 3, 4}, WriteQuorum: 2, PendingHandoffs: []uint64{2}}
	m.runSteps(int(2 * modelRepairDelay.Seconds()))
	if marks := m.input.Watermarks; marks.FeedFloor == marks.Version {
		t.Fatal("node 2 does not hold the feed floor without a handoff")
	}
	m.input.Map.BlobGroups = append(m.input.Map.BlobGroups, group)
	m.input.Map.NextBlobGroupId++
	for _, id := range group.Members {
		m.input.Health[id].Report.AuditedGroups = []*topologypb.GroupEpoch{{GroupId: group.Id, Epoch: group.Epoch}}
	}
	for _, lag := range []uint64{1, 0} {
		m.input.Health[3].Report.DurableVersion = m.input.Watermarks.Version - lag
		m.input.Watermarks.FeedFloor = ComputeFeedFloor(m.input)
		pending := topology.NewMap(PlanNextMap(m.input)).FindBlobGroup(group.Id).PendingHandoffs
		if len(pending) != int(lag) {
			t.Errorf("with a lag of %d commits in the write quorum, PendingHandoffs is %v", lag, pending)
		}
	}
}

func TestNoMoveDropsTheOnlyReplicaThatLacksNoKeys(t *testing.T) {
	for correctID := uint64(1); correctID <= 3; correctID++ {
		for _, isDraining := range []bool{false, true} {
			m := newModel(t, 1, 3, 1, nil)
			m.settle()
			m.completeReport = func(report *topologypb.NodeReport) {
				if report.NodeId != correctID {
					report.LackingRanges = topology.EncodeRangeSet(m.nodes[report.NodeId].held)
				}
			}
			m.input.Map.StatedFaultTolerance = new(uint32(0))
			m.setMap(SetDraining(m.input.Map, correctID, isDraining))
			m.settle()
			for _, shard := range m.input.Map.Shards {
				if !slices.Contains(shard.Replicas, correctID) {
					t.Errorf("isDraining %t: shard %v lacks node %d", isDraining, shard, correctID)
				}
			}
		}
	}
}

func TestFormerReplicaWithTheOnlyCompleteCopyIsNotRemoved(t *testing.T) {
	m := newModel(t, 1, 7, 1, new(uint32(1)))
	m.settle()
	shard := m.input.Map.Shards[0]
	formerID := shard.Replicas[0]
	shard.Replicas = shard.Replicas[1:]
	for _, id := range shard.Replicas {
		m.input.Health[id].Report.LackingRanges = topology.EncodeRangeSet(topology.NewMap(m.input.Map).GetShardRanges(shard.Id))
	}
	if err := validateRetirement(m.input, formerID); !strings.Contains(fmt.Sprint(err), "lack keys") {
		t.Errorf("the removal of node %d returned %v, expected a refusal for the lacking keys", formerID, err)
	}
}
