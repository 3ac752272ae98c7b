// Package codec holds the primitives of the compact binary formats: varints, length-prefixed byte
// strings and prefix-compressed keys. Decoding never panics, and never allocates more than a
// constant multiple of the input size.
package codec

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/processor"
)

// ErrMalformed reports input that is truncated or violates its format.
var ErrMalformed = errors.New("malformed encoding")

// maxBoundBytes admits the successor of the longest key.
const maxBoundBytes = keyspace.MaxKeyBytes + 1

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// UpdateChecksum returns the CRC-32C of the bytes summed in checksum followed by data.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, data)
}

// UpdateChecksumInSteps is UpdateChecksum with calls of processor.Yield, if data exceeds a batch of small commits.
func UpdateChecksumInSteps(checksum uint32, data []byte) uint32 {
	const maxBatchBytes = 1 << 20
	if len(data) <= maxBatchBytes {
		return UpdateChecksum(checksum, data)
	}
	for step := range processor.SplitIntoSteps(data) {
		checksum = UpdateChecksum(checksum, step)
	}
	return checksum
}

// AppendBytes appends value with a varint length before it.
func AppendBytes[T ~string | ~[]byte](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendKey appends key as the length of the prefix that it shares with previous, and its suffix.
func AppendKey(buffer []byte, previous, key string) []byte {
	sharedLength := keyspace.GetCommonPrefixLength(previous, key)
	return AppendBytes(binary.AppendUvarint(buffer, uint64(sharedLength)), key[sharedLength:])
}

// Reader decodes values from a byte slice. After the first failure every method returns a zero
// value and Err returns ErrMalformed. Returned slices alias the input.
type Reader struct {
	data      []byte
	hasFailed bool
}

// NewReader returns a Reader at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.hasFailed = nil, true }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.hasFailed {
		return ErrMalformed
	}
	return nil
}

// Finish returns ErrMalformed if any read failed or input remains.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Fail()
	}
	return r.Err()
}

// GetRemaining returns the unread input.
func (r *Reader) GetRemaining() []byte { return r.data }

// ReadUvarint reads a value written by binary.AppendUvarint.
func (r *Reader) ReadUvarint() uint64 {
	if len(r.data) > 0 && r.data[0] < 0x80 {
		value := r.data[0]
		r.data = r.data[1:]
		return uint64(value)
	}
	value, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.Fail()
		return 0
	}
	r.data = r.data[length:]
	return value
}

// SkipUvarint is ReadUvarint without a result. It finds the end of a value of up to 8 bytes without a loop.
func (r *Reader) SkipUvarint() {
	if len(r.data) >= 8 {
		if endBits := ^binary.LittleEndian.Uint64(r.data) & 0x8080808080808080; endBits != 0 {
			r.data = r.data[bits.TrailingZeros64(endBits)/8+1:]
			return
		}
	}
	r.ReadUvarint()
}

// ReadCount reads a varint that counts the following items, each of at least one byte.
func (r *Reader) ReadCount() int {
	count := r.ReadUvarint()
	if count > uint64(len(r.data)) {
		r.Fail()
		return 0
	}
	return int(count)
}

// ReadFixed reads exactly length bytes.
func (r *Reader) ReadFixed(length int) []byte {
	if length > len(r.data) {
		r.Fail()
		return nil
	}
	value := r.data[:length:length]
	r.data = r.data[length:]
	return value
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if value := r.ReadFixed(1); value != nil {
		return value[0]
	}
	return 0
}

// ReadUint32 reads 4 little-endian bytes.
func (r *Reader) ReadUint32() uint32 {
	if value := r.ReadFixed(4); value != nil {
		return binary.LittleEndian.Uint32(value)
	}
	return 0
}

// ReadUint64 reads 8 little-endian bytes.
func (r *Reader) ReadUint64() uint64 {
	if value := r.ReadFixed(8); value != nil {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

// ReadBytes reads a value written by AppendBytes.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadCount()) }

// ReadKey reads a key written by AppendKey. It overwrites previous and returns it as the new key.
func (r *Reader) ReadKey(previous []byte) []byte {
	sharedLength := r.ReadUvarint()
	suffix := r.ReadBytes()
	if sharedLength > uint64(len(previous)) || int(sharedLength)+len(suffix) > maxBoundBytes {
		r.Fail()
		return previous[:0]
	}
	return append(previous[:sharedLength], suffix...)
}
