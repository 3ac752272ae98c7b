package placement

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// checkStep checks the change that the planner made to previous.Map.
func (m *model) checkStep(previous Input) {
	before, next := topology.NewMap(previous.Map), m.input.Map
	if !previous.Health.HasMajority() || next.Epoch != before.Epoch+1 || len(next.Nodes) != len(before.Nodes) {
		m.t.Fatalf("the planner changed the members, skipped an epoch or had no majority: %v", next)
	}
	for _, id := range previous.RaftVoters {
		if node := topology.NewMap(next).FindNode(id); node != nil && before.FindNode(id).IsVoter && !node.IsVoter {
			m.t.Fatalf("Raft voter %d no longer receives heartbeats", id)
		}
	}
	if next.FaultTolerance > before.FaultTolerance && len(previous.RaftVoters) < 2*int(next.FaultTolerance)+1 {
		m.t.Fatalf("fault tolerance %d is reported with voters %v", next.FaultTolerance, previous.RaftVoters)
	}
	if err := ValidateChange(previous, next, Overrides{}); err != nil {
		m.t.Fatalf("the planner's map is refused: %v: %v", err, next)
	}
	m.checkShards()
	m.checkIncomingBytes()
	m.checkStripeReplicas(before)
	m.checkGroups(before)
	checkTiling(m, next.IndexPartitions, (*topologypb.IndexPartition).GetRange)
	for _, partition := range next.IndexPartitions {
		if partition.Builder == partition.Standby {
			m.t.Fatalf("partition %v has its builder as its standby", partition)
		}
	}
}

func checkTiling[T any](m *model, items []T, getRange func(T) *topologypb.KeyRange) {
	end := ""
	for _, item := range items {
		keyRange := topology.DecodeRange(getRange(item))
		if keyRange.Start != end || keyRange.IsEmpty() {
			m.t.Fatalf("range %v does not follow bound %q", keyRange, end)
		}
		end = keyRange.End
	}
	if end != keyspace.MaxBound {
		m.t.Fatalf("the ranges end at %q", end)
	}
}

func (m *model) checkMembers(members, joining, leaving []topology.NodeID, moveCounts map[topology.NodeID]int, maxMoveCount int) {
	all := slices.Sorted(slices.Values(slices.Concat(members, joining)))
	if len(members) <= int(m.input.Map.FaultTolerance) || len(slices.Compact(all)) != len(members)+len(joining) || len(subtractItems(leaving, members...)) > 0 {
		m.t.Fatalf("members %v, joining %v and leaving %v are invalid at fault tolerance %d", members, joining, leaving, m.input.Map.FaultTolerance)
	}
	for _, id := range joining {
		if moveCounts[id]++; moveCounts[id] > maxMoveCount {
			m.t.Fatalf("node %d is the target of more than %d moves", id, maxMoveCount)
		}
	}
}

func (m *model) checkShards() {
	clusterMap, moveCounts, stripeMoveCounts := topology.NewMap(m.input.Map), map[topology.NodeID]int{}, map[topology.NodeID]int{}
	for _, shard := range m.input.Map.Shards {
		if isPermanent(shard) {
			m.checkMembers(shard.Replicas, shard.Joining, shard.Leaving, moveCounts, maxShardMovesPerNode)
		} else {
			m.checkMembers(shard.Replicas, shard.Joining, shard.Leaving, stripeMoveCounts, maxStripeMovesPerNode)
		}
		ranges := clusterMap.GetShardRanges(shard.Id)
		if len(ranges) == 0 {
			m.t.Fatalf("shard %v has no stripe", shard)
		}
		survivors := filterItems(shard.Replicas, func(id topology.NodeID) bool { return !m.nodes[id].isDestroyed })
		if len(survivors) == 0 || !isEvery(survivors, func(id topology.NodeID) bool { return m.nodes[id].held.CoversSet(ranges) }) {
			m.t.Fatalf("shard %v is lost, or has a replica without its data", shard)
		}
	}
}

// checkIncomingBytes requires that transient shards bring no node more bytes at once than the optional moves of whole shards could.
// The largest is exempt, since a folder may exceed any limit.
func (m *model) checkIncomingBytes() {
	totalBytes, largestBytes := map[topology.NodeID]uint64{}, map[topology.NodeID]uint64{}
	for _, shard := range m.input.Map.Shards {
		for _, id := range shard.Joining {
			if !isPermanent(shard) {
				totalBytes[id], largestBytes[id] = totalBytes[id]+shard.InheritedBytes, max(largestBytes[id], shard.InheritedBytes)
			}
		}
	}
	for id, byteCount := range totalBytes {
		if maxBytes := maxShardMovesPerNode/2*m.input.Map.Settings.MaxShardBytes + largestBytes[id]; byteCount > maxBytes {
			m.t.Fatalf("node %d copies %d bytes of transient shards at once, expected at most %d", id, byteCount, maxBytes)
		}
	}
}

