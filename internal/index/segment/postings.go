package segment

import (
	"encoding/binary"
	"sort"
)

const (
	postingsPerBlock = 128
	skipEntryBytes   = 16
	// maxListEntryBytes is the size of an ordinal delta, a frequency and a position byte count.
	maxListEntryBytes = 5 + 5 + 9
	// positionChunkBytes is how many bytes of positions are requested at once.
	positionChunkBytes = 16 << 10
)

// PostingIterator visits the documents of a term in ordinal order, and the positions in each.
// It is reusable: Reset selects a segment and Start a term.
type PostingIterator struct {
	// DecodedCount is the number of list entries and position bytes read since Reset.
	DecodedCount int64

	segment                                *Segment
	listReader, skipReader, positionReader bodyReader
	info                                   TermInfo
	err                                    error

	// The state after the decoded block: entries and list bytes consumed, and the last ordinal.
	consumedCount uint32
	listOffset    int64
	lastOrdinal   int64

	// The decoded block. The positions of entry i are [positionOffsets[i], positionOffsets[i+1]),
	// relative to info.offset.
	index, count    int
	ordinals        [postingsPerBlock]uint32
	frequencies     [postingsPerBlock]uint32
	positionOffsets [postingsPerBlock + 1]int64

	// The unread positions of the current document are chunk, then [chunkEnd, positionsEnd).
	chunk                  []byte
	chunkEnd, positionsEnd int64
	position               uint64
}

// Reset binds the iterator to s. A nil s drops all references.
func (p *PostingIterator) Reset(s *Segment) {
	p.segment, p.err, p.chunk, p.DecodedCount = s, nil, nil, 0
	p.listReader.reset()
	p.skipReader.reset()
	p.positionReader.reset()
	p.Start(TermInfo{})
}

// Start positions the iterator before the first document of a term.
func (p *PostingIterator) Start(info TermInfo) {
	p.info, p.consumedCount, p.listOffset, p.lastOrdinal = info, 0, 0, -1
	p.index, p.count, p.positionOffsets[0] = 0, 0, 0
}

// Err returns the error that ended an iteration since Reset, if any.
func (p *PostingIterator) Err() error { return p.err }

// GetOrdinal returns the current document.
func (p *PostingIterator) GetOrdinal() uint32 { return p.ordinals[p.index] }

// GetFrequency returns the number of occurrences in the current document.
func (p *PostingIterator) GetFrequency() uint32 { return p.frequencies[p.index] }

// GetRemainingBlockCount returns the number of blocks of the term that are not yet decoded or skipped.
func (p *PostingIterator) GetRemainingBlockCount() int {
	return (int(p.info.DocumentCount-p.consumedCount) + postingsPerBlock - 1) / postingsPerBlock
}

// Next moves to the next document and reports whether there is one.
func (p *PostingIterator) Next() bool {
	p.index++
	return p.index < p.count || p.decodeBlock()
}

// Seek moves forward to the first document whose ordinal is at least target, which may be the
// current one, and reports whether there is one.
func (p *PostingIterator) Seek(target uint32) bool {
	for p.lastOrdinal < int64(target) || p.index >= p.count {
		if !p.skipBlocks(target) || !p.decodeBlock() {
			return false
		}
	}
	index := p.index
	for p.ordinals[index] < target {
		index++
	}
	p.index = index
	return true
}

// TakeBlock returns the current document and those after it in the decoded block, and moves to the
// last of them.
func (p *PostingIterator) TakeBlock() (ordinals, frequencies []uint32) {
	start := p.index
	p.index = p.count - 1
	return p.ordinals[start:p.count], p.frequencies[start:p.count]
}

// skipBlocks advances past the undecoded blocks whose ordinals are all below target.
func (p *PostingIterator) skipBlocks(target uint32) bool {
	if p.info.DocumentCount-p.consumedCount <= postingsPerBlock || int64(target) <= p.lastOrdinal+postingsPerBlock {
		return true
	}
	table, err := p.skipReader.readRange(p.segment, p.info.offset+p.info.positionBytes+p.info.listBytes, p.info.getSkipBytes())
	if err != nil {
		return p.fail(err)
	}
	// Entry i holds the last ordinal of block i, and the offsets of block i+1.
	nextBlock := int(p.consumedCount / postingsPerBlock)
	table = table[nextBlock*skipEntryBytes:]
	skipCount := sort.Search(len(table)/skipEntryBytes, func(index int) bool {
		return binary.LittleEndian.Uint32(table[index*skipEntryBytes:]) >= target
	})
	if skipCount == 0 {
		return true
	}
	entry := table[(skipCount-1)*skipEntryBytes:]
	p.consumedCount += uint32(skipCount) * postingsPerBlock
	p.lastOrdinal, p.listOffset = int64(binary.LittleEndian.Uint32(entry)), int64(binary.LittleEndian.Uint32(entry[4:]))
	positionOffset := binary.LittleEndian.Uint64(entry[8:])
	if p.listOffset > p.info.listBytes || positionOffset > uint64(p.info.positionBytes) {
		return p.failMalformed()
	}
	p.count, p.positionOffsets[0] = 0, int64(positionOffset)
	return true
}

