package bindings

import (
	"bytes"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// listLeaves returns the leaves that may have keys of v, in key order.
func (v *View) listLeaves() []*node {
	return v.root.branch.appendLeaves(make([]*node, 0, v.totals.Count/(maxPackedCount/2)+1), keyspace.FullRange, v.keyRange)
}

func (b *branch) appendLeaves(leaves []*node, branchRange, keyRange keyspace.Range) []*node {
	first, last := 0, len(b.children)-1
	if !keyRange.Covers(branchRange) {
		first, last = b.findChild(keyRange.Start), b.findChild(keyRange.End)
	}
	if b.children[0].branch == nil {
		return append(leaves, b.children[first:max(first, last+1)]...)
	}
	for index := first; index <= last; index++ {
		leaves = b.children[index].branch.appendLeaves(leaves, b.getChildRange(index, branchRange), keyRange)
	}
	return leaves
}

// leafCursor iterates over the entries of a list of leaves.
type leafCursor struct {
	leaves []*node
	slot   int
}

// hasEntry first skips the leaves without further entries.
func (c *leafCursor) hasEntry() bool {
	for len(c.leaves) > 0 && c.slot == int(c.leaves[0].totals.Count) {
		c.leaves, c.slot = c.leaves[1:], 0
	}
	return len(c.leaves) > 0
}

func (c *leafCursor) getEntry() Entry { return c.leaves[0].getEntry(c.slot) }

// skipSharedEntries advances both cursors over the leaves that they share, and over the records that they share in copies of a page.
func skipSharedEntries(a, b *leafCursor) {
	for a.hasEntry() && b.hasEntry() {
		left, right := a.leaves[0], b.leaves[0]
		if left == right && a.slot == b.slot {
			for a.slot, b.slot = 0, 0; len(a.leaves) > 0 && len(b.leaves) > 0 && a.leaves[0] == b.leaves[0]; {
				a.leaves, b.leaves = a.leaves[1:], b.leaves[1:]
			}
			continue
		}
		index := left.slots[a.slot]
		if left.names != right.names || index != right.slots[b.slot] || int(index) >= min(left.getIndexableCount(), right.getIndexableCount()) {
			return
		}
		a.slot, b.slot = a.slot+1, b.slot+1
	}
}

// entryChange is the put of entry, or the delete of its key.
type entryChange struct {
	entry    Entry
	isDelete bool
}

// listChanges returns the changes that lead from the entries of one list of leaves to those of another. Its cost is
// proportional to the leaves that differ. It returns false if more than maxChangeCount are needed.
func listChanges(from, to []*node, maxChangeCount int) (changes []entryChange, isComplete bool) {
	var key []byte
	for previous, next := (leafCursor{leaves: from}), (leafCursor{leaves: to}); len(changes) <= maxChangeCount; {
		skipSharedEntries(&previous, &next)
		var order int
		switch hasPrevious, hasNext := previous.hasEntry(), next.hasEntry(); {
		case hasPrevious && hasNext:
			key = next.getEntry().appendKey(key[:0])
			order = previous.getEntry().CompareKey(aliasString(key))
		case hasPrevious:
			order = -1
		case hasNext:
			order = 1
		default:
			return changes, true
		}
		if order < 0 {
			changes = append(changes, entryChange{entry: previous.getEntry(), isDelete: true})
		} else if order > 0 || !previous.getEntry().hasFieldsOf(next.getEntry()) {
			changes = append(changes, entryChange{entry: next.getEntry()})
		}
		if order <= 0 {
			previous.slot++
		}
		if order >= 0 {
			next.slot++
		}
	}
	return nil, false
}

func (e Entry) hasFieldsOf(other Entry) bool {
	return e.record.document == other.record.document && e.record.size == other.record.size && bytes.Equal(e.getEncoding(), other.getEncoding())
}
