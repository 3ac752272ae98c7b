package bindings

import (
	"maps"
	"slices"
	"sync/atomic"
	"weak"
)

// maxChangeDivisor divides the keys of a table to give the changes that cost about as much to apply as a few scans.
// An Overlay accepts at least minMaxChangeCount.
const (
	maxChangeDivisor  = 8
	minMaxChangeCount = 1024
)

// Overlay represents a View as the table of a similar one, without the removed rows and with a small View of the other keys.
// Queries then take time in proportion to their matches. It is immutable. See journal/search-tables.md.
type Overlay struct {
	// view is pruned. sourceRoot is the root of the View that it represents.
	view       *View
	sourceRoot weak.Pointer[node]
	leaves     []*node

	table        *table
	removedRows  bitset
	removedCount uint64
	added        *View

	lineageID    uint64
	hasSuccessor atomic.Bool
}

func newOverlay(t *table, sourceRoot weak.Pointer[node]) *Overlay {
	empty := NewLoader(nil, t.view.version).Finish()
	return &Overlay{
		view: t.view, sourceRoot: sourceRoot, leaves: t.leaves, table: t, removedRows: newBitset(len(t.rows)),
		added: empty.GetView(t.view.version, t.view.keyRange), lineageID: empty.lineageID,
	}
}

// DeriveOverlay returns an Overlay of view with the table of o, or nil if view differs too much from that of o.
// view has the same key range, and may be of any version of any Set.
func (o *Overlay) DeriveOverlay(view *View) *Overlay {
	if view.root == o.sourceRoot.Value() {
		return o
	}
	t, leaves := o.table, view.listLeaves()
	changes, isComplete := listChanges(o.leaves, leaves, max(minMaxChangeCount, len(t.rows)/maxChangeDivisor))
	if !isComplete {
		return nil
	}
	next := &Overlay{
		view: view.pruneView(), sourceRoot: weak.Make(view.root), leaves: leaves, table: t,
		removedRows: slices.Clone(o.removedRows), removedCount: o.removedCount, lineageID: o.lineageID,
	}
	if o.hasSuccessor.Swap(true) {
		next.lineageID = lastID.Add(1)
	}
	treeEditor := newEditor(nil, o.added.root, next.lineageID)
	for _, change := range changes {
		binding := change.entry.GetBinding()
		if !view.keyRange.Contains(binding.Key) {
			continue
		}
		if position, isFound := t.findPosition(binding.Key); isFound && !next.removedRows.contains(t.rowsByPosition[position]) {
			next.removedRows.add(t.rowsByPosition[position])
			next.removedCount++
		} else if change.isDelete {
			treeEditor.deleteKey(binding.Key)
		}
		if !change.isDelete {
			treeEditor.putBinding(&binding)
		}
	}
	next.added = &View{root: treeEditor.root, version: view.version, keyRange: view.keyRange, totals: treeEditor.root.totals}
	return next
}

// CountChanges returns the number of removed rows and added keys.
func (o *Overlay) CountChanges() uint64 { return o.removedCount + o.added.totals.Count }

// GetAddedView returns the keys of the view that have no row.
func (o *Overlay) GetAddedView() *View { return o.added }

// BuildDocuments returns what GetDocuments does for the whole view.
func (o *Overlay) BuildDocuments() DocumentSet {
	base := o.table.view.GetDocuments()
	result := DocumentSet{Documents: base.Documents.Clone(), ExtraCounts: maps.Clone(base.ExtraCounts)}
	for row := range o.removedRows.iterateMembers() {
		switch document := o.table.rows[row].document; result.ExtraCounts[document] {
		case 0:
			result.Documents.RemoveID(document)
		case 1:
			delete(result.ExtraCounts, document)
		default:
			result.ExtraCounts[document]--
		}
	}
	result.addDocuments(o.added)
	return result
}
