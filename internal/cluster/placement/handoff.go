package placement

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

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
	if m.Report == nil {
		return m.HasUnreadableData
	}
	// After a restart, a node counts the unreadable items of a group only in its first comparison.
	return m.Report.UnreadableItemCount+m.Report.UnindexedSegmentCount > 0 || m.HasUnreadableData && (len(m.Report.IncompleteGroups) > 0 || m.isVerifyingChunks())
}

// getUnindexedQuorum returns NodeReport.UnindexedQuorum of the last report of m.
func (m *member) getUnindexedQuorum() uint32 {
	if m.Report == nil {
		return m.UnindexedQuorum
	}
	return m.Report.UnindexedQuorum
}

// recordUnreadableData copies the reports of unreadable data to the map, so that they outlast the voters' processes.
func (p *planner) recordUnreadableData() {
	for _, m := range p.members {
		m.HasUnreadableData, m.UnindexedQuorum = m.hasUnreadableData(), m.getUnindexedQuorum()*uint32(convertBool(m.hasUnreadableData()))
	}
}

// hasUncountedData is hasUnreadableData, except for a node that is down and whose data was written with a second
// copy. It cannot withdraw its last report, so mayHaveUnreadableOnlyCopy counts the copies for it.
func (m *member) hasUncountedData() bool {
	return m.hasUnreadableData() && (m.IsUp || m.isStalled || m.getUnindexedQuorum() == 1)
}

// mayHaveUnreadableOnlyCopy reports whether the unreadable data of m may include an item of set that no other holder can supply.
func (set *replicaSet) mayHaveUnreadableOnlyCopy(m *member) bool {
	if set.group == nil || !m.hasUnreadableData() {
		return false
	}
	doubtfulCount := countIf(slices.Concat(set.members, subtractItems(set.pendingHandoffs, set.members...)), func(holder *member) bool {
		return !set.isVerifiedOn(holder) || holder.hasUnreadableData()
	})
	return m.hasUncountedData() || doubtfulCount >= int(min(set.group.WriteQuorum, cmp.Or(m.getUnindexedQuorum(), set.group.WriteQuorum)))
}

// addPendingHandoffs precedes the successful end of the move of a group.
func (set *replicaSet) addPendingHandoffs() {
	hasVerifiedCopy := func(m *member) bool { return set.hasCopy(m) && set.isVerifiedOn(m) }
	remaining := filterItems(subtractItems(set.members, set.leaving...), set.isVerifiedOn)
	isComplete := slices.ContainsFunc(set.getFinalMembers(), hasVerifiedCopy) || set.getMargin(remaining) >= 0
	if !isComplete || !isEvery(set.joining, hasVerifiedCopy) || slices.ContainsFunc(set.leaving, set.mayHaveUnreadableOnlyCopy) {
		ids := slices.Concat(set.group.PendingHandoffs, set.group.Leaving)
		set.group.PendingHandoffs = slices.Compact(slices.Sorted(slices.Values(ids)))
		set.group.HandoffLeaseEpoch = 0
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
		// Without its own check, that of another group would start the audit of a handoff.
		if group.HandoffLeaseEpoch == 0 || group.CheckedLeaseEpoch < group.HandoffLeaseEpoch {
			p.addUploadCheck(group, uploadCheckDelayMs)
			group.HandoffLeaseEpoch, group.HandoffVersion = group.CheckedLeaseEpoch, p.Watermarks.GetVersion()
		}
		isAudited := p.isAudited(set)
		pending := filterItems(set.pendingHandoffs, func(m *member) bool {
			isUnneeded := isAudited && !m.IsUp && !slices.Contains(set.members, m)
			return m.Address != "" && !set.isListedIn(m.Report.GetHandedOffGroups()) && !isUnneeded
		})
		if len(pending) < len(set.pendingHandoffs) {
			group.PendingHandoffs = getSortedIDs(pending)
			group.Epoch++
		}
	}
}

// isAudited reports whether a write quorum of the members has every chunk that a pending handoff could supply, and
// no shard needs one of its bundles.
func (p *planner) isAudited(set *replicaSet) bool {
	// The bundle floor of an idle cluster does not advance.
	areBundlesUnneeded := p.Watermarks.GetBundleFloor() > set.group.HandoffVersion || p.Watermarks.GetFeedFloor() >= p.Watermarks.GetVersion()
	return areBundlesUnneeded && set.hasWriteQuorum(func(m *member) bool { return m.IsUp && set.isListedIn(m.Report.AuditedGroups) })
}

