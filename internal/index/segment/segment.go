package segment

import (
	"math"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/index/paging"
)

// largeDocumentFactor is the multiple of the mean token count above which a document is large.
const largeDocumentFactor = 8

// Segment is an immutable inverted index. It is safe for concurrent use.
type Segment struct {
	// ids is ascending. ids and tokenCounts are indexed by ordinal.
	ids, tokenCounts paging.Array[uint32]
	idGroups         paging.Array[idGroup]
	documents        *roaring.Bitmap
	tokenCount       uint64
	// largeDocuments are those that PlanMerge weighs individually.
	largeDocuments []largeDocument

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

type largeDocument struct{ id, tokenCount uint32 }

// dictionaryBlock locates a block. Its terms' postings start at the end of the preceding block.
type dictionaryBlock struct {
	end          int64
	firstTermEnd int64
	byteCount    uint32
	// summaryBytes is the size of the summary that precedes the last block of a group, or 0.
	summaryBytes uint32
}

// setDocuments takes ownership of its arguments.
func (s *Segment) setDocuments(ids, tokenCounts []uint32) {
	s.ids, s.tokenCounts = paging.NewArray(nil, ids), paging.NewArray(nil, tokenCounts)
}

// EnablePaging lets cache evict the tables that have an element for each document. No other goroutine may use the segment yet.
func (s *Segment) EnablePaging(cache *paging.Cache) {
	s.ids, s.tokenCounts = paging.NewArray(cache, s.ids.Load()), paging.NewArray(cache, s.tokenCounts.Load())
	s.idGroups = paging.NewArray(cache, s.idGroups.Load())
}

// initialize derives the remaining fields from ids and tokenCounts and takes the first reference.
func (s *Segment) initialize() {
	ids, tokenCounts := s.GetIDs(), s.GetTokenCounts()
	s.documents = roaring.BitmapOf(ids...)
	s.documents.RunOptimize()
	s.idGroups = paging.NewArray(nil, groupIDs(ids))
	for _, count := range tokenCounts {
		s.tokenCount += uint64(count)
	}
	threshold := largeDocumentFactor * s.tokenCount / uint64(max(1, len(ids)))
	for ordinal, count := range tokenCounts {
		if uint64(count) > threshold {
			s.largeDocuments = append(s.largeDocuments, largeDocument{ids[ordinal], count})
		}
	}
	s.referenceCount.Store(1)
}

// GetDocuments returns the ids of all documents, including those without tokens. The caller must
// not modify the result.
func (s *Segment) GetDocuments() *roaring.Bitmap { return s.documents }

// GetDocumentCount returns the length of GetIDs, without loading them.
func (s *Segment) GetDocumentCount() int { return s.ids.GetCount() }

// GetIDs returns the document ids by ordinal. The caller must not modify the result.
func (s *Segment) GetIDs() []uint32 { return s.ids.Load() }

// GetTokenCounts returns the document lengths by ordinal. The caller must not modify the result.
func (s *Segment) GetTokenCounts() []uint32 { return s.tokenCounts.Load() }

// GetTotalTokenCount returns the sum of GetTokenCounts.
func (s *Segment) GetTotalTokenCount() uint64 { return s.tokenCount }

// GetByteCount returns the size of the file, or GetMemoryBytes for a segment in memory.
func (s *Segment) GetByteCount() int64 {
	if s.file != nil {
		return s.fileBytes
	}
	return s.GetMemoryBytes()
}

// GetMemoryBytes estimates the memory that the segment retains, evicted pages included.
func (s *Segment) GetMemoryBytes() int64 {
	return int64(len(s.body) + len(s.firstTerms) + 24*len(s.blocks) + 9*s.ids.GetCount() + 16*s.idGroups.GetCount() + 4*len(s.pageChecksums))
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
	ids, ordinal := s.GetIDs(), 0
	subset.Iterate(func(id uint32) bool {
		// Ids are distinct, so the id is at most this far ahead, and exactly there if they are dense.
		high := ordinal + int(min(id-ids[ordinal], uint32(len(ids)-1-ordinal)))
		if ids[high] != id {
			ordinal = findAscending(ids[:high], ordinal, id)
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
