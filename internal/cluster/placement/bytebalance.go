package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// Stored references name their blob group, so chunks move only with it. A cluster therefore adds groups as
// its data grows, and moves whole groups until its disks are evenly full. See journal/byte-balance.md.
const (
	// A cluster has one group for each bytesPerGroup of chunks, until each node is in balanceGroupsPerNode.
	bytesPerGroup        = 16 << 20
	balanceGroupsPerNode = 12
	// Further groups spread a repair over more nodes. The cluster has one for each bytesPerRepairGroup, until each node is in
	// maxGroupsPerNode or the map has maxRepairGroupCount. See journal/blob-group-count.md.
	bytesPerRepairGroup = 256 << 20
	maxGroupsPerNode    = 64
	maxRepairGroupCount = 4096
	// groupsPerCombination groups share their members before another combination of nodes gets one.
	groupsPerCombination = balanceGroupsPerNode / blobGroupsPerNode
	// Only balanceBytes moves a group of minLargeGroupBytes for balance, and it ignores smaller ones.
	minLargeGroupBytes = bytesPerGroup / 4
	// A group moves only between nodes whose fullness differs by minFullnessGap of the mean, and by minGapBytes.
	minFullnessGap = 0.1
	minGapBytes    = 3 * bytesPerGroup / 2
	// Bytes move only once each node has minBalanceUptime, so that a rolling restart neither starts nor aborts a move.
	minBalanceUptime = 30 * time.Second
)

// measureGroups returns the largest reported size of each group.
func (p *planner) measureGroups() map[uint64]uint64 {
	sizes := map[uint64]uint64{}
	for _, m := range p.members {
		for groupID, byteCount := range m.Report.GetGroupBytes() {
			if m.IsUp {
				sizes[groupID] = max(sizes[groupID], byteCount)
			}
		}
	}
	return sizes
}

// isVerifyingChunks reports whether m has started, and does not know the sizes of its groups yet.
func (m *member) isVerifyingChunks() bool { return m.Report.GetIsVerifyingChunks() }

func (set *replicaSet) isLarge() bool { return set.chunkBytes >= minLargeGroupBytes }

// getGroupCountForBytes returns the number of regular groups that the stored chunks call for.
func (p *planner) getGroupCountForBytes() int {
	var totalBytes uint64
	for _, set := range p.groups {
		totalBytes += set.chunkBytes + set.codedBytes
	}
	limitCount := func(groupBytes uint64, groupsPerNode int) int {
		return int(min(totalBytes/groupBytes+1, uint64(groupsPerNode*len(p.chunkPool.candidates)/p.chunkPool.copyCount)))
	}
	return max(limitCount(bytesPerGroup, balanceGroupsPerNode), min(limitCount(bytesPerRepairGroup, maxGroupsPerNode), maxRepairGroupCount))
}

// addGroupsForBytes mostly repeats the members of existing groups, since each further combination of nodes can lose data together.
// It adds combinations as the groups exceed balanceGroupsPerNode, so that a repair has more sources.
func (p *planner) addGroupsForBytes() {
	templates := filterItems(p.groups, func(set *replicaSet) bool {
		return set.acceptsChunks() && set.group.AvoidedZone == "" && !set.isReserved && isEvery(set.members, (*member).acceptsData)
	})
	missingCount := p.getGroupCountForBytes() - p.countRegularGroups()
	if missingCount <= 0 || len(templates) == 0 {
		return
	}
	type combination struct {
		members    []*member
		groupCount int
	}
	var combinations []*combination
	combinationsByHash := map[uint64]*combination{}
	countGroup := func(members []*member) {
		hash := getCombination(members)
		if combinationsByHash[hash] == nil {
			combinationsByHash[hash] = &combination{members: members}
			combinations = append(combinations, combinationsByHash[hash])
		}
		combinationsByHash[hash].groupCount++
	}
	for _, set := range templates {
		countGroup(set.members)
	}
	pl := p.chunkPool
	mayVary := pl.combinationCounts == nil && p.getGroupCountForBytes() > balanceGroupsPerNode*len(pl.candidates)/pl.copyCount &&
		isEvery(pl.candidates, (*member).acceptsData)
	for range missingCount {
		rarest := slices.MinFunc(combinations, func(a, b *combination) int { return a.groupCount - b.groupCount })
		members := rarest.members
		if mayVary && rarest.groupCount >= groupsPerCombination {
			members = nil
		}
		if !p.addGroup(&topologypb.BlobGroup{}, members) {
			return
		}
		countGroup(p.groups[len(p.groups)-1].members)
	}
}

// byteLoads has, by member index, the bytes of large groups after all moves, the part of them that is yet to arrive, and the disk sizes.
type byteLoads struct {
	storedBytes, incomingBytes, diskBytes []float64
	meanFullness                          float64
}

func (p *planner) computeByteLoads() *byteLoads {
	size := len(p.chunkPool.loads)
	loads := &byteLoads{storedBytes: make([]float64, size), incomingBytes: make([]float64, size), diskBytes: make([]float64, size)}
	for _, set := range filterItems(p.groups, (*replicaSet).isLarge) {
		loads.accountSet(set, 1)
	}
	// If one disk reports no size, all count as equal.
	hasSizes := isEvery(p.chunkPool.candidates, func(m *member) bool { return m.Report.GetDiskTotalBytes() > 0 })
	var totalStoredBytes, totalDiskBytes float64
	for _, m := range p.chunkPool.candidates {
		if loads.diskBytes[m.index] = 1; hasSizes {
			loads.diskBytes[m.index] = float64(m.Report.DiskTotalBytes)
		}
		totalStoredBytes, totalDiskBytes = totalStoredBytes+loads.storedBytes[m.index], totalDiskBytes+loads.diskBytes[m.index]
	}
	loads.meanFullness = totalStoredBytes / max(totalDiskBytes, 1)
	return loads
}

