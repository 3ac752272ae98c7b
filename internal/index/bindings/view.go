package bindings

import (
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// minCachedCount is the number of keys from which a View is worth caching for its DocumentSet.
const minCachedCount = 20_000

// View is the state of one key range at one version. It is immutable and safe for concurrent use.
type View struct {
	// root is exact only within keyRange.
	root     *node
	version  uint64
	keyRange keyspace.Range
	totals   Totals

	// documentsMutex guards documents, the result of GetDocuments.
	documentsMutex sync.Mutex
	documents      DocumentSet
	// parts is the last result of Split.
	partsMutex sync.Mutex
	parts      []*View
}

// GetTotals returns the number and the summed size of the objects in the view.
func (v *View) GetTotals() Totals { return v.totals }

// sumTotals visits only the nodes on the two boundaries of keyRange, and their children.
func sumTotals(subtree *node, subtreeRange, keyRange keyspace.Range) (totals Totals) {
	switch {
	case keyRange.Covers(subtreeRange):
		return subtree.totals
	case subtree.branch == nil:
		start, end := subtree.findSlots(subtreeRange, keyRange)
		for slot := start; slot < end; slot++ {
			totals.Count++
			totals.Bytes += subtree.getEntry(slot).GetSize()
		}
		return totals
	}
	for index, last := subtree.branch.findChild(keyRange.Start), subtree.branch.findChild(keyRange.End); index <= last; index++ {
		childTotals := sumTotals(subtree.branch.children[index], subtree.branch.getChildRange(index, subtreeRange), keyRange)
		totals.Count += childTotals.Count
		totals.Bytes += childTotals.Bytes
	}
	return totals
}

// findSlots returns the slots [start, end) of a leaf that lie in keyRange.
func (n *node) findSlots(leafRange, keyRange keyspace.Range) (start, end int) {
	end = int(n.totals.Count)
	if leafRange.Start < keyRange.Start {
		start, _ = n.findSlot(keyRange.Start)
	}
	if keyRange.End < leafRange.End {
		end, _ = n.findSlot(keyRange.End)
	}
	return start, max(start, end)
}

// leafVisitor receives leaves in key order.
type leafVisitor struct {
	// prefetchLeaves receives groups of leaves that are about to be visited.
	prefetchLeaves func(leaves []*node)
	// visitSlots receives the slots [start, end) of a leaf, and returns false to stop.
	visitSlots func(leaf *node, start, end int) bool
}

// visitLeaves visits the part of the view from startKey onward.
func (v *View) visitLeaves(startKey string, visitor leafVisitor) {
	visitor.visitSubtree(v.root, keyspace.FullRange, keyspace.Range{Start: max(startKey, v.keyRange.Start), End: v.keyRange.End})
}

// visitRecords is visitLeaves for a visitor that reads every record.
func (v *View) visitRecords(startKey string, visitSlots func(leaf *node, start, end int) bool) {
	v.visitLeaves(startKey, leafVisitor{prefetchLeaves: func(leaves []*node) { prefetchRecords(leaves) }, visitSlots: visitSlots})
}

func (l *leafVisitor) visitSubtree(subtree *node, subtreeRange, keyRange keyspace.Range) bool {
	switch {
	case keyRange.Covers(subtreeRange):
		return l.visitWholeSubtree(subtree)
	case subtree.branch == nil:
		start, end := subtree.findSlots(subtreeRange, keyRange)
		return l.visitSlots(subtree, start, end)
	}
	for index, last := subtree.branch.findChild(keyRange.Start), subtree.branch.findChild(keyRange.End); index <= last; index++ {
		if !l.visitSubtree(subtree.branch.children[index], subtree.branch.getChildRange(index, subtreeRange), keyRange) {
			return false
		}
	}
	return true
}

func (l *leafVisitor) visitWholeSubtree(subtree *node) bool {
	if subtree.branch == nil {
		return l.visitSlots(subtree, 0, int(subtree.totals.Count))
	}
	if children := subtree.branch.children; children[0].branch == nil {
		l.prefetchLeaves(children)
	}
	for _, child := range subtree.branch.children {
		if !l.visitWholeSubtree(child) {
			return false
		}
	}
	return true
}

// VisitEntries visits the entries from startKey onward, in key order, until visit returns false.
func (v *View) VisitEntries(startKey string, visit func(Entry) bool) {
	v.visitRecords(startKey, func(leaf *node, start, end int) bool {
		loaded := leaf.loadPage()
		for _, index := range leaf.slots[start:end] {
			if !visit(loaded.getEntry(index)) {
				return false
			}
		}
		return true
	})
}
