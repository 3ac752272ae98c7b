package segment

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// MergeOutput says where Merge puts its result.
type MergeOutput struct {
	FS vfs.FS
	// Path names the file, which is synced with its directory. If empty, the result is in memory.
	Path string
	// Throttle, if set, is called with the size of each part of the output. An error ends the merge.
	Throttle func(bytes int) error
	// Yield, if set, is called between short steps of the merge.
	Yield func()

	isTemporary bool
}

const (
	droppedOrdinal = math.MaxUint32
	// cancellationInterval is the number of terms between checks of the context.
	cancellationInterval = 1024
)

// mergeInput is a segment and the subset of its documents to copy.
type mergeInput struct {
	segment *Segment
	keep    *roaring.Bitmap
}

// Merge returns one segment with the documents of inputs that are in keep, or with all of them if
// keep is nil. The result may be empty. A kept document must be in only one input. Merge does not
// release the inputs, and leaves no file after a failure.
func Merge(ctx context.Context, inputs []*Segment, keep *roaring.Bitmap, output MergeOutput) (*Segment, error) {
	selected, union := make([]mergeInput, len(inputs)), roaring.New()
	for index, input := range inputs {
		kept := input.documents
		if keep != nil {
			kept = roaring.And(kept, keep)
		}
		if union.Intersects(kept) {
			return nil, errors.New("merge inputs have a document in common")
		}
		union.Or(kept)
		selected[index] = mergeInput{input, kept}
	}
	return mergeInputs(ctx, selected, output)
}

// mergeCursor reads one input.
type mergeCursor struct {
	// prefix is loadPrefix of the current term.
	prefix     uint64
	inputIndex int
	terms      TermIterator
	postings   PostingIterator
	// newOrdinals maps the input's ordinals to those of the output, or to droppedOrdinal.
	newOrdinals []uint32
	// ordinal is the output ordinal of the current posting.
	ordinal uint32
}

type merger struct {
	*encoder
	// queue holds the cursors that have a term, sorted by term and then by input.
	queue []*mergeCursor
	// active holds the cursors that have a posting of the current term, in input order.
	active []*mergeCursor
	// The positions [copyStart, copyEnd) of copySource precede any later output.
	copySource         *mergeCursor
	copyStart, copyEnd int64
}

// mergeInputs concatenates the parts of a document that is in several inputs, in input order.
func mergeInputs(ctx context.Context, inputs []mergeInput, output MergeOutput) (*Segment, error) {
	union, estimatedBytes, maxTermCount := roaring.New(), int64(0), 0
	for _, input := range inputs {
		union.Or(input.keep)
		maxTermCount += len(input.segment.blocks) * termsPerBlock
		estimatedBytes += estimateLiveBytes(input.segment, input.keep)
	}
	if output.Path != "" {
		estimatedBytes = min(estimatedBytes, 2*flushBytes)
	}
	e, err := newEncoder(ctx, output, make([]byte, 0, estimatedBytes+estimatedBytes/8), int(union.GetCardinality()), maxTermCount)
	if err != nil {
		return nil, err
	}
	m := merger{encoder: e}
	ids := union.ToArray()
	tokenCounts := make([]uint32, len(ids))
	for index, input := range inputs {
		if !input.keep.IsEmpty() {
			m.queue = slices.Insert(m.queue, 0, newMergeCursor(index, input, ids, tokenCounts))
			m.advanceCursor(0)
		}
	}
	for termCount := 1; len(m.queue) > 0 && m.err == nil; termCount++ {
		m.mergeTerm()
		if termCount%cancellationInterval == 0 {
			if m.recordError(ctx.Err()); output.Yield != nil {
				output.Yield()
			}
		}
	}
	return e.finish(ids, tokenCounts)
}

// newMergeCursor also adds the lengths of the input's documents to tokenCounts.
func newMergeCursor(inputIndex int, input mergeInput, ids, tokenCounts []uint32) *mergeCursor {
	s := input.segment
	cursor := &mergeCursor{inputIndex: inputIndex, newOrdinals: slices.Repeat([]uint32{droppedOrdinal}, s.GetDocumentCount())}
	cursor.terms.Term = make([]byte, 0, prefixBytes)
	cursor.terms.Reset(s)
	cursor.postings.Reset(s)
	newOrdinal, inputIDs, inputTokenCounts := 0, s.GetIDs(), s.GetTokenCounts()
	s.VisitOrdinals(input.keep, func(ordinal uint32) {
		newOrdinal = findAscending(ids, newOrdinal, inputIDs[ordinal])
		cursor.newOrdinals[ordinal] = uint32(newOrdinal)
		tokenCounts[newOrdinal] = saturateUint32(uint64(tokenCounts[newOrdinal]) + uint64(inputTokenCounts[ordinal]))
	})
	return cursor
}

