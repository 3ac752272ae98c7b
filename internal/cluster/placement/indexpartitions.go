package placement

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	// builderFailoverDelay is the silence after which a partition gets another builder. It is short,
	// because a partition answers no query without one.
	builderFailoverDelay = 2 * time.Second
	// A partition may split for balance above a node's share of the objects divided by
	// indexPartitionsPerNode, but not below the maximum size divided by indexSplitRatio.
	indexPartitionsPerNode = 2
	indexSplitRatio        = 100
	// A split within a top-level folder needs the maximum size divided by nestedIndexSplitRatio, since each
	// move across it fetches and tokenizes the body again. A larger folder must
	// split, since a search scans its whole scope. See journal/index-cost-in-a-fleet.md.
	nestedIndexSplitRatio = 4
	// Splits for balance happen only while some node is outside these multiples of the mean object count.
	minIndexLoadRatio, maxIndexLoadRatio = 0.6, 1.3
	// While reports show growth above the total divided by indexGrowthDivisor, the final distribution is
	// unknown. A node is then relieved only if it exceeds the mean by the maximum size divided by
	// urgentExcessDivisor.
	indexGrowthDivisor  = 50
	urgentExcessDivisor = 4
	// These replace minImbalance and minGainFactor, and are lower because object counts have no noise.
	minIndexImbalance  = 0.15
	minIndexGainFactor = 1.2
)

// partitionState is an index partition of the next map with its builder's report.
type partitionState struct {
	*topologypb.IndexPartition
	builder *member
	// report is nil for a partition that is new to its builder.
	report      *topologypb.IndexPartitionReport
	objectCount uint64
	stateBytes  int64
	searchLoad  float64
	splitKey    []byte
	// splitFraction of the objects lie below splitKey. It is 0 if that is unknown.
	splitFraction float64
	// isCurrent means that the builder is up and has caught up.
	isCurrent bool
}

// builderLoad sums the partitions of one node. Each counts as one more object.
type builderLoad struct {
	objectCount float64
	usages      [indexResourceCount]float64
}

// indexPlanner places index partitions. A failover takes effect at once, and the new builder loads the
// standby's copy or rebuilds. A split, a merge or a move from a running builder creates partitions with
// new ids, whose predecessors answer until they have caught up.
type indexPlanner struct {
	*planner
	partitions []*partitionState
	// builders are the storage nodes that are up, are not stopping, and whose disks are not stalled. They include
	// those that cannot write index files only if no other can.
	builders             []*member
	hasCatchingUpBuilder bool
	// loads and standbyCounts are by member index.
	loads         []builderLoad
	standbyCounts []int
	// A partition always splits above maxCount objects, and for balance above splitCount.
	maxCount, splitCount uint64
	// addedCount is the recent growth of totalCount.
	totalCount, addedCount uint64
	// mostLoaded and leastLoaded are among builders. resizePartitions maintains them.
	mostLoaded, leastLoaded *member
}

func (p *planner) planIndexPartitions() {
	ip := &indexPlanner{
		planner: p, builders: filterItems(p.shardPool.candidates, func(m *member) bool { return m.isDependable() && !m.isDeparting() }),
		loads: make([]builderLoad, len(p.members)+1), standbyCounts: make([]int, len(p.members)+1),
	}
	if writable := filterItems(ip.builders, func(m *member) bool { return !m.Report.GetIsIndexUnwritable() }); len(writable) > 0 {
		ip.builders = writable
	}
	if len(ip.builders) == 0 {
		return
	}
	ip.hasCatchingUpBuilder = slices.ContainsFunc(ip.builders, func(m *member) bool { return m.IsCatchingUp })
	ip.collectPartitions()
	ip.replaceBuilders()
	if !ip.isMassFailure() {
		ip.spreadGrowingPartitions()
		ip.relieveBuilders(resourceSearch)
		ip.relieveBuilders(resourceMemory)
	}
	ip.resizePartitions()
	ip.balancePartitions()
	ip.assignStandbys()
	p.next.IndexPartitions = nil
	for _, partition := range ip.partitions {
		p.next.IndexPartitions = append(p.next.IndexPartitions, partition.IndexPartition)
	}
}

