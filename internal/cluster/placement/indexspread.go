package placement

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// Object counts say too late that a partition will overload its builder, and say nothing of its searches. So a partition that
// grows fast, or whose builder lacks processors or memory, is spread over several nodes in one step. See journal/index-spreading.md.

const (
	// growthHorizonSeconds is how long a growth is expected to last.
	growthHorizonSeconds = 60
	// The parts of a growing partition are expected to reach at least the maximum size divided by growingPartDivisor.
	growingPartDivisor = 8
	// Each part has at least the maximum size divided by these. Fewer objects are no sample of a growth, and not worth a further call of each search.
	minGrowingPartDivisor  = 1000
	minSearchedPartDivisor = 16
	// From minStoreBuiltPartCount parts on, tokenizing the bodies again is faster than copying all files of one node to each part.
	minStoreBuiltPartCount = 4
	// That needs a mean size of at most maxStoreBuiltObjectBytes.
	maxStoreBuiltObjectBytes = 16 << 10

	// A usage of 1 means that searches take maxSearchLoad of the processors that they may use, or that the pages take maxMemoryFraction of their limit.
	maxSearchLoad     = 0.5
	maxMemoryFraction = 0.75
	// A node receives partitions up to targetUsage. One with less than minFreeUsage below that causes no split.
	targetUsage  = 2.0 / 3
	minFreeUsage = 1.0 / 4
	// No merge creates a partition above maxMergedUsage.
	maxMergedUsage = 1.0 / 6
)

type indexResource int

const (
	resourceSearch indexResource = iota
	resourceMemory
	indexResourceCount
)

// getUsage returns what s would use of a resource of builder. A node of release 0.5.0 reports no memory limit.
func (s *partitionState) getUsage(resource indexResource, builder *member) float64 {
	if resource == resourceSearch {
		return s.searchLoad / maxSearchLoad
	}
	if limitBytes := builder.Report.GetIndexLimitBytes(); limitBytes > 0 {
		return float64(s.stateBytes) / float64(limitBytes) / maxMemoryFraction
	}
	return 0
}

// inheritUsage estimates the usage of a partition whose predecessors still answer.
func (p *indexPlanner) inheritUsage(partition *partitionState) {
	var searchLoad float64
	var stateBytes int64
	for _, predecessor := range partition.Predecessors {
		report := p.findReport(predecessor)
		fraction := min(1, float64(partition.objectCount)/float64(report.GetObjectCount()+1))
		searchLoad, stateBytes = searchLoad+fraction*float64(report.GetSearchLoad()), stateBytes+int64(fraction*float64(report.GetStateBytes()))
	}
	partition.searchLoad, partition.stateBytes = max(partition.searchLoad, searchLoad), max(partition.stateBytes, stateBytes)
}

// acceptsUsage reports whether moving partition to target leaves that node within targetUsage, or else no worse off than the builder is.
func (p *indexPlanner) acceptsUsage(target *member, partition *partitionState) bool {
	for resource := range indexResourceCount {
		added := partition.getUsage(resource, target)
		if added > 0 && p.loads[target.index].usages[resource]+added > max(targetUsage, p.loads[partition.builder.index].usages[resource]) {
			return false
		}
	}
	return true
}

// listSpreadTargets returns the builders that may receive a part, those with the fewest objects first.
func (p *indexPlanner) listSpreadTargets() []*member {
	return slices.SortedStableFunc(slices.Values(filterItems(p.builders, func(m *member) bool { return !m.isFull && !m.IsCatchingUp })), p.compareLoads)
}

// replacePartition replaces partition with parts in p.partitions.
func (p *indexPlanner) replacePartition(partition *partitionState, parts []*partitionState) {
	index := slices.Index(p.partitions, partition)
	p.partitions = slices.Replace(p.partitions, index, index+1, parts...)
}

func (s *partitionState) canSpread() bool {
	return s.report != nil && s.builder.IsUp && len(s.Predecessors) == 0
}

func (s *partitionState) projectObjectCount() float64 {
	return float64(s.objectCount + growthHorizonSeconds*s.report.GetEvenGrowthPerSecond())
}

