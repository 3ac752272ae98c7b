package query

import (
	"context"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/index/textquery"
)

// namedEntry is a key whose name has clauses of a text query.
type namedEntry struct {
	entry   bindings.Entry
	clauses textquery.ClauseSet
}

// nameMatches decides for the keys of a view whose names have a clause. Segments hold no names, so that
// a move tokenizes nothing.
type nameMatches struct {
	// entries is in key order. matches is nil if it is empty.
	entries []namedEntry
	matches *textquery.NamedMatches
}

func findNameMatches(ctx context.Context, view *bindings.View, segments []*segment.Segment, query *textquery.Query) (found nameMatches, err error) {
	matcher, documents := query.NewNameMatcher(), roaring.New()
	filter := bindings.NameFilter{Literals: matcher.GetLiterals(), Masks: matcher.ListMasks(), ComputeSignature: matcher.ComputeSignature}
	err = view.VisitNames(ctx, filter, func(entry bindings.Entry, name []byte) {
		if clauses := matcher.FindClauses(name); clauses != 0 {
			found.entries = append(found.entries, namedEntry{entry, clauses})
			documents.Add(entry.GetDocument())
		}
	})
	if documents.Remove(0); err == nil && len(found.entries) > 0 {
		found.matches, err = query.EvaluateNamed(ctx, segments, documents)
	}
	return found, err
}

// entryScorer scores the entries of a view, which it must receive in key order.
type entryScorer struct {
	statistics textquery.Statistics
	// names has the entries that are still to come.
	names                       nameMatches
	bodyScores, namedBodyScores scoreTable
}

func newEntryScorer(statistics textquery.Statistics, matches *textquery.Matches, names nameMatches) *entryScorer {
	scorer := &entryScorer{statistics: statistics, names: names, bodyScores: newScoreTable(matches.Documents.ToArray())}
	matches.VisitScores(statistics, scorer.bodyScores.setScore)
	if names.matches != nil {
		scorer.namedBodyScores = newScoreTable(names.matches.Documents.ToArray())
		names.matches.VisitScores(statistics, scorer.namedBodyScores.setScore)
	}
	return scorer
}

func (s *entryScorer) scoreEntry(entry bindings.Entry) (score float64, isMatch bool) {
	table := &s.bodyScores
	if named := s.names.entries; len(named) > 0 && named[0].entry == entry {
		if s.names.entries = named[1:]; !s.names.matches.MatchObject(entry.GetDocument(), named[0].clauses) {
			return 0, false
		}
		table, score, isMatch = &s.namedBodyScores, textquery.ScoreName(s.statistics, named[0].clauses), true
	}
	if bodyScore := table.findScore(entry.GetDocument()); bodyScore != nil {
		return score + *bodyScore, true
	}
	return score, isMatch
}
