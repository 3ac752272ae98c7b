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
	switch {
	case !isEvery(joining, isAvailable):
		return false
	case isEvery(subtractItems(set.members, leaving...), isAvailable):
		return true
	case len(joining) < countIf(leaving, isAvailable):
		return false
	}
	return set.shard != nil || len(joining) > 0 && int(set.group.WriteQuorum)+len(joining)-len(leaving) >= p.getRequiredQuorum()
}

func (set *replicaSet) hasBusySource() bool {
	pl := set.pool
	return slices.ContainsFunc(set.members, func(m *member) bool { return m.IsUp && pl.sourceCounts[m.index] >= sourceMoveFactor*pl.maxMoveCount })
}

// startMove starts a move of a set that has none, unless it has to wait.
func (p *planner) startMove(set *replicaSet, joining, leaving []*member) (isStarted bool) {
	if set.getMargin(set.members) < 0 || !p.canFinishMove(set, joining, leaving, (*member).isUp) ||
		len(joining) > 0 && set.hasBusySource() || set.acceptsChunks() && !p.reserveWritableGroup() {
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
	canJoin := func(m *member) bool { return set.pool.hasCandidate(m) && !m.isFull }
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
		return 0, copyCount >= max(1, min(len(final), countIf(set.members, set.hasCopy)))
	}
	// A joining node has every write, and so has a member that has compared its inventory since the
	// move stopped the writes. Without that, each leaving member may take a copy of a write with it.
	oldQuorum, targetQuorum := int(set.group.WriteQuorum), GetWriteQuorum(p.targetTolerance, len(final))
	if copyCount == len(final) {
		return targetQuorum, true
	}
	// The quorum does not fall before every member has confirmed its copy, since a lower quorum needs
	// more members to supply the data.
	writeQuorum = min(max(copyCount, oldQuorum+len(set.joining)-len(set.leaving)), max(oldQuorum, targetQuorum), len(final))
	if writeQuorum <= len(final)-countIf(final, (*member).isUp) {
		return 0, false
	}
	return writeQuorum, writeQuorum == targetQuorum || writeQuorum >= p.getRequiredQuorum() && !isEvery(final, (*member).isUp)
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
