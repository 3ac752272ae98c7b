package placement

import "slices"

// A member that has restarted may run on an older image of its disk, so a repair that copied only from such
// members and from members that missed a write does not prove that it has every item. The move still ends,
// which restores the redundancy of all other items. Each leaving member then has a pending handoff: it
// counts as a holder until it has sent the members its items, or has left the cluster.

// isVerifiedOn reports whether m is up and has proven, since its start, that it has lost no item of the group.
func (set *replicaSet) isVerifiedOn(m *member) bool {
	return m.IsUp && !slices.Contains(m.Report.UnverifiedGroups, set.id)
}

// hasUnreadableData reports whether the last report of m has blob data that no move can copy, and that has no known replacement.
func (m *member) hasUnreadableData() bool {
	return m.Report.GetUnreadableItemCount()+m.Report.GetUnindexedSegmentCount() > 0
}

// addPendingHandoffs precedes the successful end of the move of a group.
func (set *replicaSet) addPendingHandoffs() {
	hasVerifiedCopy := func(m *member) bool { return set.hasCopy(m) && set.isVerifiedOn(m) }
	remaining := filterItems(subtractItems(set.members, set.leaving...), set.isVerifiedOn)
	isComplete := slices.ContainsFunc(set.getFinalMembers(), hasVerifiedCopy) || set.getMargin(remaining) >= 0
	if !isComplete || !isEvery(set.joining, hasVerifiedCopy) || slices.ContainsFunc(set.leaving, (*member).hasUnreadableData) {
		ids := slices.Concat(set.group.PendingHandoffs, set.group.Leaving)
		set.group.PendingHandoffs = slices.Compact(slices.Sorted(slices.Values(ids)))
	}
}

// finishHandoffs removes the handoffs that are done or impossible. The new epoch invalidates each report
// that a sealed group is empty.
func (p *planner) finishHandoffs() {
	for _, group := range p.next.BlobGroups {
		if len(group.PendingHandoffs) == 0 || group.MoveEpoch != 0 {
			continue
		}
		set := p.newGroupSet(group)
		pending := filterItems(set.pendingHandoffs, func(m *member) bool { return m.Address != "" && !set.isListedIn(m.Report.GetHandedOffGroups()) })
		if len(pending) < len(set.pendingHandoffs) {
			group.PendingHandoffs = getSortedIDs(pending)
			group.Epoch++
		}
	}
}

// mayHaveOnlyCopy reports whether m may have data of set that no other running node has.
func (set *replicaSet) mayHaveOnlyCopy(m *member) bool {
	others := subtractItems(set.members, m)
	if set.group != nil {
		others = filterItems(others, set.isVerifiedOn)
	}
	return slices.Contains(set.pendingHandoffs, m) || slices.Contains(set.members, m) && set.getMargin(others) < 0 ||
		slices.Contains(set.joining, m) && set.getMargin(set.members) < 0
}
