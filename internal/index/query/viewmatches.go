package query

import (
	"cmp"
	"context"
	"math"

	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/index/textquery"
)

// viewMatches is the result of a text query in one view, before ranking. It is immutable.
type viewMatches struct {
	// view has the keys that are scanned. namedRows is nil if there are no others.
	view      *bindings.View
	namedRows *bindings.NamedRows
	bodies    *textquery.Matches
	// names has the keys with a clause in their names. Segments hold no names, so that a move tokenizes nothing.
	names []bindings.NameMatch
}

// findViewMatches scans only the added keys if overlay, which represents view, is not nil.
func findViewMatches(
	ctx context.Context, view *bindings.View, overlay *bindings.Overlay, segments []*segment.Segment, query *textquery.Query,
) (found viewMatches, err error) {
	matcher := query.NewNameMatcher()
	nameQuery := bindings.NameQuery{Literals: matcher.GetLiterals(), FindClauses: func(name []byte) uint64 { return uint64(matcher.FindClauses(name)) }}
	matcher.VisitClauses(func(terms []string, isPrefix bool) {
		nameQuery.Clauses = append(nameQuery.Clauses, bindings.NameClause{Terms: terms, IsPrefix: isPrefix})
	})
	var documents bindings.DocumentSet
	if overlay == nil {
		found.view, documents = view, view.GetDocuments()
	} else {
		found.view, documents = overlay.GetAddedView(), overlay.BuildDocuments()
		if found.namedRows, err = overlay.FindNamedRows(ctx, nameQuery); err != nil {
			return found, err
		}
	}
	if found.names, err = found.view.FindNames(ctx, nameQuery); err != nil {
		return found, err
	}
	scope := textquery.Scope{Documents: documents.Documents, ExtraCounts: documents.ExtraCounts}
	if query.NeedsNamedDocuments() {
		scope.NamedDocuments = found.listNamedDocuments(len(nameQuery.Clauses))
	}
	found.bodies, err = query.Evaluate(ctx, segments, scope)
	return found, cmp.Or(err, ctx.Err())
}

func (m *viewMatches) listNamedDocuments(clauseCount int) [][]uint32 {
	documents := make([][]uint32, clauseCount)
	for clauseIndex := range documents {
		if m.namedRows != nil {
			documents[clauseIndex] = m.namedRows.ListDocuments(clauseIndex, len(m.names))
		}
		for _, name := range m.names {
			if name.Document != 0 && name.Clauses>>clauseIndex&1 != 0 {
				documents[clauseIndex] = append(documents[clauseIndex], name.Document)
			}
		}
	}
	return documents
}

// collectRows adds the matches that have rows to collector, and returns the Scorer of m.view.
func (m *viewMatches) collectRows(statistics textquery.Statistics, filter *entryFilter, collector *hitCollector) *textquery.Scorer {
	if m.namedRows == nil {
		return m.bodies.NewScorer(statistics, m.view.GetDocuments().Documents, nil)
	}
	reader := m.namedRows.NewReader()
	addRow := func(scorer *textquery.Scorer, row *bindings.Row, score float64, isMatch bool) {
		if row.Clauses != 0 {
			nameScore, isNameMatch := scorer.ScoreName(row.Document, textquery.ClauseSet(row.Clauses))
			score, isMatch = nameScore+score, isNameMatch
		}
		if isMatch && (filter.filter == nil || filter.matchEntry(reader.GetEntry(row))) && collector.countMatch(row.Size, score, uint64(row.Position)) {
			collector.rankMatch(reader.GetEntry(row), score, uint64(row.Position))
		}
	}
	scorer := m.bodies.NewScorer(statistics, m.view.GetDocuments().Documents, func(scorer *textquery.Scorer, documents []uint32, scores []float64, isMatch bool) {
		limits := bindings.ScoreLimits{Unnamed: math.Inf(-1), Named: math.Inf(-1)}
		if isMatch && filter.filter == nil && collector.request.Order == defaultOrder {
			limits = bindings.ScoreLimits{Unnamed: collector.threshold, Named: scorer.ComputeBodyScoreLimit(collector.threshold)}
		}
		rows := reader.ReadRows(documents, scores, limits)
		for index := range rows {
			addRow(scorer, &rows[index], scores[rows[index].DocumentIndex], isMatch)
		}
	})
	reader.VisitUnreadRows(func(row *bindings.Row) { addRow(scorer, row, 0, false) })
	collector.total, collector.totalBytes = collector.total+reader.Omitted.Count, collector.totalBytes+reader.Omitted.Bytes
	collector.endSequence()
	return scorer
}

// collectMatches adds the matches that filter accepts to collector.
func (m *viewMatches) collectMatches(statistics textquery.Statistics, filter *entryFilter, collector *hitCollector) {
	if m.bodies.Count == 0 && !m.bodies.IncludesUnindexed && len(m.names) == 0 && m.namedRows == nil {
		return
	}
	scorer, names, firstRank := m.collectRows(statistics, filter, collector), m.names, 0
	// addNamed consumes the named keys of span below endIndex, and returns the index of the last one, or -1.
	addNamed := func(span bindings.Span, endIndex int) int {
		index := -1
		for ; len(names) > 0 && int(names[0].Rank) < firstRank+endIndex; names = names[1:] {
			index = int(names[0].Rank) - firstRank
			if score, isMatch := scorer.ScoreName(names[0].Document, textquery.ClauseSet(names[0].Clauses)); isMatch && filter.matchEntry(span.GetEntry(index)) {
				collector.addMatch(span.GetEntry(index), score+scorer.GetBodyScore(names[0].Document))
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
