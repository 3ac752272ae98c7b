package bindings

import (
	"bytes"
	"context"
	"slices"
)

const (
	// maxIndexedNameCount bounds what one query spends on the name indexes that later ones reuse.
	maxIndexedNameCount = 1 << 17
	// maxLookupTermCount is the number of terms of a phrase that select the names to verify.
	maxLookupTermCount = 4
)

// NameClause is terms at consecutive positions. With IsPrefix, the last matches every term that starts with it.
type NameClause struct {
	Terms    []string
	IsPrefix bool
}

// isExact reports whether the postings alone decide the clause.
func (c NameClause) isExact() bool { return len(c.Terms) == 1 && len(c.Terms[0]) <= postingTermBytes }

// appendRanges appends posting ranges in each of which a name with the clause has a posting.
func (c NameClause) appendRanges(ranges []postingRange) []postingRange {
	for index, term := range c.Terms[:min(len(c.Terms), maxLookupTermCount)] {
		ranges = append(ranges, newPostingRange(term, c.IsPrefix && index == len(c.Terms)-1))
	}
	return ranges
}

// NameQuery describes the at most 64 clauses of a text query.
type NameQuery struct {
	Clauses []NameClause
	// Literals are lower-case words. An ASCII name with a clause contains one of them, in any case.
	Literals [][]byte
	// FindClauses returns a bit for each clause that occurs in name. It decides what the name indexes cannot.
	FindClauses func(name []byte) uint64
}

// NameMatch is a key whose name, which is the part after the last "/", has clauses of a NameQuery.
type NameMatch struct {
	// Rank is the number of lower keys in the view.
	Rank, Document uint32
	Clauses        uint64
}

type nameSearch struct {
	NameQuery
	lookup  nameLookup
	matches []NameMatch
	// nextRank is that of the first key of the next span.
	nextRank int
	// clauseRecords, slots and lowered are scratch space.
	clauseRecords []recordSet
	slots         [256]uint8
	lowered       []byte
}

// FindNames returns the keys whose names have a clause of query, in key order. It returns ctx.Err() if ctx ends first.
func (v *View) FindNames(ctx context.Context, query NameQuery) (matches []NameMatch, err error) {
	search := &nameSearch{NameQuery: query, clauseRecords: make([]recordSet, len(query.Clauses))}
	search.lookup.indexer.remainingCount = maxIndexedNameCount
	for _, clause := range query.Clauses {
		search.lookup.ranges = clause.appendRanges(search.lookup.ranges)
	}
	search.lookup.visitSpans(v, "", func(span Span, batchIndex int) bool {
		search.appendMatches(span, batchIndex)
		search.nextRank += span.end - span.start
		err = ctx.Err()
		return err == nil
	})
	return search.matches, err
}

func (s *nameSearch) appendMatches(span Span, batchIndex int) {
	leaf := span.leaf
	unverified := s.lookup.findUnindexedRecords(batchIndex, leaf)
	if s.lookup.indexes[batchIndex] == emptyNameIndex {
		if loaded := leaf.loadPage(); !s.mayContainLiteral(&loaded) {
			loaded.filter.removeASCIINames(&unverified)
		}
	}
	candidates, rangeIndex := unverified, 0
	for clauseIndex, clause := range s.Clauses {
		records, termCount := &s.clauseRecords[clauseIndex], min(len(clause.Terms), maxLookupTermCount)
		*records = s.lookup.findRecords(batchIndex, rangeIndex)
		for termIndex := 1; termIndex < termCount; termIndex++ {
			termRecords := s.lookup.findRecords(batchIndex, rangeIndex+termIndex)
			records.intersectWith(&termRecords)
		}
		rangeIndex += termCount
		if candidates.uniteWith(records); !clause.isExact() {
			unverified.uniteWith(records)
		}
	}
	if candidates.isEmpty() {
		return
	}
	slots, loaded := candidates.selectSlots(&s.slots, span), leaf.loadPage()
	if len(s.matches)+len(slots) > cap(s.matches) {
		s.matches = slices.Grow(s.matches, len(s.matches)+len(slots))
	}
	for _, slot := range slots {
		recordIndex, clauses := leaf.slots[slot], uint64(0)
		if unverified.contains(recordIndex) {
			clauses = s.FindClauses(loaded.getEntry(recordIndex).getName())
		} else {
			for clauseIndex := range s.clauseRecords {
				clauses |= s.clauseRecords[clauseIndex][recordIndex/64] >> (recordIndex % 64) & 1 << (clauseIndex % 64)
			}
		}
		if clauses != 0 {
			s.matches = append(s.matches, NameMatch{Rank: uint32(s.nextRank + int(slot) - span.start), Document: loaded.records[recordIndex].document, Clauses: clauses})
		}
	}
}

func (s *nameSearch) mayContainLiteral(loaded *page) bool {
	if !slices.ContainsFunc(s.Literals, loaded.filter.mayContain) {
		return false
	}
	s.lowered = appendLowered(s.lowered[:0], loaded.data)
	return slices.ContainsFunc(s.Literals, func(literal []byte) bool { return bytes.Contains(s.lowered, literal) })
}
