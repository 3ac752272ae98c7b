// Package checkpointfile reads and writes the checkpoint files of uploads.
package checkpointfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Header is the first line of a checkpoint file.
const Header = "quire-upload-checkpoint 1\n"

// maxTornBytes bounds the file that isTorn reads.
const maxTornBytes = 16 << 20

// HasHeader reports whether file begins with Header.
func HasHeader(file *os.File) bool {
	header := make([]byte, len(Header))
	_, _ = file.ReadAt(header, 0) // After an error, header differs from Header.
	return string(header) == Header
}

// isTorn reports whether file has only a proper prefix of Header and zero bytes, as an unsynced file may after a power loss.
// That includes an empty file.
func isTorn(file *os.File) bool {
	content, err := io.ReadAll(io.NewSectionReader(file, 0, maxTornBytes+1))
	return err == nil && len(content) <= maxTornBytes && strings.HasPrefix(Header[:len(Header)-1], string(bytes.TrimRight(content, "\x00")))
}

// A checkpoint file is Header and a line for each stored part, in body order. The Python and
// TypeScript clients use the same format. It is not synced, since the cluster validates it before each use.
const checkpointLineFormat = "%x %x\n"

// checkpointPart is one line of a checkpoint file.
type checkpointPart struct {
	// prefixDigest is the SHA-256 of the body through the end of the part.
	prefixDigest, token []byte
	lineOffset          int64
}

// File is an open checkpoint file. Its methods accept a nil receiver, which records nothing.
type File struct {
	file *os.File
	// reusableParts are the parts of an earlier upload that have not been compared with the body yet.
	reusableParts []checkpointPart
	// LeaseMs is their lease, which the caller sets.
	LeaseMs uint64
}

// OpenFile opens or creates the file at path.
func OpenFile(path string) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	checkpoint := &File{file: file}
	if err := checkpoint.readParts(); err != nil {
		checkpoint.CloseFile()
		return nil, err
	}
	return checkpoint, nil
}

func (c *File) readParts() error {
	if info, err := c.file.Stat(); err != nil || !info.Mode().IsRegular() {
		return errors.Join(err, fmt.Errorf("%q is not a regular file", c.file.Name()))
	}
	if !HasHeader(c.file) {
		if !isTorn(c.file) {
			return fmt.Errorf("%q is neither empty nor an upload checkpoint", c.file.Name())
		}
		err := c.file.Truncate(0)
		c.appendText(Header)
		return err
	}
	offset := int64(len(Header))
	content, err := io.ReadAll(io.NewSectionReader(c.file, offset, math.MaxInt64))
	for line := range bytes.Lines(content) {
		part := checkpointPart{lineOffset: offset}
		if _, err := fmt.Sscanf(string(line), checkpointLineFormat, &part.prefixDigest, &part.token); err != nil || line[len(line)-1] != '\n' {
			return c.file.Truncate(offset)
		}
		c.reusableParts, offset = append(c.reusableParts, part), offset+int64(len(line))
	}
	return err
}

// BuildFinishRequest names the parts of the earlier upload.
func (c *File) BuildFinishRequest() *quirev1.FinishUploadRequest {
	request := &quirev1.FinishUploadRequest{}
	for _, part := range c.reusableParts {
		request.Parts, request.ExpectedSha256 = append(request.Parts, part.token), part.prefixDigest
	}
	return request
}

// ReusePart returns the next part if the body through its end has prefixDigest. After a nil result it reuses no part.
func (c *File) ReusePart(prefixDigest []byte) *quirev1.UploadPartResponse {
	if c == nil || len(c.reusableParts) == 0 {
		return nil
	}
	part := c.reusableParts[0]
	if !bytes.Equal(part.prefixDigest, prefixDigest) {
		c.DiscardReusableParts()
		return nil
	}
	c.reusableParts = c.reusableParts[1:]
	return &quirev1.UploadPartResponse{Part: part.token, LeaseMs: c.LeaseMs}
}

// AppendPart records the part that follows the reused and the appended ones.
func (c *File) AppendPart(prefixDigest, token []byte) {
	if c != nil {
		c.appendText(fmt.Sprintf(checkpointLineFormat, prefixDigest, token))
	}
}

// The remaining methods ignore write errors, which only cause a later upload to resend parts.

func (c *File) appendText(text string) { _, _ = c.file.WriteString(text) }

// DiscardReusableParts requires that there are some.
func (c *File) DiscardReusableParts() {
	_ = c.file.Truncate(c.reusableParts[0].lineOffset)
	c.reusableParts = nil
}

// CloseFile leaves the file on disk.
func (c *File) CloseFile() {
	if c != nil {
		_ = c.file.Close()
	}
}
