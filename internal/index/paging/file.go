package paging

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"math/bits"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	noOffset   = -1
	tagBytes   = 16
	nonceBytes = 12
	// An extent is a multiple of blockBytes, so that no write has to read a block. Each doubling of the size has 1<<sizeClassBits size classes.
	blockBytes    = 4096
	sizeClassBits = 3
	// maxRetainedBufferBytes covers every page of a tree or a table.
	maxRetainedBufferBytes = 128 << 10
)

func computeExtentBytes(pageBytes int64) int64 {
	stepBytes := max(blockBytes, int64(1)<<bits.Len64(uint64(pageBytes))>>(sizeClassBits+1))
	return (pageBytes + tagBytes + stepBytes - 1) / stepBytes * stepBytes
}

// extentAllocator reuses a free extent only for a page of its size class.
type extentAllocator struct {
	endOffset, usedCount int64
	freeOffsetsBySize    map[int64][]int64
}

func (a *extentAllocator) hasFreeExtent(extentBytes int64) bool {
	return len(a.freeOffsetsBySize[extentBytes]) > 0
}

func (a *extentAllocator) allocateExtent(extentBytes int64) (offset int64) {
	a.usedCount++
	if offsets := a.freeOffsetsBySize[extentBytes]; len(offsets) > 0 {
		a.freeOffsetsBySize[extentBytes] = offsets[:len(offsets)-1]
		return offsets[len(offsets)-1]
	}
	a.endOffset += extentBytes
	return a.endOffset - extentBytes
}

func (a *extentAllocator) freeExtent(offset, extentBytes int64, isReusable bool) {
	if a.usedCount--; !isReusable {
		return
	}
	if a.freeOffsetsBySize == nil {
		a.freeOffsetsBySize = map[int64][]int64{}
	}
	a.freeOffsetsBySize[extentBytes] = append(a.freeOffsetsBySize[extentBytes], offset)
}

// pageFile stores encrypted pages. Only readExtent may be called without the Cache's writeSlot.
type pageFile struct {
	fs     vfs.FS
	path   string
	cipher cipher.AEAD
	// handle is nil while there is no file.
	handle   atomic.Pointer[vfs.File]
	isClosed bool
	buffer   []byte
	// writeCount also numbers the writes, and so gives each a nonce of its own.
	readCount, writeCount atomic.Uint64
	pendingCount          atomic.Int64
}

func newCipher() cipher.AEAD {
	var key [16]byte
	// None of these calls fails for a key of that size.
	_, _ = rand.Read(key[:])
	block, _ := aes.NewCipher(key[:])
	sealer, _ := cipher.NewGCM(block)
	return sealer
}

func encodeNonce(writeNumber uint64) []byte {
	nonce := make([]byte, nonceBytes)
	binary.LittleEndian.PutUint64(nonce, writeNumber)
	return nonce
}

// sealPage returns the whole blocks to write for data. They are valid until the next call.
func (f *pageFile) sealPage(data []byte) (sealed []byte, writeNumber uint64) {
	writeNumber = f.writeCount.Add(1)
	sealed = f.cipher.Seal(f.buffer[:0], encodeNonce(writeNumber), data, nil)
	if sealed = append(sealed, make([]byte, -len(sealed)&(blockBytes-1))...); cap(sealed) <= maxRetainedBufferBytes {
		f.buffer = sealed
	}
	return sealed, writeNumber
}

func (f *pageFile) writeExtent(offset int64, sealed []byte) error {
	if f.isClosed {
		return os.ErrClosed
	}
	f.pendingCount.Add(1)
	defer f.pendingCount.Add(-1)
	if f.handle.Load() == nil {
		if err := f.fs.MkdirAll(f.fs.PathDir(f.path), 0o700); err != nil {
			return err
		}
		created, err := f.fs.Create(f.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f.handle.Store(&created)
	}
	if _, err := (*f.handle.Load()).WriteAt(sealed, offset); err != nil {
		return fmt.Errorf("write %d bytes of %s at offset %d: %w", len(sealed), f.path, offset, err)
	}
	return nil
}

func (f *pageFile) readExtent(offset int64, byteCount int, writeNumber uint64) ([]byte, error) {
	f.readCount.Add(1)
	f.pendingCount.Add(1)
	defer f.pendingCount.Add(-1)
	data, err := make([]byte, byteCount+tagBytes), os.ErrClosed
	if handle := f.handle.Load(); handle != nil {
		var readBytes int
		if readBytes, err = (*handle).ReadAt(data, offset); readBytes == len(data) {
			data, err = f.cipher.Open(data[:0], encodeNonce(writeNumber), data, nil)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read %d bytes of %s at offset %d: %w", byteCount, f.path, offset, err)
	}
	return data, nil
}

// remove ignores errors, since they cost only space.
func (f *pageFile) remove() {
	if handle := f.handle.Swap(nil); handle != nil {
		_, _ = (*handle).Close(), f.fs.Remove(f.path)
	}
}
