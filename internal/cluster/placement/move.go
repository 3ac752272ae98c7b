package placement

import (
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// getRequiredQuorum returns the lowest write quorum that keeps the promise of the map's fault tolerance.
func (p *planner) getRequiredQuorum() int {
	return GetWriteQuorum(p.next.FaultTolerance, GetCopyCount(p.next.FaultTolerance, p.storageCount))
}

// canFinishMove reports whether a move can finish without the nodes that isAvailable rejects.
func (p *planner) canFinishMove(set *replicaSet, joining, leaving []*member, isAvailable func(*member) bool) bool {
	final := append(subtractItems(set.members, leaving...), joining...)
	switch {
	case !isEvery(joining, isAvailable) || set.shard != nil && (!p.keepsShardHosts(set, final, isAvailable) || set.dropsOnlyCompleteCopy(final, leaving)):
		return false
	case isEvery(final, isAvailable) && !slices.ContainsFunc(final, set.cannotComplete):
		return set.shard != nil || p.keepsGroupHosts(set, final, writeRule{quorum: len(final)})
	case len(joining) < countIf(leaving, isAvailable):
		return false
	case set.shard != nil:
		return true
	}
	quorum := int(set.group.WriteQuorum) + len(joining) - len(leaving)
	return len(joining) > 0 && quorum >= p.getRequiredQuorum() && p.keepsGroupHosts(set, final, p.limitRule(set, final, quorum, isAvailable))
}

// limitRule returns the rule of the group of set on final, if each write is on copyCount of them, and on all that hasCopy accepts.
func (p *planner) limitRule(set *replicaSet, final []*member, copyCount int, hasCopy func(*member) bool) writeRule {
	target := p.getTargetRule(final)
	quorum := min(copyCount, max(int(set.group.WriteQuorum), target.quorum), len(final))
	if id := target.requiredID; quorum == target.quorum && id != 0 && (id == set.group.RequiredMember || hasCopy(p.getMember(id))) {
		return target
	}
	return writeRule{quorum: quorum}
}

func (pl *pool) hasBusySource(members []*member) bool {
	return pl.hasSourceAtLimit(members, pl.maxSourceCount)
}

func (pl *pool) hasSourceAtLimit(members []*member, maxSourceCount int) bool {
	return slices.ContainsFunc(members, func(m *member) bool { return m.IsUp && pl.sourceCounts[m.index] >= maxSourceCount })
}

// startMove starts a move of a set that has none, unless it has to wait.
func (p *planner) startMove(set *replicaSet, joining, leaving []*member) (isStarted bool) {
	if set.getMargin(set.members) < 0 || !p.canFinishMove(set, joining, leaving, (*member).isUp) ||
		len(joining) > 0 && set.pool.hasBusySource(set.members) || !p.canFenceBundleGroup(set) || set.acceptsChunks() && !p.reserveWritableGroup() {
		return false
	}
	p.accountSet(set, -1)
	set.joining, set.leaving = joining, leaving
	if shard := set.shard; shard != nil {
		shard.Joining, shard.Leaving, shard.MoveEpoch, shard.MoveVersion = getSortedIDs(joining), getSortedIDs(leaving), p.next.Epoch, p.Watermarks.Version
	} else {
		set.group.Joining, set.group.Leaving, set.group.MoveEpoch = getSortedIDs(joining), getSortedIDs(leaving), p.next.Epoch
		set.group.Epoch++
	}
	p.accountSet(set, 1)
	return true
}

// finishMoves completes the moves whose copies are made, and undoes those that cannot finish.
func (p *planner) finishMoves() {
	for _, shard := range p.next.Shards {
		if shard.MoveEpoch != 0 {
			p.finishMove(p.newShardSet(shard))
		}
	}
	for _, group := range p.next.BlobGroups {
		if group.MoveEpoch != 0 {
			p.finishMove(p.newGroupSet(group))
		}
	}
}

func (p *planner) finishMove(set *replicaSet) {
	if p.isMoveNeedless(set) {
		set.endMove(set.members, getWriteRule(set.group))
		return
	}
	if rule, isComplete := p.checkCopies(set); isComplete {
		if set.group != nil {
			set.addPendingHandoffs()
		}
		set.endMove(set.getFinalMembers(), rule)
		return
	}
	canJoin := func(m *member) bool {
		return set.pool.hasCandidate(m) && (m.canStoreData() || m.isDiskWritable() && len(set.joining) == 1 && set.blocksCollection())
	}
	isObsolete := !isEvery(set.joining, canJoin) || len(set.getFinalMembers()) < min(len(set.members), set.pool.copyCount)
	// While the members cannot supply the data, a joining node may have the last copy.
	if (isObsolete || !p.canFinishMove(set, set.joining, set.leaving, (*member).isResponsive)) && set.getMargin(set.members) >= 0 {
		set.endMove(set.members, getWriteRule(set.group))
	}
}

// checkCopies reports whether the move of set can end now, and the rule of a group after it.
func (p *planner) checkCopies(set *replicaSet) (rule writeRule, isComplete bool) {
	final := set.getFinalMembers()
	if !isEvery(set.joining, set.hasCopy) || len(final) < min(len(set.members), set.pool.copyCount) {
		return rule, false
	}
	// A running member must not leave its copy to one that is down or retired.
	if !isEvery(final, (*member).isUp) && len(set.joining) < countIf(set.leaving, (*member).isUp) {
		return rule, false
	}
	copyCount := countIf(final, set.hasCopy)
	if set.shard != nil {
		return rule, copyCount >= max(1, min(len(final), countIf(set.members, set.hasCopy))) && p.keepsShardHosts(set, final, set.hasCopy) &&
			!set.dropsOnlyCompleteCopy(final, set.leaving)
	}
	// A joining node has every write, and so has a member that has compared its inventory since the
	// move stopped the writes. Without that, each leaving member may take a copy of a write with it.
	oldQuorum, target := int(set.group.WriteQuorum), p.getTargetRule(final)
	if copyCount == len(final) {
		return target, p.keepsGroupHosts(set, final, target)
	}
	// The quorum does not fall before every member has confirmed its copy, since a lower quorum needs
	// more members to supply the data.
	rule = p.limitRule(set, final, max(copyCount, oldQuorum+len(set.joining)-len(set.leaving)), set.hasCopy)
	finished := &topologypb.BlobGroup{Members: getSortedIDs(final), WriteQuorum: uint32(rule.quorum), RequiredMember: rule.requiredID}
	if topology.HasWriteQuorum(finished, func(id topology.NodeID) bool { return !p.getMember(id).IsUp }) || !p.keepsGroupHosts(set, final, rule) {
		return rule, false
	}
	isBlocked := !isEvery(final, (*member).isUp) || len(set.joining) > 0 && slices.ContainsFunc(final, set.cannotComplete)
	return rule, rule == target || rule.quorum >= p.getRequiredQuorum() && isBlocked
}

// endMove changes only the map, since it runs before the sets are collected.
func (set *replicaSet) endMove(members []*member, rule writeRule) {
	if shard := set.shard; shard != nil {
		shard.Replicas, shard.Joining, shard.Leaving, shard.MoveEpoch, shard.MoveVersion = getSortedIDs(members), nil, nil, 0, 0
		return
	}
	group := set.group
	group.Members, group.Joining, group.Leaving, group.MoveEpoch, group.WriteQuorum = getSortedIDs(members), nil, nil, 0, uint32(rule.quorum)
	group.RequiredMember = rule.requiredID
	group.Epoch++
}
