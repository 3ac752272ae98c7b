package segment

import (
	"math"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// largeDocumentFactor is the multiple of the mean token count above which a document is large.
const largeDocumentFactor = 8

// Segment is an immutable inverted index. It is safe for concurrent use.
type Segment struct {
	// ids is ascending. ids and tokenCounts are indexed by ordinal.
	ids         []uint32
	tokenCounts []uint32
	documents   *roaring.Bitmap
	idGroups    []idGroup
	tokenCount  uint64
	// largeOrdinals lists the documents that PlanMerge weighs individually.
	largeOrdinals []uint32

	blocks     []dictionaryBlock
	firstTerms []byte
	tables     []forwardTable
	bodyBytes  int64

	// body is set for a segment in memory, and the other fields for a segment in a file.
	body          []byte
	file          vfs.File
	path          string
	fileBytes     int64
	pageChecksums []uint32
	// removeFile is set if the file is temporary.
	removeFile func()

	slowReadNanoseconds atomic.Int64

	// skipped caches GetSkippedDocuments.
	skipped atomic.Pointer[map[string]*roaring.Bitmap]

	referenceCount atomic.Int64
	onRelease      atomic.Pointer[func()]
}

// dictionaryBlock locates a block. Its terms' postings start at the end of the preceding block.
type dictionaryBlock struct {
	end          int64
	firstTermEnd int64
	byteCount    uint32
	// summaryBytes is the size of the summary that precedes the last block of a group, or 0.
	summaryBytes uint32
}

// initialize derives the remaining fields from ids and tokenCounts and takes the first reference.
func (s *Segment) initialize() {
	s.documents = roaring.BitmapOf(s.ids...)
	s.documents.RunOptimize()
	s.idGroups = groupIDs(s.ids)
	for _, count := range s.tokenCounts {
		s.tokenCount += uint64(count)
	}
	threshold := largeDocumentFactor * s.tokenCount / uint64(max(1, len(s.ids)))
	for ordinal, count := range s.tokenCounts {
		if uint64(count) > threshold {
			s.largeOrdinals = append(s.largeOrdinals, uint32(ordinal))
		}
	}
	s.referenceCount.Store(1)
}

// GetDocuments returns the ids of all documents, including those without tokens. The caller must
// not modify the result.
func (s *Segment) GetDocuments() *roaring.Bitmap { return s.documents }

// GetIDs returns the document ids by ordinal. The caller must not modify the result.
func (s *Segment) GetIDs() []uint32 { return s.ids }

// GetTokenCounts returns the document lengths by ordinal. The caller must not modify the result.
func (s *Segment) GetTokenCounts() []uint32 { return s.tokenCounts }

// GetTotalTokenCount returns the sum of GetTokenCounts.
func (s *Segment) GetTotalTokenCount() uint64 { return s.tokenCount }

// GetByteCount returns the size of the file, or GetMemoryBytes for a segment in memory.
func (s *Segment) GetByteCount() int64 {
	if s.file != nil {
		return s.fileBytes
	}
	return s.GetMemoryBytes()
}

// GetMemoryBytes estimates the heap memory that the segment retains.
func (s *Segment) GetMemoryBytes() int64 {
	return int64(len(s.body) + len(s.firstTerms) + 24*len(s.blocks) + 9*len(s.ids) + 16*len(s.idGroups) + 4*len(s.pageChecksums))
}

// IsInMemory reports whether the segment has no file. It is false for the result of a Writer that
// spilled, whose file is temporary: see IsTemporary.
func (s *Segment) IsInMemory() bool { return s.file == nil }

// IsTemporary reports whether the segment is in an unsynced spill file that the last Release
// removes. WriteFile or Merge makes a durable copy.
func (s *Segment) IsTemporary() bool { return s.removeFile != nil }

// SetOnRelease sets a function that the last Release calls after closing the file.
func (s *Segment) SetOnRelease(onRelease func()) { s.onRelease.Store(&onRelease) }

// Retain adds a reference. The caller must already hold one.
func (s *Segment) Retain() { s.referenceCount.Add(1) }

// Release drops a reference. A new segment has one.
func (s *Segment) Release() {
	if s.referenceCount.Add(-1) != 0 {
		return
	}
	if s.file != nil {
		_ = s.file.Close() // The file is read-only.
	}
	if s.removeFile != nil {
		s.removeFile()
	}
	if onRelease := s.onRelease.Load(); onRelease != nil && *onRelease != nil {
		(*onRelease)()
	}
}

// VisitOrdinals calls visit with the ordinal of each id in subset, in ascending order. subset must
// be a subset of GetDocuments.
func (s *Segment) VisitOrdinals(subset *roaring.Bitmap, visit func(ordinal uint32)) {
	ordinal := 0
	subset.Iterate(func(id uint32) bool {
		// Ids are distinct, so the id is at most this far ahead, and exactly there if they are dense.
		high := ordinal + int(min(id-s.ids[ordinal], uint32(len(s.ids)-1-ordinal)))
		if s.ids[high] != id {
			ordinal = findAscending(s.ids[:high], ordinal, id)
		} else {
			ordinal = high
		}
		visit(uint32(ordinal))
		return true
	})
}

// findAscending returns the first index from start whose value is at least target, or len(values).
// Its cost is logarithmic in the distance from start.
func findAscending(values []uint32, start int, target uint32) int {
	low, high := start, start
	for step := 1; high < len(values) && values[high] < target; step *= 2 {
		low, high = high+1, high+step
	}
	for high = min(high, len(values)); low < high; {
		if middle := (low + high) / 2; values[middle] < target {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func saturateUint32(value uint64) uint32 { return uint32(min(value, math.MaxUint32)) }
