package segment

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// A summary lists the documents that have a term in one group of blocksPerGroup dictionary blocks.
	blocksPerGroup = 8
	// A segment of fewer than minSummarizedTermCount terms is cheap to scan, and has no summaries.
	minSummarizedTermCount = 1 << 16
	// A group with over maxSummaryDocumentCount documents has no summary, which would be as slow to read as its postings.
	maxSummaryDocumentCount = 16 * blocksPerGroup * termsPerBlock
)

// summaryEncoder collects the ordinals of the current group.
type summaryEncoder struct {
	// words is a bitset of documentCount ordinals, and wordIndexes lists its nonzero words.
	words         []uint64
	wordIndexes   []uint32
	documentCount int
}

func (s *summaryEncoder) addOrdinal(ordinal uint32) {
	if s.documentCount > maxSummaryDocumentCount {
		return
	}
	word := &s.words[ordinal/64]
	if *word == 0 {
		s.wordIndexes = append(s.wordIndexes, ordinal/64)
	}
	s.documentCount += int(^*word >> (ordinal % 64) & 1)
	*word |= 1 << (ordinal % 64)
}

// appendSummary appends the summary of the current group to body, if it has one, and starts the next group.
func (s *summaryEncoder) appendSummary(body []byte) []byte {
	if s.documentCount <= maxSummaryDocumentCount {
		slices.Sort(s.wordIndexes)
		var previousEnd uint64
		for _, wordIndex := range s.wordIndexes {
			for word := s.words[wordIndex]; word != 0; {
				shift := bits.TrailingZeros64(word)
				start, length := 64*uint64(wordIndex)+uint64(shift), bits.TrailingZeros64(^(word >> shift))
				if code := (start - previousEnd) << 1; length == 1 {
					body = binary.AppendUvarint(body, code)
				} else {
					body = append(binary.AppendUvarint(body, code|1), byte(length))
				}
				word, previousEnd = word&^(1<<(shift+length)-1), start+uint64(length)
			}
		}
	}
	for _, wordIndex := range s.wordIndexes {
		s.words[wordIndex] = 0
	}
	s.wordIndexes, s.documentCount = s.wordIndexes[:0], 0
	return body
}

// SkipDisjointGroup makes Next continue after the group that starts at the current term, if no document of filter
// has a term of that group. filter is a bitset of all ordinals of the segment. readBytes is the size of the summary that was read.
func (t *TermIterator) SkipDisjointGroup(filter []uint64) (isSkipped bool, readBytes int64) {
	s, firstBlock := t.segment, t.nextBlock-1
	if firstBlock%blocksPerGroup != 0 || firstBlock+blocksPerGroup > len(s.blocks) || t.Info.offset != s.getPostingsOffset(firstBlock) {
		return false, 0
	}
	block := s.blocks[firstBlock+blocksPerGroup-1]
	if readBytes = int64(block.summaryBytes); readBytes == 0 {
		return false, 0
	}
	summary, err := t.summaryReader.readRange(s, block.end-int64(block.byteCount)-readBytes, readBytes)
	if err != nil {
		t.entries, t.err = nil, err
		return false, 0
	}
	var end uint64
	for index := 0; index < len(summary); {
		var code uint64
		length := uint64(1)
		if code, index = decodeUvarint(summary, index); code&1 != 0 {
			length, index = decodeUvarint(summary, index)
		}
		start := end + code>>1
		if end = start + length; index > len(summary) || length-1 >= 64-start%64 || end > uint64(s.GetDocumentCount()) {
			return t.failBlock(), readBytes
		}
		if filter[start/64]>>(start%64)&(1<<length-1) != 0 {
			return false, readBytes
		}
	}
	t.nextBlock, t.entries = firstBlock+blocksPerGroup, nil
	return true, readBytes
}
