package segment

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/processor"
	"github.com/palisade-docs/quire/internal/index/analysis"
)

// Writer builds segments. Adding a document only records the term number of each token; Finish
// inverts them with a counting sort. A Writer is reusable and belongs to one goroutine.
type Writer struct {
	tokenizer analysis.Tokenizer
	terms     termTable
	// tokens holds the term numbers of all documents. Document i has tokenCounts[i] of them.
	tokens           []uint32
	ids, tokenCounts []uint32
	// firstPosition is the number of tokens of the first document that are in earlier runs.
	firstPosition uint64
	// nextID is the lowest id that may be added.
	nextID uint64
	// documentStartBytes is GetMemoryBytes before the buffered part of the current document.
	documentStartBytes int
	// hasUndecodedText and isPartial describe the last added document.
	hasUndecodedText, isPartial bool
	err                         error

	spillFS        vfs.FS
	spillDirectory string
	spillBytes     int
	runs           []mergeInput

	// Scratch space of encodeBuffer.
	termEnds    []uint32
	occurrences []occurrence
	body        []byte
}

// prefetchedTermCount is the number of terms whose text is loaded together.
const prefetchedTermCount = 64

type occurrence struct{ ordinal, position uint32 }

// NewWriter returns an empty Writer.
func NewWriter() *Writer {
	return &Writer{terms: newTermTable(minSlotCount), spillBytes: defaultSpillBytes}
}

// AddDocument indexes body under id, which must exceed the ids added since the last Finish. After
// an error of body the document is absent, and its id may be added again. Any other error is also
// returned by Finish.
func (w *Writer) AddDocument(id uint32, body io.Reader, contentType string) error {
	if !w.startDocument(id) {
		return w.err
	}
	if err := w.tokenizer.Tokenize(body, contentType, w.addBatch); err != nil {
		w.removeLastDocument()
		return err
	}
	w.finishDocument()
	return w.err
}

// AddBytes is AddDocument for a body in memory. Finish reports any error.
func (w *Writer) AddBytes(id uint32, body []byte, contentType string) {
	if w.startDocument(id) {
		w.tokenizer.TokenizeBytes(body, contentType, w.addBatch)
		w.finishDocument()
	}
}

// GetMemoryBytes estimates the memory that the added documents need, including that of Finish.
func (w *Writer) GetMemoryBytes() int {
	return 16*len(w.tokens) + 8*len(w.ids) + w.terms.getMemoryBytes()
}

// Finish returns a segment of the added documents and resets the writer, also on failure. The
// segment is in memory, unless a document was spilled to files: then it is temporary.
func (w *Writer) Finish() (*Segment, error) {
	defer w.Reset()
	if len(w.runs) > 0 && w.err == nil {
		w.spillBuffer()
	}
	if w.err != nil {
		return nil, w.err
	}
	if len(w.runs) > 0 {
		return mergeInputs(context.Background(), w.runs, w.newSpillOutput())
	}
	return w.encodeBuffer(MergeOutput{})
}

// Reset discards the added documents and their spill files.
func (w *Writer) Reset() {
	w.releaseRuns()
	if cap(w.tokens) > 8*max(len(w.tokens), 1024) {
		w.tokens, w.ids, w.tokenCounts, w.termEnds, w.occurrences, w.body = nil, nil, nil, nil, nil, nil
	}
	w.clearBuffer()
	w.nextID, w.err = 0, nil
}

func (w *Writer) clearBuffer() {
	w.terms.reset()
	w.tokens, w.ids, w.tokenCounts, w.firstPosition = w.tokens[:0], w.ids[:0], w.tokenCounts[:0], 0
}

func (w *Writer) startDocument(id uint32) bool {
	if w.err == nil && uint64(id) < w.nextID {
		w.err = fmt.Errorf("document id %d is not ascending: expected at least %d", id, w.nextID)
	}
	if w.err != nil {
		return false
	}
	w.nextID, w.documentStartBytes = uint64(id)+1, w.GetMemoryBytes()
	w.ids, w.tokenCounts = append(w.ids, id), append(w.tokenCounts, 0)
	w.hasUndecodedText, w.isPartial = false, false
	return true
}

