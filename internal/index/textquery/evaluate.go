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
	"github.com/palisade-docs/quire/internal/index/documentset"
	"github.com/palisade-docs/quire/internal/index/segment"
)

// Scope is the set of text objects that a query searches.
type Scope struct {
	// Documents holds the documents that are bound to a key in scope.
	Documents *documentset.Set
	// ExtraCounts holds, for a document with several keys in scope, their number minus one.
	ExtraCounts map[uint32]uint32
	// NamedDocuments is empty, or lists for each bit of a ClauseSet the members of Documents that are bound to a key
	// with that clause in its name.
	NamedDocuments [][]uint32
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
	// named holds the documents of Matches.named that may match.
	named ordinalSet
	// namedByClause caches the sets of Scope.NamedDocuments.
	namedByClause map[*clause]*documentset.Subset
	// candidates is a superset of the matches and of named. Sets returned by evaluateNode are exact within it.
	candidates ordinalSet
	// encodedHits holds the result of encodeHits for each scoring clause.
	encodedHits [][]byte

	// foundTerms caches the dictionary lookups in the segment.
	foundTerms map[string]segment.TermInfo
	// markerInfo is that of analysis.JoinMarker in the segment, while a phrase is evaluated.
	markerInfo segment.TermInfo

	terms          segment.TermIterator
	postings       []*segment.PostingIterator
	setBuffer      []uint64
	frequencies    []uint32
	clauseHits     []hit
	termHits       []hit
	expansionHits  []hit
	partialMatches []partialMatch
}

var evaluatorPool = sync.Pool{New: func() any {
	return &evaluator{foundTerms: map[string]segment.TermInfo{}, namedByClause: map[*clause]*documentset.Subset{}}
}}

// Evaluate returns the documents in scope that match. Each document in scope must be in exactly one
// segment, or the result is errcode.IndexUnavailable. A query that reads a damaged file fails with
// segment.ErrCorrupt. Only ctx bounds the work.
func (q *Query) Evaluate(ctx context.Context, segments []*segment.Segment, scope Scope) (*Matches, error) {
	if scope.Documents == nil {
		scope.Documents = documentset.NewSet(0)
	}
	clauseCount := len(q.scoringClauses)
	matches := &Matches{query: q, skipped: roaring.New(), Statistics: Statistics{ObjectFrequencies: make([]uint64, clauseCount)}}
	matches.IncludesUnindexed = q.MatchesWithoutClauses()
	if slices.ContainsFunc(scope.NamedDocuments, func(documents []uint32) bool { return len(documents) > 0 }) && q.NeedsNamedDocuments() {
		matches.named = scope.Documents.BuildSubset(scope.NamedDocuments...)
		matches.bodyClauses = make([]ClauseSet, matches.named.GetCount())
	}
	e := evaluatorPool.Get().(*evaluator)
	defer e.release()
	e.ctx, e.scope, e.matches, e.uncheckedWork, e.err = ctx, scope, matches, 0, ctx.Err()
	e.encodedHits = slices.Grow(e.encodedHits[:0], clauseCount)[:clauseCount]
	var repeatedIDs []uint32
	for id, count := range scope.ExtraCounts {
		if count > 0 && scope.Documents.Contains(id) {
			repeatedIDs = append(repeatedIDs, id)
		}
	}
	repeated, coveredCount := documentset.BuildSet(repeatedIDs...), uint64(0)
	for _, s := range segments {
		e.startSegment(s)
		e.inScope = e.newSet()
		if count := s.SelectOrdinals(scope.Documents, e.inScope); count > 0 && e.err == nil {
			coveredCount += uint64(count)
			e.countScope(count, repeated)
			e.removeSkippedDocuments()
			e.collectMatches(e.evaluateRoot(q.root))
		}
	}
	if e.err != nil {
		return nil, e.err
	}
	if expectedCount := scope.Documents.GetCount(); coveredCount != expectedCount {
		return nil, errcode.New(errcode.IndexUnavailable, "the text segments hold %d documents of the scope, expected %d", coveredCount, expectedCount)
	}
	return matches, nil
}

// NeedsNamedDocuments reports whether Evaluate reads Scope.NamedDocuments. A name with the only clause decides without
// the body, which has a score only if it matches too.
func (q *Query) NeedsNamedDocuments() bool { return len(q.scoringClauses)+len(q.negatedClauses) > 1 }

func (e *evaluator) release() {
	e.startSegment(nil)
	clear(e.namedByClause)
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
	wordCount := (e.segment.GetDocumentCount() + 63) / 64
	if cap(e.setBuffer)-len(e.setBuffer) < wordCount {
		e.setBuffer = make([]uint64, 0, max(2*cap(e.setBuffer), 4*wordCount))
	}
	start := len(e.setBuffer)
	e.setBuffer = e.setBuffer[:start+wordCount]
	clear(e.setBuffer[start:])
	e.chargeWork(int64(wordCount))
	return e.setBuffer[start:]
}

// countScope sets repeated and isUniform, and adds the segment's objects to the statistics. It visits
// the documents in scope or those outside it, whichever are fewer.
func (e *evaluator) countScope(scopeCount int, repeated *documentset.Set) {
	s, statistics := e.segment, &e.matches.Statistics
	ids, tokenCounts := s.GetIDs(), s.GetTokenCounts()
	statistics.ObjectCount += uint64(scopeCount)
	if 2*scopeCount <= len(ids) {
		statistics.TokenCount += e.inScope.sumValues(tokenCounts)
	} else {
		outside := e.newSet()
		outside.fill(len(ids))
		outside.subtractSet(e.inScope)
		statistics.TokenCount += s.GetTotalTokenCount() - outside.sumValues(tokenCounts)
	}
	if repeated.GetCount() > 0 {
		if ordinals := e.newSet(); s.SelectOrdinals(repeated, ordinals) > 0 {
			e.repeated = ordinals
		}
	}
	for ordinal := range e.repeated.iterateOrdinals() {
		extraCount := uint64(e.scope.ExtraCounts[ids[ordinal]])
		statistics.ObjectCount += extraCount
		statistics.TokenCount += extraCount * uint64(tokenCounts[ordinal])
	}
	e.isUniform = scopeCount == len(ids) && e.repeated == nil
}

