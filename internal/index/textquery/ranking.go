package textquery

import (
	"math"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/index/documentset"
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

// Matches is the result of Evaluate. It stays valid after the segments are released.
type Matches struct {
	// Count is the number of documents whose bodies match.
	Count      uint64
	Statistics Statistics
	// IncludesUnindexed is set if an object without indexed text matches unless its name has a clause. Count omits such objects.
	IncludesUnindexed bool

	query *Query
	parts []segmentMatches
	// skipped holds the documents in scope whose text is not indexed.
	skipped *roaring.Bitmap
	// named holds Scope.NamedDocuments, and bodyClauses the clauses in the body of each that may match. It is nil if no body is needed.
	named       *documentset.Subset
	bodyClauses []ClauseSet
}

// segmentMatches holds documents of one segment: those that match, or the named ones that do not.
type segmentMatches struct {
	isMatch bool
	// ordinals is ascending, and ids is parallel to it. tokenCounts is indexed by ordinal.
	ordinals, ids, tokenCounts []uint32
	// encodedHits holds the hits of each scoring clause in a superset of the documents.
	encodedHits [][]byte
}

// VisitScores calls visit once for each body that matches, in no particular order. total is the sum of the
// Statistics of all partitions in scope. It is safe for concurrent use.
func (m *Matches) VisitScores(total Statistics, visit func(document uint32, score float64)) {
	for _, part := range m.parts {
		if part.isMatch {
			part.visitScores(total, func(ids []uint32, scores []float64) {
				for index, id := range ids {
					visit(id, scores[index])
				}
			})
		}
	}
}

// visitScores visits the documents in batches.
func (m *segmentMatches) visitScores(total Statistics, visit func(ids []uint32, scores []float64)) {
	const batchCount = 512
	objectCount := float64(total.ObjectCount)
	lengthWeight := frequencySaturation * lengthNormalization * objectCount / float64(max(1, total.TokenCount))
	decoders := make([]hitDecoder, min(len(m.encodedHits), len(total.ObjectFrequencies)))
	for clauseIndex := range decoders {
		decoders[clauseIndex].encoded = m.encodedHits[clauseIndex]
		decoders[clauseIndex].decodeHit()
	}
	scores := make([]float64, min(batchCount, len(m.ids)))
	for start := 0; start < len(m.ids); start += batchCount {
		ordinals := m.ordinals[start:min(start+batchCount, len(m.ids))]
		for clauseIndex := range decoders {
			weight := (frequencySaturation + 1) * total.computeInverseFrequency(clauseIndex)
			for decoder, index := &decoders[clauseIndex], 0; decoder.ordinal <= ordinals[len(ordinals)-1]; decoder.decodeHit() {
				for ordinals[index] < decoder.ordinal {
					index++
				}
				if ordinals[index] != decoder.ordinal {
					continue
				}
				frequency := float64(decoder.frequency)
				// The conversion forbids a fused multiply-add, whose rounding differs by architecture.
				lengthTerm := float64(lengthWeight * float64(m.tokenCounts[decoder.ordinal]))
				scores[index] += weight * frequency / (frequency + frequencySaturation*(1-lengthNormalization) + lengthTerm)
			}
		}
		visit(m.ids[start:][:len(ordinals)], scores)
		clear(scores)
	}
}
