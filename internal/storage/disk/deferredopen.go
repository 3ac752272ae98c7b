package disk

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// openOrDefer calls open. If that returns EIO for an existing file, the result is a file whose reads and writes return
// the error instead, so that its owner handles it like any other unreadable file.
func openOrDefer(fs vfs.FS, name string, open func() (vfs.File, error)) (vfs.File, error) {
	opened, err := open()
	if !errors.Is(err, syscall.EIO) {
		return opened, err
	}
	if names, listErr := fs.List(fs.PathDir(name)); listErr != nil || !slices.Contains(names, fs.PathBase(name)) {
		return nil, err
	}
	return &deferredFile{fs: fs, name: name, open: open}, nil
}

// deferredFile repeats its open at each operation until one succeeds, because EIO may be transient.
type deferredFile struct {
	fs     vfs.FS
	name   string
	open   func() (vfs.File, error)
	opened atomic.Pointer[vfs.File]
}

// callOpened opens the file of f if necessary, and passes it to operation.
func callOpened[T any](f *deferredFile, operation func(vfs.File) (T, error)) (result T, err error) {
	if f.opened.Load() == nil {
		opened, err := f.open()
		if err != nil {
			return result, err
		}
		if !f.opened.CompareAndSwap(nil, &opened) {
			_ = opened.Close() // Nothing has used it.
		}
	}
	return operation(*f.opened.Load())
}

// callIfOpened does nothing for a file that was never opened, through which nothing was read or written.
func (f *deferredFile) callIfOpened(operation func(vfs.File) error) error {
	if opened := f.opened.Load(); opened != nil {
		return operation(*opened)
	}
	return nil
}

func (f *deferredFile) Read(buffer []byte) (int, error) {
	return callOpened(f, func(opened vfs.File) (int, error) { return opened.Read(buffer) })
}

func (f *deferredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return callOpened(f, func(opened vfs.File) (int, error) { return opened.ReadAt(buffer, offset) })
}

func (f *deferredFile) Write(data []byte) (int, error) {
	return callOpened(f, func(opened vfs.File) (int, error) { return opened.Write(data) })
}

func (f *deferredFile) WriteAt(data []byte, offset int64) (int, error) {
	return callOpened(f, func(opened vfs.File) (int, error) { return opened.WriteAt(data, offset) })
}

func (f *deferredFile) Preallocate(offset, length int64) error {
	_, err := callOpened(f, func(opened vfs.File) (any, error) { return nil, opened.Preallocate(offset, length) })
	return err
}

func (f *deferredFile) Stat() (vfs.FileInfo, error) {
	if opened := f.opened.Load(); opened != nil {
		return (*opened).Stat()
	}
	return f.fs.Stat(f.name)
}

func (f *deferredFile) Sync() error { return f.callIfOpened(vfs.File.Sync) }

func (f *deferredFile) SyncData() error { return f.callIfOpened(vfs.File.SyncData) }

func (f *deferredFile) SyncTo(int64) (isFullSync bool, err error) { return true, f.Sync() }

func (f *deferredFile) Prefetch(int64, int64) error { return nil }

func (f *deferredFile) Fd() uintptr { return vfs.InvalidFd }

func (f *deferredFile) Close() error { return f.callIfOpened(vfs.File.Close) }
