package durable

import (
	"errors"
	"fmt"
	"syscall"
)

// ClassifyReadError returns readErr, which also wraps corruptionErr if the device cannot read the bytes.
// They are then as lost as bytes that fail a checksum. Other errors, such as a lack of memory or of file
// descriptors, say nothing about the file.
func ClassifyReadError(readErr, corruptionErr error) error {
	if errors.Is(readErr, syscall.EIO) {
		return fmt.Errorf("%w: %w", readErr, corruptionErr)
	}
	return readErr
}