func (p *indexPlanner) collectPartitions() {
	for _, partition := range p.next.IndexPartitions {
		state := &partitionState{IndexPartition: partition, builder: p.getMember(partition.Builder), objectCount: partition.InheritedObjectCount}
		report := p.findReport(partition)
		if state.isCurrent = report.GetIsCurrent() && state.builder.IsUp; report.GetIsCurrent() || report.GetObjectCount() >= state.objectCount {
			state.objectCount, state.splitKey, state.splitFraction = report.GetObjectCount(), report.GetSplitKey(), float64(report.GetSplitFraction())
		}
		state.report, state.stateBytes, state.searchLoad = report, report.GetStateBytes(), float64(report.GetSearchLoad())
		p.inheritUsage(state)
		if state.builder.IsUp {
			p.addedCount += report.GetAddedObjectCount()
		}
		if state.isCurrent || !p.needsPredecessors(partition, report) {
			partition.Predecessors, partition.IsBuiltFromStore = nil, false
		}
		p.partitions = append(p.partitions, state)
		p.addLoad(state, 1)
		p.totalCount += state.objectCount
	}
	p.maxCount = getSettings(p.next).MaxIndexPartitionObjects
	p.splitCount = p.maxCount
	if p.storageCount > 1 {
		p.splitCount = min(p.maxCount, max(p.maxCount/indexSplitRatio, p.totalCount/uint64(indexPartitionsPerNode*p.storageCount)))
	}
}

// addLoad adds partition to the load of its builder, or with a sign of -1 subtracts it.
func (p *indexPlanner) addLoad(partition *partitionState, sign float64) {
	load := &p.loads[partition.builder.index]
	load.objectCount += sign * float64(partition.objectCount+1)
	for resource := range indexResourceCount {
		load.usages[resource] += sign * partition.getUsage(resource, partition.builder)
	}
}

// findReport returns the last report of partition from its builder, or nil.
func (p *planner) findReport(partition *topologypb.IndexPartition) *topologypb.IndexPartitionReport {
	for _, report := range p.getMember(partition.Builder).Report.GetIndexPartitions() {
		if report.Id == partition.Id {
			return report
		}
	}
	return nil
}

// needsPredecessors reports whether the predecessors of a partition that is not current answer better
// than it does: all are available, and they are current unless it has not loaded its keys yet.
func (p *indexPlanner) needsPredecessors(partition *topologypb.IndexPartition, report *topologypb.IndexPartitionReport) bool {
	return isEvery(partition.Predecessors, func(predecessor *topologypb.IndexPartition) bool {
		return p.getMember(predecessor.Builder).IsUp && (report.GetObjectCount() == 0 || p.findReport(predecessor).GetIsCurrent())
	})
}

func (p *indexPlanner) getMeanCount() float64 {
	return float64(p.totalCount) / float64(len(p.builders))
}

// canRebalance reports whether partition may be split or moved for balance now.
func (p *indexPlanner) canRebalance(partition *partitionState) bool {
	if p.hasCatchingUpBuilder || p.isMassFailure() {
		// It would read journals and bodies from the nodes that already do its work and serve its catch-up.
		return false
	}
	excessCount := p.loads[partition.builder.index].objectCount - p.getMeanCount()
	return partition.isCurrent && p.addedCount <= p.totalCount/indexGrowthDivisor || excessCount > float64(p.maxCount/urgentExcessDivisor)
}

func (s *partitionState) hasSplitKey() bool {
	return bytes.Compare(s.Range.Start, s.splitKey) < 0 && bytes.Compare(s.splitKey, s.Range.End) < 0
}

func (s *partitionState) getMiddlePoint() []*topologypb.IndexSplitPoint {
	return []*topologypb.IndexSplitPoint{{Key: s.splitKey, LowerFraction: float32(cmp.Or(s.splitFraction, 0.5))}}
}

