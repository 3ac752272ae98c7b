package segment

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// A forward table maps documents to the dictionary blocks with their terms, so that a prefix reads only the blocks
// of its scope. A run is a sequence of blocks whose last terms share runPrefixBytes. Tables cover each run
// from its block minRunBlockCount on, which identifiers reach, and words rarely do.
const (
	runPrefixBytes   = 3
	minRunBlockCount = 256
	// A table ends with the block that reaches maxTableEntryCount.
	maxTableEntryCount = 1 << 18
	// An entry is the ordinal times the table's block count, plus the index of the block in the table.
	entriesPerTablePage = 512
	// The header of a page has its first entry (8 bytes) and the end of its deltas (4).
	tablePageHeaderBytes = 12
)

// forwardTable locates a table in the body.
type forwardTable struct {
	firstBlock, blockCount, pageCount int
	offset                            int64
}

// forwardTableEncoder collects the entries of the current table.
type forwardTableEncoder struct {
	documentCount int
	runPrefix     string
	runBlockCount int
	// blockCount counts the finished blocks in pairs, each of which is ordinal<<32 | index of the block.
	blockCount int
	pairs      []uint64
	// lastPairEnds holds, for each ordinal, the length of pairs after its last one, or 0.
	lastPairEnds []uint32
	// blockStart is the length of pairs at the start of the current block.
	blockStart uint32
	tables     []forwardTable
}

func (f *forwardTableEncoder) addOrdinal(ordinal uint32) {
	if f.runBlockCount >= minRunBlockCount && f.lastPairEnds[ordinal] <= f.blockStart {
		f.pairs = append(f.pairs, uint64(ordinal)<<32|uint64(f.blockCount))
		f.lastPairEnds[ordinal] = uint32(len(f.pairs))
	}
}

// finishBlock follows the postings of a block. If a table ends there, it appends it to body, whose end has offset.
func (f *forwardTableEncoder) finishBlock(body []byte, offset int64, blockIndex int, lastTerm []byte) []byte {
	if len(f.pairs) > 0 {
		f.blockCount, f.blockStart = f.blockCount+1, uint32(len(f.pairs))
	}
	if prefix := lastTerm[:min(len(lastTerm), runPrefixBytes)]; string(prefix) != f.runPrefix {
		f.runPrefix, f.runBlockCount = string(prefix), 0
	}
	if f.runBlockCount++; f.runBlockCount == minRunBlockCount && f.lastPairEnds == nil {
		f.lastPairEnds = make([]uint32, f.documentCount)
	}
	if f.runBlockCount < minRunBlockCount || len(f.pairs) >= maxTableEntryCount {
		return f.appendTable(body, offset, blockIndex+1)
	}
	return body
}

// appendTable appends the table of the blocks before endBlock, unless it is empty.
func (f *forwardTableEncoder) appendTable(body []byte, offset int64, endBlock int) []byte {
	if len(f.pairs) == 0 {
		return body
	}
	for index, pair := range f.pairs {
		f.lastPairEnds[pair>>32], f.pairs[index] = 0, pair>>32*uint64(f.blockCount)+uint64(uint32(pair))
	}
	slices.Sort(f.pairs)
	table := forwardTable{firstBlock: endBlock - f.blockCount, blockCount: f.blockCount, offset: offset}
	var deltas []byte
	for page := range slices.Chunk(f.pairs, entriesPerTablePage) {
		for index, entry := range page[1:] {
			deltas = binary.AppendUvarint(deltas, entry-page[index])
		}
		body = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(body, page[0]), uint32(len(deltas)))
		table.pageCount++
	}
	f.tables, f.pairs, f.blockCount, f.blockStart = append(f.tables, table), f.pairs[:0], 0, 0
	return append(body, deltas...)
}

func (s *Segment) appendTableMetadata(metadata []byte) []byte {
	metadata = binary.AppendUvarint(metadata, uint64(len(s.tables)))
	for _, table := range s.tables {
		for _, field := range []uint64{uint64(table.firstBlock), uint64(table.blockCount), uint64(table.pageCount), uint64(table.offset)} {
			metadata = binary.AppendUvarint(metadata, field)
		}
	}
	return metadata
}

