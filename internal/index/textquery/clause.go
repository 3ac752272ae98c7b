package textquery

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/segment"
)

// termWork is the cost of starting to read a term, in units of evaluator.uncheckedWork.
const termWork = 32

// evaluateClause returns the documents that contain c, and records the hits and the object
// frequency of a scoring clause.
func (e *evaluator) evaluateClause(c *clause) ordinalSet {
	result := e.newSet()
	if e.err != nil {
		return result
	}
	exactTerms := c.terms
	if c.isPrefix {
		exactTerms = c.terms[:len(c.terms)-1]
	}
	infos := make([]segment.TermInfo, 0, 4)
	for _, term := range exactTerms {
		if infos = append(infos, e.findTerm(term)); infos[len(infos)-1].DocumentCount == 0 {
			return result
		}
	}
	if len(c.terms) > 1 {
		// A lookup would move e.terms within the expansion of a prefix.
		e.markerInfo = e.findTerm(analysis.JoinMarker)
	}
	// An object frequency needs the whole scope, unless it is the dictionary's document count.
	isScoring, isCountKnown := c.scoringIndex >= 0, e.isUniform && len(c.terms) == 1 && !c.isPrefix
	filter := e.candidates
	if isScoring && !isCountKnown {
		filter = e.inScope
	}
	if c.isPrefix {
		e.clauseHits = e.appendPrefixHits(e.clauseHits[:0], infos, []byte(c.terms[len(exactTerms)]), filter)
	} else {
		e.clauseHits = e.appendHits(e.clauseHits[:0], infos, filter)
	}
	for _, h := range e.clauseHits {
		result.add(h.ordinal)
	}
	if !isScoring {
		return result
	}
	if isCountKnown {
		e.matches.Statistics.ObjectFrequencies[c.scoringIndex] += uint64(infos[0].DocumentCount)
	} else {
		e.matches.Statistics.ObjectFrequencies[c.scoringIndex] += e.countObjects(e.clauseHits)
	}
	e.encodedHits[c.scoringIndex] = encodeHits(e.encodedHits[c.scoringIndex], e.clauseHits, e.candidates)
	return result
}

func (e *evaluator) countObjects(hits []hit) uint64 {
	count := uint64(len(hits))
	if e.repeated != nil {
		for _, h := range hits {
			if e.repeated.contains(h.ordinal) {
				count += uint64(e.scope.ExtraCounts[e.segment.GetIDs()[h.ordinal]])
			}
		}
	}
	return count
}

func (e *evaluator) findTerm(term string) segment.TermInfo {
	info, isCached := e.foundTerms[term]
	if !isCached {
		info = e.terms.Find([]byte(term))
		e.foundTerms[term] = info
		e.recordError(e.terms.Err())
	}
	return info
}

// startPostings returns one iterator for each term.
func (e *evaluator) startPostings(infos []segment.TermInfo) []*segment.PostingIterator {
	for len(e.postings) < len(infos) {
		postings := new(segment.PostingIterator)
		postings.Reset(e.segment)
		e.postings = append(e.postings, postings)
	}
	for index, info := range infos {
		e.postings[index].Start(info)
	}
	return e.postings[:len(infos)]
}

// chargeIterators accounts for what iterators have read, records their errors, and reports whether
// the evaluation may continue.
func (e *evaluator) chargeIterators(iterators []*segment.PostingIterator, work int64) bool {
	for _, postings := range iterators {
		work += postings.DecodedCount
		postings.DecodedCount = 0
		if err := postings.Err(); err != nil {
			e.recordError(err)
		}
	}
	return e.chargeWork(work)
}

// appendHits appends the documents of filter that have the terms at consecutive positions.
func (e *evaluator) appendHits(hits []hit, infos []segment.TermInfo, filter ordinalSet) []hit {
	if len(infos) > 1 {
		e.chargeWork(int64(len(filter)) / 4)
		return e.appendPhraseHits(hits, infos, filter.findNext)
	}
	iterators := e.startPostings(infos)
	hits = appendTermHits(hits, iterators[0], filter)
	e.chargeIterators(iterators, termWork)
	return hits
}

// appendTermHits decodes only the blocks of postings that overlap filter.
func appendTermHits(hits []hit, postings *segment.PostingIterator, filter ordinalSet) []hit {
	for target := uint32(0); ; {
		// Searching a sparse filter costs more than decoding one block.
		if postings.GetRemainingBlockCount() > 1 {
			var isFound bool
			if target, isFound = filter.findNext(target); !isFound {
				return hits
			}
		}
		if !postings.Seek(target) {
			return hits
		}
		ordinals, frequencies := postings.TakeBlock()
		count := len(hits)
		hits = slices.Grow(hits, len(ordinals))[:count+len(ordinals)]
		for index, ordinal := range ordinals {
			hits[count] = hit{ordinal, frequencies[index]}
			count += int(filter[ordinal/64] >> (ordinal % 64) & 1)
		}
		hits = hits[:count]
		target = ordinals[len(ordinals)-1] + 1
	}
}

