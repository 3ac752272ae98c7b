package conflict

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"unsafe"
)

const (
	nodesPerPage     = 1024
	minChildCapacity = 4
	childIDBytes     = 4
)

type nodeID uint32

// rootID is never a child, so it also means "no child".
const rootID nodeID = 0

// node stands for the byte string that the labels from the root through its own spell. Versions
// are relative to the generation, and 0 means never.
type node struct {
	// subtreeVersion is the newest write to a key that starts with the node's string.
	subtreeVersion uint32
	// keyVersion is the newest write to the node's string itself.
	keyVersion  uint32
	labelOffset uint32
	// childrenOffset locates the first label byte of each child, unsorted, followed by their ids.
	// Both arrays have getChildCapacity(childCount) elements.
	childrenOffset          uint32
	labelLength, childCount uint16
}

// tree is a radix tree in which each node has the newest version of its subtree.
type tree struct {
	nodePages [][]node
	nodeCount uint32
	arena     arena
}

func (t *tree) getRoot() *node {
	if t.nodeCount == 0 {
		t.addNode(node{labelOffset: t.arena.allocate(0)})
	}
	return t.getNode(rootID)
}

func (t *tree) getMemoryBytes() int {
	return t.arena.getSize() + len(t.nodePages)*nodesPerPage*int(unsafe.Sizeof(node{}))
}

func (t *tree) getNode(id nodeID) *node { return &t.nodePages[id/nodesPerPage][id%nodesPerPage] }

func (t *tree) getLabel(n *node) []byte { return t.arena.getTail(n.labelOffset)[:n.labelLength] }

func (t *tree) addNode(value node) nodeID {
	if t.nodeCount%nodesPerPage == 0 {
		t.nodePages = append(t.nodePages, make([]node, nodesPerPage))
	}
	id := nodeID(t.nodeCount)
	t.nodeCount++
	*t.getNode(id) = value
	return id
}

func getChildCapacity(childCount uint16) int {
	return max(minChildCapacity, 1<<bits.Len16(childCount-1))
}

// getChildren returns the first label bytes and the encoded ids of the children of n.
func (t *tree) getChildren(n *node) (firstBytes, ids []byte) {
	if n.childCount == 0 {
		return nil, nil
	}
	block := t.arena.getTail(n.childrenOffset)
	return block[:n.childCount], block[getChildCapacity(n.childCount):][:childIDBytes*n.childCount]
}

func getChildID(ids []byte, index int) nodeID {
	return nodeID(binary.LittleEndian.Uint32(ids[childIDBytes*index:]))
}

func (t *tree) findChild(n *node, firstByte byte) nodeID {
	firstBytes, ids := t.getChildren(n)
	if index := bytes.IndexByte(firstBytes, firstByte); index >= 0 {
		return getChildID(ids, index)
	}
	return rootID
}

func (t *tree) addChild(n *node, firstByte byte, child nodeID) {
	index, capacity := int(n.childCount), getChildCapacity(n.childCount+1)
	if index == 0 || capacity > getChildCapacity(n.childCount) {
		firstBytes, ids := t.getChildren(n)
		n.childrenOffset = t.arena.allocate(capacity * (1 + childIDBytes))
		block := t.arena.getTail(n.childrenOffset)
		copy(block, firstBytes)
		copy(block[capacity:], ids)
	}
	block := t.arena.getTail(n.childrenOffset)
	block[index] = firstByte
	binary.LittleEndian.PutUint32(block[capacity+childIDBytes*index:], uint32(child))
	n.childCount++
}

// insertPath returns the node for the string of n followed by path, and creates it if necessary.
// It raises subtreeVersion to version in n, in that node and in those between.
func (t *tree) insertPath(n *node, path []byte, version uint32) *node {
	for {
		n.subtreeVersion = max(n.subtreeVersion, version)
		if len(path) == 0 {
			return n
		}
		childID := t.findChild(n, path[0])
		if childID == rootID {
			childID = t.addNode(node{subtreeVersion: version, labelOffset: t.arena.store(path), labelLength: uint16(len(path))})
			t.addChild(n, path[0], childID)
			return t.getNode(childID)
		}
		n = t.getNode(childID)
		label := t.getLabel(n)
		sharedLength := getCommonPrefixLength(label, path)
		if sharedLength < len(label) {
			lower := *n
			lower.labelOffset += uint32(sharedLength)
			lower.labelLength -= uint16(sharedLength)
			*n = node{subtreeVersion: lower.subtreeVersion, labelOffset: n.labelOffset, labelLength: uint16(sharedLength)}
			t.addChild(n, label[sharedLength], t.addNode(lower))
		}
		path = path[sharedLength:]
	}
}