func (p *PostingIterator) decodeBlock() bool {
	count := int(min(p.info.DocumentCount-p.consumedCount, postingsPerBlock))
	if count == 0 || p.err != nil {
		p.index = p.count
		return false
	}
	data, err := p.listReader.readRange(p.segment, p.info.offset+p.info.positionBytes+p.listOffset,
		min(p.info.listBytes-p.listOffset, postingsPerBlock*maxListEntryBytes))
	if err != nil {
		return p.fail(err)
	}
	nextOrdinal, positionOffset, dataIndex := uint64(p.lastOrdinal+1), uint64(p.positionOffsets[p.count]), 0
	p.positionOffsets[0] = int64(positionOffset)
	// overflow has a high bit set if a value is large enough to wrap a sum.
	var overflow uint64
	for index := range count {
		word := uint64(0x80)
		if dataIndex+4 <= len(data) {
			word = uint64(binary.LittleEndian.Uint32(data[dataIndex:]))
		}
		// An entry of one-byte varints is decoded without branching on its kind, which is random.
		// isLong is all ones for kind 0.
		isLong := uint64(int64(word&3-1) >> 63)
		code, frequency := word&0x7f, word>>8&0x7f&isLong|1&^isLong
		byteCount := (word>>16&0x7f+frequency)&isLong | word&3
		if word&(0x80|0x808000&isLong) == 0 {
			dataIndex += int(1 + 2&isLong)
		} else {
			code, dataIndex = decodeUvarint(data, dataIndex)
			if frequency, byteCount = 1, code&3; byteCount == 0 {
				frequency, dataIndex = decodeUvarint(data, dataIndex)
				byteCount, dataIndex = decodeUvarint(data, dataIndex)
				byteCount += frequency
			}
		}
		overflow |= code | byteCount | (frequency - 1)
		nextOrdinal += code>>2 + 1
		positionOffset += byteCount
		p.ordinals[index], p.frequencies[index], p.positionOffsets[index+1] = uint32(nextOrdinal-1), uint32(frequency), int64(positionOffset)
	}
	if dataIndex > len(data) || overflow>>48 != 0 || nextOrdinal > uint64(p.segment.GetDocumentCount()) || positionOffset > uint64(p.info.positionBytes) {
		return p.failMalformed()
	}
	p.index, p.count, p.lastOrdinal = 0, count, int64(nextOrdinal)-1
	p.consumedCount += uint32(count)
	p.listOffset += int64(dataIndex)
	p.DecodedCount += int64(count)
	return true
}

// StartPositions prepares SeekPosition for the current document.
func (p *PostingIterator) StartPositions() {
	p.chunk, p.position = nil, 0
	p.chunkEnd, p.positionsEnd = p.positionOffsets[p.index], p.positionOffsets[p.index+1]
}

// SeekPosition moves forward to the first position of the current document that is at least target
// and returns it, or 0 if there is none. Positions start at 1.
func (p *PostingIterator) SeekPosition(target uint64) uint64 {
	position, chunk, index := p.position, p.chunk, 0
	for position < target {
		delta, next := decodeUvarint(chunk, index)
		if next > len(chunk) {
			if p.chunk = chunk[index:]; !p.loadPositions() {
				return 0
			}
			chunk, index = p.chunk, 0
			continue
		}
		if position, index = position+delta, next; delta == 0 {
			position = 0
		}
	}
	p.position, p.chunk = position, chunk[index:]
	return position
}

func (p *PostingIterator) loadPositions() bool {
	if p.chunkEnd == p.positionsEnd || p.err != nil {
		return false
	}
	if len(p.chunk) >= binary.MaxVarintLen64 {
		return p.failMalformed()
	}
	start := p.chunkEnd - int64(len(p.chunk))
	p.chunkEnd = min(start+positionChunkBytes, p.positionsEnd)
	p.DecodedCount += p.chunkEnd - start
	var err error
	if p.chunk, err = p.positionReader.readRange(p.segment, p.info.offset+start, p.chunkEnd-start); err != nil {
		return p.fail(err)
	}
	return true
}

func (p *PostingIterator) fail(err error) bool {
	p.err, p.index, p.count = err, 0, 0
	return false
}

func (p *PostingIterator) failMalformed() bool {
	return p.fail(p.segment.newCorruptionError("malformed postings at offset %d", p.info.offset))
}
