package disk

import (
	"errors"
	"syscall"
)

// RetryInterrupted repeats call while it returns EINTR. The Go runtime's signals interrupt system calls such as fallocate,
// and only package os repeats its own.
func RetryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}
