//go:build unix

package generationstore

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// truncateFile does nothing to a file without a descriptor.
func truncateFile(file vfs.File, size int64) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return syscall.Ftruncate(int(file.Fd()), size)
}
