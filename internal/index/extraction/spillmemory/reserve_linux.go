package spillmemory

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func reserveFileRange(file *os.File, offset, byteCount int64) error {
	if err := unix.Fallocate(int(file.Fd()), 0, offset, byteCount); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return writeZeros(file, offset, byteCount)
}
