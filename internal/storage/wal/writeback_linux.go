package wal

import (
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
