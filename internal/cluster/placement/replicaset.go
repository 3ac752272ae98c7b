package placement

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// replicaSet is a shard or a blob group of the next map. Exactly one of shard and group is set.
type replicaSet struct {
	shard  *topologypb.Shard
	ranges keyspace.RangeSet
	// feedFloor is the version below which a replica cannot catch up by itself.
	feedFloor keyspace.Version
	group     *topologypb.BlobGroup

	id                        uint64
	pool                      *pool
	members, joining, leaving []*member
	// pendingHandoffs are former members of a group that may have items which the members lack.
	pendingHandoffs []*member
	weight          float64
	// chunkBytes is the size of a group's replicas, codedBytes that of its coded chunks, and shardBytes that of a shard. Only collectSets sets them.
	chunkBytes, codedBytes, shardBytes uint64
	// A member in avoidedZone has the cost avoidedZoneCost.
	avoidedZone, avoidedZoneCost int
	// isReserved excludes the set from balancing in this pass.
	isReserved bool
}

func (p *planner) newShardSet(shard *topologypb.Shard) *replicaSet {
	feedFloor := max(p.Watermarks.GetFeedFloor(), topology.GetLastRetainedVersion(p.Map))
	pl := p.shardPool
	if !isPermanent(shard) {
		pl = p.stripePool
	}
	return &replicaSet{
		shard: shard, ranges: p.stripes.GetShardRanges(shard.Id), feedFloor: feedFloor, id: shard.Id, pool: pl, weight: 1,
		members: p.getMembers(shard.Replicas), joining: p.getMembers(shard.Joining), leaving: p.getMembers(shard.Leaving),
	}
}

func (p *planner) newGroupSet(group *topologypb.BlobGroup) *replicaSet {
	set := &replicaSet{
		group: group, id: group.Id, pool: p.getGroupPool(group), weight: 1,
		members: p.getMembers(group.Members), joining: p.getMembers(group.Joining), leaving: p.getMembers(group.Leaving),
		pendingHandoffs: p.getMembers(group.PendingHandoffs),
	}
	if group.AvoidedZone != "" {
		// The avoided zone is better than a whole write quorum in one zone, and worse than anything else.
		quorum := GetWriteQuorum(p.targetTolerance, set.pool.copyCount)
		set.avoidedZone, set.avoidedZoneCost = p.zoneIndexes[group.AvoidedZone], sharedZoneCost*(quorum-1)-1
		set.weight = spareGroupWeight
	}
	return set
}

func (p *planner) getGroupPool(group *topologypb.BlobGroup) *pool {
	switch {
	case group.IsForBundles:
		return p.bundlePool
	case group.IsSealed:
		return p.sealedPool
	}
	return p.chunkPool
}

// collectSets creates the sets of all shards and groups, and accounts for them in their pools.
func (p *planner) collectSets(sizes shardSizes) {
	for _, shard := range p.next.Shards {
		set := p.newShardSet(shard)
		set.weight, set.shardBytes = sizes.getWeight(shard), sizes.byteCounts[shard.Id]
		p.shards = append(p.shards, set)
		p.accountSet(set, 1)
	}
	groupSizes := p.measureGroups()
	for _, group := range p.next.BlobGroups {
		set := p.newGroupSet(group)
		set.chunkBytes = groupSizes[group.Id]
		set.codedBytes = set.measureCodedBytes()
		// An unknown size would pass for a small one.
		set.isReserved = set.chunkBytes == 0 && slices.ContainsFunc(set.members, (*member).isVerifyingChunks)
		p.groups = append(p.groups, set)
		p.accountSet(set, 1)
	}
}

// accountSet adds set to the counters of its pool and of p for sign 1, and removes it for sign -1.
func (p *planner) accountSet(set *replicaSet, sign int) {
	pl, final := set.pool, set.getFinalMembers()
	for _, m := range final {
		pl.loads[m.index] += float64(sign) * set.weight
	}
	for _, m := range set.joining {
		pl.targetCounts[m.index] += sign
		pl.totalTargetCount += sign
		if pl.incomingBytes != nil {
			pl.incomingBytes[m.index] += int64(sign) * int64(set.shard.InheritedBytes)
		}
	}
	for _, m := range set.members {
		pl.sourceCounts[m.index] += sign * len(set.joining)
	}
	if pl.combinationCounts != nil {
		pl.combinationCounts[getCombination(final)] += sign
	}
	p.writableCount += sign * convertBool(set.acceptsChunks())
	p.movingGroupCount += sign * convertBool(set.group != nil && set.isMoving())
	p.movingBundleGroupCount += sign * convertBool(set.group.GetIsForBundles() && set.isMoving())
}