func (p *indexPlanner) shouldSplit(partition *partitionState) bool {
	if partition.objectCount <= p.splitCount || !partition.builder.IsUp || len(partition.Predecessors) > 0 || !partition.hasSplitKey() || p.awaitsMeasurement(partition) {
		return false
	}
	if partition.objectCount > p.maxCount {
		return true
	}
	if isNestedKey(partition.splitKey) && partition.objectCount <= p.maxCount/nestedIndexSplitRatio {
		return false
	}
	getLoadRatio := func(builder *member) float64 { return p.loads[builder.index].objectCount / p.getMeanCount() }
	ratio := getLoadRatio(partition.builder)
	// Only the most loaded node splits for an underloaded one, since one split may be enough.
	return p.canRebalance(partition) && (ratio > maxIndexLoadRatio ||
		ratio >= getLoadRatio(p.mostLoaded) && getLoadRatio(p.leastLoaded) < minIndexLoadRatio)
}

func (p *indexPlanner) compareLoads(a, b *member) int {
	return cmp.Compare(p.loads[a.index].objectCount, p.loads[b.index].objectCount)
}

// setBuilder makes the previous builder the standby, since it has the newest generation.
func (p *indexPlanner) setBuilder(partition *partitionState, builder *member) {
	if builder == partition.builder {
		return
	}
	p.addLoad(partition, -1)
	if partition.builder.IsUp || partition.Standby == builder.Id {
		partition.Standby = partition.Builder
	}
	partition.Builder, partition.InheritedObjectCount = builder.Id, partition.objectCount
	partition.builder, partition.isCurrent, partition.splitKey, partition.report = builder, false, nil, nil
	p.addLoad(partition, 1)
}

func (m *member) isDeparting() bool { return m.Report.GetIsStopping() || m.HasBuilderExited }

// isBlockedByDisk reports whether partition cannot advance on its builder, and may on any of p.builders.
func (p *indexPlanner) isBlockedByDisk(partition *partitionState) bool {
	builder, isWaiting := partition.builder, partition.report.GetObstacle() == topologypb.IndexObstacle_INDEX_OBSTACLE_DISK
	// A stalled builder would never release the predecessors.
	return builder.Report.GetIsDiskStalled() && (isWaiting || len(partition.Predecessors) > 0) ||
		isWaiting && builder.Report.GetIsIndexUnwritable() && !slices.Contains(p.builders, builder)
}

// replaceBuilders moves the partitions of nodes that are down, are stopping, no longer store data or cannot write their files.
func (p *indexPlanner) replaceBuilders() {
	for _, partition := range p.partitions {
		isBlocked := p.isBlockedByDisk(partition)
		if builder := partition.builder; p.shardPool.hasCandidate(builder) && builder.Silence < builderFailoverDelay && !isBlocked && !builder.isDeparting() {
			continue
		}
		successor := p.getMember(partition.Standby)
		if !slices.Contains(p.builders, successor) {
			successor = slices.MinFunc(p.builders, p.compareLoads)
		}
		// A handover would wait for a persist of the blocked builder.
		if partition.builder.IsUp && !partition.builder.HasBuilderExited && !isBlocked && len(partition.Predecessors) == 0 {
			p.handOverPartition(partition, successor)
		} else {
			p.setBuilder(partition, successor)
		}
	}
}

// handOverPartition replaces partition, which has no predecessors, with a successor on builder.
func (p *indexPlanner) handOverPartition(partition *partitionState, builder *member) {
	partition.Predecessors = []*topologypb.IndexPartition{describePredecessor(partition)}
	partition.Id = p.next.NextIndexPartitionId
	p.next.NextIndexPartitionId++
	p.setBuilder(partition, builder)
}

