package bindings

import (
	"slices"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/paging"
)

const (
	// maxPackedCount and maxPackedBytes end a leaf while packing. With the spare capacity, record
	// indexes stay within 8 bits and data offsets within 16.
	maxPackedCount = 96
	maxPackedBytes = 24 << 10
	// A repacked page has 1/spareDivisor of spare capacity, and at least minSpareRecordCount records.
	spareDivisor        = 3
	minSpareRecordCount = 8
	maxChildCount       = 32
	typicalKeyBytes     = 256
)

// packer builds leaves from entries in key order.
type packer struct {
	// cache is nil for pages that stay in memory.
	cache               *paging.Cache
	editorID, lineageID uint64
	// countLimit is the number of entries that ends a leaf.
	countLimit int
	// reservedBytes is the least spare data capacity of a leaf. 0 builds leaves without spare capacity.
	reservedBytes int

	scratch     page
	objectBytes uint64
	leaves      branch
	// leafBytes is the memory of all leaves that have been built.
	leafBytes int64
}

// internDirectory returns the offset of directory in the leaf that takes the next entry.
func (p *packer) internDirectory(directory string) uint16 {
	if len(p.scratch.records) >= p.countLimit || len(p.scratch.data) >= maxPackedBytes {
		p.finishLeaf()
	}
	if count := len(p.scratch.records); count > 0 {
		if offset := p.scratch.records[count-1].directoryOffset; string(p.scratch.getText(offset)) == directory {
			return offset
		}
	}
	return p.scratch.appendText(directory)
}

func (p *packer) addBinding(binding *Binding) {
	directory, name := splitKey(binding.Key)
	p.scratch.appendEntry(p.internDirectory(directory), name, binding)
	p.objectBytes += binding.Size
}

func (p *packer) addLeaf(leaf *node) {
	loaded := leaf.loadPage()
	for _, recordIndex := range leaf.getSlots() {
		entry := loaded.getEntry(recordIndex)
		directoryOffset := p.internDirectory(aliasString(entry.getDirectory()))
		moved := entry.record
		moved.nameOffset, moved.directoryOffset = uint16(len(p.scratch.data)), directoryOffset
		p.scratch.records = append(p.scratch.records, moved)
		p.scratch.data = append(p.scratch.data, entry.getEncoding()...)
		p.objectBytes += entry.GetSize()
	}
}

// shareLeaf is addLeaf without a copy. leaf is immutable and not empty, and lowerBound separates it from all earlier keys.
func (p *packer) shareLeaf(leaf *node, lowerBound string) {
	if len(p.scratch.records) > 0 {
		p.finishLeaf()
	}
	if len(p.leaves.children) > 0 {
		p.leaves.separators = append(p.leaves.separators, lowerBound)
	}
	p.leaves.children, p.leafBytes = append(p.leaves.children, leaf), p.leafBytes+leaf.getMemoryBytes()
}

func (p *packer) finishLeaf() {
	data, records := p.scratch.data, p.scratch.records
	spareBytes, spareRecordCount := 0, 0
	if p.reservedBytes > 0 {
		spareBytes = max(len(data)/spareDivisor, p.reservedBytes)
		spareRecordCount = max(len(records)/spareDivisor, minSpareRecordCount)
	}
	leaf := &node{totals: Totals{Count: uint64(len(records)), Bytes: p.objectBytes}, editorID: p.editorID}
	leaf.lineageID = p.lineageID
	leaf.storePage(p.cache, &p.scratch, spareRecordCount, spareBytes, p.scratch.fillFilter)
	leaf.names = new(atomic.Pointer[nameIndex])
	leaf.names.Store(emptyNameIndex)
	for index := range records {
		leaf.slots[index] = uint8(index)
	}
	if count := len(p.leaves.children); count > 0 {
		var lastBuffer, firstBuffer [typicalKeyBytes]byte
		previous := p.leaves.children[count-1]
		lastKey, firstKey := previous.getEntry(int(previous.totals.Count)-1).appendKey(lastBuffer[:0]), p.scratch.getEntry(0).appendKey(firstBuffer[:0])
		p.leaves.separators = append(p.leaves.separators, string(firstKey[:keyspace.GetCommonPrefixLength(lastKey, firstKey)+1]))
	}
	p.leaves.children, p.leafBytes = append(p.leaves.children, leaf), p.leafBytes+leaf.getMemoryBytes()
	p.scratch.data, p.scratch.records, p.objectBytes = data[:0], records[:0], 0
}

// takeLeaves returns at least one leaf and the separators between the leaves, and resets p.
func (p *packer) takeLeaves() branch {
	if len(p.scratch.records) > 0 || len(p.leaves.children) == 0 {
		p.finishLeaf()
	}
	packed := p.leaves
	p.leaves = branch{}
	return packed
}

func newBranchNode(editorID uint64, contents branch) *node {
	parent := &node{editorID: editorID, branch: &contents}
	for _, child := range contents.children {
		parent.totals.Count += child.totals.Count
		parent.totals.Bytes += child.totals.Bytes
	}
	return parent
}

// groupChildren distributes the children of level evenly over the fewest branch nodes.
func groupChildren(editorID uint64, level branch) branch {
	var parents branch
	childCount := len(level.children)
	parentCount := (childCount + maxChildCount - 1) / maxChildCount
	for index := range parentCount {
		start, end := index*childCount/parentCount, (index+1)*childCount/parentCount
		if index > 0 {
			parents.separators = append(parents.separators, level.separators[start-1])
		}
		parents.children = append(parents.children, newBranchNode(editorID,
			branch{separators: slices.Clone(level.separators[start : end-1]), children: slices.Clone(level.children[start:end])}))
	}
	return parents
}

// buildRoot returns a branch node above all children of level.
func buildRoot(editorID uint64, level branch) *node {
	for len(level.children) > maxChildCount {
		level = groupChildren(editorID, level)
	}
	return newBranchNode(editorID, level)
}

func sumMemoryBytes(leaves []*node) int64 {
	var memoryBytes int64
	for _, leaf := range leaves {
		memoryBytes += leaf.getMemoryBytes()
	}
	return memoryBytes
}
