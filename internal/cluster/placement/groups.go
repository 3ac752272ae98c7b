package placement

import (
	"math/bits"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// A group with data cannot be removed or merged. Each rule that adds groups therefore has a bound that
// depends only on the nodes, and counts the sealed groups too.
const (
	blobGroupsPerNode = 3
	// spareGroupWeight is low because a spare receives writes only during an outage.
	spareGroupWeight = 0.25
	// minZoneCount is the least number of zones in which the loss of one leaves a majority.
	minZoneCount = 3
)

// getMinWritableCount returns the number of writable groups that lets about half of the nodes take writes.
func (p *planner) getMinWritableCount() int {
	return max(1, countIf(p.chunkPool.candidates, (*member).isUp)/(2*p.chunkPool.copyCount))
}

// getTargetGroupCount returns the number of groups that the pool has without failures. Each node is
// in only a few, which keeps the chance low that a set of failed nodes contains a whole group.
func (pl *pool) getTargetGroupCount() int {
	if pl.combinationCounts == nil {
		return blobGroupsPerNode * len(pl.candidates) / pl.copyCount
	}
	count := 1
	for index := range pl.copyCount {
		count = count * max(0, len(pl.candidates)-index) / (index + 1)
	}
	return count
}

// getBundleGroupTarget returns the number of groups for bundles, which only dedicated gateways have.
func (p *planner) getBundleGroupTarget() int {
	return p.bundlePool.getTargetGroupCount() * convertBool(isEvery(p.bundlePool.candidates, func(m *member) bool { return !m.IsStorage }))
}

func (p *planner) countRegularGroups() int {
	return countIf(p.groups, func(set *replicaSet) bool { return !set.group.IsForBundles && set.group.AvoidedZone == "" })
}

// hasRoomForGroups reports whether the regular groups are below the count that outages may add up to.
func (p *planner) hasRoomForGroups() bool {
	return p.countRegularGroups() < 2*max(p.chunkPool.getTargetGroupCount(), p.getGroupCountForBytes())
}

// addGroup adds group, which has no id yet, on members, or on the best nodes if members is nil. It
// reports whether there are enough of them, on enough hosts, for a write quorum.
func (p *planner) addGroup(group *topologypb.BlobGroup, members []*member) (isAdded bool) {
	group.Id, group.Epoch = p.next.NextBlobGroupId, 1
	set := p.newGroupSet(group)
	if set.members = members; members == nil {
		set.members = set.chooseMembers()
	}
	rule := p.getTargetRule(set.members)
	group.Members, group.WriteQuorum, group.RequiredMember = getSortedIDs(set.members), uint32(rule.quorum), rule.requiredID
	if len(set.members) < p.getRequiredQuorum() || !isQuorumSafe(set.members, group, p.getMinWriteQuorum(), p.requiredHostCount) {
		return false
	}
	p.next.NextBlobGroupId++
	p.next.BlobGroups, p.groups = append(p.next.BlobGroups, group), append(p.groups, set)
	p.accountSet(set, 1)
	return true
}

// addWritableGroups reopens sealed groups or adds empty ones on the nodes that are up, if too few
// accept writes. It does not wait for the repair delay.
func (p *planner) addWritableGroups() {
	for p.writableCount < p.getMinWritableCount() {
		mayAdd := p.writableCount == 0 || p.hasRoomForGroups()
		if !p.reopenGroup() && (!mayAdd || !p.addGroup(&topologypb.BlobGroup{}, nil)) {
			return
		}
	}
}

// reserveWritableGroup reports whether a move may stop the writes to one more group. If no other
// move will ever make room, it adds a group that takes the writes meanwhile.
func (p *planner) reserveWritableGroup() (isReserved bool) {
	switch {
	case p.writableCount > max(p.getMinWritableCount(), p.movingGroupCount):
		return true
	case p.movingGroupCount > 0:
		return false
	}
	return p.writableCount > 1 || p.reopenGroup() || p.addGroup(&topologypb.BlobGroup{}, nil)
}

// addMissingGroups adds the groups that a cluster of this size has. It runs only after the existing
// groups are balanced, so that a new node takes over stored data and not just empty groups.
func (p *planner) addMissingGroups() {
	pl := p.chunkPool
	if len(pl.candidates) < pl.copyCount || slices.ContainsFunc(pl.candidates, func(m *member) bool { return m.isFull }) && pl.combinationCounts != nil {
		return
	}
	addGroups := func(count int, template *topologypb.BlobGroup) {
		for count > 0 && p.addGroup(template.CloneVT(), nil) {
			count--
		}
	}
	bundleGroupCount := countIf(p.groups, func(set *replicaSet) bool { return set.group.IsForBundles })
	addGroups(p.getBundleGroupTarget()-bundleGroupCount, &topologypb.BlobGroup{IsForBundles: true})
	if pl.combinationCounts != nil {
		p.addMissingCombinations()
		return
	}
	addGroups(pl.getTargetGroupCount()-p.countRegularGroups(), &topologypb.BlobGroup{})
	for _, zone := range p.listCriticalZones() {
		existingCount := countIf(p.groups, func(set *replicaSet) bool { return set.group.AvoidedZone == zone })
		addGroups(p.getMinWritableCount()-existingCount, &topologypb.BlobGroup{AvoidedZone: zone})
	}
}

// addMissingCombinations gives every well spread combination of a small cluster's nodes a group, so that
// the survivors of any minority have a writable one without a map change.
func (p *planner) addMissingCombinations() {
	pl := p.chunkPool
	for mask := range uint(1) << len(pl.candidates) {
		if bits.OnesCount(mask) != pl.copyCount {
			continue
		}
		var members []*member
		for index, m := range pl.candidates {
			if mask>>index&1 == 1 {
				members = append(members, m)
			}
		}
		if pl.combinationCounts[getCombination(members)] == 0 && pl.isWellSpread(members) {
			p.coverCombination(members)
		}
	}
}

// coverCombination moves the nearest group that shares its nodes with another one to members, and adds
// a group only if there is none. Repairs leave such duplicates.
func (p *planner) coverCombination(members []*member) {
	pl := p.chunkPool
	hasRoom := p.hasRoomForGroups()
	duplicates := filterItems(p.groups, func(set *replicaSet) bool {
		return set.pool == pl && !set.isMoving() && (!set.isLarge() || !hasRoom) && pl.combinationCounts[getCombination(set.members)] > 1
	})
	if len(duplicates) == 0 {
		if hasRoom {
			p.addGroup(&topologypb.BlobGroup{}, members)
		}
		return
	}
	nearest := slices.MinFunc(duplicates, func(a, b *replicaSet) int {
		return len(subtractItems(members, a.members...)) - len(subtractItems(members, b.members...))
	})
	if joining := subtractItems(members, nearest.members...); isEvery(joining, pl.canTakeOptionalMove) {
		p.startMove(nearest, joining, subtractItems(nearest.members, members...))
	}
}

// listCriticalZones returns all zones if the loss of one stops the writes to every evenly spread group.
func (p *planner) listCriticalZones() (zones []string) {
	for _, m := range p.chunkPool.candidates {
		if m.Zone != "" && !slices.Contains(zones, m.Zone) {
			zones = append(zones, m.Zone)
		}
	}
	copyCount := p.chunkPool.copyCount
	if len(zones) < minZoneCount || copyCount-copyCount/len(zones) >= GetWriteQuorum(p.targetTolerance, copyCount) {
		return nil
	}
	return zones
}