// appendPhraseHits intersects a filter and the document lists, rarest first, and reads positions only
// for the documents in all of them. findNext is the filter's ordinalSet.findNext.
func (e *evaluator) appendPhraseHits(hits []hit, infos []segment.TermInfo, findNext func(start uint32) (uint32, bool)) []hit {
	allIterators := e.startPostings(append(append(make([]segment.TermInfo, 0, 8), infos...), e.markerInfo))
	defer e.chargeIterators(allIterators, termWork*int64(len(infos)))
	iterators, markers, hasMarkers := allIterators[:len(infos)], allIterators[len(infos)], e.markerInfo.DocumentCount > 0
	order := make([]int, 0, MaxClauseTerms)
	for index := range infos {
		order = append(order, index)
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(infos[a].DocumentCount, infos[b].DocumentCount) })
nextTarget:
	for target, isFound := findNext(0); isFound; target, isFound = findNext(target) {
		for _, index := range order {
			if !iterators[index].Seek(target) {
				return hits
			}
			if ordinal := iterators[index].GetOrdinal(); ordinal > target {
				target = ordinal
				continue nextTarget
			}
		}
		var frequency uint32
		if hasMarkers = hasMarkers && markers.Seek(target); hasMarkers && markers.GetOrdinal() == target {
			frequency = e.countJoinedPhrases(iterators, markers)
		} else {
			frequency = e.countPhrases(iterators, order)
		}
		if frequency > 0 {
			hits = append(hits, hit{target, frequency})
		}
		if !e.chargeIterators(allIterators, 2*int64(len(iterators))) {
			break
		}
		target++
	}
	return hits
}

// countPhrases counts the occurrences, overlapping ones included, in the iterators' document.
func (e *evaluator) countPhrases(iterators []*segment.PostingIterator, order []int) (frequency uint32) {
	const stepsPerCharge = 1024
	for _, postings := range iterators {
		postings.StartPositions()
	}
	start := uint64(1)
nextStart:
	for step := 1; step%stepsPerCharge != 0 || e.chargeIterators(iterators, 0); step++ {
		for _, index := range order {
			position := iterators[index].SeekPosition(start + uint64(index))
			if position == 0 {
				return frequency
			}
			if position > start+uint64(index) {
				start = position - uint64(index)
				continue nextStart
			}
		}
		frequency = addSaturating(frequency, 1)
		start++
	}
	return frequency
}

// appendPrefixHits sums the hits of the phrases that consist of head and a term with the prefix.
func (e *evaluator) appendPrefixHits(hits []hit, head []segment.TermInfo, prefix []byte, filter ordinalSet) []hit {
	if len(head) > 0 {
		e.termHits = e.appendHits(e.termHits[:0], head, filter)
		filter = e.newSet()
		for _, h := range e.termHits {
			filter.add(h.ordinal)
		}
	}
	if _, isFound := filter.findNext(0); !isFound {
		return hits
	}
	// frequencies is all zero between calls.
	if len(e.frequencies) < 64*len(filter) {
		e.frequencies = make([]uint32, 64*len(filter))
	}
	found, infos := e.newSet(), append(slices.Clip(head), segment.TermInfo{})
	prefixFilter := segment.PrefixFilter{Prefix: prefix, Ordinals: filter}
	for hasTerm := e.terms.Seek(prefix); hasTerm && bytes.HasPrefix(e.terms.Term, prefix) && e.err == nil; hasTerm = e.terms.Next() {
		if isSkipped, readBytes := e.terms.SkipDisjointBlocks(&prefixFilter); !e.chargeWork(readBytes) || isSkipped {
			e.chargeWork(termWork)
			continue
		}
		infos[len(head)] = e.terms.Info
		e.termHits = e.appendExpansionHits(e.termHits[:0], infos, filter)
		for _, h := range e.termHits {
			found.add(h.ordinal)
			e.frequencies[h.ordinal] = addSaturating(e.frequencies[h.ordinal], h.frequency)
		}
	}
	e.recordError(e.terms.Err())
	for index, word := range found {
		for ; word != 0; word &= word - 1 {
			ordinal := index*64 + bits.TrailingZeros64(word)
			hits = append(hits, hit{uint32(ordinal), e.frequencies[ordinal]})
			e.frequencies[ordinal] = 0
		}
	}
	return hits
}

// appendExpansionHits is appendHits for infos whose last term is one expansion of a prefix. It starts
// from that term's documents in filter, so a term outside the scope costs no phrase intersection.
func (e *evaluator) appendExpansionHits(hits []hit, infos []segment.TermInfo, filter ordinalSet) []hit {
	if len(infos) == 1 {
		return e.appendHits(hits, infos, filter)
	}
	if e.expansionHits = e.appendHits(e.expansionHits[:0], infos[len(infos)-1:], filter); len(e.expansionHits) == 0 {
		return hits
	}
	remaining := e.expansionHits
	return e.appendPhraseHits(hits, infos, func(start uint32) (uint32, bool) {
		for ; len(remaining) > 0; remaining = remaining[1:] {
			if remaining[0].ordinal >= start {
				return remaining[0].ordinal, true
			}
		}
		return 0, false
	})
}

func addSaturating(a, b uint32) uint32 { return uint32(min(uint64(a)+uint64(b), math.MaxUint32)) }
