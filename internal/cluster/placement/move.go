package placement

import (
	"slices"
)

// getRequiredQuorum returns the lowest write quorum that keeps the promise of the map's fault tolerance.
func (p *planner) getRequiredQuorum() int {
	return GetWriteQuorum(p.next.FaultTolerance, GetCopyCount(p.next.FaultTolerance, p.storageCount))
}

// canFinishMove reports whether a move can finish without the nodes that isAvailable rejects.
func (p *planner) canFinishMove(set *replicaSet, joining, leaving []*member, isAvailable func(*member) bool) bool {
	final := append(subtractItems(set.members, leaving...), joining...)
	switch {
	case !isEvery(joining, isAvailable) || set.shard != nil && !p.keepsShardHosts(set, final, isAvailable):
		return false
	case isEvery(final, isAvailable) && !slices.ContainsFunc(final, set.cannotComplete):
		return set.shard != nil || p.keepsGroupHosts(set, final, len(final))
	case len(joining) < countIf(leaving, isAvailable):
		return false
	case set.shard != nil:
		return true
	}
	quorum := int(set.group.WriteQuorum) + len(joining) - len(leaving)
	return len(joining) > 0 && quorum >= p.getRequiredQuorum() && p.keepsGroupHosts(set, final, p.limitQuorum(set, final, quorum))
}

// limitQuorum returns the write quorum of the group of set on final, if each write is on copyCount of them.
func (p *planner) limitQuorum(set *replicaSet, final []*member, copyCount int) int {
	return min(copyCount, max(int(set.group.WriteQuorum), p.getTargetQuorum(final)), len(final))
}

func (pl *pool) hasBusySource(members []*member) bool {
	return slices.ContainsFunc(members, func(m *member) bool { return m.IsUp && pl.sourceCounts[m.index] >= pl.maxSourceCount })
}

// startMove starts a move of a set that has none, unless it has to wait.
func (p *planner) startMove(set *replicaSet, joining, leaving []*member) (isStarted bool) {
	if set.getMargin(set.members) < 0 || !p.canFinishMove(set, joining, leaving, (*member).isUp) ||
		len(joining) > 0 && set.pool.hasBusySource(set.members) || set.acceptsChunks() && !p.reserveWritableGroup() {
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
	if writeQuorum, isComplete := p.checkCopies(set); isComplete {
		if set.group != nil {
			set.addPendingHandoffs()
		}
		set.endMove(set.getFinalMembers(), writeQuorum)
		return
	}
	canJoin := func(m *member) bool { return set.pool.hasCandidate(m) && m.canStoreData() }
	isObsolete := !isEvery(set.joining, canJoin) || len(set.getFinalMembers()) < min(len(set.members), set.pool.copyCount)
	// While the members cannot supply the data, a joining node may have the last copy.
	if (isObsolete || !p.canFinishMove(set, set.joining, set.leaving, (*member).isResponsive)) && set.getMargin(set.members) >= 0 {
		set.endMove(set.members, int(set.group.GetWriteQuorum()))
	}
}

// checkCopies reports whether the move of set can end now, and the write quorum of a group after it.
func (p *planner) checkCopies(set *replicaSet) (writeQuorum int, isComplete bool) {
	final := set.getFinalMembers()
	if !isEvery(set.joining, set.hasCopy) || len(final) < min(len(set.members), set.pool.copyCount) {
		return 0, false
	}
	// A running member must not leave its copy to one that is down or retired.
	if !isEvery(final, (*member).isUp) && len(set.joining) < countIf(set.leaving, (*member).isUp) {
		return 0, false
	}
	copyCount := countIf(final, set.hasCopy)
	if set.shard != nil {
		return 0, copyCount >= max(1, min(len(final), countIf(set.members, set.hasCopy))) && p.keepsShardHosts(set, final, set.hasCopy)
	}
	// A joining node has every write, and so has a member that has compared its inventory since the
	// move stopped the writes. Without that, each leaving member may take a copy of a write with it.
	oldQuorum, targetQuorum := int(set.group.WriteQuorum), p.getTargetQuorum(final)
	if copyCount == len(final) {
		return targetQuorum, p.keepsGroupHosts(set, final, targetQuorum)
	}
	// The quorum does not fall before every member has confirmed its copy, since a lower quorum needs
	// more members to supply the data.
	writeQuorum = p.limitQuorum(set, final, max(copyCount, oldQuorum+len(set.joining)-len(set.leaving)))
	if writeQuorum <= len(final)-countIf(final, (*member).isUp) || !p.keepsGroupHosts(set, final, writeQuorum) {
		return 0, false
	}
	isBlocked := !isEvery(final, (*member).isUp) || len(set.joining) > 0 && slices.ContainsFunc(final, set.cannotComplete)
	return writeQuorum, writeQuorum == targetQuorum || writeQuorum >= p.getRequiredQuorum() && isBlocked
}

// endMove changes only the map, since it runs before the sets are collected.
func (set *replicaSet) endMove(members []*member, writeQuorum int) {
	if shard := set.shard; shard != nil {
		shard.Replicas, shard.Joining, shard.Leaving, shard.MoveEpoch, shard.MoveVersion = getSortedIDs(members), nil, nil, 0, 0
		return
	}
	group := set.group
	group.Members, group.Joining, group.Leaving, group.MoveEpoch, group.WriteQuorum = getSortedIDs(members), nil, nil, 0, uint32(writeQuorum)
	group.Epoch++
}
