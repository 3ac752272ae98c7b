package quire

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding"
	"errors"
	"hash"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/processor"
	"github.com/palisade-docs/quire/internal/client/checkpointfile"
	"github.com/palisade-docs/quire/internal/client/renewal"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/client/uploadsource"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	partBytes         = keyspace.MaxChunkBytes
	parallelPartCount = 3
	// minBufferBytes is the first buffer for a body of unknown size.
	minBufferBytes     = 4 << 10
	bufferGrowthFactor = 4
	// maxEmptyReadCount bounds the consecutive calls of Read that return neither bytes nor an error.
	maxEmptyReadCount = 100
)

// Upload is a stored body that any attempt of any transaction can put with Tx.PutUpload. The client
// renews its lease until it is committed, released or garbage collected.
type Upload struct {
	Size   int64
	SHA256 [sha256.Size]byte

	handle []byte
	lease  *renewal.Lease
	// These serve the reads of a transaction that puts the upload. body is kept only if it has at
	// most maxEmbeddedBodyBytes.
	detectedType string
	body         []byte
	// head is the start of a body that DescribeBody has read. It is nil for a stored body.
	head []byte
	// isCommitted is nil unless the upload has read bytes of a reader that cannot seek. A later, empty
	// upload of that reader has it as isPredecessorCommitted.
	isCommitted, isPredecessorCommitted *atomic.Bool
}

// Release stops renewing the lease. The server reclaims the body unless a transaction has put it.
func (u *Upload) Release() {
	if u != nil {
		u.lease.StopRenewal(0)
	}
}

// Upload reads body to its end and stores it, in bounded memory. An error of body is returned as
// ErrInvalidArgument, which wraps it. After any error, a body that can seek is at its initial offset, and any other
// is refused by later calls.
func (c *Client) Upload(ctx context.Context, body io.Reader, options ...UploadOption) (*Upload, error) {
	settings := applyOptions(options)
	source, err := uploadsource.OpenSource(body, settings.checkpointPath)
	if err != nil {
		return nil, convertError(err)
	}
	upload, err := c.uploadBody(ctx, source, settings)
	if err != nil {
		source.EndUpload(err)
		return nil, err
	}
	upload.isCommitted, upload.isPredecessorCommitted = source.EndUncommittedUpload(settings.expectedSize != nil)
	return upload, nil
}

func (c *Client) uploadBody(ctx context.Context, body io.Reader, options uploadOptions) (*Upload, error) {
	switch size := options.expectedSize; {
	case size != nil && *size < 0:
		return nil, newError(CodeInvalidArgument, "expected size %d is negative", *size)
	case size != nil && *size > MaxObjectBytes:
		return nil, newError(CodeTooLarge, "expected size %d exceeds the limit of %d bytes", *size, int64(MaxObjectBytes))
	}
	state := &uploader{client: c, options: options, upload: &Upload{}, digest: sha256.New()}
	if options.checkpointPath != "" {
		var err error
		if state.checkpoint, err = checkpointfile.OpenFile(options.checkpointPath); err != nil {
			return nil, &Error{Code: CodeInvalidArgument, Message: "cannot use the checkpoint file: " + err.Error(), cause: err}
		}
		defer state.checkpoint.CloseFile()
		if err := c.renewCheckpoint(ctx, state.checkpoint); err != nil {
			return nil, err
		}
	}
	err := state.sendParts(ctx, body)
	if err == nil {
		err = state.finishUpload(ctx)
	}
	if err != nil {
		state.upload.Release()
		return nil, err
	}
	return state.upload, nil
}

// renewCheckpoint renews the lease of the parts of checkpoint, or discards them if they can no longer commit.
func (c *Client) renewCheckpoint(ctx context.Context, checkpoint *checkpointfile.File) error {
	request := checkpoint.BuildFinishRequest()
	if len(request.Parts) == 0 {
		return nil
	}
	// FinishUpload changes no state. It validates the signatures and the order of all parts.
	_, err := sendRequest(ctx, c, &routing.Options{}, api.FinishUpload.Call, request)
	if err == nil {
		var response *quirev1.RenewUploadResponse
		response, err = sendRequest(ctx, c, &routing.Options{}, api.RenewUpload.Call, &quirev1.RenewUploadRequest{HandleOrPart: request.Parts[0]})
		checkpoint.LeaseMs = response.GetLeaseMs()
	}
	if errors.Is(err, ErrUploadExpired) || errors.Is(err, ErrInvalidArgument) || errors.Is(err, ErrChecksumMismatch) {
		checkpoint.DiscardReusableParts()
		return nil
	}
	return err
}

