package placement

import (
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// Stored references name their blob group, so only an empty group can leave the map. A group that
// the cluster does not need is first sealed, which stops its writes under a new epoch. It is removed
// once every member has found no item at that epoch. Each acknowledged write was in a member's
// inventory before that member saw the epoch, and only collection or the bundle floor removes it.

// retireGroups seals, reopens and removes groups. It runs after the rules that add groups.
func (p *planner) retireGroups() {
	// Sealing waits for a cluster that has no use for the groups that it adds during faults.
	maySeal := p.movingGroupCount == 0 && isEvery(p.members, func(m *member) bool { return m.IsUp && m.acceptsData() && !m.isVerifyingChunks() })
	surplus := p.findSurplusGroups()
	for _, set := range p.groups {
		if isSurplus := surplus[set]; !set.isMoving() && set.group.IsSealed != isSurplus && (maySeal || !isSurplus) {
			p.setSealed(set, isSurplus)
		}
	}
	p.groups = slices.DeleteFunc(p.groups, func(set *replicaSet) bool {
		if !set.group.IsSealed || set.isMoving() || len(set.pendingHandoffs) > 0 || !isEvery(set.members, set.isEmptyOn) || !p.areFragmentsReleased(set.group) {
			return false
		}
		p.accountSet(set, -1)
		p.next.BlobGroups = subtractItems(p.next.BlobGroups, set.group)
		return true
	})
}

// findSurplusGroups returns the groups that addMissingGroups would not replace. The oldest groups of
// each kind are needed. So are further regular groups up to getGroupCountForBytes, and at least one, which takes
// the writes during moves.
func (p *planner) findSurplusGroups() map[*replicaSet]bool {
	type kind struct {
		isForBundles bool
		avoidedZone  string
		combination  uint64
	}
	pl, criticalZones := p.chunkPool, p.listCriticalZones()
	surplus, counts, extraCount := map[*replicaSet]bool{}, map[kind]int{}, max(1, p.getGroupCountForBytes()-pl.getTargetGroupCount())
	for _, set := range p.groups {
		key, neededCount := kind{isForBundles: set.group.IsForBundles, avoidedZone: set.group.AvoidedZone}, 0
		switch {
		case key.isForBundles:
			neededCount = p.getBundleGroupTarget()
		case key.avoidedZone != "" && pl.combinationCounts == nil:
			neededCount = p.getMinWritableCount() * convertBool(slices.Contains(criticalZones, key.avoidedZone))
		case pl.combinationCounts != nil:
			key, neededCount = kind{combination: getCombination(set.getFinalMembers())}, 1
		default:
			neededCount = pl.getTargetGroupCount()
		}
		if counts[key]++; counts[key] > neededCount {
			isRegular := !set.group.IsForBundles && set.group.AvoidedZone == ""
			surplus[set], extraCount = extraCount <= 0 || !isRegular, extraCount-convertBool(isRegular)
		}
	}
	return surplus
}

func (p *planner) setSealed(set *replicaSet, isSealed bool) {
	p.accountSet(set, -1)
	set.group.IsSealed = isSealed
	set.group.Epoch++
	set.pool = p.getGroupPool(set.group)
	p.accountSet(set, 1)
}

// reopenGroup unseals a group that will accept chunks, and reports whether there is one.
func (p *planner) reopenGroup() (isReopened bool) {
	index := slices.IndexFunc(p.groups, func(set *replicaSet) bool { return set.group.IsSealed && set.canStoreChunks() })
	if index >= 0 {
		p.setSealed(p.groups[index], false)
	}
	return index >= 0
}

// isEmptyOn reports whether m has found no item of the sealed group at its current epoch.
func (set *replicaSet) isEmptyOn(m *member) bool {
	return m.IsUp && set.isListedIn(m.Report.EmptyGroups)
}

// isListedIn reports whether a node's report names the group at its current epoch.
func (set *replicaSet) isListedIn(reported []*topologypb.GroupEpoch) bool {
	return hasGroupEpoch(reported, set.id, set.group.Epoch)
}
