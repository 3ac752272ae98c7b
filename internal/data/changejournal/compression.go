package changejournal

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/huffman"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// A block's body starts with one of these.
const (
	compressionNone = iota
	compressionS2
	compressionS2Huffman
	// See references.go.
	bodyWithReferences
)

// compressor reuses its buffers between blocks.
type compressor struct {
	s2Block []byte
	huffman huffman.Encoder
}

// compressBody appends the start of the body to header, and returns the rest, which is valid until the next call.
func (c *compressor) compressBody(header, plain []byte) (extendedHeader, rest []byte) {
	if c.s2Block = s2.Encode(c.s2Block[:cap(c.s2Block)], plain); len(c.s2Block) >= len(plain) {
		return append(header, compressionNone), plain
	}
	if extendedHeader, rest = c.huffman.EncodeBlock(append(header, compressionS2Huffman), c.s2Block); rest != nil {
		return extendedHeader, rest
	}
	return append(header, compressionS2), c.s2Block
}

// decompressBody returns the content of body, which may alias it, or errDecodeLimit if it would expand
// to more than maxBytes.
func decompressBody(body []byte, maxBytes int) (plain []byte, err error) {
	if len(body) == 0 {
		return nil, fmt.Errorf("journal block has no body: %w", codec.ErrMalformed)
	}
	switch compression, rest := body[0], body[1:]; compression {
	case compressionNone:
		plain = rest
	case compressionS2:
		plain, err = decodeS2(rest, maxBytes)
	case compressionS2Huffman:
		if rest, err = huffman.AppendDecodedBlock(nil, rest); err == nil {
			plain, err = decodeS2(rest, maxBytes)
		}
	default:
		err = fmt.Errorf("unknown compression %d", compression)
	}
	if err != nil && !errors.Is(err, errDecodeLimit) {
		return nil, fmt.Errorf("journal block: %w: %w", codec.ErrMalformed, err)
	}
	return plain, err
}

func decodeS2(block []byte, maxBytes int) ([]byte, error) {
	length, err := s2.DecodedLen(block)
	if err == nil && length > wal.MaxRecordBytes {
		return nil, fmt.Errorf("decompressed length %d exceeds %d", length, wal.MaxRecordBytes)
	} else if length > maxBytes {
		return nil, errDecodeLimit
	}
	heapsize.PrepareAllocation(length)
	return s2.Decode(nil, block)
}

// hasCommits reports whether body may have commits. The encoding of none is never compressed.
func hasCommits(body []byte) bool {
	return !bytes.Equal(body, []byte{compressionNone, 0, 0})
}
