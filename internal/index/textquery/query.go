package textquery

import (
	"slices"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

// Query is a parsed query.
type Query struct {
	root *node
	// scoringClauses lists the clauses under an even number of NOT operators, in query order.
	scoringClauses []*clause
	negatedClauses []*clause
}

type operator uint8

const (
	operatorClause operator = iota
	operatorAnd
	operatorOr
	operatorNot
)

type node struct {
	operator operator
	children []*node
	clause   *clause
}

// clause is a word or a phrase: terms of which each starts where the previous one ends.
type clause struct {
	terms []string
	// isPrefix makes the last term match every term that starts with it.
	isPrefix bool
	// scoringIndex is the index in Query.scoringClauses, or -1.
	scoringIndex int
}

// MatchesWithoutClauses reports whether an object that has none of the clauses matches, as for "NOT draft".
func (q *Query) MatchesWithoutClauses() bool {
	return q.root.matchClauses(func(*clause) bool { return false })
}

// MatchBody reports whether body matches the query, without an index.
func (q *Query) MatchBody(body []byte, contentType string) bool {
	return q.MatchTerms(analysis.ListTerms(body, contentType))
}

// MatchTerms is MatchBody for the result of analysis.ListTerms.
func (q *Query) MatchTerms(terms []string) bool {
	return q.root.matchClauses(func(c *clause) bool { return c.countOccurrences(terms) > 0 })
}

func (n *node) matchClauses(hasClause func(*clause) bool) bool {
	switch n.operator {
	case operatorAnd:
		return !slices.ContainsFunc(n.children, func(child *node) bool { return !child.matchClauses(hasClause) })
	case operatorOr:
		return slices.ContainsFunc(n.children, func(child *node) bool { return child.matchClauses(hasClause) })
	case operatorNot:
		return !n.children[0].matchClauses(hasClause)
	}
	return hasClause(n.clause)
}

// EstimateMemoryBytes returns the memory of evaluating and ranking q if all of objectCount objects match.
func (q *Query) EstimateMemoryBytes(objectCount uint64) int64 {
	const bytesPerMatch, bytesPerClauseHit = 64, 7
	return int64(objectCount) * int64(bytesPerMatch+bytesPerClauseHit*len(q.scoringClauses))
}
