package quire

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"

	"github.com/palisade-docs/quire/internal/base/contenttype"
)

// omittedBodyHandle is the handle of a body that was not stored. Nodes refuse to read it.
const omittedBodyHandle = "omitted"

// DescribeBody reads body to its end and stores nothing. A transaction that puts the result only obtains the earlier
// decision of its id, and otherwise fails with ErrInvalidArgument. It serves a resend whose Upload was refused.
func DescribeBody(body io.Reader) (*Upload, error) {
	digest := sha256.New()
	head, _, err := readUpTo(io.TeeReader(body, digest), nil, contenttype.HeadBytes)
	if err != nil {
		return nil, err
	}
	remainingBytes, err := io.Copy(digest, body)
	if err != nil {
		return nil, &Error{Code: CodeInvalidArgument, Message: "cannot read the body: " + err.Error(), cause: err}
	}
	return &Upload{
		Size: int64(len(head)) + remainingBytes, SHA256: [sha256.Size]byte(digest.Sum(nil)),
		handle: []byte(omittedBodyHandle), detectedType: contenttype.DetectType(head), head: head,
	}, nil
}

// omitBodiesIfDecided returns uploadErr, unless the id has a decision. The request then needs no large body.
func (t *Tx) omitBodiesIfDecided(ctx context.Context, uploadErr error) (err error) {
	if t.id == "" {
		return uploadErr
	}
	if _, err := t.session.client.GetOutcome(ctx, t.id); err != nil {
		return uploadErr
	}
	for _, put := range t.selectUploads() {
		if put.upload, err = DescribeBody(bytes.NewReader(put.body)); err != nil {
			return err
		}
	}
	return nil
}
