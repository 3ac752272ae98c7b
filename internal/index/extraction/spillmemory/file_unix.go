//go:build linux || darwin

package spillmemory

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A file leaves the smaller of these free. Both exceed the reserve below which a node refuses writes.
const (
	minFreeBytes   = 3 << 29
	minFreeDivisor = 7
)

// mapFile replaces extent, which starts at usedBytes and is untouched, with the same range of the file.
func (b *Buffer) mapFile(extent []byte) (err error) {
	var space unix.Statfs_t
	if err := unix.Statfs(b.policy.Directory, &space); err != nil {
		return err
	}
	if blockBytes := uint64(space.Bsize); space.Bavail*blockBytes < uint64(len(extent))+min(minFreeBytes, space.Blocks*blockBytes/minFreeDivisor) {
		return unix.ENOSPC
	}
	if b.file == nil {
		// Some file systems of containers lack O_TMPFILE.
		file, err := os.CreateTemp(b.policy.Directory, "extraction-*")
		if err != nil {
			return err
		}
		if err := os.Remove(file.Name()); err != nil {
			return errors.Join(err, file.Close())
		}
		b.file = file
	}
	// A write to an unallocated page of a full disk would raise SIGBUS.
	if err := reserveFileRange(b.file, int64(b.usedBytes), int64(len(extent))); err != nil {
		return err
	}
	replaceMapping := func(descriptor, offset, flags int) error {
		_, err := unix.MmapPtr(descriptor, int64(offset), unsafe.Pointer(&extent[0]), uintptr(len(extent)), unix.PROT_READ|unix.PROT_WRITE, flags|unix.MAP_FIXED)
		return err
	}
	if err = replaceMapping(int(b.file.Fd()), b.usedBytes, unix.MAP_SHARED); err == nil {
		return nil
	}
	// The failed call may have removed the previous mapping. A panic or a fault would make the document count as damaged.
	if err := replaceMapping(-1, 0, unix.MAP_ANON|unix.MAP_PRIVATE); err != nil {
		fmt.Fprintf(os.Stderr, "the extraction process cannot map %d bytes: %v\n", len(extent), err)
		os.Exit(1)
	}
	return err
}

// writeZeros allocates a range of file without fallocate. byteCount is a multiple of extentAlignment.
func writeZeros(file *os.File, offset, byteCount int64) (err error) {
	zeros := make([]byte, extentAlignment)
	for end := offset + byteCount; offset < end && err == nil; offset += extentAlignment {
		_, err = file.WriteAt(zeros, offset)
	}
	return err
}