func (p *indexPlanner) resizePartitions() {
	var resized []*partitionState
	surplusCount := len(p.partitions) - p.storageCount
	findExtremes := func() {
		p.mostLoaded, p.leastLoaded = slices.MaxFunc(p.builders, p.compareLoads), slices.MinFunc(p.builders, p.compareLoads)
	}
	findExtremes()
	for _, partition := range p.partitions {
		keyRange, last := partition.Range, len(resized)-1
		switch {
		case p.shouldSplit(partition):
			parts := p.splitPartition(partition, partition.getMiddlePoint())
			lower, upper := parts[0], parts[1]
			smaller := upper
			if lower.objectCount+1 < upper.objectCount {
				smaller = lower
			}
			p.offloadPartition(smaller, slices.MinFunc(p.builders, p.compareLoads))
			resized = append(resized, lower, upper)
			findExtremes()
		case last >= 0 && surplusCount > 0 && p.shouldMerge(resized[last], partition):
			lower, larger := resized[last], partition
			if lower.objectCount > larger.objectCount {
				larger = lower
			}
			p.addLoad(lower, -1)
			p.addLoad(partition, -1)
			resized[last] = p.derivePartition(larger, lower.Range.Start, keyRange.End, lower.objectCount+partition.objectCount)
			resized[last].Predecessors = []*topologypb.IndexPartition{describePredecessor(lower), describePredecessor(partition)}
			resized[last].stateBytes, resized[last].searchLoad = lower.stateBytes+partition.stateBytes, lower.searchLoad+partition.searchLoad
			p.addLoad(resized[last], 1)
			surplusCount--
			findExtremes()
		default:
			resized = append(resized, partition)
		}
	}
	p.partitions = resized
}

// splitPartition returns the successors of partition, on its nodes. points are ascending, and lie within its range.
func (p *indexPlanner) splitPartition(partition *partitionState, points []*topologypb.IndexSplitPoint) (parts []*partitionState) {
	p.addLoad(partition, -1)
	start, startFraction := partition.Range.Start, 0.0
	countObjects := func(fraction float64) uint64 { return uint64(float64(partition.objectCount) * fraction) }
	for _, end := range slices.Concat(points, []*topologypb.IndexSplitPoint{{Key: partition.Range.End, LowerFraction: 1}}) {
		endFraction := min(max(float64(end.LowerFraction), startFraction), 1)
		part := p.derivePartition(partition, start, end.Key, countObjects(endFraction)-countObjects(startFraction))
		part.stateBytes, part.searchLoad = int64(float64(partition.stateBytes)*(endFraction-startFraction)), partition.searchLoad*(endFraction-startFraction)
		p.addLoad(part, 1)
		parts, start, startFraction = append(parts, part), end.Key, endFraction
	}
	return parts
}

// shouldMerge reports whether two adjacent partitions are both small. A large partition does not
// absorb an empty one, because a merged partition scans all of its keys.
func (p *indexPlanner) shouldMerge(lower, upper *partitionState) bool {
	maxCount := p.splitCount / mergeRatio
	if isNestedKey(upper.Range.Start) {
		maxCount = max(maxCount, p.maxCount/minSearchedPartDivisor) // The growth for which the folder was divided has ended early.
	}
	isGrowing := func(partition *partitionState) bool {
		return partition.report.GetAddedObjectCount() > partition.objectCount/indexGrowthDivisor && p.addedCount > p.maxCount/minGrowingPartDivisor
	}
	if !lower.isCurrent || !upper.isCurrent || lower.objectCount+upper.objectCount > maxCount || isGrowing(lower) || isGrowing(upper) {
		return false
	}
	for resource := range indexResourceCount {
		for _, builder := range []*member{lower.builder, upper.builder} {
			if lower.getUsage(resource, builder)+upper.getUsage(resource, builder) > maxMergedUsage {
				return false
			}
		}
	}
	return true
}

func describePredecessor(partition *partitionState) *topologypb.IndexPartition {
	return &topologypb.IndexPartition{Id: partition.Id, Range: partition.Range.CloneVT(), Builder: partition.Builder}
}

// derivePartition returns a successor of parent with a new id, on the same nodes. The caller adds its load.
func (p *indexPlanner) derivePartition(parent *partitionState, start, end []byte, objectCount uint64) *partitionState {
	p.next.NextIndexPartitionId++
	return &partitionState{builder: parent.builder, objectCount: objectCount, IndexPartition: &topologypb.IndexPartition{
		Id: p.next.NextIndexPartitionId - 1, Range: &topologypb.KeyRange{Start: start, End: end},
		Builder: parent.Builder, Standby: parent.Standby, InheritedObjectCount: objectCount,
		Predecessors: []*topologypb.IndexPartition{describePredecessor(parent)},
	}}
}

