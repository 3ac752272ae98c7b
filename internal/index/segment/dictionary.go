package segment

import (
	"bytes"
	"sort"
)

const termsPerBlock = 32

// TermInfo locates the postings of a term in its segment.
type TermInfo struct {
	// DocumentCount is the number of documents that contain the term. It is 0 for an absent term.
	DocumentCount                    uint32
	offset, positionBytes, listBytes int64
}

func (t *TermInfo) getSkipBytes() int64 {
	return int64((t.DocumentCount-1)/postingsPerBlock) * skipEntryBytes
}

func (s *Segment) getFirstTerm(blockIndex int) []byte {
	var start int64
	if blockIndex > 0 {
		start = s.blocks[blockIndex-1].firstTermEnd
	}
	return s.firstTerms[start:s.blocks[blockIndex].firstTermEnd]
}

func (s *Segment) getPostingsOffset(blockIndex int) int64 {
	if blockIndex == 0 {
		return 0
	}
	return s.blocks[blockIndex-1].end
}

// TermIterator visits the terms of a segment in byte order. It is reusable through Reset.
type TermIterator struct {
	// Term and Info describe the current term. Term is valid until the next move.
	Term []byte
	Info TermInfo

	segment               *Segment
	reader, summaryReader bodyReader
	nextBlock             int
	entries               []byte
	nextOffset            int64
	err                   error
}

// Reset positions the iterator before the first term of s. A nil s drops all references.
func (t *TermIterator) Reset(s *Segment) {
	t.reader.reset()
	t.summaryReader.reset()
	*t = TermIterator{segment: s, reader: t.reader, summaryReader: t.summaryReader, Term: t.Term[:0]}
}

// Err returns the error that ended the iteration, if any.
func (t *TermIterator) Err() error { return t.err }

// Seek moves to the first term that is not less than target and reports whether there is one.
func (t *TermIterator) Seek(target []byte) bool {
	following := sort.Search(len(t.segment.blocks), func(index int) bool {
		return bytes.Compare(t.segment.getFirstTerm(index), target) > 0
	})
	t.nextBlock, t.entries = max(0, following-1), nil
	for t.Next() {
		if bytes.Compare(t.Term, target) >= 0 {
			return true
		}
	}
	return false
}

// Find returns the TermInfo of term, or the zero value if term is absent or Err is set.
func (t *TermIterator) Find(term []byte) TermInfo {
	if t.Seek(term) && bytes.Equal(t.Term, term) {
		return t.Info
	}
	return TermInfo{}
}

// Next moves to the next term and reports whether there is one.
func (t *TermIterator) Next() bool {
	if len(t.entries) == 0 && !t.loadBlock() {
		return false
	}
	entries, s := t.entries, t.segment
	if len(entries) < 2 || int(entries[0]) > len(t.Term) || int(entries[1])+2 > len(entries) {
		return t.failBlock()
	}
	index := int(entries[1]) + 2
	t.Term = append(t.Term[:entries[0]], entries[2:index]...)
	documentCount, index := decodeUvarint(entries, index)
	positionBytes, index := decodeUvarint(entries, index)
	listBytes, index := decodeUvarint(entries, index)
	if index > len(entries) || documentCount-1 >= uint64(s.GetDocumentCount()) || max(positionBytes, listBytes) > uint64(s.bodyBytes) {
		return t.failBlock()
	}
	t.entries = entries[index:]
	t.Info = TermInfo{uint32(documentCount), t.nextOffset, int64(positionBytes), int64(listBytes)}
	t.nextOffset += t.Info.positionBytes + t.Info.listBytes + t.Info.getSkipBytes()
	return true
}

func (t *TermIterator) loadBlock() bool {
	s := t.segment
	if t.err != nil || t.nextBlock == len(s.blocks) {
		return false
	}
	t.Term, t.nextOffset = t.Term[:0], s.getPostingsOffset(t.nextBlock)
	block := s.blocks[t.nextBlock]
	t.nextBlock++
	t.entries, t.err = t.reader.readRange(s, block.end-int64(block.byteCount), int64(block.byteCount))
	return t.err == nil
}

func (t *TermIterator) failBlock() bool {
	t.entries, t.err = nil, t.segment.newCorruptionError("malformed dictionary block %d", t.nextBlock-1)
	return false
}
