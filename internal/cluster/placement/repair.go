package placement

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// repairSets starts moves for the sets with a wrong member, member count or write quorum, those with
// the least redundancy first.
func (p *planner) repairSets() {
	type repair struct {
		set     *replicaSet
		margin  int
		isPaced bool
	}
	var repairs []repair
	for _, set := range p.rotateSets(filterItems(slices.Concat(p.shards, p.groups), func(set *replicaSet) bool { return !set.isMoving() && p.needsRepair(set) })) {
		set.isReserved = true
		margin, isPaced := set.getMargin(set.members), p.isPaced(set)
		if margin >= 0 && (!isPaced || !slices.ContainsFunc(set.members, func(m *member) bool { return p.isReplacementDeferred(m, set.id) })) {
			repairs = append(repairs, repair{set, margin, isPaced})
		}
	}
	slices.SortStableFunc(repairs, func(a, b repair) int { return cmp.Or(convertBool(a.isPaced)-convertBool(b.isPaced), a.margin-b.margin) })
	type kind struct {
		pool    *pool
		isPaced bool
	}
	searchCounts := map[kind]int{}
	for _, repair := range repairs {
		if key := (kind{repair.set.pool, repair.isPaced}); searchCounts[key] < maxTargetSearchCount {
			searchCounts[key] += convertBool(p.repairSet(repair.set, repair.isPaced))
		}
	}
}

func (p *planner) needsRepair(set *replicaSet) bool {
	return len(set.members) != set.pool.copyCount || !isEvery(set.members, func(m *member) bool { return p.isFit(set, m) }) || p.hasWrongQuorum(set)
}

func (p *planner) hasWrongQuorum(set *replicaSet) bool {
	return set.group != nil && getWriteRule(set.group) != p.getTargetRule(set.members)
}

// isFit reports whether m should stay in set. A replica that lags far behind another one should not,
// because it keeps the voters and the blob holders from reclaiming space, unless it has returned and is closing that gap.
func (p *planner) isFit(set *replicaSet, m *member) bool {
	getLag := func(m *member) uint64 {
		return topology.CountCommits(p.Map, m.Report.GetDurableVersion(), p.Watermarks.Version)
	}
	if set.shard != nil && getLag(m) > 2*maxLagVersions && !m.IsGaining && set.isServedBy(m) &&
		slices.ContainsFunc(set.members, func(other *member) bool { return set.isServedBy(other) && getLag(other) < maxLagVersions }) {
		return false
	}
	// Where the write quorum needs every replica, the feed floor never passes an abandoned one.
	if set.shard != nil && m.IsUp && p.isStalledForReadWindow(m) {
		return false
	}
	if set.shard != nil && p.isAbsentBesideFullDisk(m) && GetWriteQuorum(p.Map.FaultTolerance, len(set.members)) == len(set.members) {
		return false
	}
	return set.pool.hasCandidate(m) && !set.isBlockedByFullMember(m)
}

// repairSet reports whether it has looked for a target.
func (p *planner) repairSet(set *replicaSet, isPaced bool) (hasSearched bool) {
	pl := set.pool
	kept := filterItems(set.members, func(m *member) bool { return p.isFit(set, m) })
	for _, m := range slices.Backward(kept) {
		// A member that shares its host makes room for one on a further host.
		if countHostPeers(m, kept) > 0 && countHosts(kept)+pl.copyCount-len(kept) < pl.requiredHostCount {
			kept = subtractItems(kept, m)
		}
	}
	unfit := subtractItems(set.members, kept...)
	for len(kept) > pl.copyCount {
		kept = subtractItems(kept, set.findWorstMember(kept))
	}
	hasSearched = len(kept) < pl.copyCount
	if hasSearched && (pl.hasBusySource(set.members) || pl.isSaturated() || isPaced && pl.hasSourceAtLimit(set.members, pl.maxSourceCount/pacedMoveDivisor)) {
		return false
	}
	var joining []*member
	for len(kept) < pl.copyCount {
		target, isBusy := set.choosePacedTarget(kept, isPaced)
		if isBusy {
			return true
		}
		if target == nil && len(joining) == 0 && set.blocksCollection() {
			target = set.chooseFullTarget(kept)
		}
		if target == nil {
			break
		}
		joining, kept = append(joining, target), append(kept, target)
	}
	// An unfit member stays until it has a successor: a running one first, and a retired one last.
	slices.SortStableFunc(unfit, func(a, b *member) int {
		return cmp.Or(convertBool(b.IsUp)-convertBool(a.IsUp), convertBool(b.Address != "")-convertBool(a.Address != ""))
	})
	kept = append(kept, unfit[:min(len(unfit), pl.copyCount-len(kept))]...)
	if leaving := subtractItems(set.members, kept...); len(joining) > 0 || len(leaving) > 0 || p.hasWrongQuorum(set) {
		p.startMove(set, joining, leaving)
	}
	return hasSearched
}

// findWorstMember returns the one of members that set needs least.
func (set *replicaSet) findWorstMember(members []*member) *member {
	return slices.MaxFunc(members, func(a, b *member) int {
		return cmp.Or(convertBool(set.isServedBy(b))-convertBool(set.isServedBy(a)),
			convertBool(len(set.getLackingRanges(a)) > 0)-convertBool(len(set.getLackingRanges(b)) > 0), set.countConflicts(a, members)-set.countConflicts(b, members),
			cmp.Compare(set.pool.getLoad(a), set.pool.getLoad(b)))
	})
}
