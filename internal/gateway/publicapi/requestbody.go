package publicapi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"net/http"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

const (
	// minPartBytes is the buffer that a slow upload needs.
	minPartBytes = 32 << 10
	// maxShortPartCount leaves enough of an upload's 20,000 parts for a body of the maximum size.
	maxShortPartCount = 7000
	// The buffer of a part that began within fastPartTime grows by fastGrowthFactor instead of doubling.
	fastPartTime     = 250 * time.Millisecond
	fastGrowthFactor = 16
)

// requestBody reads the body of a PUT or POST in parts.
type requestBody struct {
	reader         io.Reader
	controller     *http.ResponseController
	expectedSHA256 []byte
	// trailer is filled when reader ends.
	trailer http.Header
	// size is the declared size, or -1.
	size, receivedBytes int64
	isEnd               bool

	buffers        *admission.Queue
	flow           admission.Flow
	shortPartCount int
	// isFast is true if the last part was full and arrived within fastPartTime.
	isFast bool
}

func (o *objectServer) openRequestBody(writer http.ResponseWriter, request *http.Request, key string) (*requestBody, error) {
	body := &requestBody{
		reader: request.Body, controller: http.NewResponseController(writer), size: request.ContentLength, trailer: request.Trailer,
		buffers: o.buffers, flow: admission.NewFlow(getPrincipalName(request.Context()), key),
	}
	if values := request.Header.Values(sha256Header); values != nil {
		var err error
		if body.expectedSHA256, err = hex.DecodeString(values[0]); err != nil || len(body.expectedSHA256) != sha256.Size {
			return nil, errcode.New(errcode.InvalidArgument, "header %s is %.80q; expected 64 hexadecimal digits", sha256Header, values[0])
		}
	}
	if contentEncoding := request.Header.Get("Content-Encoding"); contentEncoding != "" && contentEncoding != "identity" {
		return nil, errcode.New(errcode.InvalidArgument, "Content-Encoding %.40q is not supported; a body is stored as it is sent", contentEncoding)
	}
	return body, cmp.Or(validateFraming(request), checkBodySize(body.size))
}

func checkBodySize(size int64) error {
	if size > keyspace.MaxObjectBytes {
		return errcode.New(errcode.TooLarge, "the body has at least %d bytes; the limit is %d", size, int64(keyspace.MaxObjectBytes))
	}
	return nil
}

// bufferedPart is a part and the admission of its buffer. No buffer is reused, because a slow blob
// holder may still be receiving it after UploadPart has returned.
type bufferedPart struct {
	data   []byte
	ticket admission.Ticket
}

// readPart returns up to chunkBytes. The buffer grows with what has arrived, and the part ends early
// if memory is short, so that slow uploads store smaller parts instead of excluding each other. Only
// io.EOF ends a body, so a connection that breaks is an error. After a success the caller releases the ticket.
func (b *requestBody) readPart(ctx context.Context) (bufferedPart, error) {
	maxBytes := int64(chunkBytes)
	if b.size >= 0 {
		// The spare byte detects the end.
		maxBytes = min(maxBytes, b.size-b.receivedBytes+1)
	}
	part, err := b.allocatePart(ctx, maxBytes)
	if err != nil {
		return part, err
	}
	startTime := time.Now()
	for err == nil && !b.isEnd && b.extendPart(&part, maxBytes, startTime) {
		// Both protocols of the node's server support deadlines.
		_ = b.controller.SetReadDeadline(time.Now().Add(stallTimeout))
		count, readErr := b.reader.Read(part.data[len(part.data):cap(part.data)])
		part.data, b.receivedBytes, b.isEnd = part.data[:len(part.data)+count], b.receivedBytes+int64(count), readErr == io.EOF
		err = readErr
	}
	if err != nil && !b.isEnd {
		b.buffers.Release(part.ticket)
		if errcode.Has(err, errcode.Unauthenticated) {
			return bufferedPart{}, err
		}
		return bufferedPart{}, errcode.New(errcode.InvalidArgument, "the body was cut short after %d bytes: %v", b.receivedBytes, err)
	}
	if b.isEnd {
		_ = b.controller.SetReadDeadline(time.Time{})
	}
	if b.isFast = len(part.data) == chunkBytes && time.Since(startTime) < fastPartTime; len(part.data) < chunkBytes {
		b.shortPartCount++
	}
	if err := cmp.Or(checkBodySize(b.receivedBytes), validateTrailer(b.trailer)); err != nil {
		b.buffers.Release(part.ticket)
		return bufferedPart{}, err
	}
	return part, nil
}

func (b *requestBody) allocatePart(ctx context.Context, maxBytes int64) (part bufferedPart, err error) {
	if b.isFast {
		// After a refusal the part starts small.
		part.ticket, _ = b.buffers.TryAdmit(b.flow, maxBytes)
	}
	if part.ticket.GetCost() == 0 {
		if b.shortPartCount < maxShortPartCount {
			maxBytes = min(maxBytes, minPartBytes)
		}
		part.ticket, err = waitForBuffer(ctx, b.buffers, b.flow, maxBytes, b.receivedBytes > 0)
	}
	part.data = make([]byte, 0, part.ticket.GetCost())
	return part, err
}

// extendPart makes room in part for another read, or returns false if the part must end.
func (b *requestBody) extendPart(part *bufferedPart, maxBytes int64, startTime time.Time) bool {
	length, capacity := int64(len(part.data)), int64(cap(part.data))
	switch {
	case length == maxBytes, length >= minPartBytes && b.shortPartCount < maxShortPartCount && b.buffers.HasWaiters(b.flow):
		return false
	case length < capacity:
		return true
	case time.Since(startTime) < fastPartTime:
		capacity = min(fastGrowthFactor*capacity, maxBytes)
	default:
		capacity = min(2*capacity, maxBytes)
	}
	if b.buffers.TryGrow(&part.ticket, b.flow, capacity-length) != nil {
		return false
	}
	part.data = append(make([]byte, 0, capacity), part.data...)
	return true
}
