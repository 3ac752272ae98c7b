package placement

import (
	"slices"
	"time"
)

// The loss of a zone degrades every shard and blob group at once, and the zone often returns. So the repairs that leave
// two copies meanwhile start one after another, and moves that add no copy wait. See journal/zone-loss-pacing.md.
const (
	// maxUnpacedNodeCount is the largest minority of a small cluster. A mass failure affects more holders of data.
	maxUnpacedNodeCount = (MaxSmallClusterNodes - 1) / 2
	// The starts are spread over one unit for each nodesPerStaggerUnit further nodes, up to maxStaggerUnitCount. A unit is
	// the repair delay, or maxStaggerUnit if that is less. It has wavesPerStaggerUnit waves, whose moves share their map changes.
	nodesPerStaggerUnit = 2
	maxStaggerUnitCount = 15
	maxStaggerUnit      = time.Minute
	wavesPerStaggerUnit = 6
	// The log and the bundles may grow until the last shard is repaired, so pacing ends well before their disks are full.
	minLogReserveFactor = 4
	// A paced repair uses a node's limits on moves divided by pacedMoveDivisor.
	pacedMoveDivisor = 4
	// A pool has one move that improves an acceptable spread for each nodesPerSpreadMove nodes, and at least minSpreadMoveCount.
	// The same holds for the index partitions that move for balance.
	nodesPerSpreadMove = 16
	minSpreadMoveCount = 8
	// maxTargetSearchCount bounds the sets of one kind for which a pass ranks all nodes.
	maxTargetSearchCount = 256
)

// countAffectedHolders sets affectedHolderCount. It follows collectSets.
func (p *planner) countAffectedHolders() {
	isCounted := make([]bool, len(p.members)+1)
	for _, set := range slices.Concat(p.shards, p.groups) {
		for _, m := range set.members {
			if !isCounted[m.index] && m.isMember() && (!m.IsUp || m.IsCatchingUp) {
				isCounted[m.index] = true
				p.affectedHolderCount++
			}
		}
	}
}

// HasMassFailure reports whether so many members are down or catching up that the others have no capacity to spare.
func (h Health) HasMassFailure() bool {
	affectedCount := 0
	for _, health := range h {
		affectedCount += convertBool(!health.IsUp || health.IsCatchingUp)
	}
	return affectedCount > max(maxUnpacedNodeCount, len(h)/nodesPerSpreadMove)
}

func (p *planner) isMassFailure() bool { return p.affectedHolderCount > maxUnpacedNodeCount }

// isPaced reports whether the repair of set yields to others. Full disks need the space that only repairs release.
func (p *planner) isPaced(set *replicaSet) bool {
	servingCount := countIf(set.members, set.isServedBy)
	return p.isMassFailure() && !p.isShortOfSpace && !p.isLogShortOfSpace && servingCount >= max(2, len(set.members)-1)
}

// isReplacementDeferred reports whether m has failed, and keeps its copy of the set or the index partition with the given id for now.
func (p *planner) isReplacementDeferred(m *member, id uint64) bool {
	if !m.isFailed || !m.isMember() || m.IsDraining || !p.isMassFailure() {
		return false
	}
	waveCount := min(wavesPerStaggerUnit*(p.affectedHolderCount-maxUnpacedNodeCount)/nodesPerStaggerUnit, wavesPerStaggerUnit*maxStaggerUnitCount)
	waveInterval := min(p.repairDelay, maxStaggerUnit) / wavesPerStaggerUnit
	// A set keeps its relative position when waveCount changes.
	waveIndex := hashNodeID(id, 0) >> 32 * uint64(waveCount) >> 32
	return m.Silence < p.repairDelay+time.Duration(waveIndex)*waveInterval
}

func getSpreadMoveLimit(nodeCount int) int {
	return max(minSpreadMoveCount, nodeCount/nodesPerSpreadMove)
}

// rotateSets returns sets from a position that varies with the log time, so that maxTargetSearchCount starves none.
func (p *planner) rotateSets(sets []*replicaSet) []*replicaSet {
	if len(sets) <= maxTargetSearchCount {
		return sets
	}
	index := hashNodeID(p.Watermarks.GetLogTimeMs(), 0) % uint64(len(sets))
	return slices.Concat(sets[index:], sets[:index])
}

// canFenceBundleGroup reports whether a move may stop the writes to set. Three quarters of the groups for bundles stay open, since
// gateways otherwise send every bundle to the storage nodes.
func (p *planner) canFenceBundleGroup(set *replicaSet) bool {
	if !set.group.GetIsForBundles() || set.group.IsSealed || !set.hasWriteQuorum((*member).isUp) {
		return true
	}
	return p.movingBundleGroupCount < max(1, p.bundlePool.getTargetGroupCount()/pacedMoveDivisor)
}

// isMoveNeedless reports whether the move of set would replace members that are fit again by a worse spread, which a further move would have to undo.
func (p *planner) isMoveNeedless(set *replicaSet) bool {
	return set.pool != p.stripePool && set.pool.combinationCounts == nil && set.sumConflicts(set.getFinalMembers()) > set.sumConflicts(set.members) &&
		isEvery(set.members, set.isServedBy) && !p.needsRepair(set)
}
