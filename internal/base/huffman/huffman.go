// Package huffman codes blocks that are mostly literals, such as log records and the output of S2.
package huffman

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// MinBytes is the size of an input that repays the construction of a table. MaxBytes is the largest input.
const (
	MinBytes = 8 << 10
	MaxBytes = huff0.BlockSizeMax
)

// Encoder reuses its buffers between calls.
type Encoder struct{ scratch huff0.Scratch }

// EncodeBlock appends the start of the coding of block to header, and returns the rest, which is valid until the next
// call. rest is nil if block is too small, too large or incompressible.
func (e *Encoder) EncodeBlock(header, block []byte) (extendedHeader, rest []byte) {
	if len(block) >= MinBytes {
		e.scratch.Reuse = huff0.ReusePolicyNone
		if coded, _, err := huff0.Compress4X(block, &e.scratch); err == nil {
			return binary.AppendUvarint(header, uint64(len(block))), coded
		}
	}
	return header, nil
}

var decoderPool = sync.Pool{New: func() any { return new(huff0.Scratch) }}

// AppendDecodedBlock appends the block whose coding is encoded to buffer.
func AppendDecodedBlock(buffer, encoded []byte) ([]byte, error) {
	reader := codec.NewReader(encoded)
	length := reader.ReadUvarint()
	if length < MinBytes || length > MaxBytes {
		return nil, fmt.Errorf("length %d of the Huffman coding is outside %d to %d", length, MinBytes, MaxBytes)
	}
	scratch := decoderPool.Get().(*huff0.Scratch)
	defer decoderPool.Put(scratch)
	table, streams, err := huff0.ReadTable(reader.GetRemaining(), scratch)
	if err != nil {
		return nil, err
	}
	buffer = slices.Grow(buffer, int(length))
	block, err := table.Decoder().Decompress4X(buffer[len(buffer):][:0:length], streams)
	return append(buffer, block...), err
}
