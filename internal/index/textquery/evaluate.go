package textquery

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/index/segment"
)

// Scope is the set of text objects that a query searches.
type Scope struct {
	// Documents holds the documents that are bound to a key in scope.
	Documents *roaring.Bitmap
	// ExtraCounts holds, for a document with several keys in scope, their number minus one.
	ExtraCounts map[uint32]uint32
}

// evaluator evaluates one query, a segment at a time. Its buffers are reused between queries.
type evaluator struct {
	ctx     context.Context
	scope   Scope
	matches *Matches
	// uncheckedWork counts the list entries and position bytes read since ctx was last checked.
	uncheckedWork int64
	err           error

	segment *segment.Segment
	// inScope holds the segment's documents in scope. repeated holds those with ExtraCounts, or is nil.
	inScope, repeated ordinalSet
	// isUniform is set if every document of the segment is exactly one object in scope.
	isUniform bool
	// candidates is a superset of the matches. Sets returned by evaluateNode are exact within it.
	candidates ordinalSet
	// encodedHits holds the result of encodeHits for each scoring clause.
	encodedHits [][]byte

	// foundTerms caches the dictionary lookups in the segment.
	foundTerms map[string]segment.TermInfo

	terms         segment.TermIterator
	postings      []*segment.PostingIterator
	setBuffer     []uint64
	frequencies   []uint32
	clauseHits    []hit
	termHits      []hit
	expansionHits []hit
}

var evaluatorPool = sync.Pool{New: func() any { return &evaluator{foundTerms: map[string]segment.TermInfo{}} }}

// Evaluate returns the documents in scope that match. Each document in scope must be in exactly one
// segment, or the result is errcode.IndexUnavailable. A query that reads a damaged file fails with
// segment.ErrCorrupt. Only ctx bounds the work.
func (q *Query) Evaluate(ctx context.Context, segments []*segment.Segment, scope Scope) (*Matches, error) {
	if scope.Documents == nil {
		scope.Documents = roaring.New()
	}
	clauseCount := len(q.scoringClauses)
	matches := &Matches{Documents: roaring.New(), skipped: roaring.New(), Statistics: Statistics{ObjectFrequencies: make([]uint64, clauseCount)}}
	e := evaluatorPool.Get().(*evaluator)
	defer e.release()
	e.ctx, e.scope, e.matches, e.uncheckedWork, e.err = ctx, scope, matches, 0, ctx.Err()
	e.encodedHits = slices.Grow(e.encodedHits[:0], clauseCount)[:clauseCount]
	repeatedIDs := roaring.New()
	for id, count := range scope.ExtraCounts {
		if count > 0 && scope.Documents.Contains(id) {
			repeatedIDs.Add(id)
		}
	}
	var coveredCount uint64
	for _, s := range segments {
		if count := s.GetDocuments().AndCardinality(scope.Documents); count > 0 && e.err == nil {
			coveredCount += count
			e.startSegment(s)
			e.selectScope(int(count), repeatedIDs)
			e.removeSkippedDocuments()
			e.evaluateRoot(q.root)
			e.collectMatches()
		}
	}
	if e.err != nil {
		return nil, e.err
	}
	if expectedCount := scope.Documents.GetCardinality(); coveredCount != expectedCount {
		return nil, errcode.New(errcode.IndexUnavailable, "the text segments hold %d documents of the scope, expected %d", coveredCount, expectedCount)
	}
	return matches, nil
}

func (e *evaluator) release() {
	e.startSegment(nil)
	e.ctx, e.scope, e.matches = nil, Scope{}, nil
	evaluatorPool.Put(e)
}

func (e *evaluator) startSegment(s *segment.Segment) {
	e.segment, e.setBuffer, e.repeated = s, e.setBuffer[:0], nil
	e.terms.Reset(s)
	clear(e.foundTerms)
	for _, postings := range e.postings {
		postings.Reset(s)
	}
	for index := range e.encodedHits {
		e.encodedHits[index] = e.encodedHits[index][:0]
	}
}

// newSet returns an empty set that is valid until the next segment.
func (e *evaluator) newSet() ordinalSet {
	wordCount := (len(e.segment.GetIDs()) + 63) / 64
	if cap(e.setBuffer)-len(e.setBuffer) < wordCount {
		e.setBuffer = make([]uint64, 0, max(2*cap(e.setBuffer), 4*wordCount))
	}
	start := len(e.setBuffer)
	e.setBuffer = e.setBuffer[:start+wordCount]
	clear(e.setBuffer[start:])
	e.chargeWork(int64(wordCount))
	return e.setBuffer[start:]
}

