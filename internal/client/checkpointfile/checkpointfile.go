// Package checkpointfile recognizes the checkpoint files of uploads.
package checkpointfile

import (
	"bytes"
	"io"
	"os"
	"strings"
)

// Header is the first line of a checkpoint file.
const Header = "quire-upload-checkpoint 1\n"

// maxTornBytes bounds the file that IsTorn reads.
const maxTornBytes = 16 << 20

// HasHeader reports whether file begins with Header.
func HasHeader(file *os.File) bool {
	header := make([]byte, len(Header))
	_, _ = file.ReadAt(header, 0) // After an error, header differs from Header.
	return string(header) == Header
}

// IsTorn reports whether file has only a proper prefix of Header and zero bytes, as an unsynced file may after a power loss.
// That includes an empty file.
func IsTorn(file *os.File) bool {
	content, err := io.ReadAll(io.NewSectionReader(file, 0, maxTornBytes+1))
	return err == nil && len(content) <= maxTornBytes && strings.HasPrefix(Header[:len(Header)-1], string(bytes.TrimRight(content, "\x00")))
}
