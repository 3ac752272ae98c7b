package bindings

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// Clip returns a Set of the keys in keyRange, whose interval is the last version of s alone. It shares all leaves
// with s except the two at its ends, and starts a lineage that copies each page on its first put.
func (s *Set) Clip(keyRange keyspace.Range) *Set { return s.NewClippedLoader(keyRange).Finish() }

// NewClippedLoader returns the Loader behind Clip. The caller may add keys above those of s.
func (s *Set) NewClippedLoader(keyRange keyspace.Range) *Loader {
	loader := NewLoader(s.cache, s.through)
	loader.addSubtree(s.root, keyspace.FullRange, keyRange)
	return loader
}

// addSubtree loads only the pages at the ends of keyRange.
func (l *Loader) addSubtree(subtree *node, subtreeRange, keyRange keyspace.Range) {
	if subtree.branch != nil {
		for index, last := subtree.branch.findChild(keyRange.Start), subtree.branch.findChild(keyRange.End); index <= last; index++ {
			l.addSubtree(subtree.branch.children[index], subtree.branch.getChildRange(index, subtreeRange), keyRange)
		}
		return
	}
	start, end := subtree.findSlots(subtreeRange, keyRange)
	if end > start && end-start == len(subtree.getSlots()) {
		l.packer.shareLeaf(subtree, subtreeRange.Start)
		return
	}
	for slot := start; slot < end; slot++ {
		l.Add(subtree.getEntry(slot).GetBinding())
	}
}

// pruneView returns a View equal to v that refers only to the leaves of its range. The root of v keeps those of the whole Set in memory.
func (v *View) pruneView() *View {
	return &View{root: pruneSubtree(v.root, keyspace.FullRange, v.keyRange), version: v.version, keyRange: v.keyRange, totals: v.totals}
}

func pruneSubtree(subtree *node, subtreeRange, keyRange keyspace.Range) *node {
	if subtree.branch == nil || keyRange.Covers(subtreeRange) {
		return subtree
	}
	first := subtree.branch.findChild(keyRange.Start)
	last := max(first, subtree.branch.findChild(keyRange.End))
	pruned := &node{branch: &branch{separators: slices.Clone(subtree.branch.separators[first:last])}}
	for index := first; index <= last; index++ {
		child := pruneSubtree(subtree.branch.children[index], subtree.branch.getChildRange(index, subtreeRange), keyRange)
		pruned.branch.children = append(pruned.branch.children, child)
		pruned.totals.Count, pruned.totals.Bytes = pruned.totals.Count+child.totals.Count, pruned.totals.Bytes+child.totals.Bytes
	}
	return pruned
}