// insertKey records a write of the string of n followed by name. The ancestors of n must already
// have a subtreeVersion of at least version.
func (t *tree) insertKey(n *node, name []byte, version uint32) {
	n = t.insertPath(n, name, version)
	n.keyVersion = max(n.keyVersion, version)
}

// findNewerNode returns the node for the string of n followed by path, or nil if there is no such
// node with a subtreeVersion above snapshot.
func (t *tree) findNewerNode(n *node, path []byte, snapshot uint32) *node {
	for len(path) > 0 {
		childID := t.findChild(n, path[0])
		n = t.getNode(childID)
		if childID == rootID || n.subtreeVersion <= snapshot || !bytes.HasPrefix(path, t.getLabel(n)) {
			return nil
		}
		path = path[n.labelLength:]
	}
	return n
}

// countCleanKeys returns how many leading keys were not written after snapshot.
func (t *tree) countCleanKeys(keys [][]byte, snapshot uint32) int {
	for index := 0; t.nodeCount > 0 && index < len(keys); index++ {
		if n := t.findNewerNode(t.getRoot(), keys[index], snapshot); n != nil && n.keyVersion > snapshot {
			return index
		}
	}
	return len(keys)
}

// isRangeWritten reports whether a key in the non-empty range [start, end) was written after snapshot.
func (t *tree) isRangeWritten(start, end []byte, snapshot uint32) bool {
	return t.nodeCount > 0 && t.isSubtreeWritten(t.getRoot(), start, end, snapshot)
}

// isSubtreeWritten reports whether a key under n in [start, end) was written after snapshot. The
// bounds are relative to the string of n's parent, and an empty one is no bound.
func (t *tree) isSubtreeWritten(n *node, start, end []byte, snapshot uint32) bool {
	if n.subtreeVersion <= snapshot {
		return false
	}
	start, end, isOverlapping := clipBounds(t.getLabel(n), start, end)
	if !isOverlapping {
		return false
	}
	if len(start) == 0 && (len(end) == 0 || n.keyVersion > snapshot) {
		return true
	}
	firstBytes, ids := t.getChildren(n)
	for index, firstByte := range firstBytes {
		if len(start) > 0 && firstByte < start[0] || len(end) > 0 && firstByte > end[0] {
			continue
		}
		if t.isSubtreeWritten(t.getNode(getChildID(ids, index)), start, end, snapshot) {
			return true
		}
	}
	return false
}

// clipBounds rewrites the bounds of a range for the strings that start with label, relative to the
// end of label. An empty bound is no bound.
func clipBounds(label, start, end []byte) (clippedStart, clippedEnd []byte, isOverlapping bool) {
	switch sharedLength := getCommonPrefixLength(label, start); {
	case sharedLength == len(label):
		clippedStart = start[sharedLength:]
	case sharedLength < len(start) && label[sharedLength] < start[sharedLength]:
		return nil, nil, false
	}
	if len(end) == 0 {
		return clippedStart, nil, true
	}
	switch sharedLength := getCommonPrefixLength(label, end); {
	case sharedLength == len(end):
		return nil, nil, false
	case sharedLength == len(label):
		return clippedStart, end[sharedLength:], true
	default:
		return clippedStart, nil, label[sharedLength] < end[sharedLength]
	}
}

// getCommonPrefixLength compares eight bytes at a time.
func getCommonPrefixLength(a, b []byte) int {
	limit, length := min(len(a), len(b)), 0
	for ; length+8 <= limit; length += 8 {
		if difference := binary.LittleEndian.Uint64(a[length:]) ^ binary.LittleEndian.Uint64(b[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < limit && a[length] == b[length] {
		length++
	}
	return length
}
