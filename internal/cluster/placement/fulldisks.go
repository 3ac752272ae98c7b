package placement

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/storage/disk"
)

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

// blocksCollection reports whether set is a shard with several replicas, of which only one can scan it. The collector
// needs two scans, so until a repair no disk of the cluster is freed of chunks.
func (set *replicaSet) blocksCollection() bool {
	return set.shard != nil && len(set.members) > 1 && countIf(set.members, func(m *member) bool { return m.IsUp && !m.Report.GetIsDiskStalled() }) == 1
}

// chooseFullTarget returns the full node that should take the second working copy of set into its reserve, or nil.
// A node takes one such copy at a time, and keeps half of its reserve, as its import does.
func (set *replicaSet) chooseFullTarget(kept []*member) (best *member) {
	for _, m := range subtractItems(set.pool.candidates, set.members...) {
		reservedBytes := disk.GetReservedBytes(vfs.DiskUsage{TotalBytes: m.Report.GetDiskTotalBytes()})
		if !m.IsUp || !m.isFull || m.HasExited || !m.isDiskWritable() || set.pool.targetCounts[m.index] > 0 ||
			m.Report.GetDiskFreeBytes() <= reservedBytes/2+set.shardBytes {
			continue
		}
		if best == nil || cmp.Or(set.countConflicts(m, kept)-set.countConflicts(best, kept), cmp.Compare(best.Report.DiskFreeBytes, m.Report.DiskFreeBytes)) < 0 {
			best = m
		}
	}
	return best
}
