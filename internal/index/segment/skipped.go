package segment

import (
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/extraction"
)

// skippedTermPrefix and a reason form the only term of a skipped document, so merges and files carry
// the reason like any term. Neither a word nor analysis.JoinMarker starts with it.
const skippedTermPrefix = "\x02"

// AddSkipped is AddBytes for a body whose text is not indexed for reason.
func (w *Writer) AddSkipped(id uint32, reason string) {
	if w.startDocument(id) {
		w.addBatch(analysis.NewTermBatch(skippedTermPrefix + reason))
	}
}

// PartialReason is the reason of MarkPartial.
const PartialReason = string(extraction.Partial)

// MarkPartial records that the text of the last added document is incomplete. The mark counts as one token.
func (w *Writer) MarkPartial() {
	if w.err == nil && !w.isPartial {
		w.isPartial = true
		w.addBatch(analysis.NewTermBatch(skippedTermPrefix + PartialReason))
	}
}

// GetSkippedDocuments returns the ids of AddSkipped and MarkPartial by reason. The caller must not modify the result.
func (s *Segment) GetSkippedDocuments() (map[string]*roaring.Bitmap, error) {
	if cached := s.skipped.Load(); cached != nil {
		return *cached, nil
	}
	skipped := map[string]*roaring.Bitmap{}
	var terms TermIterator
	var postings PostingIterator
	terms.Reset(s)
	postings.Reset(s)
	for hasTerm := terms.Seek([]byte(skippedTermPrefix)); hasTerm; hasTerm = terms.Next() {
		reason, isSkipped := strings.CutPrefix(string(terms.Term), skippedTermPrefix)
		if !isSkipped {
			break
		}
		skipped[reason] = roaring.New()
		postings.Start(terms.Info)
		for target := uint32(0); postings.Seek(target); target = postings.GetOrdinal() + 1 {
			skipped[reason].Add(s.GetIDs()[postings.GetOrdinal()])
		}
		if err := postings.Err(); err != nil {
			return nil, err
		}
	}
	if err := terms.Err(); err != nil {
		return nil, err
	}
	s.skipped.Store(&skipped)
	return skipped, nil
}