func (l *byteLoads) accountSet(set *replicaSet, sign float64) {
	for _, m := range set.getFinalMembers() {
		l.storedBytes[m.index] += sign * float64(set.chunkBytes)
	}
	for _, m := range set.joining {
		l.incomingBytes[m.index] += sign * float64(set.chunkBytes-min(set.chunkBytes, m.Report.GetGroupBytes()[set.id]))
	}
}

func (l *byteLoads) getFullness(m *member, addedBytes float64) float64 {
	return (l.storedBytes[m.index] + addedBytes) / l.diskBytes[m.index]
}

// hasRoom reports whether twice the reserve of m stays free with addedBytes.
func (l *byteLoads) hasRoom(m *member, addedBytes float64) bool {
	usage := vfs.DiskUsage{AvailBytes: m.Report.DiskFreeBytes, TotalBytes: m.Report.DiskTotalBytes}
	return usage.TotalBytes == 0 || float64(usage.AvailBytes) >= float64(2*disk.GetReservedBytes(usage))+l.incomingBytes[m.index]+addedBytes
}

// computeGain returns how far a move of byteCount lowers the variance of the fullness, or 0 if noise could undo it.
func (l *byteLoads) computeGain(source, target *member, byteCount float64) float64 {
	getGap := func(movedBytes float64) float64 {
		return l.getFullness(source, -movedBytes) - l.getFullness(target, movedBytes)
	}
	if getGap(0) <= minFullnessGap*l.meanFullness || getGap(max(minGapBytes, byteCount*(1+minFullnessGap))/2) <= 0 || !l.hasRoom(target, byteCount) {
		return 0
	}
	return byteCount * getGap(byteCount/2)
}

// balanceBytes starts at most one move off each node, from the fullest on.
func (p *planner) balanceBytes() {
	pl := p.chunkPool
	if !isEvery(pl.candidates, func(m *member) bool {
		return m.IsUp && m.Uptime >= minBalanceUptime && !m.Report.GetIsStopping() && !m.isVerifyingChunks()
	}) {
		return
	}
	loads, setsByMember := p.computeByteLoads(), make([][]*replicaSet, len(pl.loads))
	for _, set := range filterItems(p.groups, func(set *replicaSet) bool { return set.isLarge() && !set.isReserved && len(set.pendingHandoffs) == 0 }) {
		for _, m := range set.members {
			setsByMember[m.index] = append(setsByMember[m.index], set)
		}
	}
	nodes := slices.SortedStableFunc(slices.Values(pl.candidates), func(a, b *member) int { return cmp.Compare(loads.getFullness(a, 0), loads.getFullness(b, 0)) })
	targets := pl.selectTargets(filterItems(nodes, func(m *member) bool { return loads.hasRoom(m, minLargeGroupBytes) }))
	for _, source := range slices.Backward(nodes) {
		var bestSet *replicaSet
		var bestTarget *member
		bestGain := 0.0
		for _, target := range filterItems(targets, pl.canTakeOptionalMove) {
			for _, set := range setsByMember[source.index] {
				if gain := loads.computeGain(source, target, float64(set.chunkBytes)); gain > bestGain && p.canMoveBytes(set, source, target) {
					bestSet, bestTarget, bestGain = set, target, gain
				}
			}
		}
		if bestSet != nil {
			loads.accountSet(bestSet, -1)
			if p.startMove(bestSet, []*member{bestTarget}, []*member{source}) && pl.combinationCounts != nil && pl.combinationCounts[getCombination(bestSet.members)] == 0 {
				p.addGroup(&topologypb.BlobGroup{}, bestSet.members)
			}
			loads.accountSet(bestSet, 1)
		}
	}
}

// canMoveBytes is canReplaceMember, except that a new group may take the place of set on its combination of nodes.
func (p *planner) canMoveBytes(set *replicaSet, source, target *member) bool {
	if set.pool.combinationCounts == nil {
		return set.canReplaceMember(source, target)
	}
	return !set.isMoving() && !slices.Contains(set.members, target) && set.pool.isWellSpread(append(subtractItems(set.members, source), target)) &&
		(set.pool.combinationCounts[getCombination(set.members)] > 1 || p.hasRoomForGroups())
}

// estimateRemainingBytes returns the chunk bytes that the moves in progress have yet to copy. While there are any, it adds
// those that will still be above their nodes' shares.
func (p *planner) estimateRemainingBytes() uint64 {
	if !slices.ContainsFunc(p.groups, func(set *replicaSet) bool { return set.isLarge() && set.isMoving() }) {
		return 0
	}
	loads, remainingBytes := p.computeByteLoads(), 0.0
	for _, m := range p.members {
		remainingBytes += loads.incomingBytes[m.index] + max(0, loads.storedBytes[m.index]-loads.meanFullness*loads.diskBytes[m.index])
	}
	return uint64(remainingBytes)
}
