package textquery

import (
	"cmp"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/index/segment"
)

// maxCoveredCount exceeds the fragments of a joined term, which lie in one batch of the tokenizer.
const maxCoveredCount = 1 << 14

// markerCursor follows the markers of a document, in order to tell which ordinary terms the term at a position covers.
type markerCursor struct {
	markers *segment.PostingIterator
	// next is the position of the first marker that it has not passed, or 0.
	next uint64
	// joinedPosition is that of the latest joined term, which covers joinedCount ordinary terms.
	joinedPosition, joinedCount uint64
	// addedCount counts the markers and joined terms through joinedPosition.
	addedCount uint64
}

// locateTerm returns the number of ordinary terms before the term at position, and through it. Positions must ascend.
func (c *markerCursor) locateTerm(position uint64) (start, end uint64) {
	for ; c.next != 0 && c.next < position; c.next = c.markers.SeekPosition(c.next + 1) {
		switch {
		case c.joinedPosition != 0 && c.next == c.joinedPosition:
			c.joinedCount, c.addedCount = c.joinedCount+1, c.addedCount+1
		case c.joinedPosition != 0 && c.next == c.joinedPosition+1:
			c.joinedCount, c.addedCount = c.joinedCount+1, c.addedCount+2
		default:
			c.joinedCount, c.addedCount = 2, c.addedCount+2
		}
		c.joinedPosition = c.next + 1
	}
	if end = position - c.addedCount; position == c.joinedPosition {
		return end - c.joinedCount, end
	}
	return end - 1, end
}

// partialMatch has bit i of prefixes set if the first i+1 terms of a phrase end after end ordinary terms.
type partialMatch struct{ end, prefixes uint64 }

// countJoinedPhrases is countPhrases for a document with joined terms. markers is at that document.
func (e *evaluator) countJoinedPhrases(iterators []*segment.PostingIterator, markers *segment.PostingIterator) (frequency uint32) {
	const stepsPerCharge = 1024
	var positions [MaxClauseTerms]uint64
	for index, postings := range iterators {
		postings.StartPositions()
		positions[index] = postings.SeekPosition(1)
	}
	markers.StartPositions()
	cursor, matches, lastIndex := markerCursor{markers: markers, next: markers.SeekPosition(1)}, e.partialMatches[:0], len(iterators)-1
	defer func() { e.partialMatches = matches }()
	for step := 1; positions[lastIndex] != 0 && (step%stepsPerCharge != 0 || e.chargeIterators(iterators, stepsPerCharge)); step++ {
		position, equalTerms := uint64(math.MaxUint64), uint64(0)
		for _, candidate := range positions[:len(iterators)] {
			if candidate != 0 {
				position = min(position, candidate)
			}
		}
		for index, postings := range iterators {
			if positions[index] == position {
				equalTerms, positions[index] = equalTerms|1<<index, postings.SeekPosition(position+1)
			}
		}
		start, end := cursor.locateTerm(position)
		prefixes := equalTerms & 1
		if index, isFound := slices.BinarySearchFunc(matches, start, func(match partialMatch, end uint64) int { return cmp.Compare(match.end, end) }); isFound {
			prefixes |= matches[index].prefixes << 1 & equalTerms
		}
		frequency = addSaturating(frequency, uint32(prefixes>>lastIndex&1))
		if last := len(matches) - 1; last >= 0 && matches[last].end == end {
			matches[last].prefixes |= prefixes
		} else if prefixes != 0 {
			if len(matches) > 2*maxCoveredCount {
				matches = slices.Delete(matches, 0, maxCoveredCount)
			}
			matches = append(matches, partialMatch{end, prefixes})
		}
	}
	return frequency
}