// mayHaveOnlyCopy reports whether m may have data of set that no other running node has.
func (set *replicaSet) mayHaveOnlyCopy(m *member) bool {
	others := subtractItems(set.members, m)
	if set.group != nil {
		others = filterItems(others, set.isVerifiedOn)
	}
	return set.dependsOn(m, others) || slices.Contains(set.members, m) && !m.hasUncountedData() && set.mayHaveUnreadableOnlyCopy(m)
}

// dependsOn reports whether m may have data of set that others, which are members, cannot supply.
func (set *replicaSet) dependsOn(m *member, others []*member) bool {
	return slices.Contains(set.pendingHandoffs, m) || slices.Contains(set.members, m) && set.getMargin(others) < 0 ||
		slices.Contains(set.joining, m) && set.getMargin(set.members) < 0
}

// getLackingRanges returns the ranges of the shard of set in which each of holders is recorded as lacking keys, or nil without holders.
func (set *replicaSet) getLackingRanges(holders ...*member) keyspace.RangeSet {
	if len(holders) == 0 {
		return nil
	}
	lacking := set.ranges
	for _, m := range holders {
		if len(m.Report.GetLackingRanges()) == 0 {
			return nil
		}
		lacking = lacking.Intersect(topology.DecodeRangeSet(m.Report.LackingRanges))
	}
	return lacking
}

// hasOnlyCompleteCopy reports whether each other replica that serves the shard of set lacks keys of one common range, and m is a replica or still holds that range.
func (set *replicaSet) hasOnlyCompleteCopy(m *member) bool {
	lacking := set.getLackingRanges(filterItems(subtractItems(set.members, m), set.isServedBy)...)
	return len(lacking) > 0 && (slices.Contains(set.members, m) || len(lacking.Intersect(m.HeldRanges).Subtract(set.getLackingRanges(m))) > 0)
}

// dropsOnlyCompleteCopy reports whether a move to final would leave a range only to replicas that lack keys which a leaving member of the cluster may have.
func (set *replicaSet) dropsOnlyCompleteCopy(final, leaving []*member) bool {
	lacking := set.getLackingRanges(filterItems(final, func(m *member) bool { return set.isServedBy(m) || !slices.Contains(set.members, m) })...)
	return len(lacking) > 0 && slices.ContainsFunc(leaving, func(m *member) bool { return m.isMember() && len(lacking.Subtract(set.getLackingRanges(m))) > 0 })
}

// getJournalRanges returns the part of ranges whose journal m holds and is not still copying.
func (m *member) getJournalRanges(ranges keyspace.RangeSet) keyspace.RangeSet {
	return ranges.Intersect(m.HeldRanges).Subtract(m.getJournalGaps())
}

func (m *member) getJournalGaps() keyspace.RangeSet {
	if m.journalGaps == nil && len(m.Report.GetJournalGapRanges()) > 0 {
		m.journalGaps = topology.DecodeRangeSet(m.Report.JournalGapRanges)
	}
	return m.journalGaps
}

// hasOnlyJournal reports whether m has not failed, and may have journal entries of the shard of set that every other replica is still copying.
func (set *replicaSet) hasOnlyJournal(m *member) bool {
	if m.isFailed {
		return false
	}
	unique := m.getJournalRanges(set.ranges)
	// A new leader has no report of a node that is down.
	if m.Report == nil && m.IsDraining {
		unique = set.ranges
	}
	for _, other := range set.members {
		if other != m && other.IsUp && len(unique) > 0 {
			unique = unique.Subtract(other.getJournalRanges(set.ranges))
		}
	}
	return len(unique) > 0
}

// hasAnyOnlyJournal reports whether hasOnlyJournal holds for some shard.
func (p *planner) hasAnyOnlyJournal(m *member) bool {
	switch {
	case m.isFailed:
		return false
	case m.Report == nil && m.IsDraining:
		return slices.ContainsFunc(p.shards, func(set *replicaSet) bool { return set.hasOnlyJournal(m) })
	}
	return slices.ContainsFunc(p.stripes.SplitByShard(m.HeldRanges), func(part topology.ShardPart) bool { return p.newShardSet(part.Shard).hasOnlyJournal(m) })
}
