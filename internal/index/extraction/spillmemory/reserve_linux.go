package spillmemory

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/palisade-docs/quire/internal/storage/disk"
)

func reserveFileRange(file *os.File, offset, byteCount int64) error {
	if err := disk.RetryInterrupted(func() error { return unix.Fallocate(int(file.Fd()), 0, offset, byteCount) }); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return writeZeros(file, offset, byteCount)
}