func (set *replicaSet) isMoving() bool {
	return set.shard.GetMoveEpoch() != 0 || set.group.GetMoveEpoch() != 0
}

// isReseeding reports whether a member that lacks the data of set is copying it again.
func (set *replicaSet) isReseeding() bool {
	return slices.ContainsFunc(set.members, func(m *member) bool { return m.IsUp && m.IsCatchingUp && m.acceptsData() && !set.isServedBy(m) })
}

// getFinalMembers returns the members after the move in progress. The caller must not modify them.
func (set *replicaSet) getFinalMembers() []*member {
	if len(set.joining) == 0 && len(set.leaving) == 0 {
		return set.members
	}
	return append(subtractItems(set.members, set.leaving...), set.joining...)
}

func (set *replicaSet) acceptsChunks() bool { return set.canStoreChunks() && !set.group.IsSealed }

// canStoreChunks is acceptsChunks without regard to a seal.
func (set *replicaSet) canStoreChunks() bool {
	return set.group != nil && !set.group.IsForBundles && !set.isMoving() && isQuorumSafe(set.members, set.group, set.pool.minWriteQuorum, set.pool.requiredHostCount) &&
		set.hasWriteQuorum(func(m *member) bool { return m.IsUp && m.acceptsData() || m.isStarting })
}

// countConflicts is the function of that name, plus the costs of the avoided zone and of a missing witness.
func (set *replicaSet) countConflicts(m *member, members []*member) int {
	return countConflicts(m, members) + set.avoidedZoneCost*convertBool(m.zone == set.avoidedZone) +
		missingWitnessCost*convertBool(set.pool.excludesWitness(m, members))
}

// sumConflicts returns the cost of the spread of set on members.
func (set *replicaSet) sumConflicts(members []*member) (cost int) {
	for index, m := range members {
		cost += set.countConflicts(m, members[:index])
	}
	return cost
}

// isServedBy reports whether m is up and, for a shard, has its data. The held ranges alone do not prove
// that, because an empty replica at the initial version reports every assigned range as held.
func (set *replicaSet) isServedBy(m *member) bool {
	return m.IsUp && (set.shard == nil || m.Report.DurableVersion >= set.feedFloor && m.holdsShard(set.id, set.ranges))
}

// getMargin returns how many of members can fail before some data of set is unavailable. It is
// negative if some is unavailable now.
func (set *replicaSet) getMargin(members []*member) int {
	servingCount := countIf(members, set.isServedBy)
	if set.shard != nil {
		return servingCount - 1
	}
	// Any acknowledged write may have all of its missing copies on the members that serve.
	margin := int(set.group.WriteQuorum) - (len(set.members) - servingCount) - 1
	if slices.ContainsFunc(members, func(m *member) bool { return m.Id == set.group.RequiredMember && set.isServedBy(m) }) {
		return max(margin, 0)
	}
	return margin
}

// hasCopy reports whether m has a current copy of set that survives a power loss.
func (set *replicaSet) hasCopy(m *member) bool {
	if !set.isServedBy(m) || m.Report.MapEpoch < max(set.shard.GetMoveEpoch(), set.group.GetMoveEpoch()) {
		return false
	}
	isJoining := slices.Contains(set.joining, m)
	switch {
	case set.shard != nil:
		return !isJoining || m.Report.DurableVersion >= set.shard.MoveVersion
	case isJoining:
		return set.isListedIn(m.Report.CopiedGroups)
	}
	return !slices.Contains(m.Report.IncompleteGroups, set.id)
}

// isMisplaced reports whether members of set share a failure domain that a move can and must separate.
func (set *replicaSet) isMisplaced() bool {
	if set.pool.isWellSpread(set.members) {
		return false
	}
	_, target := set.findSpreadMove()
	return target != nil
}

// isAtTarget reports whether set has the copies for targetTolerance, in the right failure domains.
func (p *planner) isAtTarget(set *replicaSet) bool {
	return p.hasAllCopies(set) && set.countHolderHosts((*member).isMember) >= p.targetHostCount && !set.isMisplaced() &&
		(set.shard != nil || !p.hasWrongQuorum(set) || int(set.group.WriteQuorum) > p.getTargetRule(set.members).quorum)
}

func (p *planner) hasAllCopies(set *replicaSet) bool {
	copyCount := set.pool.copyCount
	if set.shard != nil {
		return countIf(set.members, set.isServedBy) >= copyCount
	}
	return len(set.members) >= copyCount && isEvery(set.members, (*member).isUp) && int(set.group.WriteQuorum) >= GetWriteQuorum(p.targetTolerance, copyCount)
}
