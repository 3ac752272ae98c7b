package certifier

import (
	"encoding/binary"
	"math/bits"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// A move writes two keys that end in the same name. So in a record with flagHasCopies, the suffix of a
// write key is a literal and an optional copy of earlier bytes of the record:
//
//	literal length << 1 | has copy, literal
//	end offset in the record, length        if has copy
//
// Without the flag it is the literal's length and the literal.
const (
	// tailBytes is the shortest copy, and the length of the end of a key that is hashed to find one.
	tailBytes          = 8
	smallTailTableSize = 256
)

// tailTable finds earlier write keys of a record by their last bytes.
type tailTable struct {
	// slots hold the offset in the record at which a literal ends, or 0. Their count is a power of two.
	slots       []uint32
	recordStart int
}

// newTailTable uses smallSlots, which are zero, unless keyCount needs more.
func newTailTable(smallSlots []uint32, keyCount, recordStart int) tailTable {
	if slotCount := 4 << bits.Len(uint(keyCount)); slotCount > len(smallSlots) {
		return tailTable{make([]uint32, slotCount), recordStart}
	}
	return tailTable{smallSlots, recordStart}
}

// appendSuffix appends key without its first sharedLength bytes.
func (t tailTable) appendSuffix(buffer []byte, key string, sharedLength int) []byte {
	suffix := key[sharedLength:]
	if len(suffix) < tailBytes {
		return appendLiteral(buffer, suffix, 0)
	}
	const multiplier = 0x9e3779b97f4a7c15
	tail := binary.LittleEndian.Uint64([]byte(suffix[len(suffix)-tailBytes:]))
	slot := &t.slots[tail*multiplier>>(64-bits.TrailingZeros(uint(len(t.slots))))]
	earlier, length := buffer[t.recordStart:][:*slot], 0
	for length < min(len(suffix), len(earlier)) && suffix[len(suffix)-1-length] == earlier[len(earlier)-1-length] {
		length++
	}
	if length < tailBytes {
		buffer = appendLiteral(buffer, suffix, 0)
		*slot = uint32(len(buffer) - t.recordStart)
		return buffer
	}
	buffer = appendLiteral(buffer, suffix[:len(suffix)-length], 1)
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(*slot)), uint64(length))
}

func appendLiteral(buffer []byte, literal string, copyBit uint64) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(literal))<<1|copyBit), literal...)
}

// readSuffix reads the suffix of a write key from reader, which reads r. The results alias r.
func (r EncodedRecord) readSuffix(reader *codec.Reader, hasCopies bool) (literal, copied []byte) {
	if !hasCopies {
		return reader.ReadBytes(), nil
	}
	head := reader.ReadUvarint()
	literal = reader.ReadFixed(int(min(head>>1, uint64(len(r)))))
	if head&1 == 0 {
		return literal, nil
	}
	end, length := reader.ReadUvarint(), reader.ReadUvarint()
	if end > uint64(len(r)) || length > end {
		reader.Fail()
		return nil, nil
	}
	return literal, r[end-length : end]
}
