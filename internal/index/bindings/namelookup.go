package bindings

import (
	"math/bits"

	"github.com/palisade-docs/quire/internal/index/glob"
)

// lookupBatchCount is the number of pages whose binary searches are interleaved, so that their cache misses overlap.
const lookupBatchCount = 32

// nameLookup finds posting ranges in the name indexes of a view's pages.
type nameLookup struct {
	ranges  []postingRange
	indexer nameIndexer
	// requirements are what the caller tests on the filter of a page without an index.
	requirements []glob.Requirement
	// indexes has an element for each span of the batch, and starts the offset in it of each range.
	indexes [lookupBatchCount]*nameIndex
	starts  [][lookupBatchCount]int
}

// visitSpans visits the spans of view from startKey onward, until visit returns false.
func (l *nameLookup) visitSpans(view *View, startKey string, visit func(span Span, batchIndex int) bool) {
	l.starts = make([][lookupBatchCount]int, len(l.ranges))
	batch := make([]Span, 0, lookupBatchCount)
	visitBatch := func() bool {
		spans := batch
		batch = batch[:0]
		l.searchBatch(spans)
		for batchIndex, span := range spans {
			if !visit(span, batchIndex) {
				return false
			}
		}
		return true
	}
	view.visitLeaves(startKey, leafVisitor{prefetchLeaves: func(leaves []*node) { prefetchNodes(leaves) }, visitSlots: func(leaf *node, start, end int) bool {
		batch = append(batch, Span{leaf, start, end})
		return len(batch) < lookupBatchCount || visitBatch()
	}})
	visitBatch()
}

func (l *nameLookup) searchBatch(spans []Span) {
	indexes := l.indexes[:len(spans)]
	for batchIndex, span := range spans {
		indexes[batchIndex] = span.leaf.names.Load()
	}
	firstStep, unindexed := 1, make([]*node, 0, lookupBatchCount)
	for batchIndex, span := range spans {
		if indexes[batchIndex].recordCount < span.leaf.getIndexableCount() {
			indexes[batchIndex] = l.indexer.extendIndex(span.leaf, indexes[batchIndex])
		}
		for 2*firstStep < len(indexes[batchIndex].postings) {
			firstStep *= 2
		}
		if indexes[batchIndex] == emptyNameIndex {
			unindexed = append(unindexed, span.leaf)
		}
	}
	prefetchFilters(unindexed, l.requirements)
	for rangeIndex, searched := range l.ranges {
		starts := &l.starts[rangeIndex]
		clear(starts[:])
		for step := firstStep; step > 0; step /= 2 {
			for batchIndex, index := range indexes {
				_, isBelow := bits.Sub64(index.postings[min(starts[batchIndex]+step, len(index.postings))-1], searched.low, 0)
				starts[batchIndex] += step & -int(isBelow)
			}
		}
	}
}

// findRecords returns the records that have a posting in a range. It is arbitrary for those of findUnindexedRecords.
func (l *nameLookup) findRecords(batchIndex, rangeIndex int) (records recordSet) {
	high := l.ranges[rangeIndex].high
	for _, posting := range l.indexes[batchIndex].postings[l.starts[rangeIndex][batchIndex]:] {
		if posting > high {
			break
		}
		records.addRecord(uint8(posting))
	}
	return records
}

// findUnindexedRecords returns the records of leaf that its index does not describe.
func (l *nameLookup) findUnindexedRecords(batchIndex int, leaf *node) recordSet {
	index := l.indexes[batchIndex]
	records := index.omitted
	for recordIndex := min(index.recordCount, leaf.getIndexableCount()); recordIndex < int(leaf.recordCount); recordIndex++ {
		records.addRecord(uint8(recordIndex))
	}
	return records
}
