package bindings

import (
	"context"

	"github.com/palisade-docs/quire/internal/index/glob"
)

const slotsPerDeadlineCheck = 8

var allRecords = recordSet{1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1}

type globSearch struct {
	ctx     context.Context
	pattern *glob.Pattern
	matcher *glob.Matcher
	visit   func(Entry) bool
	slots   [256]uint8
	err     error
}

// VisitMatches is VisitEntries for the keys that match pattern. It uses the name indexes that text queries have
// built, and otherwise skips the leaves that lack one of the pattern's literals. It returns ctx.Err() if ctx ends first.
func (v *View) VisitMatches(ctx context.Context, startKey string, pattern *glob.Pattern, visit func(Entry) bool) error {
	search := &globSearch{ctx: ctx, pattern: pattern, matcher: pattern.NewMatcher(), visit: visit}
	if pattern.GetNamePrefix() == "" {
		v.visitLeaves(startKey, leafVisitor{
			prefetchLeaves: func(leaves []*node) { prefetchFilters(leaves, pattern.GetRequirements()) },
			visitSlots:     func(leaf *node, start, end int) bool { return search.matchSpan(Span{leaf, start, end}) },
		})
		return search.err
	}
	lookup := &nameLookup{ranges: []postingRange{newWholeNameRange(pattern.GetNamePrefix())}, requirements: pattern.GetRequirements()}
	lookup.visitSpans(v, startKey, func(span Span, batchIndex int) bool {
		if lookup.indexes[batchIndex] == emptyNameIndex {
			return search.matchSpan(span)
		}
		candidates, unindexed := lookup.findRecords(batchIndex, 0), lookup.findUnindexedRecords(batchIndex, span.leaf)
		// If most names share the start of the prefix, as in "IMG_0001.jpg", the filter excludes more.
		if candidates.uniteWith(&unindexed); 2*candidates.countRecords() > int(span.leaf.recordCount) {
			return search.matchSpan(span)
		}
		return candidates.isEmpty() || search.matchRecords(span, &candidates)
	})
	return search.err
}

// matchSpan and matchRecords report whether the search continues.
func (s *globSearch) matchSpan(span Span) bool {
	loaded := span.leaf.loadPage()
	if s.err = s.ctx.Err(); s.err != nil || !loaded.maySatisfy(s.pattern.GetRequirements()) {
		return s.err == nil
	}
	span.leaf.prefetchContents()
	return s.matchRecords(span, &allRecords)
}

func (s *globSearch) matchRecords(span Span, candidates *recordSet) bool {
	directoryOffset, canMatch, loaded := -1, false, span.leaf.loadPage()
	for index, slot := range candidates.selectSlots(&s.slots, span) {
		// The largest patterns take tens of milliseconds for one long key.
		if index%slotsPerDeadlineCheck == 0 {
			if s.err = s.ctx.Err(); s.err != nil {
				return false
			}
		}
		entry := loaded.getEntry(span.leaf.slots[slot])
		if int(entry.record.directoryOffset) != directoryOffset {
			directoryOffset, canMatch = int(entry.record.directoryOffset), s.matcher.SetDirectory(entry.getDirectory())
		}
		if canMatch && s.matcher.MatchName(entry.getName()) && !s.visit(entry) {
			return false
		}
	}
	return true
}
