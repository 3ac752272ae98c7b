package placement

import (
	"cmp"
	"slices"
)

const (
	// A set moves between two nodes only if their loads differ by minImbalance of the mean load, and
	// by minGainFactor times its weight. Each move then lowers the variance by more than noise restores.
	minImbalance  = 0.25
	minGainFactor = 1.5
	// The targets of one pass are the least loaded nodes, up to these counts.
	maxTargetsPerZone = 4
	maxTargetCount    = 32
)

// balanceSets improves the spread of the sets of pl, and then evens out the loads of its nodes. It
// leaves half of each node's moves to repair. During a mass failure it moves only misplaced sets.
func (p *planner) balanceSets(pl *pool, sets []*replicaSet) {
	setsByMember, searchCount := make([][]*replicaSet, len(pl.loads)), 0
	for _, set := range p.rotateSets(sets) {
		if set.pool != pl || set.isReserved || set.isMoving() || !isEvery(set.members, set.isServedBy) {
			continue
		}
		// A pool of combinations needs all that are well spread, and not only the best ones.
		if isWellSpread := pl.isWellSpread(set.members); !isWellSpread || pl.combinationCounts == nil && set.sumConflicts(set.members) > set.getMinConflicts() {
			// A set that waits for a better spread takes no other move first.
			if searchCount == maxTargetSearchCount || isWellSpread && (p.isMassFailure() || pl.totalTargetCount >= getSpreadMoveLimit(len(pl.candidates))) {
				continue
			}
			if searchCount++; p.improveSpread(set) {
				continue
			}
		}
		if set.isLarge() {
			continue
		}
		for _, m := range set.members {
			setsByMember[m.index] = append(setsByMember[m.index], set)
		}
	}
	if p.isMassFailure() {
		return
	}
	nodes, totalLoad := filterItems(pl.candidates, (*member).isUp), 0.0
	for _, m := range nodes {
		totalLoad += pl.loads[m.index]
	}
	slices.SortStableFunc(nodes, func(a, b *member) int { return cmp.Compare(pl.getLoad(a), pl.getLoad(b)) })
	targets := pl.selectTargets(nodes)
	for _, source := range slices.Backward(nodes) {
		for isStarted := true; isStarted && pl.sourceCounts[source.index] < pl.maxSourceCount/2; {
			isStarted = p.offloadNode(pl, source, setsByMember[source.index], targets, minImbalance*totalLoad/float64(len(nodes)))
		}
	}
}

// selectTargets takes nodes in ascending order of load.
func (pl *pool) selectTargets(nodes []*member) (targets []*member) {
	for _, m := range nodes {
		if len(targets) < maxTargetCount && pl.canTakeOptionalMove(m) && countIf(targets, func(other *member) bool { return other.zone == m.zone }) < maxTargetsPerZone {
			targets = append(targets, m)
		}
	}
	return targets
}

func (pl *pool) canTakeOptionalMove(m *member) bool {
	return m.IsUp && !m.IsCatchingUp && m.acceptsData() && pl.targetCounts[m.index] < pl.maxMoveCount/2 &&
		(pl.incomingBytes == nil || pl.incomingBytes[m.index] < pl.maxIncomingBytes)
}

// improveSpread starts a move that takes a member of set out of a shared failure domain. isPending says that it has, or that the target is busy.
func (p *planner) improveSpread(set *replicaSet) (isPending bool) {
	source, target := set.findSpreadMove()
	return target != nil && (!set.pool.canTakeOptionalMove(target) || p.startMove(set, []*member{target}, []*member{source}))
}

// findSpreadMove returns a member of set and a node that shares fewer failure domains with the others, or nil twice.
func (set *replicaSet) findSpreadMove() (source, target *member) {
	sources := []*member{set.findWorstMember(set.members)}
	if set.pool.lacksWitness(set.members) {
		// The zone of the worst member may have only voters.
		sources = append(sources, set.members...)
	}
	for _, source = range sources {
		kept := subtractItems(set.members, source)
		if target, _ = set.chooseTarget(kept); target != nil && set.countConflicts(target, kept) < set.countConflicts(source, kept) {
			return source, target
		}
	}
	return nil, nil
}

// offloadNode starts the move of one of sets, from source to one of targets, that lowers the variance
// of the loads most.
func (p *planner) offloadNode(pl *pool, source *member, sets []*replicaSet, targets []*member, minGap float64) (isStarted bool) {
	var bestSet *replicaSet
	var bestTarget *member
	bestGain := 0.0
	for _, target := range targets {
		gap := pl.getLoad(source) - pl.getLoad(target)
		if gap <= minGap || !pl.canTakeOptionalMove(target) {
			continue
		}
		for _, set := range sets {
			// A move narrows the gap by twice the step.
			step := set.weight * (1/pl.getShare(source) + 1/pl.getShare(target)) / 2
			if gain := set.weight * (gap - step); gain > bestGain && gap > minGainFactor*step && set.canReplaceMember(source, target) {
				bestSet, bestTarget, bestGain = set, target, gain
			}
		}
	}
	return bestSet != nil && p.startMove(bestSet, []*member{bestTarget}, []*member{source})
}

// canReplaceMember reports whether target is as good a member of set as source, apart from its load.
func (set *replicaSet) canReplaceMember(source, target *member) bool {
	if set.isMoving() || slices.Contains(set.members, target) {
		return false
	}
	if counts := set.pool.combinationCounts; counts != nil {
		combination := getCombination(set.members)
		return (counts[combination] > 1 || counts[combination-hashNodeID(source.Id, 0)+hashNodeID(target.Id, 0)] == 0) &&
			set.pool.isWellSpread(append(subtractItems(set.members, source), target))
	}
	if set.pool.needsWitnesses && (source.isDesiredVoter() || target.isDesiredVoter()) {
		kept := subtractItems(set.members, source)
		return set.countConflicts(target, kept) <= set.countConflicts(source, kept)
	}
	// The cost that target has beside source is not one of the set after the move.
	targetConflicts := set.countConflicts(target, set.members) - countConflicts(target, []*member{source})
	return targetConflicts <= set.countConflicts(source, set.members)
}
