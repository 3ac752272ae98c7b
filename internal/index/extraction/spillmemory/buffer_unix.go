//go:build unix

package spillmemory

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// extentAlignment is a multiple of every page size, and bounds the number of mappings.
const extentAlignment = 1 << 20

// usage describes the buffers of the process.
var usage = struct {
	sync.Mutex
	anonymousBytes int64
	fileExtents    map[*Buffer][][]byte
}{fileExtents: map[*Buffer][][]byte{}}

// Buffer is a zeroed range of addresses. It is not safe for concurrent use.
type Buffer struct {
	policy   Policy
	reserved []byte
	// reserved[:usedBytes] consists of anonymousBytes and of the extents that map file.
	usedBytes      int
	anonymousBytes int64
	file           *os.File
}

func alignExtent(byteCount int) int {
	return (byteCount + extentAlignment - 1) &^ (extentAlignment - 1)
}

// ReserveBuffer returns an empty Buffer that can grow to maxBytes, which is positive. The caller closes it.
func ReserveBuffer(ctx context.Context, maxBytes int) (*Buffer, error) {
	reserved, err := unix.Mmap(-1, 0, alignExtent(maxBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	return &Buffer{policy: GetPolicy(ctx), reserved: reserved}, err
}

// GrowTo returns the buffer with the length byteCount, which is at least the previous one.
// An error is transient, and leaves the buffer unchanged.
func (b *Buffer) GrowTo(byteCount int) ([]byte, error) {
	if byteCount > b.usedBytes {
		extent := b.reserved[b.usedBytes:alignExtent(byteCount)]
		if err := b.addExtent(extent); err != nil {
			return nil, err
		}
		b.usedBytes += len(extent)
	}
	return b.reserved[:byteCount:byteCount], nil
}

func (b *Buffer) addExtent(extent []byte) error {
	totalBytes, spillError := b.addAnonymousBytes(len(extent)), errors.ErrUnsupported
	if totalBytes > b.policy.MaxAnonymousBytes && b.policy.Directory != "" {
		spillError = b.mapFile(extent)
	}
	if spillError == nil {
		b.addAnonymousBytes(-len(extent))
		b.addFileExtent(extent)
	} else if maxBytes := b.policy.MaxUnspilledBytes; maxBytes > 0 && totalBytes > maxBytes {
		b.addAnonymousBytes(-len(extent))
		return fmt.Errorf("extraction buffers need over %d bytes and %w to %q; free disk space or raise --memory-mib: %w", maxBytes, ErrCannotSpill, b.policy.Directory, spillError)
	}
	return nil
}

// addAnonymousBytes returns the total of the process.
func (b *Buffer) addAnonymousBytes(byteCount int) int64 {
	usage.Lock()
	defer usage.Unlock()
	b.anonymousBytes += int64(byteCount)
	usage.anonymousBytes += int64(byteCount)
	return usage.anonymousBytes
}

// addFileExtent removes the earlier extents from the resident set. The page cache or the file keeps their data.
func (b *Buffer) addFileExtent(extent []byte) {
	usage.Lock()
	defer usage.Unlock()
	for _, extents := range usage.fileExtents {
		for _, earlier := range extents {
			_ = unix.Madvise(earlier, unix.MADV_DONTNEED) // After a failure the pages are still reclaimable.
		}
	}
	usage.fileExtents[b] = append(usage.fileExtents[b], extent)
}

// Close invalidates the results of GrowTo. It may be repeated.
func (b *Buffer) Close() {
	usage.Lock()
	usage.anonymousBytes -= b.anonymousBytes
	delete(usage.fileExtents, b)
	usage.Unlock()
	// These fail only without a mapping or a file.
	_, _ = unix.Munmap(b.reserved), b.file.Close()
	*b = Buffer{}
}
