package bindings

import (
	"context"
	"slices"
	"unsafe"

	"github.com/palisade-docs/quire/internal/index/glob"
)

// VisitRowMatches is View.VisitMatches for the keys that have a row. pattern must have a name prefix.
func (o *Overlay) VisitRowMatches(ctx context.Context, pattern *glob.Pattern, visit func(Entry) bool) (err error) {
	t, matcher := o.table, pattern.NewMatcher()
	positions := newBitset(len(t.rowsByPosition))
	for _, rows := range [][]uint32{t.names.findRows(newWholeNameRange(pattern.GetNamePrefix())), t.names.findOmittedRows()} {
		for _, row := range rows {
			if !o.removedRows.contains(row) {
				positions.add(t.rows[row].position)
			}
		}
	}
	var previous Entry
	canMatch, visitedCount := false, 0
	t.visitEntries(positions, func(_ uint32, entry Entry) bool {
		if visitedCount++; visitedCount%slotsPerDeadlineCheck == 1 {
			err = ctx.Err()
		}
		if unsafe.SliceData(entry.data) != unsafe.SliceData(previous.data) || entry.record.directoryOffset != previous.record.directoryOffset {
			previous, canMatch = entry, matcher.SetDirectory(entry.getDirectory())
		}
		return err == nil && (!canMatch || !matcher.MatchName(entry.getName()) || visit(entry))
	})
	return err
}

// IsSelective reports whether VisitRowMatches accepts pattern, and is faster than the filters of the leaves.
func (o *Overlay) IsSelective(pattern *glob.Pattern) bool {
	return pattern.GetNamePrefix() != "" && 4*len(o.table.names.findRows(newWholeNameRange(pattern.GetNamePrefix()))) <= len(o.table.rows)
}

// NamedRows holds the rows of an Overlay whose names have clauses of a NameQuery. It is immutable.
type NamedRows struct {
	overlay    *Overlay
	rows       bitset
	clauseRows []bitset
}

// FindNamedRows is View.FindNames for the keys that have a row.
func (o *Overlay) FindNamedRows(ctx context.Context, query NameQuery) (named *NamedRows, err error) {
	t := o.table
	named = &NamedRows{overlay: o, rows: newBitset(len(t.rows))}
	unverifiedPositions := newBitset(len(t.rowsByPosition))
	for _, row := range t.names.findOmittedRows() {
		unverifiedPositions.add(t.rows[row].position)
	}
	for _, clause := range query.Clauses {
		rows := t.findCandidateRows(clause)
		if !clause.isExact() {
			for row := range rows.iterateMembers() {
				unverifiedPositions.add(t.rows[row].position)
			}
			clear(rows)
		}
		named.clauseRows = append(named.clauseRows, rows)
	}
	t.visitEntries(unverifiedPositions, func(position uint32, entry Entry) bool {
		for clauseIndex := range (bitset{query.FindClauses(entry.getName())}).iterateMembers() {
			named.clauseRows[clauseIndex].add(t.rowsByPosition[position])
		}
		err = ctx.Err()
		return err == nil
	})
	for _, rows := range named.clauseRows {
		for index := range rows {
			rows[index] &^= o.removedRows[index]
			named.rows[index] |= rows[index]
		}
	}
	return named, err
}

func (t *table) findCandidateRows(clause NameClause) (candidates bitset) {
	for _, searched := range clause.appendRanges(nil) {
		remaining := newBitset(len(t.rows))
		for _, row := range t.names.findRows(searched) {
			remaining.add(row)
		}
		for index, word := range candidates {
			remaining[index] &= word
		}
		candidates = remaining
	}
	return candidates
}

// ListDocuments returns the documents of the rows with a clause, in a slice with spareCount further capacity.
func (n *NamedRows) ListDocuments(clauseIndex, spareCount int) []uint32 {
	rows, documents := n.overlay.table.rows, make([]uint32, 0, n.clauseRows[clauseIndex].countMembers()+spareCount)
	for row := range n.clauseRows[clauseIndex].iterateMembers() {
		if rows[row].document != 0 {
			documents = append(documents, rows[row].document)
		}
	}
	return documents
}

// Row is a key of an Overlay's table, with the results of a text query.
type Row struct {
	// Position ascends with the key.
	Position, Document uint32
	Size               uint64
	// Clauses are those in the name.
	Clauses uint64
	// DocumentIndex is the index of Document in the argument of ReadRows.
	DocumentIndex int
}

// RowReader returns each of the NamedRows once. It belongs to one goroutine.
type RowReader struct {
	// Omitted sums the rows that were below their ScoreLimits.
	Omitted Totals

	named      *NamedRows
	table      *table
	unreadRows bitset
	buffer     []Row
}

// NewReader returns a RowReader that has read no row.
func (n *NamedRows) NewReader() *RowReader {
	return &RowReader{named: n, table: n.overlay.table, unreadRows: slices.Clone(n.rows)}
}

// GetEntry returns the entry of row.
func (r *RowReader) GetEntry(row *Row) Entry { return r.table.getEntry(row.Position) }

// ScoreLimits has the scores of a document below which its rows without and with a clause in the name are only counted.
type ScoreLimits struct{ Unnamed, Named float64 }

// ReadRows returns the rows of documents, which no earlier call had. scores is parallel to documents. The result is
// valid until the next call.
func (r *RowReader) ReadRows(documents []uint32, scores []float64, limits ScoreLimits) []Row {
	t, removedRows, unreadRows, omitted := r.table, r.named.overlay.removedRows, r.unreadRows, r.Omitted
	limitsByBit := [2]float64{limits.Unnamed, limits.Named}
	r.buffer = r.buffer[:0]
	for documentIndex, document := range documents {
		index, isFound := t.documentIndexes.FindIndex(document)
		if !isFound {
			continue
		}
		for row := t.firstRows[index]; row < t.firstRows[index+1]; row++ {
			switch size := t.rows[row].size; {
			case removedRows.contains(row):
			case scores[documentIndex] < limitsByBit[unreadRows[row/64]>>(row%64)&1] && size != largeSize:
				omitted.Count, omitted.Bytes = omitted.Count+1, omitted.Bytes+uint64(size)
				unreadRows.remove(row)
			default:
				r.appendRow(row, documentIndex)
			}
		}
	}
	r.Omitted = omitted
	return r.buffer
}

// VisitUnreadRows visits the named rows that ReadRows has not returned.
func (r *RowReader) VisitUnreadRows(visit func(*Row)) {
	for row := range r.unreadRows.iterateMembers() {
		r.buffer = r.buffer[:0]
		r.appendRow(row, 0)
		visit(&r.buffer[0])
	}
}

func (r *RowReader) appendRow(row uint32, documentIndex int) {
	stored, clauses := r.table.rows[row], uint64(0)
	size := uint64(stored.size)
	if size == largeSize {
		size = r.table.getEntry(stored.position).GetSize()
	}
	if r.unreadRows.contains(row) {
		r.unreadRows.remove(row)
		for clauseIndex, rows := range r.named.clauseRows {
			clauses |= rows[row/64] >> (row % 64) & 1 << (clauseIndex % 64)
		}
	}
	r.buffer = append(r.buffer, Row{Position: stored.position, Document: stored.document, Size: size, Clauses: clauses, DocumentIndex: documentIndex})
}