// uploader is the state of one call of Upload.
type uploader struct {
	client  *Client
	options uploadOptions
	upload  *Upload
	digest  hash.Hash
	// parts is in body order. Each element is filled by the goroutine that sends the part.
	parts    []*uploadedPart
	progress atomic.Uint64

	checkpoint *checkpointfile.File
	// unrecordedParts are the sent parts that checkpoint lacks, in body order. checkpointMutex guards it.
	checkpointMutex sync.Mutex
	unrecordedParts []*uploadedPart
}

// uploadedPart is one UploadPart call. Closing done publishes the other fields.
type uploadedPart struct {
	done    chan struct{}
	token   []byte
	gateway *routing.Gateway
	// prefixDigest is the SHA-256 of the body through the end of the part.
	prefixDigest []byte
	// isStored is guarded by uploader.checkpointMutex.
	isStored bool
}

// sendParts reads and hashes on the caller's goroutine while earlier parts are in flight.
func (u *uploader) sendParts(ctx context.Context, body io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	senders, sendersCtx := errgroup.WithContext(ctx)
	senders.SetLimit(parallelPartCount)
	freeBuffers := make(chan []byte, parallelPartCount+1)
	for isEnd := false; !isEnd && sendersCtx.Err() == nil; {
		var data []byte
		select {
		case data = <-freeBuffers:
		default:
			data = make([]byte, 0, u.getBufferBytes())
		}
		var err error
		if data, isEnd, err = readUpTo(body, data[:0], partBytes); err == nil {
			err = u.addBytes(len(data), isEnd)
		}
		if err != nil {
			cancel()
			_ = senders.Wait()
			return err
		}
		if len(u.parts) == 0 {
			u.upload.detectedType = contenttype.DetectType(data)
		}
		if len(data) > 0 {
			send := u.preparePart(data)
			senders.Go(func() error {
				defer func() { freeBuffers <- data }()
				return send(sendersCtx)
			})
		}
		if isEnd && u.upload.Size <= maxEmbeddedBodyBytes {
			u.upload.body = data
		}
	}
	if err := senders.Wait(); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return newContextError(ctx)
	}
	return nil
}

// getBufferBytes returns the capacity of a new buffer. One spare byte detects the end of the body.
func (u *uploader) getBufferBytes() int64 {
	switch {
	case u.options.expectedSize != nil:
		return min(*u.options.expectedSize-u.upload.Size+1, partBytes)
	case len(u.parts) > 0:
		return partBytes
	default:
		return minBufferBytes
	}
}

// addBytes counts bytes of the body, and checks the size before they are sent.
func (u *uploader) addBytes(byteCount int, isEnd bool) error {
	u.upload.Size += int64(byteCount)
	switch size, expected := u.upload.Size, u.options.expectedSize; {
	case expected != nil && size > *expected:
		return newError(CodeChecksumMismatch, "body is longer than the expected size of %d bytes", *expected)
	case expected != nil && isEnd && size < *expected:
		return newError(CodeChecksumMismatch, "body ended after %d bytes, expected %d", size, *expected)
	case size > MaxObjectBytes:
		return newError(CodeTooLarge, "body exceeds the limit of %d bytes", int64(MaxObjectBytes))
	}
	return nil
}

// preparePart hashes data and returns the function that sends it. Every later part names the first
// one, whose lease covers the whole upload.
func (u *uploader) preparePart(data []byte) func(context.Context) error {
	request, part := &quirev1.UploadPartRequest{Data: data}, &uploadedPart{done: make(chan struct{})}
	u.parts = append(u.parts, part)
	first := u.parts[0]
	if part != first {
		// The marshaling of a SHA-256 state cannot fail.
		request.Sha256State, _ = u.digest.(encoding.BinaryMarshaler).MarshalBinary()
	}
	processor.HashInSteps(u.digest, data)
	part.prefixDigest = u.digest.Sum(nil)
	if response := u.checkpoint.ReusePart(part.prefixDigest); response != nil {
		u.completePart(part, part == first, response)
		return func(context.Context) error { return nil }
	}
	u.checkpointMutex.Lock()
	u.unrecordedParts = append(u.unrecordedParts, part)
	u.checkpointMutex.Unlock()
	return func(ctx context.Context) error {
		options := routing.Options{HedgeDelay: routing.TransferHedgeDelay, Progress: &u.progress}
		if part != first {
			select {
			case <-first.done:
			case <-ctx.Done():
				return newContextError(ctx)
			}
			request.PreviousPart, options.Gateway = first.token, first.gateway
		}
		response, err := sendRequest(ctx, u.client, &options, api.UploadPart.Call, request)
		if err != nil {
			return err
		}
		part.gateway = options.Gateway
		u.completePart(part, part == first, response)
		return nil
	}
}

