package textquery

import (
	"math"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/index/segment"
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
	// SkippedCounts holds, by reason, the objects whose text is not indexed. The other fields omit them,
	// except those of segment.PartialReason.
	SkippedCounts map[string]uint64
}

// AddSkipped adds objectCount to SkippedCounts.
func (s *Statistics) AddSkipped(reason string, objectCount uint64) {
	if objectCount == 0 {
		return
	}
	if s.SkippedCounts == nil {
		s.SkippedCounts = map[string]uint64{}
	}
	s.SkippedCounts[reason] += objectCount
}

// CountSkipped returns the sum of SkippedCounts.
func (s *Statistics) CountSkipped() (objectCount uint64) {
	for _, count := range s.SkippedCounts {
		objectCount += count
	}
	return objectCount
}

// CountAllObjects counts each object of ObjectCount and SkippedCounts once.
func (s *Statistics) CountAllObjects() uint64 {
	return s.ObjectCount + s.CountSkipped() - s.SkippedCounts[segment.PartialReason]
}

func (s *Statistics) computeInverseFrequency(clauseIndex int) float64 {
	frequency := float64(s.ObjectFrequencies[clauseIndex])
	return math.Log(1 + (float64(s.ObjectCount)-frequency+0.5)/(frequency+0.5))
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
	for reason, count := range other.SkippedCounts {
		s.AddSkipped(reason, count)
	}
}

// Matches is the result of Evaluate. It does not refer to the segments.
type Matches struct {
	Documents  *roaring.Bitmap
	Statistics Statistics

	parts []segmentMatches
	// skipped holds the documents in scope whose text is not indexed.
	skipped *roaring.Bitmap
}

// segmentMatches holds the matches in one segment.
type segmentMatches struct {
	// ordinals is ascending, and ids and tokenCounts are parallel to it.
	ordinals, ids, tokenCounts []uint32
	// encodedHits holds the hits of each scoring clause in a superset of the matches.
	encodedHits [][]byte
}

// VisitScores calls visit once for each match, in no particular order. total is the sum of the
// Statistics of all partitions in scope. It is safe for concurrent use.
func (m *Matches) VisitScores(total Statistics, visit func(document uint32, score float64)) {
	objectCount := float64(total.ObjectCount)
	lengthWeight := frequencySaturation * lengthNormalization * objectCount / float64(max(1, total.TokenCount))
	weights := make([]float64, len(m.Statistics.ObjectFrequencies))
	for index := range min(len(weights), len(total.ObjectFrequencies)) {
		weights[index] = (frequencySaturation + 1) * total.computeInverseFrequency(index)
	}
	decoders := make([]hitDecoder, len(weights))
	var scores [512]float64
	for _, part := range m.parts {
		for clauseIndex, encoded := range part.encodedHits {
			decoders[clauseIndex] = hitDecoder{encoded: encoded}
			decoders[clauseIndex].decodeHit()
		}
		for start := 0; start < len(part.ids); start += len(scores) {
			end := min(start+len(scores), len(part.ids))
			for clauseIndex := range decoders {
				decoder, index := &decoders[clauseIndex], start
				for ; decoder.ordinal <= part.ordinals[end-1]; decoder.decodeHit() {
					for part.ordinals[index] < decoder.ordinal {
						index++
					}
					if part.ordinals[index] != decoder.ordinal {
						continue
					}
					frequency := float64(decoder.frequency)
					// The conversion forbids a fused multiply-add, whose rounding differs by architecture.
					lengthTerm := float64(lengthWeight * float64(part.tokenCounts[index]))
					scores[index-start] += weights[clauseIndex] * frequency / (frequency + frequencySaturation*(1-lengthNormalization) + lengthTerm)
				}
			}
			for index, id := range part.ids[start:end] {
				visit(id, scores[index])
			}
			clear(scores[:end-start])
		}
	}
}
