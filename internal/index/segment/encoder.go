package segment

import (
	"context"
	"encoding/binary"
	"slices"
)

// encoder writes a segment body from terms in ascending order. For each term the caller appends
// the positions to body, calls addPosting for each document, and then calls finishTerm.
type encoder struct {
	ctx      context.Context
	throttle func(bytes int) error
	// file is nil for a segment in memory.
	file *fileWriter
	// body holds the bytes after the first writtenBytes.
	body          []byte
	writtenBytes  int64
	reportedBytes int64
	err           error

	list, skipTable []byte
	documentCount   uint32
	nextOrdinal     uint32
	positionBytes   uint64

	block          []byte
	blockTermCount int
	previousTerm   []byte
	blocks         []dictionaryBlock
	firstTerms     []byte
	// summaries is nil for a segment without them.
	summaries *summaryEncoder
	forward   forwardTableEncoder
}

// newEncoder returns an encoder that uses the capacity of body. maxTermCount is an upper bound.
func newEncoder(ctx context.Context, output MergeOutput, body []byte, documentCount, maxTermCount int) (*encoder, error) {
	e := &encoder{ctx: ctx, throttle: output.Throttle, body: body[:0], forward: forwardTableEncoder{documentCount: documentCount}}
	if maxTermCount >= minSummarizedTermCount {
		e.summaries = &summaryEncoder{words: make([]uint64, (documentCount+63)/64)}
	}
	var err error
	if output.Path != "" {
		e.file, err = createFile(output.FS, output.Path, output.isTemporary)
	}
	return e, err
}

func (e *encoder) getOffset() int64 { return e.writtenBytes + int64(len(e.body)) }

func (e *encoder) addPosting(ordinal, frequency uint32, positionBytes uint64) {
	if e.documentCount%postingsPerBlock == 0 && e.documentCount > 0 {
		e.skipTable = binary.LittleEndian.AppendUint32(e.skipTable, e.nextOrdinal-1)
		e.skipTable = binary.LittleEndian.AppendUint32(e.skipTable, uint32(len(e.list)))
		e.skipTable = binary.LittleEndian.AppendUint64(e.skipTable, e.positionBytes)
	}
	code := uint64(ordinal-e.nextOrdinal) << 2
	if frequency == 1 && positionBytes <= 3 {
		e.list = binary.AppendUvarint(e.list, code|positionBytes)
	} else {
		e.list = binary.AppendUvarint(binary.AppendUvarint(e.list, code), uint64(frequency))
		e.list = binary.AppendUvarint(e.list, positionBytes-uint64(frequency))
	}
	if e.summaries != nil {
		e.summaries.addOrdinal(ordinal)
	}
	e.forward.addOrdinal(ordinal)
	e.documentCount++
	e.nextOrdinal = ordinal + 1
	e.positionBytes += positionBytes
}

// finishTerm completes the postings of term. A term without documents is omitted.
func (e *encoder) finishTerm(term []byte) {
	if e.documentCount == 0 {
		return
	}
	e.body = append(e.body, e.list...)
	if len(e.skipTable) > 0 {
		e.body = append(e.body, e.skipTable...)
	}
	if e.blockTermCount == 0 {
		e.firstTerms, e.previousTerm = append(e.firstTerms, term...), e.previousTerm[:0]
	}
	sharedLength := 0
	for previous := e.previousTerm; sharedLength < min(len(previous), len(term)) && previous[sharedLength] == term[sharedLength]; {
		sharedLength++
	}
	block := append(append(e.block, byte(sharedLength), byte(len(term)-sharedLength)), term[sharedLength:]...)
	block = binary.AppendUvarint(binary.AppendUvarint(block, uint64(e.documentCount)), e.positionBytes)
	e.block = binary.AppendUvarint(block, uint64(len(e.list)))
	e.previousTerm = append(e.previousTerm[:0], term...)
	e.list, e.skipTable, e.documentCount, e.nextOrdinal, e.positionBytes = e.list[:0], e.skipTable[:0], 0, 0, 0
	if e.blockTermCount++; e.blockTermCount == termsPerBlock {
		e.finishBlock()
	}
}

func (e *encoder) finishBlock() {
	e.body = e.forward.finishBlock(e.body, e.getOffset(), len(e.blocks), e.previousTerm)
	summaryStart := len(e.body)
	if e.summaries != nil && len(e.blocks)%blocksPerGroup == blocksPerGroup-1 {
		e.body = e.summaries.appendSummary(e.body)
	}
	summaryBytes := uint32(len(e.body) - summaryStart)
	e.body = append(e.body, e.block...)
	e.blocks = append(e.blocks, dictionaryBlock{end: e.getOffset(), firstTermEnd: int64(len(e.firstTerms)), byteCount: uint32(len(e.block)), summaryBytes: summaryBytes})
	e.block, e.blockTermCount = e.block[:0], 0
	e.flushIfFull()
}

func (e *encoder) flushIfFull() {
	if e.getOffset()-e.reportedBytes >= flushBytes {
		e.flushBody(len(e.body) &^ (pageBytes - 1))
	}
}

// flushBody reports the new bytes to the throttle, and moves byteCount bytes to the file if any.
func (e *encoder) flushBody(byteCount int) {
	if e.err == nil {
		e.err = e.ctx.Err()
	}
	if e.err == nil && e.throttle != nil {
		e.err = e.throttle(int(e.getOffset() - e.reportedBytes))
	}
	e.reportedBytes = e.getOffset()
	if e.file == nil {
		return
	}
	if e.err == nil {
		e.err = e.file.writePages(e.body[:byteCount])
	}
	e.writtenBytes += int64(byteCount)
	e.body = e.body[:copy(e.body, e.body[byteCount:])]
}

// finish returns the segment, or the first error. The segment owns ids and tokenCounts, and does
// not alias body.
func (e *encoder) finish(ids, tokenCounts []uint32) (*Segment, error) {
	if e.blockTermCount > 0 {
		e.finishBlock()
	}
	e.body = e.forward.appendTable(e.body, e.getOffset(), len(e.blocks))
	if e.flushBody(len(e.body)); e.err != nil {
		if e.file != nil {
			e.file.abort()
		}
		return nil, e.err
	}
	s := &Segment{blocks: e.blocks, tables: e.forward.tables, firstTerms: e.firstTerms, bodyBytes: e.getOffset()}
	if s.setDocuments(ids, tokenCounts); e.file == nil {
		s.body = slices.Clone(e.body)
		s.initialize()
		return s, nil
	}
	if err := e.file.finish(s); err != nil {
		return nil, err
	}
	s, err := Open(e.file.fs, e.file.path)
	if err != nil {
		e.file.removeFile()
	} else if e.file.isTemporary {
		s.removeFile = e.file.removeFile
	}
	return s, err
}
