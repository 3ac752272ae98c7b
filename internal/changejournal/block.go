package changejournal

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/palisade-docs/quire/internal/codec"
	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/object"
	"github.com/palisade-docs/quire/internal/topology"
	"github.com/palisade-docs/quire/internal/wal"
)

// Blocks of format version 1 have no Position.
const blockFormatVersion = 2

const (
	compressionNone = iota
	compressionS2
)

// Block holds every commit in (After, Through] that writes into Ranges, restricted to Ranges.
type Block struct {
	After, Through keyspace.Version
	Ranges         keyspace.RangeSet
	Commits        []object.Commit
	// Position is the newest that the node had observed when it wrote the block. Flush sets it.
	Position topology.CommitPosition
	// Bundles is nil, or has for each commit nil or the encoding of its mutations, to save that work.
	Bundles [][]byte
}

// blockEncoder reuses its buffers between blocks.
type blockEncoder struct {
	header, plain, compressed []byte
}

// encode returns the two parts of the record of block. They are valid until the next call.
func (e *blockEncoder) encode(block Block) (header, body []byte) {
	e.plain = appendCommits(e.plain[:0], block.Commits, block.Bundles)
	e.compressed = s2.Encode(e.compressed[:cap(e.compressed)], e.plain)
	compression, body := byte(compressionS2), e.compressed
	if len(e.compressed) >= len(e.plain) {
		compression, body = compressionNone, e.plain
	}
	header = binary.AppendUvarint(append(e.header[:0], blockFormatVersion), block.After)
	header = binary.AppendUvarint(header, block.Through-block.After)
	for _, field := range []uint64{block.Position.Version, block.Position.MapEpoch, block.Position.Term, block.Position.LogIndex} {
		header = binary.AppendUvarint(header, field)
	}
	header = binary.AppendUvarint(header, uint64(len(block.Ranges)))
	previous := ""
	for _, keyRange := range block.Ranges {
		header = codec.AppendKey(codec.AppendKey(header, previous, keyRange.Start), keyRange.Start, keyRange.End)
		previous = keyRange.End
	}
	header = append(header, compression)
	e.header = header
	return header, body
}

// decodeHeader returns a block without its commits, and the input of decodeBody.
func decodeHeader(record []byte) (block Block, body []byte, err error) {
	reader := codec.NewReader(record)
	version := reader.ReadUint8()
	if version < 1 || version > blockFormatVersion {
		return Block{}, nil, fmt.Errorf("journal block has format version %d, expected 1 to %d", version, blockFormatVersion)
	}
	block.After = reader.ReadUvarint()
	block.Through = block.After + reader.ReadUvarint()
	if version >= 2 {
		block.Position = topology.CommitPosition{Version: reader.ReadUvarint(), MapEpoch: reader.ReadUvarint(), Term: reader.ReadUvarint(), LogIndex: reader.ReadUvarint()}
	}
	var bound []byte
	for range reader.ReadCount() {
		bound = reader.ReadKey(bound)
		start := string(bound)
		bound = reader.ReadKey(bound)
		block.Ranges = append(block.Ranges, keyspace.Range{Start: start, End: string(bound)})
	}
	return block, reader.GetRemaining(), reader.Err()
}

// decodeBody returns commits that do not alias body.
func decodeBody(body []byte) ([]object.Commit, error) {
	if len(body) > 0 && body[0] == compressionNone {
		return DecodeCommits(slices.Clone(body[1:]))
	}
	if len(body) == 0 || body[0] != compressionS2 {
		return nil, fmt.Errorf("journal block has an unknown compression: %w", codec.ErrMalformed)
	}
	if length, err := s2.DecodedLen(body[1:]); err != nil || length > wal.MaxRecordBytes {
		return nil, fmt.Errorf("journal block has an invalid decompressed length: %w", codec.ErrMalformed)
	}
	plain, err := s2.Decode(nil, body[1:])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrMalformed, err)
	}
	return DecodeCommits(plain)
}

// hasCommits reports whether body may have commits. The encoding of none is never compressed.
func hasCommits(body []byte) bool {
	return len(body) < 2 || body[0] != compressionNone || body[1] != 0
}
