package bindings

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/paging"
)

// maxMergedCount is the most entries that a repack combines from two adjacent leaves.
const maxMergedCount = 64

// lastID generates editor and lineage ids. 0 is never generated.
var lastID atomic.Uint64

// editor derives a tree from another by changes. It copies a node on its first write and modifies
// the copy in place afterwards.
type editor struct {
	packer
	root *node
	// path leads from the root to leaf, whose key range is leafRange. leaf is nil after a repack.
	path      []pathStep
	leaf      *node
	leafRange keyspace.Range
	// allocatedBytes is the memory of the new nodes and pages, and grownBytes the change of the tree's size.
	allocatedBytes, grownBytes int64
	// isReplay is set if the tree serves only one View, so that a repack is not worth its cost.
	isReplay bool
}

type pathStep struct {
	parent     *node
	childIndex int
}

func newEditor(cache *paging.Cache, root *node, lineageID uint64) *editor {
	return &editor{packer: packer{cache: cache, editorID: lastID.Add(1), lineageID: lineageID}, root: root}
}

func (e *editor) applyChange(change *Change) {
	if change.IsDelete {
		e.deleteKey(change.Key)
	} else {
		e.putBinding(&change.Binding)
	}
}

func (e *editor) makeWritable(original *node) *node {
	if original.editorID == e.editorID {
		return original
	}
	writable := *original
	writable.editorID = e.editorID
	e.allocatedBytes += nodeBytes
	if original.branch != nil {
		writable.branch = &branch{separators: original.branch.separators, children: slices.Clone(original.branch.children)}
		e.allocatedBytes += nodeBytes
	}
	return &writable
}

