package quire

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/palisade-docs/quire/internal/client/checkpointfile"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A checkpoint file is checkpointfile.Header and a line for each stored part, in body order. The Python and
// TypeScript clients use the same format. It is not synced, since the cluster validates it before each use.
const checkpointLineFormat = "%x %x\n"

// checkpointPart is one line of a checkpoint file.
type checkpointPart struct {
	// prefixDigest is the SHA-256 of the body through the end of the part.
	prefixDigest, token []byte
	lineOffset          int64
}

// uploadCheckpoint is an open checkpoint file. Its methods accept a nil receiver, which records nothing.
type uploadCheckpoint struct {
	file *os.File
	// reusableParts are the parts of an earlier upload that have not been compared with the body yet.
	reusableParts []checkpointPart
	leaseMs       uint64
}

// openCheckpoint opens or creates the file at path, and renews the lease of its parts. It discards
// parts that can no longer commit.
func (c *Client) openCheckpoint(ctx context.Context, path string) (*uploadCheckpoint, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	checkpoint := &uploadCheckpoint{file: file}
	if err == nil {
		err = checkpoint.readParts()
	}
	if err != nil {
		err = &Error{Code: CodeInvalidArgument, Message: "cannot use the checkpoint file: " + err.Error(), cause: err}
	} else if len(checkpoint.reusableParts) > 0 {
		err = checkpoint.renewParts(ctx, c)
	}
	if err != nil {
		checkpoint.closeFile()
		return nil, err
	}
	return checkpoint, nil
}

func (c *uploadCheckpoint) readParts() error {
	if info, err := c.file.Stat(); err != nil || !info.Mode().IsRegular() {
		return errors.Join(err, fmt.Errorf("%q is not a regular file", c.file.Name()))
	}
	if !checkpointfile.HasHeader(c.file) {
		if !checkpointfile.IsTorn(c.file) {
			return fmt.Errorf("%q is neither empty nor an upload checkpoint", c.file.Name())
		}
		err := c.file.Truncate(0)
		c.appendText(checkpointfile.Header)
		return err
	}
	offset := int64(len(checkpointfile.Header))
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

func (c *uploadCheckpoint) renewParts(ctx context.Context, client *Client) error {
	request := &quirev1.FinishUploadRequest{}
	for _, part := range c.reusableParts {
		request.Parts, request.ExpectedSha256 = append(request.Parts, part.token), part.prefixDigest
	}
	// FinishUpload changes no state. It validates the signatures and the order of all parts.
	_, err := sendRequest(ctx, client, &routing.Options{}, api.FinishUpload.Call, request)
	if err == nil {
		var renewal *quirev1.RenewUploadResponse
		renewal, err = sendRequest(ctx, client, &routing.Options{}, api.RenewUpload.Call, &quirev1.RenewUploadRequest{HandleOrPart: request.Parts[0]})
		c.leaseMs = renewal.GetLeaseMs()
	}
	if errors.Is(err, ErrUploadExpired) || errors.Is(err, ErrInvalidArgument) || errors.Is(err, ErrChecksumMismatch) {
		c.discardReusableParts()
		return nil
	}
	return err
}

// reusePart returns the next part if the body through its end has prefixDigest. After a nil result it reuses no part.
func (c *uploadCheckpoint) reusePart(prefixDigest []byte) *quirev1.UploadPartResponse {
	if c == nil || len(c.reusableParts) == 0 {
		return nil
	}
	part := c.reusableParts[0]
	if !bytes.Equal(part.prefixDigest, prefixDigest) {
		c.discardReusableParts()
		return nil
	}
	c.reusableParts = c.reusableParts[1:]
	return &quirev1.UploadPartResponse{Part: part.token, LeaseMs: c.leaseMs}
}

// appendPart records the part that follows the reused and the appended ones.
func (c *uploadCheckpoint) appendPart(prefixDigest, token []byte) {
	if c != nil {
		c.appendText(fmt.Sprintf(checkpointLineFormat, prefixDigest, token))
	}
}

// The remaining methods ignore write errors, which only cause a later upload to resend parts.

func (c *uploadCheckpoint) appendText(text string) { _, _ = c.file.WriteString(text) }

func (c *uploadCheckpoint) discardReusableParts() {
	_ = c.file.Truncate(c.reusableParts[0].lineOffset)
	c.reusableParts = nil
}

func (c *uploadCheckpoint) closeFile() {
	if c != nil {
		_ = c.file.Close()
	}
}