// getGain returns how much the move of partition to target lowers the variance of the object counts,
// or 0 if that is not worth a move.
func (p *indexPlanner) getGain(partition *partitionState, target *member) float64 {
	gap, weight := p.loads[partition.builder.index].objectCount-p.loads[target.index].objectCount, float64(partition.objectCount+1)
	minGap := max(minIndexImbalance*p.getMeanCount(), float64(p.splitCount)/mergeRatio, minIndexGainFactor*weight)
	if gap <= minGap || target.isFull || partition.objectCount == 0 || !p.acceptsUsage(target, partition) {
		return 0
	}
	return weight * (gap - weight)
}

func (p *indexPlanner) offloadPartition(partition *partitionState, target *member) {
	if p.getGain(partition, target) > 0 {
		p.setBuilder(partition, target)
	}
}

func (s *partitionState) isInHandover() bool {
	return len(s.Predecessors) == 1 && topology.DecodeRange(s.Predecessors[0].Range) == topology.DecodeRange(s.Range)
}

// balancePartitions gives each node that has caught up at most one more partition.
func (p *indexPlanner) balancePartitions() {
	isBuilding, freeCount := make([]bool, len(p.loads)), getSpreadMoveLimit(len(p.builders))
	for _, partition := range p.partitions {
		freeCount -= convertBool(partition.isInHandover())
		isBuilding[partition.builder.index] = isBuilding[partition.builder.index] || !partition.isCurrent
	}
	targets := filterItems(p.builders, func(m *member) bool { return !isBuilding[m.index] })
	slices.SortStableFunc(targets, p.compareLoads)
	for _, target := range targets[:min(len(targets), maxTargetCount)] {
		if freeCount <= 0 {
			return
		}
		var best *partitionState
		bestGain := 0.0
		for _, partition := range p.partitions {
			// The standby has a copy already.
			if gain := p.getGain(partition, target) * float64(1+convertBool(partition.Standby == target.Id)); gain > bestGain && partition.isCurrent && p.canRebalance(partition) && !p.awaitsMeasurement(partition) {
				best, bestGain = partition, gain
			}
		}
		if best != nil {
			p.handOverPartition(best, target)
			freeCount--
		}
	}
}

// assignStandbys keeps a standby that no longer stores data, or that shares the builder's host or zone, until the builder has loaded its copy.
// A partition that loses both nodes is rebuilt.
func (p *indexPlanner) assignStandbys() {
	var orphans []*partitionState
	hasSeveralHosts, hasSeveralZones := countHosts(p.builders) > 1, len(countByDomain(p.builders, getZone)) > 1 && !p.isMassFailure()
	for _, partition := range p.partitions {
		standby := p.getMember(partition.Standby)
		isMisplaced := partition.isCurrent && (hasSeveralHosts && standby.host == partition.builder.host || hasSeveralZones && standby.zone == partition.builder.zone)
		if standby != partition.builder && !isMisplaced && (p.shardPool.hasCandidate(standby) || standby.IsUp && !partition.isCurrent || p.isReplacementDeferred(standby, partition.Id)) {
			p.standbyCounts[standby.index]++
		} else {
			orphans = append(orphans, partition)
		}
	}
	for _, partition := range orphans {
		partition.Standby = 0
		builders := []*member{partition.builder}
		if candidates := subtractItems(p.builders, builders...); len(candidates) > 0 {
			standby := slices.MinFunc(candidates, func(a, b *member) int {
				return cmp.Or(countConflicts(a, builders)-countConflicts(b, builders), p.standbyCounts[a.index]-p.standbyCounts[b.index],
					cmp.Compare(hashNodeID(a.Id, partition.Id), hashNodeID(b.Id, partition.Id)))
			})
			partition.Standby = standby.Id
			p.standbyCounts[standby.index]++
		}
	}
}
