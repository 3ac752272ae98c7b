package bindings

import "github.com/palisade-docs/quire/internal/base/keyspace"

// Split divides the view into partCount views with nearly equal numbers of keys, in key order. partCount
// is at least 1, and at most the number of keys if that is higher. The last result is reused, together
// with the documents that its views have collected.
func (v *View) Split(partCount int) []*View {
	if partCount == 1 {
		return []*View{v}
	}
	v.partsMutex.Lock()
	defer v.partsMutex.Unlock()
	if len(v.parts) == partCount {
		return v.parts
	}
	firstRank := sumTotals(v.root, keyspace.FullRange, keyspace.Range{End: v.keyRange.Start}).Count
	parts := make([]*View, partCount)
	start := v.keyRange.Start
	for index := range parts {
		partRange := keyspace.Range{Start: start, End: v.keyRange.End}
		if index < partCount-1 {
			partRange.End = v.root.findKeyByRank(firstRank + v.totals.Count*uint64(index+1)/uint64(partCount))
		}
		parts[index] = &View{root: v.root, version: v.version, keyRange: partRange, totals: sumTotals(v.root, keyspace.FullRange, partRange)}
		start = partRange.End
	}
	v.parts = parts
	return parts
}

// FindKeyByRank returns the key that has rank lower keys at the last version. rank is below GetCount.
func (s *Set) FindKeyByRank(rank uint64) string { return s.root.findKeyByRank(rank) }

// CountKeysBelow returns the number of keys below bound at the last version.
func (s *Set) CountKeysBelow(bound string) uint64 {
	return sumTotals(s.root, keyspace.FullRange, keyspace.Range{End: bound}).Count
}

// findKeyByRank returns the key that has rank lower keys in the subtree. rank is below its count.
func (n *node) findKeyByRank(rank uint64) string {
	if n.branch == nil {
		return n.getEntry(int(rank)).GetBinding().Key
	}
	children := n.branch.children
	for ; rank >= children[0].totals.Count; children = children[1:] {
		rank -= children[0].totals.Count
	}
	return children[0].findKeyByRank(rank)
}
