package bindings

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/index/documentset"
)

const (
	// containerBits is the number of low document bits that one roaring container spans.
	containerBits = 16
	// minDenseCount is the number of documents from which a dense bitset beats sorting.
	minDenseCount = 256
	// maxBatchCount bounds the documents that are listed at a time for a bitmap.
	maxBatchCount = 1 << 17
)

// DocumentSet is the multiset of the documents that are bound to some keys.
type DocumentSet struct {
	Documents *documentset.Set
	// ExtraCounts holds the number of keys beyond the first, for the documents that have any.
	ExtraCounts map[uint32]uint32
}

// GetDocuments returns the documents of the keys in the view. The caller must not modify them.
func (v *View) GetDocuments() DocumentSet {
	v.documentsMutex.Lock()
	defer v.documentsMutex.Unlock()
	if v.documents.Documents == nil {
		// A lost page panics, and must not leave a part of the documents for the next caller.
		collected := DocumentSet{Documents: documentset.NewSet(v.totals.Count), ExtraCounts: map[uint32]uint32{}}
		collected.addDocuments(v)
		v.documents = collected
	}
	return v.documents
}

func (s DocumentSet) addDocuments(view *View) {
	var buffer [maxSlotCount]uint32
	view.visitRecords("", func(leaf *node, start, end int) bool {
		s.Documents.AddIDs(Span{leaf, start, end}.listTextDocuments(&buffer), func(id uint32) { s.ExtraCounts[id]++ })
		return true
	})
}

// BuildDocumentBitmap returns the documents of the keys in the view, for set operations.
func (v *View) BuildDocumentBitmap() *roaring.Bitmap {
	var buffer [maxSlotCount]uint32
	documents, batch := roaring.New(), make([]uint32, 0, min(v.root.totals.Count, maxBatchCount))
	v.visitRecords("", func(leaf *node, start, end int) bool {
		if len(batch)+end-start > maxBatchCount {
			documents, batch = roaring.Or(documents, buildBitmap(batch)), batch[:0]
		}
		batch = append(batch, Span{leaf, start, end}.listTextDocuments(&buffer)...)
		return true
	})
	return roaring.Or(documents, buildBitmap(batch))
}

// buildBitmap reorders documents. A long list is first distributed by roaring container, so
// that the cost is linear however the ids are spread.
func buildBitmap(documents []uint32) *roaring.Bitmap {
	set := roaring.New()
	if len(documents) < minDenseCount {
		addSparse(set, documents)
		return set
	}
	offsets := make([]uint32, slices.Max(documents)>>containerBits+2)
	for _, document := range documents {
		offsets[document>>containerBits+1]++
	}
	for index := 1; index < len(offsets); index++ {
		offsets[index] += offsets[index-1]
	}
	distributed := make([]uint32, len(documents))
	for _, document := range documents {
		distributed[offsets[document>>containerBits]] = document
		offsets[document>>containerBits]++
	}
	start := uint32(0)
	for _, end := range offsets[:len(offsets)-1] {
		if end-start >= minDenseCount {
			addDense(set, distributed[start:end])
		} else if end > start {
			addSparse(set, distributed[start:end])
		}
		start = end
	}
	return set
}

func addSparse(set *roaring.Bitmap, documents []uint32) {
	slices.Sort(documents)
	set.AddMany(documents)
}

// addDense adds documents that all belong to one container.
func addDense(set *roaring.Bitmap, documents []uint32) {
	var words [1 << containerBits / 64]uint64
	for _, document := range documents {
		words[uint16(document)/64] |= 1 << (document % 64)
	}
	containerStart := documents[0] >> containerBits << containerBits
	set.Or(roaring.AddOffset(roaring.FromDense(words[:], true), containerStart))
}
