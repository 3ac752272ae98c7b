package bindings

import "github.com/palisade-docs/quire/internal/base/keyspace"

// Clip returns a Set of the keys in keyRange, whose interval is the last version of s alone. It shares all leaves
// with s except the two at its ends, and starts a lineage that copies each page on its first put.
func (s *Set) Clip(keyRange keyspace.Range) *Set { return s.NewClippedLoader(keyRange).Finish() }

// NewClippedLoader returns the Loader behind Clip. The caller may add keys above those of s.
func (s *Set) NewClippedLoader(keyRange keyspace.Range) *Loader {
	loader := NewLoader(s.through)
	(&View{root: s.root, keyRange: keyRange}).visitLeaves("", leafVisitor{prefetchLeaves: func([]*node) {}, visitSlots: func(leaf *node, start, end int) bool {
		if end > start && end-start == len(leaf.getSlots()) {
			loader.packer.shareLeaf(leaf)
			loader.packer.leafBytes += leaf.getMemoryBytes()
			return true
		}
		for slot := start; slot < end; slot++ {
			loader.Add(leaf.getEntry(slot).GetBinding())
		}
		return true
	}})
	return loader
}

// GetReplacedBytes returns an upper bound of the memory that the changes of the lineage have replaced, through s.
func (s *Set) GetReplacedBytes() int64 { return s.lineageBytes }
