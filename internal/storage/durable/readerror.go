package durable

import (
	"errors"
	"fmt"
	"syscall"
)

// ClassifyReadError returns readErr, which also wraps corruptionErr if the device cannot read the bytes.
// They then need a replacement, like bytes that fail a checksum. The error may be transient, so the caller
// keeps them until it has one. Other errors, such as a lack of file descriptors, say nothing about the file.
func ClassifyReadError(readErr, corruptionErr error) error {
	if errors.Is(readErr, syscall.EIO) && !errors.Is(readErr, corruptionErr) {
		return fmt.Errorf("%w: %w", readErr, corruptionErr)
	}
	return readErr
}