// awaitsMeasurement reports whether the builder of a growing partition is about to report the rate. A split or a move would restart that measurement.
func (p *indexPlanner) awaitsMeasurement(partition *partitionState) bool {
	return partition.report.GetAddedObjectCount() > 0 && partition.report.EvenGrowthPerSecond == nil && topology.GetClusterVersion(p.next) >= release.ClusterVersion7
}

// projectMeanCount omits the builders that have not measured the growth of a partition yet. Otherwise the first
// part of a split to report its growth would seem far above the mean, and would split again. It is infinite without a majority of the builders.
func (p *indexPlanner) projectMeanCount() float64 {
	projectedCounts, isUnmeasured := make([]float64, len(p.loads)), make([]bool, len(p.loads))
	for _, partition := range p.partitions {
		index := partition.builder.index
		projectedCounts[index] += partition.projectObjectCount()
		isUnmeasured[index] = isUnmeasured[index] || partition.report == nil || partition.report.EvenGrowthPerSecond == nil
	}
	measured, totalCount := filterItems(p.builders, func(m *member) bool { return !isUnmeasured[m.index] }), 0.0
	for _, m := range measured {
		totalCount += projectedCounts[m.index]
	}
	if 2*len(measured) <= len(p.builders) {
		return math.Inf(1)
	}
	return totalCount / float64(len(measured))
}

// spreadGrowingPartitions divides each partition that will soon be far above a node's share, while that is still cheap.
func (p *indexPlanner) spreadGrowingPartitions() {
	meanCount, maxCount := p.projectMeanCount(), float64(p.maxCount)
	partObjectCount := min(max(meanCount/indexPartitionsPerNode, maxCount/growingPartDivisor), maxCount/2)
	growing := filterItems(p.partitions, func(partition *partitionState) bool {
		addedCount := partition.projectObjectCount() - float64(partition.objectCount)
		return partition.canSpread() && addedCount > maxCount/nestedIndexSplitRatio && partition.projectObjectCount() > maxIndexLoadRatio*meanCount
	})
	isSource := make([]bool, len(p.loads))
	for _, partition := range growing {
		isSource[partition.builder.index] = true
	}
	for _, partition := range growing {
		targets := p.listSpreadTargets()
		partCount := min(int(math.Ceil(partition.projectObjectCount()/partObjectCount)), len(targets))
		// An earlier split into fewer parts would have to be repeated.
		if partCount = min(partCount, len(partition.report.SplitPoints)+1); partition.objectCount < uint64(partCount)*p.maxCount/minGrowingPartDivisor {
			continue
		}
		points := partition.selectSplitPoints(partCount)
		if len(points) == 0 {
			continue
		}
		parts := p.splitPartition(partition, points)
		p.replacePartition(partition, parts)
		for _, part := range parts {
			p.addLoad(part, -1)
		}
		// The builders of growing partitions are saturated, and still run them as predecessors.
		targets = slices.SortedStableFunc(slices.Values(p.listSpreadTargets()), func(a, b *member) int { return convertBool(isSource[a.index]) - convertBool(isSource[b.index]) })
		// The largest part goes to the node with the fewest objects.
		for index, part := range slices.SortedStableFunc(slices.Values(parts), func(a, b *partitionState) int { return cmp.Compare(b.objectCount, a.objectCount) }) {
			p.addLoad(part, 1)
			p.setBuilder(part, targets[index])
		}
		if len(parts) >= minStoreBuiltPartCount {
			p.buildFromStore(partition.report, parts...)
		}
	}
}

// buildFromStore spares the predecessor of successors a persist and the copies of its files, unless its report has large objects.
func (p *indexPlanner) buildFromStore(report *topologypb.IndexPartitionReport, successors ...*partitionState) {
	if report.ObjectBytes > report.ObjectCount*maxStoreBuiltObjectBytes || topology.GetClusterVersion(p.next) < release.ClusterVersion7 {
		return
	}
	for _, successor := range successors {
		if successor.Builder != successor.Predecessors[0].Builder {
			successor.IsBuiltFromStore, successor.Standby = true, 0
		}
	}
}

