package bindings

import (
	"encoding/binary"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/index/analysis"
)

const (
	// A posting is, from its highest byte: the first postingTermBytes of a term, padded with zeros; 0 if that is
	// the whole term, and otherwise a hash of the term; and the index of a record.
	postingTermBytes = 6
	postingBytes     = 8
	// wholeNameMarker and a name, as it is stored, form a term for globs. No word starts with this byte.
	wholeNameMarker = "\xff"
	// A name with over maxIndexedTermCount terms has no postings, which bounds the memory for each key.
	maxIndexedTermCount = 32
	// The name indexes of the process share its memory divided by nameIndexMemoryDivisor.
	nameIndexMemoryDivisor = 16
)

var (
	termSeed              = maphash.MakeSeed()
	nameIndexBytes        atomic.Int64
	getNameIndexByteLimit = sync.OnceValue(func() int64 { return heapsize.GetMemoryLimit() / nameIndexMemoryDivisor })
)

// nameIndex is an immutable inverted index of the names of a page's first records. Queries build it, so that a
// move tokenizes nothing and a page that is never searched needs no memory for it.
type nameIndex struct {
	// postings is ascending, and ends with a sentinel above every postingRange.
	postings    []uint64
	recordCount int
	// omitted holds the records that exceed maxIndexedTermCount.
	omitted recordSet
}

var emptyNameIndex = &nameIndex{postings: []uint64{1<<64 - 1}}

// postingRange is the postings from low through high.
type postingRange struct{ low, high uint64 }

func encodeTerm(term string) uint64 {
	var encoded [postingBytes]byte
	if copy(encoded[:postingTermBytes], term); len(term) > postingTermBytes {
		encoded[postingTermBytes] = uint8(1 + maphash.String(termSeed, term)%254)
	}
	return binary.BigEndian.Uint64(encoded[:])
}

// newPostingRange covers term, or with isPrefix every term that starts with it. If term has at most
// postingTermBytes, it covers no other term.
func newPostingRange(term string, isPrefix bool) postingRange {
	if !isPrefix {
		return postingRange{encodeTerm(term), encodeTerm(term) | 0xff}
	}
	term = term[:min(len(term), postingTermBytes)]
	return postingRange{encodeTerm(term), encodeTerm(term) | (1<<(64-8*len(term)) - 2)}
}

// getIndexableCount returns the number of records that s has in common with the other users of s.names.
func (s *leafStorage) getIndexableCount() int { return int(s.recordCount - s.privateRecordCount) }

// nameIndexer extends name indexes. It belongs to one query.
type nameIndexer struct {
	tokenizer analysis.Tokenizer
	postings  []uint64
	// remainingCount is the number of names that the query may still index.
	remainingCount int
}

// extendIndex returns an index of all indexable records of leaf, or index itself if a limit is reached.
func (n *nameIndexer) extendIndex(leaf *node, index *nameIndex) *nameIndex {
	if n.remainingCount <= 0 || nameIndexBytes.Load() >= getNameIndexByteLimit() {
		return index
	}
	extended, loaded := &nameIndex{recordCount: leaf.getIndexableCount(), omitted: index.omitted}, leaf.loadPage()
	n.postings, n.remainingCount = n.postings[:0], n.remainingCount-(extended.recordCount-index.recordCount)
	for recordIndex := index.recordCount; recordIndex < extended.recordCount; recordIndex++ {
		if !n.appendPostings(loaded.getText(loaded.records[recordIndex].nameOffset), uint64(recordIndex)) {
			extended.omitted.addRecord(uint8(recordIndex))
		}
	}
	slices.Sort(n.postings)
	extended.postings = mergePostings(index.postings, n.postings)
	byteCount := int64(postingBytes * len(extended.postings))
	nameIndexBytes.Add(byteCount)
	runtime.AddCleanup(extended, func(byteCount int64) { nameIndexBytes.Add(-byteCount) }, byteCount)
	leaf.names.CompareAndSwap(index, extended)
	return extended
}

// appendPostings returns false, and appends nothing, if name exceeds maxIndexedTermCount.
func (n *nameIndexer) appendPostings(name []byte, recordIndex uint64) bool {
	start := len(n.postings)
	n.tokenizer.TokenizeName(name, func(batch *analysis.Batch) bool {
		for _, token := range batch.Tokens {
			n.postings = append(n.postings, encodeTerm(aliasString(batch.GetTerm(token)))|recordIndex)
		}
		return true
	})
	if len(n.postings)-start > maxIndexedTermCount {
		n.postings = n.postings[:start]
		return false
	}
	n.postings = append(n.postings, newWholeNameRange(aliasString(name)).low|recordIndex)
	return true
}

// newWholeNameRange covers at least the names that start with prefix.
func newWholeNameRange(prefix string) postingRange {
	return newPostingRange(wholeNameMarker+prefix[:min(len(prefix), postingTermBytes)], true)
}

// mergePostings merges two ascending lists, of which existing has the sentinel.
func mergePostings(existing, added []uint64) []uint64 {
	merged := make([]uint64, 0, len(existing)+len(added))
	for _, posting := range added {
		for ; existing[0] < posting; existing = existing[1:] {
			merged = append(merged, existing[0])
		}
		merged = append(merged, posting)
	}
	return append(merged, existing...)
}