// findChild returns the index of the child whose range contains key.
func (b *branch) findChild(key string) int {
	low, high := 0, len(b.separators)
	for low < high {
		if middle := (low + high) / 2; b.separators[middle] <= key {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// getChildRange returns the key range of a child, given that of the branch.
func (b *branch) getChildRange(index int, branchRange keyspace.Range) keyspace.Range {
	if index > 0 {
		branchRange.Start = b.separators[index-1]
	}
	if index < len(b.separators) {
		branchRange.End = b.separators[index]
	}
	return branchRange
}

// seekLeaf returns the writable leaf for key, and sets path to it.
func (e *editor) seekLeaf(key string) *node {
	if e.leaf != nil && e.leafRange.Contains(key) {
		return e.leaf
	}
	e.root = e.makeWritable(e.root)
	e.path, e.leafRange = e.path[:0], keyspace.FullRange
	current := e.root
	for current.branch != nil {
		index := current.branch.findChild(key)
		e.path = append(e.path, pathStep{parent: current, childIndex: index})
		e.leafRange = current.branch.getChildRange(index, e.leafRange)
		child := current.branch.children[index]
		if child.editorID != e.editorID {
			child = e.makeWritable(child)
			current.branch.children[index] = child
		}
		current = child
	}
	current.prefetchContents()
	e.leaf = current
	return current
}

// addTotals adds two's complement differences to the leaf and its ancestors.
func (e *editor) addTotals(count, bytes uint64) {
	e.leaf.totals.Count += count
	e.leaf.totals.Bytes += bytes
	for _, step := range e.path {
		step.parent.totals.Count += count
		step.parent.totals.Bytes += bytes
	}
}

// canAppend reports whether lineageID may add entryCount entries of byteCount bytes to the leaf without a repack.
func (n *node) canAppend(lineageID uint64, entryCount, byteCount int) bool {
	return n.lineageID == lineageID && int(n.totals.Count)+entryCount <= maxSlotCount &&
		int(n.recordCount)+entryCount <= int(n.recordCapacity) && int(n.dataBytes)+byteCount <= int(n.dataCapacity)
}

func (e *editor) putBinding(binding *Binding) {
	leaf := e.seekLeaf(binding.Key)
	entryBytes := len(binding.Key) + len(binding.Attributes) + maxEntryOverheadBytes
	if !leaf.canAppend(e.lineageID, 1, entryBytes) && !e.forkPage(entryBytes) {
		e.repackLeaf(entryBytes)
		leaf = e.seekLeaf(binding.Key)
	}
	slot, isFound := leaf.findSlot(binding.Key)
	directory, name := splitKey(binding.Key)
	leaf.buffer.Modify(func(buffer []byte) {
		contents := leaf.viewPage(buffer)
		contents.appendEntry(contents.internDirectory(leaf.slots[max(slot-1, 0):min(slot+1, int(leaf.totals.Count))], directory), name, binding)
		leaf.recordCount, leaf.dataBytes = uint8(len(contents.records)), uint16(len(contents.data))
	})
	if leaf.isFork {
		leaf.privateRecordCount++
	}
	if isFound {
		e.addTotals(0, binding.Size-leaf.getEntry(slot).GetSize())
	} else {
		copy(leaf.slots[slot+1:], leaf.getSlots()[slot:])
		e.addTotals(1, binding.Size)
	}
	leaf.slots[slot] = leaf.recordCount - 1
}

// forkPage copies the leaf's page for a replay, with room for an entry of entryBytes. Unlike a repack, it keeps the
// filter and the name index. It returns false if the page has reached a limit of its format.
func (e *editor) forkPage(entryBytes int) bool {
	leaf := e.leaf
	byteCount, recordCount := int(leaf.dataBytes)+minSpareRecordCount*entryBytes, int(leaf.recordCount)+minSpareRecordCount
	if !e.isReplay || leaf.totals.Count == maxSlotCount || byteCount > math.MaxUint16 || recordCount > math.MaxUint8 {
		return false
	}
	original := leaf.loadPage()
	leaf.storePage(e.cache, &original, minSpareRecordCount, minSpareRecordCount*entryBytes, func(filter *gramFilter) { *filter = *original.filter })
	leaf.lineageID, leaf.isFork = e.lineageID, true
	return true
}

// internDirectory returns the offset of directory, and appends it unless one of the records at neighborIndexes has it.
func (p *page) internDirectory(neighborIndexes []uint8, directory string) uint16 {
	for _, recordIndex := range neighborIndexes {
		if offset := p.records[recordIndex].directoryOffset; string(p.getText(offset)) == directory {
			return offset
		}
	}
	return p.appendText(directory)
}

func (e *editor) deleteKey(key string) {
	leaf := e.seekLeaf(key)
	slot, isFound := leaf.findSlot(key)
	if !isFound {
		return
	}
	size := leaf.getEntry(slot).GetSize()
	copy(leaf.slots[slot:], leaf.getSlots()[slot+1:])
	e.addTotals(^uint64(0), -size)
	switch {
	case leaf.totals.Count == 0 && e.root.totals.Count > 0:
		e.removeLeaf()
	case 2*int(leaf.totals.Count) < int(leaf.recordCount) && !e.isReplay:
		e.repackLeaf(maxEntryOverheadBytes)
	}
}

// repackLeaf replaces the leaf, and a small sibling, by new pages with reservedBytes of spare capacity.
func (e *editor) repackLeaf(reservedBytes int) {
	step := e.path[len(e.path)-1]
	siblings := step.parent.branch.children
	start, end := step.childIndex, step.childIndex+1
	count := int(e.leaf.totals.Count)
	if end < len(siblings) && count+int(siblings[end].totals.Count) <= maxMergedCount {
		end++
	} else if start > 0 && count+int(siblings[start-1].totals.Count) <= maxMergedCount {
		start--
	}
	e.reservedBytes, e.countLimit = reservedBytes, maxPackedCount
	if count > maxPackedCount {
		e.countLimit = (count + 1) / 2
	}
	for _, leaf := range siblings[start:end] {
		e.addLeaf(leaf)
	}
	packed := e.takeLeaves()
	packedBytes := sumMemoryBytes(packed.children)
	e.allocatedBytes += packedBytes
	e.grownBytes += packedBytes - sumMemoryBytes(siblings[start:end])
	e.replaceChildren(len(e.path)-1, start, end, packed)
	e.leaf = nil
}

// replaceChildren replaces children [start, end) of the branch at depth by nodes with the same
// entries, and splits the branch if it overflows.
func (e *editor) replaceChildren(depth, start, end int, replacement branch) {
	target := e.path[depth].parent.branch
	target.children = slices.Replace(target.children, start, end, replacement.children...)
	if end-start > 1 || len(replacement.children) > 1 {
		target.separators = slices.Concat(target.separators[:start], replacement.separators, target.separators[end-1:])
	}
	switch {
	case len(target.children) <= maxChildCount:
	case depth == 0:
		e.root = buildRoot(e.editorID, *target)
	default:
		index := e.path[depth-1].childIndex
		e.replaceChildren(depth-1, index, index+1, groupChildren(e.editorID, *target))
	}
}

// removeLeaf removes the empty leaf and its empty ancestors. The root has other entries.
func (e *editor) removeLeaf() {
	depth := len(e.path) - 1
	for len(e.path[depth].parent.branch.children) == 1 {
		depth--
	}
	target, index := e.path[depth].parent.branch, e.path[depth].childIndex
	target.children = slices.Delete(target.children, index, index+1)
	separatorIndex := max(index-1, 0)
	target.separators = slices.Concat(target.separators[:separatorIndex], target.separators[separatorIndex+1:])
	e.grownBytes -= e.leaf.getMemoryBytes()
	e.leaf = nil
}
