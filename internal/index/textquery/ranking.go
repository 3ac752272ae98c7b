package textquery

import (
	"math"

	"github.com/RoaringBitmap/roaring/v2"
)

// The BM25 parameters k1 and b.
const (
	frequencySaturation = 1.2
	lengthNormalization = 0.75
)

// Statistics describes the text objects in a scope. A document counts once for each of its keys.
type Statistics struct {
	ObjectCount, TokenCount uint64
	// ObjectFrequencies holds, for each scoring clause, the number of objects that contain it.
	ObjectFrequencies []uint64
}

// Add adds the statistics of the same query in another partition.
func (s *Statistics) Add(other Statistics) {
	s.ObjectCount += other.ObjectCount
	s.TokenCount += other.TokenCount
	sums := make([]uint64, max(len(s.ObjectFrequencies), len(other.ObjectFrequencies)))
	copy(sums, s.ObjectFrequencies)
	for index, frequency := range other.ObjectFrequencies {
		sums[index] += frequency
	}
	s.ObjectFrequencies = sums
}

// Matches is the result of Evaluate. It does not refer to the segments.
type Matches struct {
	Documents  *roaring.Bitmap
	Statistics Statistics

	parts []segmentMatches
}

// segmentMatches holds the matches in one segment.
type segmentMatches struct {
	ids, tokenCounts []uint32
	// hits holds, for each scoring clause, its frequencies by index in ids.
	hits [][]hit
}

// hit is the frequency of a clause in a document.
type hit struct{ index, frequency uint32 }

// VisitScores calls visit once for each match, in no particular order. total is the sum of the
// Statistics of all partitions in scope. It is safe for concurrent use.
func (m *Matches) VisitScores(total Statistics, visit func(document uint32, score float64)) {
	objectCount := float64(total.ObjectCount)
	lengthWeight := frequencySaturation * lengthNormalization * objectCount / float64(max(1, total.TokenCount))
	weights := make([]float64, len(m.Statistics.ObjectFrequencies))
	for index, frequency := range total.ObjectFrequencies[:min(len(weights), len(total.ObjectFrequencies))] {
		weights[index] = (frequencySaturation + 1) * math.Log(1+(objectCount-float64(frequency)+0.5)/(float64(frequency)+0.5))
	}
	unread := make([][]hit, len(weights))
	var scores [512]float64
	for _, part := range m.parts {
		copy(unread, part.hits)
		for start := 0; start < len(part.ids); start += len(scores) {
			end := min(start+len(scores), len(part.ids))
			for clauseIndex, hits := range unread {
				for ; len(hits) > 0 && int(hits[0].index) < end; hits = hits[1:] {
					frequency := float64(hits[0].frequency)
					// The conversion forbids a fused multiply-add, whose rounding differs by architecture.
					lengthTerm := float64(lengthWeight * float64(part.tokenCounts[hits[0].index]))
					scores[int(hits[0].index)-start] += weights[clauseIndex] * frequency / (frequency + frequencySaturation*(1-lengthNormalization) + lengthTerm)
				}
				unread[clauseIndex] = hits
			}
			for index, id := range part.ids[start:end] {
				visit(id, scores[index])
			}
			clear(scores[:end-start])
		}
	}
}