// removeSkippedDocuments moves the segment's skipped documents from the scope to SkippedCounts. A partial
// document is in both.
func (e *evaluator) removeSkippedDocuments() {
	s, statistics := e.segment, &e.matches.Statistics
	documentsByReason, err := s.GetSkippedDocuments()
	e.recordError(err)
	for reason, documents := range documentsByReason {
		skipped := e.intersectWithScope(documents)
		var objectCount uint64
		for id := range roaring.Values(skipped) {
			objectCount += 1 + uint64(e.scope.ExtraCounts[id])
		}
		if statistics.AddSkipped(reason, objectCount); reason == segment.PartialReason {
			continue
		}
		e.matches.skipped.Or(skipped)
		s.VisitOrdinals(skipped, e.inScope.remove)
		statistics.ObjectCount -= objectCount
		statistics.TokenCount -= objectCount // A skipped document has one token.
	}
}

// intersectWithScope takes documents of the segment. It visits them or the scope, whichever are fewer.
func (e *evaluator) intersectWithScope(documents *roaring.Bitmap) *roaring.Bitmap {
	scope, common := e.scope.Documents, roaring.New()
	if documents.GetCardinality() <= scope.GetCount() {
		for id := range roaring.Values(documents) {
			if scope.Contains(id) {
				common.Add(id)
			}
		}
		return common
	}
	for number, members := range scope.IterateGroups() {
		for offset := range (ordinalSet{members}).iterateOrdinals() {
			if id := number*documentset.GroupSize + offset; documents.Contains(id) {
				common.Add(id)
			}
		}
	}
	return common
}

// evaluateRoot sets named, and returns the documents whose bodies match. Only the operands of a top-level AND
// narrow the candidates of later ones: a clause under an OR adds to a score even if its own branch fails.
func (e *evaluator) evaluateRoot(root *node) ordinalSet {
	matched := e.newSet()
	e.named, e.candidates = e.newSet(), e.newSet()
	copy(matched, e.inScope)
	copy(e.candidates, e.inScope)
	if e.matches.named != nil {
		e.segment.SelectOrdinals(&e.matches.named.Set, e.named)
		e.named.intersectWith(e.inScope)
	}
	if root.operator != operatorAnd {
		matched.intersectWith(e.evaluateNode(root))
		return matched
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
		found := e.evaluateNode(operand.node)
		if matched.intersectWith(found); e.matches.named != nil && operand.node.clause != nil {
			e.restrictNamed(operand.node.clause, found)
		}
		copy(e.candidates, matched)
		e.candidates.uniteWith(e.named)
	}
	return matched
}

// restrictNamed removes the documents that have the required clause c neither in a name nor, according to found, in the body.
func (e *evaluator) restrictNamed(c *clause, found ordinalSet) {
	if e.namedByClause[c] == nil {
		clauseIndex := bits.TrailingZeros64(uint64(e.matches.query.getClauseBit(c)))
		e.namedByClause[c] = e.scope.Documents.BuildSubset(e.scope.NamedDocuments[clauseIndex])
	}
	allowed := e.newSet()
	copy(allowed, found)
	e.segment.SelectOrdinals(&e.namedByClause[c].Set, allowed)
	e.named.intersectWith(allowed)
}

// recordBodyClause adds c to the bodyClauses of the named documents in found.
func (e *evaluator) recordBodyClause(c *clause, found ordinalSet) {
	m, ids, named := e.matches, e.segment.GetIDs(), e.newSet()
	copy(named, e.named)
	named.intersectWith(found)
	bit := m.query.getClauseBit(c)
	for ordinal := range named.iterateOrdinals() {
		index, _ := m.named.FindIndex(ids[ordinal])
		m.bodyClauses[index] |= bit
	}
}

func (e *evaluator) evaluateNode(n *node) ordinalSet {
	if n.operator == operatorClause {
		found := e.evaluateClause(n.clause)
		if e.matches.named != nil {
			e.recordBodyClause(n.clause, found)
		}
		return found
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

// collectMatches appends matched, the other named documents, and their hits to the result.
func (e *evaluator) collectMatches(matched ordinalSet) {
	e.named.subtractSet(matched)
	var encodedHits [][]byte
	for index, documents := range []ordinalSet{matched, e.named} {
		ordinals := documents.listOrdinals()
		if len(ordinals) == 0 {
			continue
		}
		for _, encoded := range e.encodedHits[len(encodedHits):] {
			encodedHits = append(encodedHits, slices.Clone(encoded))
		}
		ids, segmentIDs := make([]uint32, len(ordinals)), e.segment.GetIDs()
		for offset, ordinal := range ordinals {
			ids[offset] = segmentIDs[ordinal]
		}
		part := segmentMatches{isMatch: index == 0, ordinals: ordinals, ids: ids, tokenCounts: e.segment.GetTokenCounts(), encodedHits: encodedHits}
		if e.matches.parts = append(e.matches.parts, part); part.isMatch {
			e.matches.Count += uint64(len(ids))
		}
	}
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