func (s *Segment) readTableMetadata(reader *codec.Reader) {
	var endBlock uint64
	for range reader.ReadCount() {
		firstBlock, blockCount, pageCount, offset := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
		if firstBlock < endBlock || blockCount == 0 || max(firstBlock, blockCount, firstBlock+blockCount) > uint64(len(s.blocks)) || max(pageCount, offset) > uint64(s.bodyBytes) {
			reader.Fail()
			return
		}
		s.tables, endBlock = append(s.tables, forwardTable{int(firstBlock), int(blockCount), int(pageCount), int64(offset)}), firstBlock+blockCount
	}
}

// PrefixFilter describes one pass over the terms that start with Prefix. Its fields are constant during the pass.
type PrefixFilter struct {
	Prefix []byte
	// Ordinals is a bitset of all ordinals of the segment.
	Ordinals []uint64
	// isRequired is set for each block of table with a term of Ordinals.
	table      forwardTable
	isRequired []bool
}

// hasOrdinalIn may also report the other ordinals in the words of first and last.
func (f *PrefixFilter) hasOrdinalIn(first, last uint64) bool {
	wordCount := uint64(len(f.Ordinals))
	return first <= last && slices.ContainsFunc(f.Ordinals[min(first/64, wordCount):min(last/64+1, wordCount)], func(word uint64) bool { return word != 0 })
}

// SkipDisjointBlocks is SkipDisjointGroup that uses a forward table where one applies.
func (t *TermIterator) SkipDisjointBlocks(filter *PrefixFilter) (isSkipped bool, readBytes int64) {
	s, block := t.segment, t.nextBlock-1
	if t.Info.offset != s.getPostingsOffset(block) {
		return false, 0
	}
	if block >= filter.table.firstBlock+filter.table.blockCount {
		index := sort.Search(len(s.tables), func(index int) bool { return s.tables[index].firstBlock+s.tables[index].blockCount > block })
		// A few blocks are cheaper to read than the table.
		lookahead := block + minRunBlockCount
		if index == len(s.tables) || s.tables[index].firstBlock > block || lookahead >= len(s.blocks) || !bytes.HasPrefix(s.getFirstTerm(lookahead), filter.Prefix) {
			return t.SkipDisjointGroup(filter.Ordinals)
		}
		if readBytes, t.err = t.readTable(s.tables[index], filter); t.err != nil {
			t.entries = nil
			return false, readBytes
		}
	}
	remaining := filter.isRequired[block-filter.table.firstBlock:]
	skippedCount := slices.Index(remaining, true)
	if skippedCount < 0 {
		skippedCount = len(remaining)
	}
	if skippedCount > 0 {
		t.nextBlock, t.entries = block+skippedCount, nil
	}
	return skippedCount > 0, readBytes
}

// readTable makes table that of filter. It reads only the pages that may have one of its ordinals.
func (t *TermIterator) readTable(table forwardTable, filter *PrefixFilter) (readBytes int64, err error) {
	s, blockCount := t.segment, uint64(table.blockCount)
	filter.table, filter.isRequired = table, make([]bool, table.blockCount)
	headers, err := t.summaryReader.readRange(s, table.offset, int64(table.pageCount)*tablePageHeaderBytes)
	if err != nil {
		return 0, err
	}
	readBytes = int64(len(headers) + len(filter.Ordinals))
	deltasOffset := table.offset + int64(len(headers))
	var start, end int64
	for headers = bytes.Clone(headers); len(headers) > 0; start = end {
		entry, lastOrdinal := binary.LittleEndian.Uint64(headers), uint64(s.GetDocumentCount())
		if end, headers = int64(binary.LittleEndian.Uint32(headers[8:])), headers[tablePageHeaderBytes:]; len(headers) > 0 {
			lastOrdinal = binary.LittleEndian.Uint64(headers) / blockCount
		}
		if !filter.hasOrdinalIn(entry/blockCount, lastOrdinal) {
			continue
		}
		deltas, err := t.summaryReader.readRange(s, deltasOffset+start, max(0, end-start))
		if err != nil {
			return readBytes, err
		}
		readBytes += int64(len(deltas))
		for index, delta := 0, uint64(0); ; entry += delta {
			ordinal := entry / blockCount
			if index > len(deltas) || ordinal >= uint64(s.GetDocumentCount()) {
				return readBytes, s.newCorruptionError("malformed forward table at offset %d", table.offset)
			}
			if filter.Ordinals[ordinal/64]>>(ordinal%64)&1 != 0 {
				filter.isRequired[entry%blockCount] = true
			}
			if index == len(deltas) {
				break
			}
			delta, index = decodeUvarint(deltas, index)
		}
	}
	return readBytes, nil
}
