package query

import (
	"cmp"
	"context"

	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/index/textquery"
)

// viewMatches is the result of a text query in one view, before ranking. It is immutable.
type viewMatches struct {
	view   *bindings.View
	bodies *textquery.Matches
	// names has the keys with a clause in their names. Segments hold no names, so that a move tokenizes nothing.
	names []bindings.NameMatch
}

func findViewMatches(ctx context.Context, view *bindings.View, segments []*segment.Segment, query *textquery.Query) (found viewMatches, err error) {
	matcher := query.NewNameMatcher()
	nameQuery := bindings.NameQuery{Literals: matcher.GetLiterals(), FindClauses: func(name []byte) uint64 { return uint64(matcher.FindClauses(name)) }}
	matcher.VisitClauses(func(terms []string, isPrefix bool) {
		nameQuery.Clauses = append(nameQuery.Clauses, bindings.NameClause{Terms: terms, IsPrefix: isPrefix})
	})
	if found.names, err = view.FindNames(ctx, nameQuery); err != nil {
		return found, err
	}
	documents := view.GetDocuments()
	scope := textquery.Scope{Documents: documents.Documents, ExtraCounts: documents.ExtraCounts, NamedDocuments: make([]uint32, 0, len(found.names))}
	for _, name := range found.names {
		if name.Document != 0 {
			scope.NamedDocuments = append(scope.NamedDocuments, name.Document)
		}
	}
	found.view = view
	found.bodies, err = query.Evaluate(ctx, segments, scope)
	return found, cmp.Or(err, ctx.Err())
}

// collectMatches adds the matches that filter accepts to collector, in key order.
func (m *viewMatches) collectMatches(statistics textquery.Statistics, filter *entryFilter, collector *hitCollector) {
	if m.bodies.Count == 0 && len(m.names) == 0 {
		return
	}
	scorer, names, firstRank := m.bodies.NewScorer(statistics), m.names, 0
	// addNamed consumes the named keys of span below endIndex, and returns the index of the last one, or -1.
	addNamed := func(span bindings.Span, endIndex int) int {
		index := -1
		for ; len(names) > 0 && int(names[0].Rank) < firstRank+endIndex; names = names[1:] {
			index = int(names[0].Rank) - firstRank
			if score, isMatch := scorer.ScoreNamed(names[0].Document, textquery.ClauseSet(names[0].Clauses)); isMatch && filter.matchEntry(span.GetEntry(index)) {
				collector.addMatch(span.GetEntry(index), score)
			}
		}
		return index
	}
	m.view.VisitSpans(func(span bindings.Span, documents []uint32) {
		indexes, scores := scorer.ScoreBodies(documents)
		for matchIndex, score := range scores {
			index := int(indexes[matchIndex])
			if len(names) > 0 && int(names[0].Rank) <= firstRank+index && addNamed(span, index+1) == index {
				continue
			}
			if entry := span.GetEntry(index); filter.filter == nil || filter.matchEntry(entry) {
				collector.addMatch(entry, score)
			}
		}
		addNamed(span, len(documents))
		firstRank += len(documents)
	})
}