// relieveBuilders takes one partition, or parts of it, from each builder whose usage of resource is above 1.
func (p *indexPlanner) relieveBuilders(resource indexResource) {
	costliest, isReceiving := make([]*partitionState, len(p.loads)), make([]bool, len(p.loads))
	for _, partition := range p.partitions {
		builder := partition.builder
		// The usage of a partition that is loading, or has just begun to answer, is not known yet.
		isReceiving[builder.index] = isReceiving[builder.index] || len(partition.Predecessors) > 0 || partition.report.GetObjectCount() < partition.objectCount
		if other := costliest[builder.index]; p.loads[builder.index].usages[resource] > 1 && partition.canSpread() &&
			(other == nil || partition.getUsage(resource, builder) > other.getUsage(resource, builder)) {
			costliest[builder.index] = partition
		}
	}
	getFreeUsage := func(m *member) float64 { return targetUsage - p.loads[m.index].usages[resource] }
	for _, partition := range costliest {
		if partition == nil || isReceiving[partition.builder.index] {
			continue
		}
		targets := filterItems(p.listSpreadTargets(), func(m *member) bool { return !isReceiving[m.index] && getFreeUsage(m) >= minFreeUsage })
		if len(targets) == 0 {
			return
		}
		slices.SortStableFunc(targets, func(a, b *member) int { return cmp.Compare(getFreeUsage(b), getFreeUsage(a)) })
		fits := func(part *partitionState) bool {
			return len(targets) > 0 && part.getUsage(resource, targets[0]) <= getFreeUsage(targets[0]) && p.acceptsUsage(targets[0], part)
		}
		report, parts := partition.report, []*partitionState{partition}
		if fits(partition) {
			p.handOverPartition(partition, targets[0])
			isReceiving[targets[0].index] = true
		} else if points := partition.selectSplitPoints(p.countReliefParts(partition, resource, targets)); len(points) > 0 {
			parts = p.splitPartition(partition, points)
			p.replacePartition(partition, parts)
			for _, part := range parts {
				// A builder that searches saturate has no time to load a part of its own.
				if (resource == resourceSearch || p.loads[part.builder.index].usages[resource] > targetUsage) && fits(part) {
					p.setBuilder(part, targets[0])
					isReceiving[targets[0].index], targets = true, targets[1:]
				}
			}
		} else {
			continue
		}
		if resource == resourceSearch {
			p.buildFromStore(report, parts...)
		}
	}
}

func (p *indexPlanner) countReliefParts(partition *partitionState, resource indexResource, targets []*member) int {
	partCount := max(2, int(math.Ceil(partition.getUsage(resource, targets[0])/targetUsage)))
	if resource == resourceSearch {
		partCount = min(partCount, int(partition.objectCount/max(1, p.maxCount/minSearchedPartDivisor)))
	}
	return min(partCount, len(targets)+1)
}

// selectSplitPoints returns ascending points that divide s into at most partCount parts of about equal size. It prefers those between top-level folders.
func (s *partitionState) selectSplitPoints(partCount int) (selected []*topologypb.IndexSplitPoint) {
	candidates := s.report.GetSplitPoints()
	if len(candidates) == 0 && partCount > 1 && s.hasSplitKey() {
		return s.getMiddlePoint()
	}
	for index, lastKey := 1, s.Range.Start; index < partCount; index++ {
		var best *topologypb.IndexSplitPoint
		bestCost := math.Inf(1)
		for _, candidate := range candidates {
			distance := math.Abs(float64(candidate.LowerFraction)*float64(partCount) - float64(index))
			if distance > 0.5 || bytes.Compare(candidate.Key, lastKey) <= 0 || bytes.Compare(candidate.Key, s.Range.End) >= 0 {
				continue
			}
			if cost := distance + float64(convertBool(isNestedKey(candidate.Key)))/3; cost < bestCost {
				best, bestCost = candidate, cost
			}
		}
		if best != nil {
			selected, lastKey = append(selected, best), best.Key
		}
	}
	return selected
}

// isNestedKey reports whether a split at key divides a top-level folder.
func isNestedKey(key []byte) bool { return bytes.IndexByte(key[:len(key)-1], keyspace.Delimiter) >= 0 }
