package wal

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// startWriteback asks the kernel to start writing a range without waiting for it. It is a hint: the
// next sync reports any I/O error. vfs.File.SyncTo is not used because it waits for earlier writes.
func startWriteback(file vfs.File, offset, length int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.SyncFileRange(int(descriptor), offset, length, unix.SYNC_FILE_RANGE_WRITE)
	}
}

// continueWriteback waits for the running writes of the file below end, and starts those of its other
// dirty pages there. Its error is that of a failed sync.
func continueWriteback(file vfs.File, end int64) error {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return nil
	}
	err := unix.SyncFileRange(int(descriptor), 0, end, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	// A sandbox may lack or forbid the call.
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EPERM) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EINTR) {
		return nil
	}
	return err
}