// selectScope sets inScope and repeated, and adds the segment's objects to the statistics. It visits
// the documents in scope or those outside it, whichever are fewer.
func (e *evaluator) selectScope(scopeCount int, repeatedIDs *roaring.Bitmap) {
	s, statistics := e.segment, &e.matches.Statistics
	ids, tokenCounts, inScope := s.GetIDs(), s.GetTokenCounts(), e.newSet()
	statistics.ObjectCount += uint64(scopeCount)
	if 2*scopeCount <= len(ids) {
		s.VisitOrdinals(roaring.And(s.GetDocuments(), e.scope.Documents), func(ordinal uint32) {
			inScope.add(ordinal)
			statistics.TokenCount += uint64(tokenCounts[ordinal])
		})
	} else {
		inScope.fill(len(ids))
		statistics.TokenCount += s.GetTotalTokenCount()
		if scopeCount < len(ids) {
			s.VisitOrdinals(roaring.AndNot(s.GetDocuments(), e.scope.Documents), func(ordinal uint32) {
				inScope.remove(ordinal)
				statistics.TokenCount -= uint64(tokenCounts[ordinal])
			})
		}
	}
	if s.GetDocuments().Intersects(repeatedIDs) {
		e.repeated = e.newSet()
		s.VisitOrdinals(roaring.And(s.GetDocuments(), repeatedIDs), func(ordinal uint32) {
			e.repeated.add(ordinal)
			extraCount := uint64(e.scope.ExtraCounts[ids[ordinal]])
			statistics.ObjectCount += extraCount
			statistics.TokenCount += extraCount * uint64(tokenCounts[ordinal])
		})
	}
	e.inScope, e.isUniform = inScope, scopeCount == len(ids) && e.repeated == nil
	e.candidates = e.newSet()
	copy(e.candidates, inScope)
}

// removeSkippedDocuments moves the segment's skipped documents from the scope to SkippedCounts. A partial
// document is in both.
func (e *evaluator) removeSkippedDocuments() {
	s, statistics := e.segment, &e.matches.Statistics
	documentsByReason, err := s.GetSkippedDocuments()
	e.recordError(err)
	for reason, documents := range documentsByReason {
		skipped := roaring.And(documents, e.scope.Documents)
		var objectCount uint64
		for id := range roaring.Values(skipped) {
			objectCount += 1 + uint64(e.scope.ExtraCounts[id])
		}
		if statistics.AddSkipped(reason, objectCount); reason == segment.PartialReason {
			continue
		}
		e.matches.skipped.Or(skipped)
		s.VisitOrdinals(skipped, func(ordinal uint32) {
			e.inScope.remove(ordinal)
			e.candidates.remove(ordinal)
		})
		statistics.ObjectCount -= objectCount
		statistics.TokenCount -= objectCount // A skipped document has one token.
	}
}

// evaluateRoot reduces candidates to the matches. Only the operands of a top-level AND narrow the
// candidates of later ones: a clause under an OR adds to a score even if its own branch fails.
func (e *evaluator) evaluateRoot(root *node) {
	if root.operator != operatorAnd {
		e.candidates.intersectWith(e.evaluateNode(root))
		return
	}
	type operand struct {
		node          *node
		documentCount uint32
	}
	operands := make([]operand, 0, MaxClauses)
	for _, child := range root.children {
		documentCount := uint32(math.MaxUint32)
		if c := child.clause; c != nil && len(c.terms) == 1 && !c.isPrefix {
			documentCount = e.findTerm(c.terms[0]).DocumentCount
		}
		operands = append(operands, operand{child, documentCount})
	}
	slices.SortStableFunc(operands, func(a, b operand) int { return cmp.Compare(a.documentCount, b.documentCount) })
	for _, operand := range operands {
		e.candidates.intersectWith(e.evaluateNode(operand.node))
	}
}

func (e *evaluator) evaluateNode(n *node) ordinalSet {
	if n.operator == operatorClause {
		return e.evaluateClause(n.clause)
	}
	result := e.evaluateNode(n.children[0])
	if n.operator == operatorNot {
		result.complementWithin(e.candidates)
	}
	for _, child := range n.children[1:] {
		if n.operator == operatorAnd {
			result.intersectWith(e.evaluateNode(child))
		} else {
			result.uniteWith(e.evaluateNode(child))
		}
	}
	return result
}

// collectMatches appends the candidates and their hits to the result.
func (e *evaluator) collectMatches() {
	candidates, matchCount := e.candidates, 0
	for _, word := range candidates {
		matchCount += bits.OnesCount64(word)
	}
	if matchCount == 0 {
		return
	}
	part := segmentMatches{ordinals: make([]uint32, 0, matchCount), ids: make([]uint32, 0, matchCount), tokenCounts: make([]uint32, 0, matchCount)}
	ids, tokenCounts := e.segment.GetIDs(), e.segment.GetTokenCounts()
	for index, word := range candidates {
		for ; word != 0; word &= word - 1 {
			ordinal := index*64 + bits.TrailingZeros64(word)
			part.ordinals = append(part.ordinals, uint32(ordinal))
			part.ids, part.tokenCounts = append(part.ids, ids[ordinal]), append(part.tokenCounts, tokenCounts[ordinal])
		}
	}
	for _, encoded := range e.encodedHits {
		part.encodedHits = append(part.encodedHits, slices.Clone(encoded))
	}
	e.matches.parts = append(e.matches.parts, part)
	e.matches.Documents.AddMany(part.ids)
}

func (e *evaluator) recordError(err error) {
	if e.err == nil {
		e.err = err
	}
}

// chargeWork accounts for work and reports whether the evaluation may continue.
func (e *evaluator) chargeWork(work int64) bool {
	const checkInterval = 1 << 16
	if e.uncheckedWork += work; e.uncheckedWork >= checkInterval {
		e.uncheckedWork = 0
		e.recordError(e.ctx.Err())
	}
	return e.err == nil
}
