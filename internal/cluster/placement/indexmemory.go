package placement

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	// An evicted partition splits only if it held its node's limit divided by minEvictedSplitDivisor, which bounds the number of
	// partitions of a cluster that has too little memory. No merge creates a partition of that size.
	minEvictedSplitDivisor = 8
	// A partition moves only to a node that has indexMemoryMargin times its memory free.
	indexMemoryMargin = 1.25
)

func (s *partitionState) isEvicted() bool {
	return s.builder.IsUp && s.report.GetObstacle() == topologypb.IndexObstacle_INDEX_OBSTACLE_MEMORY
}

// getFreeBytes returns the memory that m has left for indexes. It is not positive for a node of release 0.5.0, which reports none.
func (p *indexPlanner) getFreeBytes(m *member) int64 {
	freeBytes := m.Report.GetIndexLimitBytes() - p.arrivingBytes[m.index]
	for _, report := range m.Report.GetIndexPartitions() {
		freeBytes -= report.StateBytes
	}
	return freeBytes
}

func (p *indexPlanner) hasMemoryFor(target *member, stateBytes int64) bool {
	return float64(p.getFreeBytes(target)) >= indexMemoryMargin*float64(stateBytes)
}

// findMemoryTarget returns the other builder with the most free memory, or nil. It omits those whose partitions are loading, and so still grow.
func (p *indexPlanner) findMemoryTarget(source *member) *member {
	isLoading := make([]bool, len(p.objectCounts))
	for _, partition := range p.partitions {
		isLoading[partition.builder.index] = isLoading[partition.builder.index] || !partition.isCurrent && partition.report.GetStateBytes() == 0
	}
	targets := filterItems(p.builders, func(m *member) bool { return m != source && !isLoading[m.index] && !m.isFull })
	if len(targets) == 0 {
		return nil
	}
	return slices.MaxFunc(targets, func(a, b *member) int { return cmp.Compare(p.getFreeBytes(a), p.getFreeBytes(b)) })
}

// relieveEvictedPartitions splits each evicted partition if that separates tenants or uses the memory of another node, and otherwise moves it if it fits there.
func (p *indexPlanner) relieveEvictedPartitions() {
	for index := 0; index < len(p.partitions); index++ {
		partition := p.partitions[index]
		stateBytes := partition.report.GetStateBytes()
		if !partition.isEvicted() || stateBytes == 0 {
			continue
		}
		target, minBytes := p.findMemoryTarget(partition.builder), partition.builder.Report.GetIndexLimitBytes()/minEvictedSplitDivisor
		switch {
		case stateBytes >= minBytes && partition.hasSplitKey() && (!isNestedKey(partition.splitKey) || target != nil && p.hasMemoryFor(target, minBytes)):
			lower, upper := p.splitPartition(partition)
			lower.Predecessors, upper.Predecessors = nil, nil // It answers nothing.
			// A scan reads the keys in order, so only the upper part can be larger than its estimate.
			for _, part := range []*partitionState{upper, lower} {
				if target != nil && p.hasMemoryFor(target, max(part.stateBytes, minBytes)) {
					p.setBuilder(part, target)
					break
				}
			}
			p.partitions = slices.Replace(p.partitions, index, index+1, lower, upper)
		case target != nil && p.hasMemoryFor(target, stateBytes):
			p.setBuilder(partition, target)
		}
	}
}

// isNestedKey reports whether a split at key divides a top-level folder.
func isNestedKey(key []byte) bool { return bytes.IndexByte(key[:len(key)-1], keyspace.Delimiter) >= 0 }
