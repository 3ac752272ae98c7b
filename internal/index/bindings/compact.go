package bindings

import "github.com/palisade-docs/quire/internal/base/keyspace"

// The allocator may round the data of a packed page up by 1/roundingDivisor.
const roundingDivisor = 7

// Compact returns a Set that equals s, and whose tree is smaller by byteCount if its pages have that much spare
// capacity. It shares the other pages with s, and inherits the lineage as Apply does.
func (s *Set) Compact(byteCount int64) *Set {
	next := &Set{from: s.from, through: s.through, baseRoot: s.baseRoot, log: s.log, lineageID: s.inheritLineage()}
	pages := packer{lineageID: next.lineageID, countLimit: maxSlotCount}
	var replacedBytes int64
	(&View{root: s.root, keyRange: keyspace.FullRange}).visitLeaves("", leafVisitor{prefetchLeaves: func([]*node) {}, visitSlots: func(leaf *node, _, slotCount int) bool {
		switch {
		case slotCount == 0:
		case replacedBytes-pages.leafBytes >= byteCount || cap(leaf.data)-len(leaf.data) <= len(leaf.data)/roundingDivisor:
			pages.shareLeaf(leaf)
		default:
			pages.addLeaf(leaf)
			pages.finishLeaf()
			replacedBytes += leaf.getMemoryBytes()
		}
		return true
	}})
	leaves := pages.takeLeaves()
	next.root, next.treeBytes = buildRoot(0, leaves), sumMemoryBytes(leaves.children)
	replacedBytes += separatorBytes * int64(len(leaves.children))
	next.intervalBytes, next.lineageBytes = s.intervalBytes+replacedBytes, s.lineageBytes+replacedBytes
	return next
}
