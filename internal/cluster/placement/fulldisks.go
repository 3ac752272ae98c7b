package placement

import "slices"

// listExcessFullMembers returns the full ones of members beyond half of memberCount. Gateways
// refuse puts while most voters, or most replicas of a shard, are full.
func listExcessFullMembers(members []*member, memberCount int) []*member {
	full := filterItems(members, func(m *member) bool { return m.IsUp && m.isFull })
	return full[min(len(full), memberCount/2):]
}

// cannotComplete reports whether m may lack chunks of the group of set, and its disk cannot take them.
func (set *replicaSet) cannotComplete(m *member) bool {
	return set.group != nil && m.IsUp && (m.isFull && slices.Contains(m.Report.IncompleteGroups, set.id) || m.Report.IsDiskStalled && !set.hasCopy(m))
}

// isBlockedByFullMember reports whether set needs a node with free space instead of its member m.
func (set *replicaSet) isBlockedByFullMember(m *member) bool {
	if set.shard != nil && m.IsUp && !set.isServedBy(m) && (m.isFull || m.Report.IsDiskStalled) {
		// m has no copy, and its disk cannot take one.
		return true
	}
	return m.isFull && (set.cannotComplete(m) || set.shard != nil && slices.Contains(listExcessFullMembers(set.members, set.pool.copyCount), m))
}
