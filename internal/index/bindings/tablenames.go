package bindings

import (
	"math"
	"slices"
)

const (
	// removedRow replaces a row that a new table lacks.
	removedRow = math.MaxUint32
	// omittedTerm has the names that exceed maxIndexedTermCount. It is below every postingRange.
	omittedTerm = 0
	// Names are indexed in at most maxNameBatchCount batches of at least minNamesPerBatch, which bounds the memory for sorting.
	maxNameBatchCount = 8
	minNamesPerBatch  = 1 << 15
)

// tableNames is an immutable inverted index of the names of a table. A term is a posting of a nameIndex without its record.
type tableNames struct {
	// terms is ascending. terms[i] has rows[offsets[i]:offsets[i+1]], in no particular order and possibly repeated.
	terms         []uint64
	offsets, rows []uint32
}

type tablePosting struct {
	term uint64
	row  uint32
}

func (n *tableNames) findRows(searched postingRange) []uint32 {
	start, _ := slices.BinarySearch(n.terms, searched.low)
	end, _ := slices.BinarySearch(n.terms, searched.high+1)
	return n.rows[n.offsets[start]:n.offsets[end]]
}

func (n *tableNames) findOmittedRows() []uint32 {
	return n.findRows(postingRange{omittedTerm, omittedTerm})
}

// indexNames adds the names at positions to t.names. newRows, unless nil, first renumbers the rows that it has.
func (t *table) indexNames(positions, newRows []uint32, beginStep func()) {
	var indexer nameIndexer
	var postings []tablePosting
	namesPerBatch := max(minNamesPerBatch, len(positions)/maxNameBatchCount+1)
	for start := 0; start == 0 || start < len(positions); start += namesPerBatch {
		postings = postings[:0]
		for _, position := range positions[start:min(start+namesPerBatch, len(positions))] {
			beginStep()
			if indexer.postings = indexer.postings[:0]; !indexer.appendPostings(t.getEntry(position).getName(), 0) {
				indexer.postings = append(indexer.postings, omittedTerm)
			}
			for _, term := range indexer.postings {
				postings = append(postings, tablePosting{term, t.rowsByPosition[position]})
			}
		}
		t.names, newRows = t.names.mergePostings(sortPostings(postings, beginStep), newRows, beginStep), nil
	}
}

// sortPostings is a radix sort by term. It overwrites postings.
func sortPostings(postings []tablePosting, beginStep func()) []tablePosting {
	sorted := make([]tablePosting, len(postings))
	for shift := 8; shift < 64; shift += 8 {
		beginStep()
		var offsets [257]int
		for _, posting := range postings {
			offsets[posting.term>>shift&0xff+1]++
		}
		for index := 1; index < len(offsets); index++ {
			offsets[index] += offsets[index-1]
		}
		for _, posting := range postings {
			offset := &offsets[posting.term>>shift&0xff]
			sorted[*offset] = posting
			*offset++
		}
		postings, sorted = sorted, postings
	}
	return postings
}

// mergePostings returns n with added, which is sorted by term. newRows is as for indexNames.
func (n *tableNames) mergePostings(added []tablePosting, newRows []uint32, beginStep func()) tableNames {
	const termsPerStep = 1024
	termCount := len(n.terms)
	for index := range added {
		if index == 0 || added[index].term != added[index-1].term {
			termCount++
		}
	}
	terms, offsets, rows := make([]uint64, 0, termCount), make([]uint32, 1, termCount+1), make([]uint32, 0, len(n.rows)+len(added))
	for index := 0; index < len(n.terms) || len(added) > 0; {
		term := uint64(math.MaxUint64)
		if len(added) > 0 {
			term = added[0].term
		}
		if index < len(n.terms) && n.terms[index] <= term {
			term, rows = n.terms[index], appendRows(rows, n.rows[n.offsets[index]:n.offsets[index+1]], newRows)
			if index++; index%termsPerStep == 0 {
				beginStep()
			}
		}
		for ; len(added) > 0 && added[0].term == term; added = added[1:] {
			rows = append(rows, added[0].row)
		}
		if len(rows) > int(offsets[len(terms)]) {
			terms, offsets = append(terms, term), append(offsets, uint32(len(rows)))
		}
	}
	return tableNames{terms, offsets, rows}
}

func appendRows(destination, rows, newRows []uint32) []uint32 {
	if newRows == nil {
		return append(destination, rows...)
	}
	for _, row := range rows {
		if newRows[row] != removedRow {
			destination = append(destination, newRows[row])
		}
	}
	return destination
}