// checkStripeReplicas requires that a node becomes a replica of a key only after it has been joining there.
func (m *model) checkStripeReplicas(before *topology.Map) {
	for shard, keyRange := range topology.NewMap(m.input.Map).SplitRange(keyspace.FullRange) {
		for previous := range before.SplitRange(keyRange) {
			if len(subtractItems(shard.Replicas, slices.Concat(previous.Replicas, previous.Joining)...)) > 0 {
				m.t.Fatalf("stripe %v went from shard %v to shard %v", keyRange, previous, shard)
			}
		}
	}
}

func (m *model) checkGroups(before *topology.Map) {
	next, nextMap, moveCounts := m.input.Map, topology.NewMap(m.input.Map), map[bool]map[topology.NodeID]int{false: {}, true: {}}
	for _, group := range before.BlobGroups {
		if len(m.items[group.Id]) > 0 && nextMap.FindBlobGroup(group.Id) == nil {
			m.t.Fatalf("group %v was removed with items %v", group, m.items[group.Id])
		}
	}
	hasWritableGroup := false
	for _, group := range next.BlobGroups {
		m.checkMembers(group.Members, group.Joining, group.Leaving, moveCounts[group.IsForBundles], maxGroupMovesPerNode)
		if group.WriteQuorum <= next.FaultTolerance || int(group.WriteQuorum) > len(group.Members) {
			m.t.Fatalf("group %v has a wrong write quorum for fault tolerance %d", group, next.FaultTolerance)
		}
		if old := before.FindBlobGroup(group.Id); old != nil && old.Epoch == group.Epoch && old.String() != group.String() {
			m.t.Fatalf("group %v changed to %v within one epoch", old, group)
		}
		for _, item := range m.items[group.Id] {
			hasItem := func(id topology.NodeID) bool { return m.nodes[id].items[group.Id][item] }
			copyCount := countIf(group.Members, hasItem)
			destroyedCount := countIf(group.Members, func(id topology.NodeID) bool { return m.nodes[id].isDestroyed })
			if m.revertedItems[item] && copyCount+countIf(group.PendingHandoffs, hasItem) > 0 {
				continue
			}
			if id := group.RequiredMember; id != 0 && !m.nodes[id].isDestroyed && !hasItem(id) {
				m.t.Fatalf("the required member of group %v lacks item %d", group, item)
			}
			if copyCount == 0 || copyCount+destroyedCount < int(group.WriteQuorum) {
				m.t.Fatalf("item %d has %d copies in group %v, of which %d members are destroyed", item, copyCount, group, destroyedCount)
			}
		}
		availableIDs := filterItems(group.Members, func(id topology.NodeID) bool {
			health, isMember := m.input.Health[id]
			return health.IsUp || isMember && health.Report == nil
		})
		hasWritableGroup = hasWritableGroup || !group.IsForBundles && !topology.IsGroupFenced(group) && isWriteQuorum(group, availableIDs)
	}
	storageNodes := filterItems(next.Nodes, (*topologypb.Node).GetIsStorage)
	upCount := countIf(storageNodes, func(node *topologypb.Node) bool { return m.input.Health[node.Id].IsUp })
	p := newPlanner(m.input, next)
	upHostCount := countHosts(filterItems(p.members, func(m *member) bool { return m.IsStorage && m.IsUp }))
	// The planner's own requiredHostCount exempts only a layout in which nodes share a host.
	hasEnoughHosts := countHosts(p.members) == len(p.members) || upHostCount >= p.requiredHostCount
	if !hasWritableGroup && hasEnoughHosts && upCount >= GetWriteQuorum(next.FaultTolerance, len(storageNodes)) {
		m.t.Fatalf("no group is writable although %d storage nodes are up: %v", upCount, next.BlobGroups)
	}
}

// checkSettled checks a cluster whose members are all running.
func (m *model) checkSettled() {
	clusterMap, assessment := m.input.Map, AssessRedundancy(m.input)
	if len(assessment.Problems) > 0 || assessment.Shards.MovingCount+assessment.Groups.MovingCount > 0 ||
		clusterMap.FaultTolerance != GetTargetTolerance(clusterMap) || assessment.ToleratedFailures < int(clusterMap.FaultTolerance) {
		m.t.Fatalf("the settled cluster has assessment %+v: %v", assessment, clusterMap)
	}
	for _, node := range clusterMap.Nodes {
		assignment := assessment.Assignments[node.Id]
		if node.IsDraining && !assignment.IsEmpty || !node.IsStorage && assignment.ShardCount+assignment.IndexPartitionCount > 0 {
			m.t.Fatalf("node %v has %+v", node, assignment)
		}
	}
	if voters := GetDesiredVoters(clusterMap); len(voters) != 2*int(clusterMap.FaultTolerance)+1 {
		m.t.Fatalf("fault tolerance %d has voters %v", clusterMap.FaultTolerance, voters)
	}
	p := newObserver(m.input)
	for _, set := range slices.Concat(p.shards, p.groups) {
		if len(set.members) != set.pool.copyCount {
			m.t.Fatalf("%v%v should have %d members", set.shard, set.group, set.pool.copyCount)
		}
	}
}
