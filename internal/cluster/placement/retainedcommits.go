package placement

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// ReplicaProgress tells from the members' reports whether a commit has reached a shard replica.
type ReplicaProgress struct {
	health Health
	// ranges are those that each member holds or is a replica of.
	ranges map[topology.NodeID]keyspace.RangeSet
}

// NewReplicaProgress returns the ReplicaProgress of the members of input.
func NewReplicaProgress(input Input) ReplicaProgress {
	progress := ReplicaProgress{health: input.Health, ranges: map[topology.NodeID]keyspace.RangeSet{}}
	for _, node := range input.Map.Nodes {
		progress.ranges[node.Id] = input.Health[node.Id].HeldRanges
	}
	clusterMap := topology.NewMap(input.Map)
	for _, shard := range input.Map.Shards {
		for _, id := range shard.Replicas {
			if ranges, isMember := progress.ranges[id]; isMember {
				progress.ranges[id] = ranges.Union(clusterMap.GetShardRanges(shard.Id))
			}
		}
	}
	return progress
}

// AssessCommit reports whether a replica has applied the commit of version, and whether all of its replicas are up and stuck below it.
func (p ReplicaProgress) AssessCommit(version keyspace.Version, mayWriteInto func(keyspace.RangeSet) bool) (isApplied, isStuck bool) {
	replicaCount, stuckCount := 0, 0
	for id, ranges := range p.ranges {
		health := p.health[id]
		hasPassed := health.Report.GetAppliedVersion() >= version
		if hasPassed && mayWriteInto(health.HeldRanges) {
			return true, false
		}
		if mayWriteInto(ranges) {
			replicaCount++
			stuckCount += convertBool(health.IsUp && health.Report.IsReplicaStuck && !hasPassed)
		}
	}
	return replicaCount == 0, replicaCount > 0 && stuckCount == replicaCount
}

// ListBatchSources returns the members that may have stored or cached a batch of the group groupID. areAllUp is false
// if the batch or its writes may be on a node that is down, retired or still to rejoin.
func ListBatchSources(input Input, groupID uint64) (ids []topology.NodeID, areAllUp bool) {
	p := newPlanner(input, input.Map)
	var holders []*member
	if group := topology.NewMap(input.Map).FindBlobGroup(groupID); group != nil {
		set := p.newGroupSet(group)
		if set.listLostMembers() != nil {
			return nil, false
		}
		holders = slices.Concat(set.members, set.joining, set.pendingHandoffs)
	}
	for _, m := range p.members {
		if !m.IsUp && (m.IsStorage || slices.Contains(holders, m)) || len(m.Report.GetRewindProblems()) > 0 {
			return nil, false
		}
	}
	return getSortedIDs(filterItems(p.members, (*member).isUp)), true
}
