package textquery

import (
	"bytes"
	"context"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/segment"
)

// maxLiteralBytes keeps the digest of an abbreviated term out of a literal.
const maxLiteralBytes = 32

// signaturePrefixBytes is the length from which a signature excludes names for a prefix clause.
const signaturePrefixBytes = 4

var signatureSeed = maphash.MakeSeed()

// ClauseSet has one bit for each clause of a query, in the order of listClauses.
type ClauseSet uint64

func (q *Query) listClauses() []*clause { return slices.Concat(q.scoringClauses, q.negatedClauses) }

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

// computeTermMask returns the bits of term in a signature. With isPrefix, they are those of every term that starts with it.
func computeTermMask(term []byte, isPrefix bool) (mask uint64) {
	if len(term) >= signaturePrefixBytes {
		hash := maphash.Bytes(signatureSeed, term[:signaturePrefixBytes])
		mask = 1<<(hash%64) | 1<<(hash>>6%64)
	}
	if !isPrefix {
		hash := maphash.Bytes(signatureSeed, term)
		mask |= 1<<(hash>>12%64) | 1<<(hash>>18%64)
	}
	return mask
}

// ComputeSignature returns a Bloom filter of the terms of name, which is not 0.
func (m *NameMatcher) ComputeSignature(name []byte) (signature uint64) {
	m.tokenizer.TokenizeBytes(name, "", func(batch *analysis.Batch) bool {
		for _, token := range batch.Tokens {
			signature |= computeTermMask(batch.GetTerm(token), false)
		}
		return true
	})
	return max(signature, 1)
}

// ListMasks returns, for each clause, bits that the signature of every name with the clause has.
func (m *NameMatcher) ListMasks() []uint64 {
	masks := make([]uint64, len(m.clauses))
	for clauseIndex, c := range m.clauses {
		for termIndex, term := range c.terms {
			masks[clauseIndex] |= computeTermMask([]byte(term), c.isPrefix && termIndex == len(c.terms)-1)
		}
	}
	return masks
}

// FindClauses returns the clauses that occur in name.
func (m *NameMatcher) FindClauses(name []byte) (found ClauseSet) {
	if !m.mayContainClause(name) {
		return 0
	}
	m.tokenizer.TokenizeBytes(name, "", func(batch *analysis.Batch) bool {
		for clauseIndex, c := range m.clauses {
			for tokenIndex := range batch.Tokens {
				if c.isAtToken(batch, tokenIndex) {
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

// NamedMatches evaluates a query for the objects that have one of its clauses in their names. A clause
// holds for such an object if it occurs in the name or in the body.
type NamedMatches struct {
	// Matches holds the documents with any clause. Their scores are those that Evaluate would give.
	*Matches
	query   *Query
	clauses []*clause
	// clausesByDocument holds the clauses that occur in each body.
	clausesByDocument map[uint32]ClauseSet
}

// EvaluateNamed finds the clauses in the bodies of documents.
func (q *Query) EvaluateNamed(ctx context.Context, segments []*segment.Segment, documents *roaring.Bitmap) (*NamedMatches, error) {
	named := &NamedMatches{query: q, clauses: q.listClauses(), clausesByDocument: map[uint32]ClauseSet{}}
	// The negated clauses come last in the union, where VisitScores gives them no weight.
	union := &Query{root: &node{operator: operatorOr}}
	for index, c := range named.clauses {
		recorded := &clause{terms: c.terms, isPrefix: c.isPrefix, scoringIndex: index}
		union.root.children, union.scoringClauses = append(union.root.children, &node{clause: recorded}), append(union.scoringClauses, recorded)
	}
	var err error
	if named.Matches, err = union.Evaluate(ctx, segments, Scope{Documents: documents}); err != nil {
		return nil, err
	}
	for _, part := range named.parts {
		for clauseIndex, encoded := range part.encodedHits {
			decoder := hitDecoder{encoded: encoded}
			decoder.decodeHit()
			for index, ordinal := range part.ordinals {
				if ordinal == decoder.ordinal {
					named.clausesByDocument[part.ids[index]] |= 1 << clauseIndex
					decoder.decodeHit()
				}
			}
		}
	}
	return named, nil
}

// MatchObject reports whether an object matches. document is 0 if its body is not text. An object without
// indexed text needs a clause in its name that is not negated.
func (m *NamedMatches) MatchObject(document uint32, nameClauses ClauseSet) bool {
	if (document == 0 || m.skipped.Contains(document)) && bits.TrailingZeros64(uint64(nameClauses)) >= len(m.query.scoringClauses) {
		return false
	}
	found := nameClauses | m.clausesByDocument[document]
	return m.query.root.matchClauses(func(c *clause) bool { return found>>slices.Index(m.clauses, c)&1 != 0 })
}

// ScoreName returns what nameClauses add to a score: each as much as one occurrence in a body of mean length.
func ScoreName(total Statistics, nameClauses ClauseSet) (score float64) {
	for index := range total.ObjectFrequencies {
		if nameClauses>>index&1 != 0 {
			score += total.computeInverseFrequency(index)
		}
	}
	return score
}
