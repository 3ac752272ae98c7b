package bindings

import (
	"iter"
	"math/bits"
	"runtime"
	"weak"

	"github.com/palisade-docs/quire/internal/index/documentset"
)

// tableBytesPerKey bounds the memory of a Table with typical names, and of its construction.
const tableBytesPerKey = 160

// bitset is a dense set of rows or positions.
type bitset []uint64

func newBitset(capacity int) bitset { return make(bitset, (capacity+63)/64) }

func (s bitset) add(member uint32)           { s[member/64] |= 1 << (member % 64) }
func (s bitset) remove(member uint32)        { s[member/64] &^= 1 << (member % 64) }
func (s bitset) contains(member uint32) bool { return s[member/64]>>(member%64)&1 != 0 }

func (s bitset) countMembers() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// iterateMembers yields the members in ascending order.
func (s bitset) iterateMembers() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// table is an immutable columnar index of one View. A position is the index of a leaf times maxSlotCount plus a slot,
// so positions are in key order. Rows are grouped by document, so that a text query reads them almost sequentially.
type table struct {
	view        *View
	leaves      []*node
	leafIndexes map[*node]uint32
	rows        []tableRow
	// rowsByPosition is arbitrary for a position without a key of view.
	rowsByPosition []uint32
	// The document with index i in documentIndexes has the rows [firstRows[i], firstRows[i+1]). Keys without a document follow.
	documentIndexes *documentset.Subset
	firstRows       []uint32
	names           tableNames
}

type tableRow struct{ position, document, size uint32 }

// CanBuildTable reports whether the memory for name indexes has room for the table of v.
func (v *View) CanBuildTable() bool {
	return nameIndexBytes.Load()+int64(v.totals.Count)*tableBytesPerKey <= getNameIndexByteLimit()
}

// BuildTable returns an Overlay of v whose table has all keys. It calls beginStep before every few keys, so that
// the caller can yield its processor.
func (v *View) BuildTable(beginStep func()) *Overlay {
	t := newTable(v.pruneView(), beginStep)
	positions := make([]uint32, 0, len(t.rows))
	t.visitRecords(func(position uint32, _ record) { positions = append(positions, position) })
	t.indexNames(positions, nil, beginStep)
	return newOverlay(t, weak.Make(v.root))
}

// RebuildTable is BuildTable for the view of o. It tokenizes only the names that the table of o lacks.
func (o *Overlay) RebuildTable(beginStep func()) *Overlay {
	t, previous := newTable(o.view, beginStep), o.table
	var addedPositions []uint32
	o.added.VisitEntries("", func(entry Entry) bool {
		beginStep()
		position, _ := t.findPosition(entry.GetKey())
		addedPositions = append(addedPositions, position)
		return true
	})
	// The other keys are those that remain of the previous table, in the same order.
	newRows, remainingRows := make([]uint32, len(previous.rows)), make([]uint32, 0, len(previous.rows))
	previous.visitRecords(func(position uint32, _ record) {
		if row := previous.rowsByPosition[position]; o.removedRows.contains(row) {
			newRows[row] = removedRow
		} else {
			remainingRows = append(remainingRows, row)
		}
	})
	beginStep()
	skippedPositions := addedPositions
	t.visitRecords(func(position uint32, _ record) {
		if len(skippedPositions) > 0 && skippedPositions[0] == position {
			skippedPositions = skippedPositions[1:]
		} else {
			newRows[remainingRows[0]], remainingRows = t.rowsByPosition[position], remainingRows[1:]
		}
	})
	t.names = previous.names
	t.indexNames(addedPositions, newRows, beginStep)
	return newOverlay(t, o.sourceRoot)
}

// newTable returns a table without names.
func newTable(view *View, beginStep func()) *table {
	beginStep()
	t := &table{view: view, leaves: view.listLeaves(), leafIndexes: map[*node]uint32{}, rows: make([]tableRow, view.totals.Count)}
	byteCount := int64(len(t.rows)) * tableBytesPerKey
	nameIndexBytes.Add(byteCount)
	runtime.AddCleanup(t, func(byteCount int64) { nameIndexBytes.Add(-byteCount) }, byteCount)
	for index, leaf := range t.leaves {
		t.leafIndexes[leaf] = uint32(index)
	}
	t.documentIndexes = view.GetDocuments().Documents.NumberMembers()
	documentCount := int(t.documentIndexes.GetCount())
	findIndex := func(document uint32) int {
		if index, isFound := t.documentIndexes.FindIndex(document); isFound {
			return index
		}
		return documentCount
	}
	// This counting sort leaves the first row of index i in offsets[i].
	beginStep()
	offsets := make([]uint32, documentCount+3)
	t.visitRecords(func(_ uint32, next record) { offsets[findIndex(next.document)+2]++ })
	for index := 1; index < len(offsets); index++ {
		offsets[index] += offsets[index-1]
	}
	beginStep()
	t.firstRows, t.rowsByPosition = offsets, make([]uint32, len(t.leaves)*maxSlotCount)
	t.visitRecords(func(position uint32, next record) {
		row := &offsets[findIndex(next.document)+1]
		t.rows[*row], t.rowsByPosition[position] = tableRow{position, next.document, next.size}, *row
		*row++
	})
	return t
}

// visitRecords visits the keys of t.view in order.
func (t *table) visitRecords(visit func(position uint32, next record)) {
	t.view.visitRecords("", func(leaf *node, start, end int) bool {
		firstPosition, records := t.leafIndexes[leaf]*maxSlotCount, leaf.loadPage().records
		for slot := start; slot < end; slot++ {
			visit(firstPosition+uint32(slot), records[leaf.slots[slot]])
		}
		return true
	})
}

// findPosition takes a key in the range of t.view.
func (t *table) findPosition(key string) (position uint32, isFound bool) {
	leaf := t.view.root
	for leaf.branch != nil {
		leaf = leaf.branch.children[leaf.branch.findChild(key)]
	}
	slot, isFound := leaf.findSlot(key)
	return t.leafIndexes[leaf]*maxSlotCount + uint32(slot), isFound
}

func (t *table) getEntry(position uint32) Entry {
	return t.leaves[position/maxSlotCount].getEntry(int(position % maxSlotCount))
}

// visitEntries visits the entries at positions in key order, until visit returns false. It loads them in batches, so
// that their cache misses overlap.
func (t *table) visitEntries(positions bitset, visit func(position uint32, entry Entry) bool) {
	const batchCount = 64
	var entries [batchCount]Entry
	batch := make([]uint32, 0, batchCount)
	visitBatch := func() bool {
		prefetchPositions(t.leaves, batch)
		for index, position := range batch {
			entries[index] = t.getEntry(position)
		}
		prefetchEntries(entries[:len(batch)])
		for index, position := range batch {
			if !visit(position, entries[index]) {
				return false
			}
		}
		batch = batch[:0]
		return true
	}
	for position := range positions.iterateMembers() {
		if batch = append(batch, position); len(batch) == batchCount && !visitBatch() {
			return
		}
	}
	visitBatch()
}