func (w *Writer) finishDocument() {
	if w.hasUndecodedText {
		w.MarkPartial()
	}
}

func (w *Writer) addBatch(batch *analysis.Batch) bool {
	if memoryBytes := w.GetMemoryBytes(); memoryBytes-w.documentStartBytes > w.spillBytes || memoryBytes > maxBufferBytes {
		if w.spillBuffer(); w.err != nil {
			return false
		}
	}
	w.hasUndecodedText = w.hasUndecodedText || batch.HasUndecodedText()
	w.tokens = w.terms.appendNumbers(w.tokens, batch)
	w.tokenCounts[len(w.ids)-1] += uint32(len(batch.Tokens))
	return true
}

// removeLastDocument leaves the document's terms in the table: the encoder omits unused terms.
func (w *Writer) removeLastDocument() {
	last := len(w.ids) - 1
	for _, run := range w.runs {
		run.keep.Remove(w.ids[last])
	}
	w.nextID = uint64(w.ids[last])
	w.tokens = w.tokens[:len(w.tokens)-int(w.tokenCounts[last])]
	w.ids, w.tokenCounts = w.ids[:last], w.tokenCounts[:last]
	if last == 0 {
		w.firstPosition = 0
	}
}

// invertTokens groups the occurrences by term, in the order of sorted. Those of a term end at
// termEnds[number].
func (w *Writer) invertTokens(sorted []termSlot) {
	termEnds := slices.Grow(w.termEnds[:0], len(sorted))[:len(sorted)]
	occurrences := slices.Grow(w.occurrences[:0], len(w.tokens))[:len(w.tokens)]
	w.termEnds, w.occurrences = termEnds, occurrences
	clear(termEnds)
	for _, number := range w.tokens {
		termEnds[number]++
	}
	var offset uint32
	for _, term := range sorted {
		termEnds[term.number], offset = offset, offset+termEnds[term.number]
	}
	tokens := w.tokens
	var steps processor.ByteCounter
	for ordinal, count := range w.tokenCounts {
		for index, number := range tokens[:count] {
			occurrences[termEnds[number]] = occurrence{uint32(ordinal), uint32(index) + 1}
			termEnds[number]++
		}
		tokens = tokens[count:]
		steps.AddBytes(int(count) * occurrenceBytes)
	}
}

const occurrenceBytes = 8

// prefetchTerms loads what encodeBuffer reads by term number. The loads of different terms are
// independent, so their cache misses overlap.
func (w *Writer) prefetchTerms(terms []termSlot) {
	table, loaded := &w.terms, w.terms.loaded
	for _, term := range terms {
		loaded ^= w.termEnds[term.number] ^ uint32(table.text[table.offsets[term.number]])
	}
	table.loaded = loaded
}

func (w *Writer) encodeBuffer(output MergeOutput) (*Segment, error) {
	sorted := w.terms.sortTerms()
	e, err := newEncoder(context.Background(), output, w.body, len(w.ids), len(sorted))
	if err != nil {
		return nil, err
	}
	w.invertTokens(sorted)
	var start uint32
	var steps processor.ByteCounter
	for index, term := range sorted {
		if index%prefetchedTermCount == 0 {
			w.prefetchTerms(sorted[index:min(index+prefetchedTermCount, len(sorted))])
		}
		end := w.termEnds[term.number]
		for occurrences := w.occurrences[start:end]; len(occurrences) > 0; {
			first := occurrences[0]
			position := uint64(first.position)
			if first.ordinal == 0 {
				position += w.firstPosition
			}
			body, count := binary.AppendUvarint(e.body, position), 1
			for ; count < len(occurrences) && occurrences[count].ordinal == first.ordinal; count++ {
				body = binary.AppendUvarint(body, uint64(occurrences[count].position-occurrences[count-1].position))
			}
			e.addPosting(first.ordinal, uint32(count), uint64(len(body)-len(e.body)))
			e.body, occurrences = body, occurrences[count:]
		}
		e.finishTerm(w.terms.getTerm(term.number))
		steps.AddBytes(int(end-start) * occurrenceBytes)
		start = end
	}
	s, err := e.finish(slices.Clone(w.ids), slices.Clone(w.tokenCounts))
	w.body = e.body
	return s, err
}
