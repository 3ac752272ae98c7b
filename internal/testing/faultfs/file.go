package faultfs

import (
	"io/fs"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pageBytes = 4096

type file struct {
	vfs.File
	device *Device
	inode  *inode
	// position is the offset of the next Read or Write.
	position int64
}

func (f *file) checkReadable(offset int64, length int) error {
	f.device.mutex.Lock()
	defer f.device.mutex.Unlock()
	isIncluded := func(unreadable int64) bool { return offset <= unreadable && unreadable < offset+int64(length) }
	shouldFail := f.device.shouldFailRead
	if slices.ContainsFunc(f.inode.unreadableOffsets, isIncluded) || shouldFail != nil && shouldFail(f.inode.path, offset) {
		return &fs.PathError{Op: "read", Path: f.inode.path, Err: syscall.EIO}
	}
	return nil
}

func (f *file) Read(buffer []byte) (int, error) {
	if err := f.checkReadable(f.position, len(buffer)); err != nil {
		return 0, err
	}
	byteCount, err := f.File.Read(buffer)
	f.position += int64(byteCount)
	return byteCount, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.checkReadable(offset, len(buffer)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

// markDirty precedes a write of length bytes at offset.
func (f *file) markDirty(offset int64, length int) {
	f.device.mutex.Lock()
	defer f.device.mutex.Unlock()
	for page := offset - offset%pageBytes; page < offset+int64(length); page += pageBytes {
		if content := f.inode.failedPages[page]; content != nil {
			f.inode.dirtyPages[page] = content
			delete(f.inode.failedPages, page)
		} else if f.inode.dirtyPages[page] == nil {
			f.inode.dirtyPages[page] = make([]byte, pageBytes)
			_, _ = f.File.ReadAt(f.inode.dirtyPages[page], page) // The content past the end of the file is zero.
		}
	}
}

func (f *file) Write(data []byte) (int, error) {
	f.markDirty(f.position, len(data))
	byteCount, err := f.File.Write(data)
	f.position += int64(byteCount)
	return byteCount, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.markDirty(offset, len(data))
	return f.File.WriteAt(data, offset)
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() error {
	f.device.mutex.Lock()
	defer f.device.mutex.Unlock()
	defer clear(f.inode.dirtyPages)
	if shouldFail := f.device.shouldFailSync; shouldFail != nil && len(f.inode.dirtyPages) > 0 && shouldFail(f.inode.path) {
		f.device.shouldFailSync = nil
		maps.Copy(f.inode.failedPages, f.inode.dirtyPages)
		return &fs.PathError{Op: "sync", Path: f.inode.path, Err: syscall.EIO}
	}
	return f.File.Sync()
}
