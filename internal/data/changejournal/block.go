package changejournal

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// Blocks of format version 1 have no Position and no Huffman coding. Version 3 added the filter, 4 the
// times and fields of commits, and 5 the omission of ranges and of bundles.
const blockFormatVersion = 5

// Block holds every commit in (After, Through] that writes into Ranges, restricted to Ranges.
type Block struct {
	After, Through keyspace.Version
	Ranges         keyspace.RangeSet
	Commits        []object.Commit
	// Position is the newest that the node had observed when it wrote the block. Flush sets it.
	Position topology.CommitPosition
	// Bundles is nil, or has for each commit nil or the encoding of its mutations, to save that work.
	Bundles [][]byte
	// BundleRefs is nil, or has for each commit the reference to its whole bundle.
	BundleRefs []object.BundleRef

	// references locates those of Bundles that are empty.
	references referenceList
	// batches are set for a block that awaits its replay.
	batches []loadedBatch
	// filter aliases the record from which the block was decoded.
	filter prefixFilter
	// omitsRanges is set if the record lacks Ranges, which are those of the previous block in its segment.
	omitsRanges bool
	// hasZeroAfter is set if the record has After 0. See boundsRepairer.
	hasZeroAfter bool
}

// blockEncoder reuses its buffers between blocks.
type blockEncoder struct {
	header, plain []byte
	compressor    compressor
	filterBuilder filterBuilder
	// filter is that of the last block.
	filter prefixFilter
}

// encode returns the two parts of the record of block. They are valid until the next call.
func (e *blockEncoder) encode(block Block) (header, body []byte) {
	header = binary.AppendUvarint(append(e.header[:0], blockFormatVersion), block.After)
	header = binary.AppendUvarint(header, block.Through-block.After)
	for _, field := range []uint64{block.Position.Version, block.Position.MapEpoch, block.Position.Term, block.Position.LogIndex} {
		header = binary.AppendUvarint(header, field)
	}
	if block.omitsRanges {
		header, block.Ranges = append(header, 1), nil
	} else {
		header = append(header, 0)
	}
	header = binary.AppendUvarint(header, uint64(len(block.Ranges)))
	previous := ""
	for _, keyRange := range block.Ranges {
		header = codec.AppendKey(codec.AppendKey(header, previous, keyRange.Start), keyRange.Start, keyRange.End)
		previous = keyRange.End
	}
	// A large commit closes its block. Without compression, its bundle needs no copy.
	if last := len(block.Bundles) - 1; last >= 0 && heapsize.IsLargeAllocation(len(block.Bundles[last])) {
		body = block.Bundles[last]
		e.plain = appendCommits(e.plain[:0], block.Commits, append(block.Bundles[:last:last], []byte{}))
		e.filter = e.filterBuilder.buildFilter(block.Commits, len(e.plain)+len(body))
		header = append(block.references.appendTo(codec.AppendBytes(header, e.filter)), compressionNone)
		// plain ends with the length of the empty bundle.
		e.header = binary.LittleEndian.AppendUint32(append(header, e.plain[:len(e.plain)-4]...), uint32(len(body)))
		return e.header, body
	}
	e.plain = appendCommits(e.plain[:0], block.Commits, block.Bundles)
	e.filter = e.filterBuilder.buildFilter(block.Commits, len(e.plain)+block.references.omittedBytes)
	e.header, body = e.compressor.compressBody(block.references.appendTo(codec.AppendBytes(header, e.filter)), e.plain)
	return e.header, body
}

// decodeHeader returns a block without its commits, and the input of decodeBodyWithLimit.
func decodeHeader(record []byte) (block Block, body []byte, err error) {
	reader := codec.NewReader(record)
	version := reader.ReadUint8()
	if version < 1 || version > blockFormatVersion {
		return Block{}, nil, fmt.Errorf("journal block has format version %d, expected 1 to %d", version, blockFormatVersion)
	}
	block.After = reader.ReadUvarint()
	block.Through, block.hasZeroAfter = block.After+reader.ReadUvarint(), block.After == 0
	if version >= 2 {
		block.Position = topology.CommitPosition{Version: reader.ReadUvarint(), MapEpoch: reader.ReadUvarint(), Term: reader.ReadUvarint(), LogIndex: reader.ReadUvarint()}
	}
	block.omitsRanges = version >= 5 && reader.ReadUint8() != 0
	var bound []byte
	for range reader.ReadCount() {
		bound = reader.ReadKey(bound)
		start := string(bound)
		bound = reader.ReadKey(bound)
		block.Ranges = append(block.Ranges, keyspace.Range{Start: start, End: string(bound)})
	}
	if version >= 3 {
		block.filter = reader.ReadBytes()
	}
	return block, reader.GetRemaining(), reader.Err()
}

var errDecodeLimit = errors.New("the decoded journal block would exceed maxBytes")

// decodeBodyWithLimit returns commits that may alias body, or errDecodeLimit instead of allocating more than maxBytes.
// batches are those to which body refers.
func decodeBodyWithLimit(body []byte, batches []loadedBatch, maxBytes int) (_ []object.Commit, err error) {
	var plain []byte
	if len(batches) > 0 {
		plain, err = restoreBundles(body, batches, maxBytes)
	} else {
		plain, err = decompressBody(body, maxBytes)
	}
	if err != nil {
		return nil, err
	}
	if sumDecodedBytes(plain) > maxBytes {
		return nil, errDecodeLimit
	}
	return DecodeCommits(plain)
}
