package blob

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// An encoded batch is a format version, a compression byte and a body. The body is a list of pairs:
// the bundle's index in the batch, and its bytes. A push or a cached copy may have only some bundles.
const (
	batchFormatVersion = 1
	batchHeaderBytes   = 2

	compressionNone = 0
	compressionS2   = 1

	// minCompressedBatchBytes admits a single folder transaction, which shrinks by 30%
	// (journal/blob-write-path.md).
	minCompressedBatchBytes = 512
	maxBatchBytes           = wal.MaxRecordBytes / 4 * 3
	// compressionBufferBytes holds the worst case of 170 folder transactions.
	compressionBufferBytes = 256 << 10
)

var compressionBufferPool = sync.Pool{New: func() any { return new([compressionBufferBytes]byte) }}

func newBatchBuffer(capacity int) []byte {
	return append(make([]byte, 0, batchHeaderBytes+capacity), batchFormatVersion, compressionNone)
}

// appendBundle adds a bundle to an uncompressed batch. Indexes must ascend.
func appendBundle(batch []byte, index int, bundle []byte) []byte {
	return codec.AppendBytes(binary.AppendUvarint(batch, uint64(index)), bundle)
}

func encodeBatch(bundles [][]byte) []byte {
	capacity := 0
	for _, bundle := range bundles {
		capacity += len(bundle) + 7
	}
	batch := newBatchBuffer(capacity)
	for index, bundle := range bundles {
		batch = appendBundle(batch, index, bundle)
	}
	return batch
}

// compressBatch returns a compressed form of an uncompressed batch, or the batch itself if that
// would save less than an eighth.
func compressBatch(batch []byte) []byte {
	if len(batch) < minCompressedBatchBytes {
		return batch
	}
	scratch := compressionBufferPool.Get().(*[compressionBufferBytes]byte)
	defer compressionBufferPool.Put(scratch)
	// Encode allocates if scratch is too small.
	body := s2.Encode(scratch[:], batch[batchHeaderBytes:])
	if batchHeaderBytes+len(body) > len(batch)-len(batch)/8 {
		return batch
	}
	return append([]byte{batchFormatVersion, compressionS2}, body...)
}

// getDecompressedBytes returns what newBatchReader allocates for batch.
func getDecompressedBytes(batch []byte) uint32 {
	if len(batch) < batchHeaderBytes || batch[1] == compressionNone {
		return 0
	}
	length, _ := s2.DecodedLen(batch[batchHeaderBytes:]) // It is 0 after an error.
	return uint32(length)
}

// batchReader finds bundles in an encoded batch. It is fastest for ascending indexes.
type batchReader struct {
	body      []byte
	remaining []byte
	// nextIndex is above the index of every bundle before remaining.
	nextIndex uint64
	// positions is nil, or the result of listPositions.
	positions []bundlePosition
}

// bundlePosition has the offset of a bundle's pair in the body of its batch.
type bundlePosition struct{ index, offset uint32 }

// listPositions returns an index of the bundles. Without one, findBundle has a cache miss for each bundle that it skips.
func (r *batchReader) listPositions() (positions []bundlePosition) {
	for reader := codec.NewReader(r.body); len(reader.GetRemaining()) > 0; reader.ReadBytes() {
		offset := len(r.body) - len(reader.GetRemaining())
		positions = append(positions, bundlePosition{uint32(reader.ReadUvarint()), uint32(offset)})
	}
	return positions
}

func newBatchReader(batch []byte) (batchReader, error) {
	plain, err := decompressBatch(batch)
	if err != nil {
		return batchReader{}, err
	}
	return batchReader{body: plain[batchHeaderBytes:], remaining: plain[batchHeaderBytes:]}, nil
}

// decompressBatch inverts compressBatch.
func decompressBatch(batch []byte) ([]byte, error) { return decompressBatchInto(nil, batch) }

// decompressBatchInto is decompressBatch that uses the capacity of buffer if that suffices.
func decompressBatchInto(buffer, batch []byte) ([]byte, error) {
	if len(batch) < batchHeaderBytes || batch[0] != batchFormatVersion || batch[1] > compressionS2 {
		return nil, fmt.Errorf("batch of %d bytes is not of format version %d: %w", len(batch), batchFormatVersion, codec.ErrMalformed)
	}
	if batch[1] == compressionNone {
		return batch, nil
	}
	length, err := s2.DecodedLen(batch[batchHeaderBytes:])
	if err != nil || length > maxBatchBytes {
		return nil, fmt.Errorf("compressed batch has an invalid length %d: %w", length, codec.ErrMalformed)
	}
	if cap(buffer) < batchHeaderBytes+length {
		heapsize.PrepareAllocation(length)
		buffer = newBatchBuffer(length)
	}
	plain := append(buffer[:0], batchFormatVersion, compressionNone)[:batchHeaderBytes+length]
	if _, err := s2.Decode(plain[batchHeaderBytes:], batch[batchHeaderBytes:]); err != nil {
		return nil, fmt.Errorf("decompress batch: %w", err)
	}
	return plain, nil
}

// findBundle returns the bundle with the given index, which aliases the batch, or nil.
func (r *batchReader) findBundle(index uint32) []byte {
	if r.positions != nil {
		number, isFound := slices.BinarySearchFunc(r.positions, index, func(position bundlePosition, index uint32) int { return cmp.Compare(position.index, index) })
		if !isFound {
			return nil
		}
		r.remaining = r.body[r.positions[number].offset:]
	} else if uint64(index) < r.nextIndex {
		r.remaining, r.nextIndex = r.body, 0
	}
	for len(r.remaining) > 0 {
		reader := codec.NewReader(r.remaining)
		foundIndex, bundle := reader.ReadUvarint(), reader.ReadBytes()
		if reader.Err() != nil || foundIndex > uint64(index) {
			return nil
		}
		r.remaining, r.nextIndex = reader.GetRemaining(), foundIndex+1
		if foundIndex == uint64(index) {
			return bundle
		}
	}
	return nil
}
