package textquery

import (
	"encoding/binary"
	"math"
)

// hit is the frequency, at least 1, of a clause in the document with an ordinal.
type hit struct{ ordinal, frequency uint32 }

// frequencyBits is the number of low bits of a hit's first varint that hold its frequency. They are
// 0 if the frequency is larger, and follows as a second varint.
const frequencyBits = 3

// encodeHits appends the hits that are in filter, as ascending ordinal deltas. A frequent clause takes
// about one byte per document, so the hits of a query need no limit of their own.
func encodeHits(encoded []byte, hits []hit, filter ordinalSet) []byte {
	var previousOrdinal uint32
	for _, h := range hits {
		if !filter.contains(h.ordinal) {
			continue
		}
		code := uint64(h.ordinal-previousOrdinal) << frequencyBits
		if previousOrdinal = h.ordinal; h.frequency < 1<<frequencyBits {
			encoded = binary.AppendUvarint(encoded, code|uint64(h.frequency))
		} else {
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, code), uint64(h.frequency))
		}
	}
	return encoded
}

// hitDecoder reads the result of encodeHits. Its hit is valid after the first decodeHit.
type hitDecoder struct {
	hit
	encoded []byte
	offset  int
}

// decodeHit moves to the next hit. After the last one, ordinal is math.MaxUint32.
func (d *hitDecoder) decodeHit() {
	code, byteCount := binary.Uvarint(d.encoded[d.offset:])
	if byteCount == 0 {
		d.ordinal = math.MaxUint32
		return
	}
	d.offset += byteCount
	frequency := code % (1 << frequencyBits)
	if frequency == 0 {
		frequency, byteCount = binary.Uvarint(d.encoded[d.offset:])
		d.offset += byteCount
	}
	d.hit = hit{d.ordinal + uint32(code>>frequencyBits), uint32(frequency)}
}
