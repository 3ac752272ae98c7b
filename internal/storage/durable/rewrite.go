package durable

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const rewriteBufferBytes = 256 << 10

// RewriteRange writes the bytes of file in [start, end) over themselves, so that the next sync makes
// them durable. A sync alone does not: if one failed in an earlier process, Linux has marked its pages
// clean, and serves them from the page cache until they are evicted.
func RewriteRange(file vfs.File, start, end int64) error {
	_, err := io.CopyBuffer(io.NewOffsetWriter(file, start), io.NewSectionReader(file, start, end-start), make([]byte, rewriteBufferBytes))
	return err
}
