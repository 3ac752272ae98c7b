package textquery

import (
	"math"

	"github.com/palisade-docs/quire/internal/index/documentset"
)

// Scorer decides and scores the objects in the scope of a Matches. It belongs to one goroutine.
type Scorer struct {
	matches *Matches
	// matched holds the documents whose bodies match, and scored also the other named ones that have a score.
	matched, scored *documentset.Subset
	scores          []float64
	// nameWeights has, for each scoring clause, the score of one occurrence in a body of mean length.
	nameWeights []float64
	// decisions caches matchClauseSet. The empty set, which is the zero value, is never looked up.
	decisions [61]struct {
		clauses ClauseSet
		isMatch bool
	}

	indexBuffer [256]uint8
	scoreBuffer [256]float64
}

// BodyVisitor receives documents with the scores of their bodies. Unless isMatch, they can match only through a name.
type BodyVisitor func(scorer *Scorer, documents []uint32, scores []float64, isMatch bool)

// NewScorer returns a Scorer that stores the scores of documents, which is a subset of the scope. total is the sum of the
// Statistics of all partitions in scope. visit, unless nil, receives each scored document of the scope once.
func (m *Matches) NewScorer(total Statistics, documents *documentset.Set, visit BodyVisitor) *Scorer {
	var matchedIDs, scoredIDs [][]uint32
	for _, part := range m.parts {
		if scoredIDs = append(scoredIDs, part.ids); part.isMatch {
			matchedIDs = append(matchedIDs, part.ids)
		}
	}
	s := &Scorer{matches: m, matched: documents.BuildSubset(matchedIDs...)}
	if s.scored = s.matched; len(scoredIDs) > len(matchedIDs) {
		s.scored = documents.BuildSubset(scoredIDs...)
	}
	for index := range total.ObjectFrequencies {
		s.nameWeights = append(s.nameWeights, total.computeInverseFrequency(index))
	}
	s.scores = make([]float64, s.scored.GetCount())
	for _, part := range m.parts {
		part.visitScores(total, func(ids []uint32, scores []float64) {
			for offset, id := range ids {
				if index, isFound := s.scored.FindIndex(id); isFound {
					s.scores[index] = scores[offset]
				}
			}
			if visit != nil {
				visit(s, ids, scores, part.isMatch)
			}
		})
	}
	return s
}

// ScoreBodies takes the documents of at most 256 objects. It returns the ascending indexes and the scores of those
// that match if their names have no clause. The results are valid until the next call.
func (s *Scorer) ScoreBodies(documents []uint32) (indexes []uint8, scores []float64) {
	if s.matches.IncludesUnindexed {
		indexes = s.indexBuffer[:0]
		for index, document := range documents {
			if document == 0 || s.matched.Contains(document) || s.matches.skipped.Contains(document) {
				indexes = append(indexes, uint8(index))
			}
		}
	} else {
		indexes = s.matched.SelectMembers(&s.indexBuffer, documents)
	}
	scores = s.scoreBuffer[:len(indexes)]
	for offset, index := range indexes {
		scores[offset] = s.GetBodyScore(documents[index])
	}
	return indexes, scores
}

// ScoreName decides an object that has nameClauses, which is not empty, in its name, and scores that name. document is one of
// Scope.NamedDocuments, or 0 if the body is not text. A clause holds if it occurs in the name or in the body.
// An object without indexed text has no clause in its body.
func (s *Scorer) ScoreName(document uint32, nameClauses ClauseSet) (score float64, isMatch bool) {
	m, clauses := s.matches, nameClauses
	if document != 0 && m.named != nil {
		index, _ := m.named.FindIndex(document)
		clauses |= m.bodyClauses[index]
	}
	if !s.matchClauseSet(clauses) {
		return 0, false
	}
	for index, weight := range s.nameWeights {
		if nameClauses>>index&1 != 0 {
			score += weight
		}
	}
	return score, true
}

// ComputeBodyScoreLimit returns a score below which a matching body, with any name, is a match that scores under threshold.
func (s *Scorer) ComputeBodyScoreLimit(threshold float64) float64 {
	const roundingMargin = 1e-9
	if len(s.matches.query.negatedClauses) > 0 {
		return math.Inf(-1)
	}
	for _, weight := range s.nameWeights {
		threshold -= max(weight, 0)
	}
	return threshold - roundingMargin
}

// GetBodyScore returns the stored score that adds to the result of ScoreName.
func (s *Scorer) GetBodyScore(document uint32) float64 {
	if index, isFound := s.scored.FindIndex(document); isFound {
		return s.scores[index]
	}
	return 0
}

func (s *Scorer) matchClauseSet(clauses ClauseSet) bool {
	decision, query := &s.decisions[clauses%ClauseSet(len(s.decisions))], s.matches.query
	if decision.clauses != clauses {
		decision.clauses = clauses
		decision.isMatch = query.root.matchClauses(func(c *clause) bool { return clauses&query.getClauseBit(c) != 0 })
	}
	return decision.isMatch
}
