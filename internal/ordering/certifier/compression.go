package certifier

import (
	"fmt"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/huffman"
)

// A body of bodyKindCodedRecords is the Huffman coding of one of bodyKindRecords. Records repeat little that their own
// encoding has not removed, but most of their bytes are text. See journal/disk-bytes.md.

var huffmanEncoderPool = sync.Pool{New: func() any { return new(huffman.Encoder) }}

// CompressBody returns a smaller entry body with the same meaning, or body itself.
func CompressBody(body []byte) []byte {
	if len(body) <= huffman.MinBytes || body[0] != bodyKindRecords {
		return body
	}
	encoder := huffmanEncoderPool.Get().(*huffman.Encoder)
	defer huffmanEncoderPool.Put(encoder)
	header, rest := encoder.EncodeBlock([]byte{bodyKindCodedRecords}, body[1:])
	if rest == nil {
		return body
	}
	return append(header, rest...)
}

// decompressEntry returns entry with the body that CompressBody was given.
func decompressEntry(entry []byte) ([]byte, error) {
	_, kind, payload := splitEntry(entry)
	if kind != bodyKindCodedRecords {
		return entry, nil
	}
	plain, err := huffman.AppendDecodedBlock(append(slices.Clip(entry[:len(entry)-len(payload)-1]), bodyKindRecords), payload)
	if err != nil {
		return nil, fmt.Errorf("coded records of %d bytes: %w: %w", len(payload), codec.ErrMalformed, err)
	}
	return plain, nil
}