// completePart publishes the token of part, and appends the stored parts before the first unfinished one to the checkpoint.
func (u *uploader) completePart(part *uploadedPart, isFirst bool, response *quirev1.UploadPartResponse) {
	if part.token = response.Part; isFirst {
		u.upload.lease = u.client.startUploadLease(response)
	}
	close(part.done)
	u.checkpointMutex.Lock()
	defer u.checkpointMutex.Unlock()
	for part.isStored = true; len(u.unrecordedParts) > 0 && u.unrecordedParts[0].isStored; u.unrecordedParts = u.unrecordedParts[1:] {
		u.checkpoint.AppendPart(u.unrecordedParts[0].prefixDigest, u.unrecordedParts[0].token)
	}
}

func (c *Client) startUploadLease(firstPart *quirev1.UploadPartResponse) *renewal.Lease {
	request := &quirev1.RenewUploadRequest{HandleOrPart: bytes.Clone(firstPart.Part)}
	return c.renewals.StartLease(renewal.GetRenewalDelay(convertMilliseconds(firstPart.LeaseMs)), func(ctx context.Context) (time.Duration, error) {
		response, err := sendRequest(ctx, c, &routing.Options{}, api.RenewUpload.Call, request)
		return convertMilliseconds(response.GetLeaseMs()), err
	})
}

func (u *uploader) finishUpload(ctx context.Context) error {
	upload := u.upload
	u.digest.Sum(upload.SHA256[:0])
	if err := verifyExpectedDigest(upload.SHA256, u.options.expectedSHA256); err != nil {
		return err
	}
	request := &quirev1.FinishUploadRequest{ExpectedSize: new(uint64(upload.Size)), ExpectedSha256: upload.SHA256[:]}
	var options routing.Options
	for _, part := range u.parts {
		request.Parts, options.Gateway = append(request.Parts, part.token), part.gateway
	}
	response, err := sendRequest(ctx, u.client, &options, api.FinishUpload.Call, request)
	upload.handle = response.GetHandle()
	return err
}

// verifyExpectedDigest accepts any digest if expected is nil.
func verifyExpectedDigest(digest [sha256.Size]byte, expected []byte) error {
	if expected != nil && !bytes.Equal(digest[:], expected) {
		return newError(CodeChecksumMismatch, "body has SHA-256 %x, expected %x", digest, expected)
	}
	return nil
}

// readUpTo appends to buffer until it has limit bytes or body ends. Only io.EOF ends a body:
// io.ReadFull would confuse it with the io.ErrUnexpectedEOF of a truncated source.
func readUpTo(body io.Reader, buffer []byte, limit int) (data []byte, isEnd bool, err error) {
	var steps processor.ByteCounter
	for emptyReadCount := 0; len(buffer) < limit; {
		if len(buffer) == cap(buffer) {
			buffer = append(make([]byte, 0, min(max(bufferGrowthFactor*len(buffer), minBufferBytes), limit)), buffer...)
		}
		count, err := body.Read(buffer[len(buffer):min(cap(buffer), limit, len(buffer)+processor.StepBytes)])
		steps.AddBytes(count)
		buffer = buffer[:len(buffer)+count]
		if count > 0 {
			emptyReadCount = 0
		} else if emptyReadCount++; err == nil && emptyReadCount == maxEmptyReadCount {
			err = io.ErrNoProgress
		}
		if err == io.EOF {
			return buffer, true, nil
		}
		if err != nil {
			return nil, false, &Error{Code: CodeInvalidArgument, Message: "cannot read the body: " + err.Error(), cause: err}
		}
	}
	return buffer, false, nil
}
