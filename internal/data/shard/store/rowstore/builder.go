package rowstore

import (
	"encoding/binary"
	"strings"

	"github.com/klauspost/compress/s2"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// A run is a sequence of sections and then its root, which has their summaries. A section is its blocks, their
// summaries and its timeline. In a block, each row is a prefix-compressed key, the difference to the previous
// version in zigzag encoding, and a length-prefixed value. In a file, each block is compressed with S2.

// builder encodes the ascending rows of one run.
type builder struct {
	store *Store
	// output has the bytes from offset writtenBytes on.
	output       []byte
	writtenBytes uint64
	sections     []section

	// block and section are unfinished, and start at the two offsets.
	block, section             summary
	blockOffset, sectionOffset uint64
	blockCount                 int
	blockSummaries             []byte
	// isFile adds timelines and compression.
	isFile          bool
	timeline        timelineBuilder
	compressed      []byte
	previousKey     []byte
	previousVersion keyspace.Version
}

func (b *builder) getOffset() uint64 { return b.writtenBytes + uint64(len(b.output)) }

// addRow reports whether it has finished a block. Only then may the caller write and empty output.
func (b *builder) addRow(row object.Entry) (isBlockFinished bool) {
	if b.previousVersion == 0 {
		b.block, b.blockOffset, b.previousKey = summary{firstKey: strings.Clone(row.Key)}, b.getOffset(), b.previousKey[:0]
	}
	b.output = binary.AppendVarint(codec.AppendKey(b.output, viewAsString(b.previousKey), row.Key), int64(row.Version-b.previousVersion))
	b.output = codec.AppendBytes(b.output, row.Descriptor)
	if row.Version != b.previousVersion {
		timeMs := getRowTime(row.Descriptor)
		b.block.addBounds(&summary{minVersion: row.Version, maxVersion: row.Version, minTimeMs: timeMs, maxTimeMs: timeMs})
		if b.isFile {
			b.timeline.selectVersion(row.Version, timeMs)
		}
	}
	weight := b.store.config.GetRowWeight(row)
	if b.block.weight += weight; b.isFile {
		b.timeline.points[b.timeline.selectedIndex].weight += weight
	}
	b.previousKey, b.previousVersion = append(b.previousKey[:0], row.Key...), row.Version
	if b.getOffset()-b.blockOffset < uint64(b.store.options.BlockBytes) {
		return false
	}
	if b.finishBlock(); b.blockCount == b.store.options.SectionBlockCount {
		b.finishSection()
	}
	return true
}

func (b *builder) finishBlock() {
	if b.previousVersion == 0 {
		return
	}
	start := b.blockOffset - b.writtenBytes
	if b.isFile {
		b.compressed = s2.Encode(b.compressed[:cap(b.compressed)], b.output[start:])
		b.output = append(b.output[:start], b.compressed...)
	}
	content := b.output[start:]
	b.block.lastKey, b.block.content = viewAsString(b.previousKey), extent{b.blockOffset, uint64(len(content)), codec.ComputeChecksum(content)}
	if b.blockCount == 0 {
		b.section, b.sectionOffset = summary{firstKey: b.block.firstKey}, b.blockOffset
	}
	b.section.addBounds(&b.block)
	b.section.weight += b.block.weight
	b.blockSummaries, b.blockCount, b.previousVersion = appendSummary(b.blockSummaries, &b.block), b.blockCount+1, 0
}

func (b *builder) finishSection() {
	if b.finishBlock(); b.blockCount == 0 {
		return
	}
	b.section.lastKey, b.section.content = string(b.previousKey), b.appendBytes(b.blockSummaries)
	timeline := b.appendBytes(b.timeline.finishTimeline(b.blockSummaries[:0]))
	b.sections = append(b.sections, section{summary: b.section, timeline: timeline, byteCount: b.getOffset() - b.sectionOffset})
	b.blockSummaries, b.blockCount = b.blockSummaries[:0], 0
}

func (b *builder) appendBytes(data []byte) extent {
	appended := extent{b.getOffset(), uint64(len(data)), codec.ComputeChecksum(data)}
	b.output = append(b.output, data...)
	return appended
}

// readDifference reads a value of binary.AppendVarint, in two's complement.
func readDifference(reader *codec.Reader) uint64 {
	zigzag := reader.ReadUvarint()
	return zigzag>>1 ^ -(zigzag & 1)
}
