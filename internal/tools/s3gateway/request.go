package s3gateway

import (
	"context"
	"encoding/xml"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
)

const (
	xmlContentType = "application/xml"
	// streamBufferBytes is the most that the upload or download of one body buffers.
	streamBufferBytes = 16<<20 + hashBufferBytes
	// bufferTimeout bounds the wait for buffer memory, after which the answer is SlowDown.
	bufferTimeout = 30 * time.Second
	// transactionTimeout bounds the retries after conflicts.
	transactionTimeout = 30 * time.Second
)

// request is the state of one S3 request.
type request struct {
	ctx    context.Context
	server *Server
	// exchange and the body readers are valid only until the handler returns.
	exchange fiber.Ctx
	wire     wireReader
	framing  framingReader
	// decoder removes the framing of a streaming payload, and is nil for any other.
	decoder middlewares.ChecksumReader

	id, region string
	// key is empty for an operation on a bucket, and bucket too for one on the service.
	bucket, key string
	tokenPrefix string
	client      *quire.Client
	resources   resources
}

// resources is what a request holds until its response has been written.
type resources struct {
	server      *Server
	caller      *caller
	bufferBytes int64
}

func newRequest(ctx context.Context, server *Server, exchange fiber.Ctx) *request {
	r := &request{
		ctx: ctx, server: server, exchange: exchange, wire: newWireReader(exchange),
		id: strconv.FormatUint(rand.Uint64(), 16), resources: resources{server: server},
	}
	// SDKs take the names of metadata from the headers, with their case.
	exchange.Response().Header.DisableNormalizing()
	exchange.Response().Header.SetNoDefaultContentType(true)
	r.setHeader("x-amz-request-id", r.id)
	// A browser shows a stored page in an opaque origin, without scripts, and guesses no type.
	r.setHeader("Content-Security-Policy", "sandbox")
	r.setHeader("X-Content-Type-Options", "nosniff")
	return r
}

func (r *request) getHeader(name string) string {
	return string(r.exchange.Request().Header.Peek(name))
}

func (r *request) getQuery(name string) string {
	return string(r.exchange.Request().URI().QueryArgs().Peek(name))
}

func (r *request) hasQuery(name string) bool { return r.exchange.Request().URI().QueryArgs().Has(name) }

// setHeader sets a response header, unless value is empty.
func (r *request) setHeader(name, value string) {
	if value != "" {
		r.exchange.Response().Header.Set(name, value)
	}
}

// getBucketPrefix returns the prefix of the Quire keys in the bucket.
func (r *request) getBucketPrefix() string { return r.bucket + "/" }

// getObjectKey returns the Quire key of the object.
func (r *request) getObjectKey() string { return r.bucket + "/" + r.key }

func (r *request) sendXML(document any) error {
	encoded, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	r.exchange.Response().Header.SetContentType(xmlContentType)
	r.exchange.Response().SetBodyString(xml.Header)
	r.exchange.Response().AppendBody(encoded)
	return nil
}

// runTransaction commits function, which may run several times.
func (r *request) runTransaction(function func(ctx context.Context, tx *quire.Tx) error) error {
	_, err := r.commitTransaction(function)
	return err
}

// commitTransaction is runTransaction with the version of the commit.
func (r *request) commitTransaction(function func(ctx context.Context, tx *quire.Tx) error) (quire.Version, error) {
	ctx, cancel := context.WithTimeout(r.ctx, transactionTimeout)
	defer cancel()
	result, err := r.client.Transact(ctx, func(tx *quire.Tx) error { return function(ctx, tx) })
	return result.Version, err
}

// getBufferBytes returns the memory that a transfer of size bytes must reserve. The connection limit
// bounds the memory of small ones.
func getBufferBytes(size int64) int64 {
	if size <= maxSmallBodyBytes {
		return 0
	}
	if size > hashBufferBytes {
		size += hashBufferBytes
	}
	return min(size, streamBufferBytes)
}

// tryReserveBuffers raises the reservation to byteCount if that needs no wait.
func (r *resources) tryReserveBuffers(byteCount int64) bool {
	if byteCount > r.bufferBytes {
		if !r.server.buffers.TryAcquire(byteCount - r.bufferBytes) {
			return false
		}
		r.bufferBytes = byteCount
	}
	return true
}

// reserveBuffers raises the reservation to byteCount. It holds nothing while it waits, which rules
// out a deadlock.
func (r *resources) reserveBuffers(ctx context.Context, byteCount int64) error {
	if r.tryReserveBuffers(byteCount) {
		return nil
	}
	r.releaseBuffers()
	ctx, cancel := context.WithTimeout(ctx, bufferTimeout)
	defer cancel()
	if r.server.buffers.Acquire(ctx, byteCount) != nil {
		return s3err.GetAPIError(s3err.ErrSlowDown)
	}
	r.bufferBytes = byteCount
	return nil
}

func (r *resources) releaseBuffers() {
	if r.bufferBytes > 0 {
		r.server.buffers.Release(r.bufferBytes)
		r.bufferBytes = 0
	}
}

func (r *resources) releaseAll() {
	r.releaseBuffers()
	if r.caller != nil {
		r.server.callers.releaseCaller(r.caller)
		r.caller = nil
	}
}