func (m *merger) recordError(err error) {
	if err != nil && m.err == nil {
		m.err = err
	}
}

// advanceCursor moves queue[index] to its next term that has a kept document, and inserts it into
// queue[index+1:], which must be sorted. Terms of dropped documents never enter the queue.
func (m *merger) advanceCursor(index int) {
	cursor := m.queue[index]
	for {
		if !cursor.terms.Next() || cursor.postings.err != nil {
			m.recordError(cmp.Or(cursor.terms.err, cursor.postings.err))
			m.queue = slices.Delete(m.queue, index, index+1)
			return
		}
		if cursor.postings.Start(cursor.terms.Info); cursor.nextPosting() {
			break
		}
	}
	cursor.prefix = loadPrefix(cursor.terms.Term)
	queue := m.queue
	for ; index+1 < len(queue) && queue[index+1].isBefore(cursor); index++ {
		queue[index] = queue[index+1]
	}
	queue[index] = cursor
}

func (c *mergeCursor) isBefore(other *mergeCursor) bool {
	if c.prefix != other.prefix {
		return c.prefix < other.prefix
	}
	return cmp.Or(bytes.Compare(c.terms.Term, other.terms.Term), c.inputIndex-other.inputIndex) < 0
}

// nextPosting moves to the next kept document of the current term.
func (c *mergeCursor) nextPosting() bool {
	for c.postings.Next() {
		if c.ordinal = c.newOrdinals[c.postings.GetOrdinal()]; c.ordinal != droppedOrdinal {
			return true
		}
	}
	return false
}

func (m *merger) mergeTerm() {
	first, cursorCount := m.queue[0], 1
	for cursorCount < len(m.queue) && m.queue[cursorCount].prefix == first.prefix && bytes.Equal(m.queue[cursorCount].terms.Term, first.terms.Term) {
		cursorCount++
	}
	m.active = append(m.active[:0], m.queue[:cursorCount]...)
	for len(m.active) > 0 && m.err == nil {
		lowest, limit := 0, uint32(droppedOrdinal)
		for index := 1; index < len(m.active); index++ {
			if ordinal := m.active[index].ordinal; ordinal < m.active[lowest].ordinal {
				lowest, limit = index, m.active[lowest].ordinal
			} else {
				limit = min(limit, ordinal)
			}
		}
		if m.active[lowest].ordinal == limit {
			m.concatenatePostings(limit)
		} else if !m.copyPostings(m.active[lowest], limit) {
			m.active = append(m.active[:lowest], m.active[lowest+1:]...)
		}
	}
	m.flushPositions()
	m.finishTerm(first.terms.Term)
	for index := cursorCount - 1; index >= 0; index-- {
		m.advanceCursor(index)
	}
}

// copyPostings copies the postings below limit and reports whether cursor has more.
func (m *merger) copyPostings(cursor *mergeCursor, limit uint32) bool {
	for cursor.ordinal < limit {
		m.addPosting(cursor.ordinal, cursor.postings.GetFrequency(), m.copyPositions(cursor))
		if !cursor.nextPosting() {
			return false
		}
	}
	return true
}

// concatenatePostings writes one posting for the parts of a spilled document.
func (m *merger) concatenatePostings(ordinal uint32) {
	var frequency, positionBytes uint64
	m.active = slices.DeleteFunc(m.active, func(cursor *mergeCursor) bool {
		if cursor.ordinal != ordinal {
			return false
		}
		if positionBytes > 0 {
			m.flushPositions()
			m.body = append(m.body, 0)
			positionBytes++
		}
		frequency += uint64(cursor.postings.GetFrequency())
		positionBytes += m.copyPositions(cursor)
		return !cursor.nextPosting()
	})
	m.addPosting(ordinal, saturateUint32(frequency), positionBytes)
}

// copyPositions schedules the positions of the current posting for copying, without decoding them,
// and returns their size. Adjacent ranges are coalesced.
func (m *merger) copyPositions(cursor *mergeCursor) uint64 {
	p := &cursor.postings
	start, end := p.positionOffsets[p.index], p.positionOffsets[p.index+1]
	if m.copySource != cursor || m.copyEnd != start {
		m.flushPositions()
		m.copySource, m.copyStart = cursor, start
	}
	m.copyEnd = end
	return uint64(end - start)
}

func (m *merger) flushPositions() {
	for m.copyStart < m.copyEnd && m.err == nil {
		p := &m.copySource.postings
		byteCount := min(m.copyEnd-m.copyStart, maxReadaheadBytes)
		positions, err := p.positionReader.readRange(p.segment, p.info.offset+m.copyStart, byteCount)
		m.recordError(err)
		m.body = append(m.body, positions...)
		m.copyStart += byteCount
		m.flushIfFull()
	}
}
