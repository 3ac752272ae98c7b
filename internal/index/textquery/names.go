package textquery

import (
	"bytes"
	"slices"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

// maxLiteralBytes keeps the digest of an abbreviated term out of a literal.
const maxLiteralBytes = 32

// ClauseSet has one bit for each clause of a query, in the order of listClauses.
type ClauseSet uint64

func (q *Query) listClauses() []*clause { return slices.Concat(q.scoringClauses, q.negatedClauses) }

func (q *Query) getClauseBit(c *clause) ClauseSet {
	if c.scoringIndex >= 0 {
		return 1 << c.scoringIndex
	}
	return 1 << (len(q.scoringClauses) + slices.Index(q.negatedClauses, c))
}

// NameMatcher finds the clauses of a query in file names. It belongs to one goroutine.
type NameMatcher struct {
	clauses []*clause
	// literals has, for each clause, bytes that a name with the clause contains after folding.
	literals  [][]byte
	folded    []byte
	tokenizer analysis.Tokenizer
}

// NewNameMatcher returns a NameMatcher for q.
func (q *Query) NewNameMatcher() *NameMatcher {
	m := &NameMatcher{clauses: q.listClauses()}
	for _, c := range m.clauses {
		longest := slices.MaxFunc(c.terms, func(a, b string) int { return len(a) - len(b) })
		m.literals = append(m.literals, []byte(longest[:min(len(longest), maxLiteralBytes)]))
	}
	return m
}

// GetLiterals returns byte strings of which every name with a clause contains one, after folding.
func (m *NameMatcher) GetLiterals() [][]byte { return m.literals }

// VisitClauses visits the clauses in the order of their bits in a ClauseSet.
func (m *NameMatcher) VisitClauses(visit func(terms []string, isPrefix bool)) {
	for _, c := range m.clauses {
		visit(c.terms, c.isPrefix)
	}
}

// FindClauses returns the clauses that occur in name.
func (m *NameMatcher) FindClauses(name []byte) (found ClauseSet) {
	if !m.mayContainClause(name) {
		return 0
	}
	m.tokenizer.TokenizeName(name, func(batch *analysis.Batch) bool {
		terms := getBatchTerms(batch)
		for clauseIndex, c := range m.clauses {
			for tokenIndex := range batch.Tokens {
				if terms.findOccurrence(c, tokenIndex) != nil {
					found |= 1 << clauseIndex
				}
			}
		}
		return true
	})
	return found
}

func (m *NameMatcher) mayContainClause(name []byte) bool {
	var isComplete bool
	m.folded, isComplete = analysis.AppendFoldedText(m.folded[:0], name)
	return !isComplete || slices.ContainsFunc(m.literals, func(literal []byte) bool { return bytes.Contains(m.folded, literal) })
}
