package s3gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

const (
	// MinBufferBytes admits one copy of a large body, which is read and written at once.
	MinBufferBytes = 2 * streamBufferBytes

	// streamBufferBytes is the most that the upload or download of one body buffers.
	streamBufferBytes = 16<<20 + hashBufferBytes
	// A get first reserves smallRequestBytes, which holds a body that arrives with its description.
	smallRequestBytes = 1 << 20
	// listingBytes holds a page with the longest keys and metadata.
	listingBytes = 10 << 20
	// A decoded XML document takes up to documentTagBytes for each tag.
	documentTagBytes = 256
	// maxDocumentTagCount allows a completion of 10,000 parts with several checksums each.
	maxDocumentTagCount = 200_000

	defaultBufferTimeout = 30 * time.Second

	// The gateway accepts a connection for each bufferBytesPerConnection, and at least minConnectionCount.
	bufferBytesPerConnection = 128 << 10
	minConnectionCount       = 2048
)

// GetDefaultBufferBytes returns the default of Config.BufferBytes: a quarter of the memory, and at most 1 GiB.
func GetDefaultBufferBytes() int64 {
	return min(max(heapsize.GetMemoryLimit()/4, MinBufferBytes), 1<<30)
}

// queues divide the gateway between tokens, and between the buckets of one token.
type queues struct {
	buffers *admission.Queue
	// requests keeps the running and waiting requests of one flow to half of maxConnectionCount.
	requests           *admission.Queue
	maxConnectionCount int
}

func newQueues(bufferBytes int64, bufferTimeout time.Duration) queues {
	connectionCount := max(minConnectionCount, bufferBytes/bufferBytesPerConnection)
	return queues{
		buffers:  &admission.Queue{Capacity: bufferBytes, MaxDelay: bufferTimeout},
		requests: &admission.Queue{Capacity: admission.ComputeSlotCapacity(connectionCount / 2)}, maxConnectionCount: int(connectionCount),
	}
}

// resources is what a request holds until its response has been written.
type resources struct {
	server                      *Server
	caller                      *caller
	bucket, className           string
	requestTicket, bufferTicket admission.Ticket
}

// getFlow keeps the small requests and the listings of a bucket from waiting behind its large transfers.
func (r *resources) getFlow(byteCount int64) admission.Flow {
	if byteCount > smallRequestBytes {
		return admission.NewClassFlow(r.caller.token.AccessKeyID, r.bucket+"/"+r.className)
	}
	return admission.NewClassFlow(r.caller.token.AccessKeyID, r.bucket)
}

// admitRequest runs after authentication, and before any of the body is read.
func (r *request) admitRequest() (err error) {
	held := &r.resources
	held.bucket = r.bucket
	if held.requestTicket, err = r.server.requests.TryAdmit(held.getFlow(0), admission.SlotCost); err != nil {
		r.closeAfterResponse()
		return s3err.GetAPIError(s3err.ErrSlowDown)
	}
	switch {
	case r.head.Method() != http.MethodGet:
		return nil // The handler reserves for the body.
	case r.key == "" || r.hasQuery("uploadId"):
		held.className = "listings"
		return held.reserveBuffers(r.ctx, listingBytes)
	default:
		return held.reserveBuffers(r.ctx, smallRequestBytes)
	}
}

// getBufferBytes returns the memory that a transfer of size bytes must reserve.
func getBufferBytes(size int64) int64 {
	if size > hashBufferBytes {
		size += hashBufferBytes
	}
	return min(size, streamBufferBytes)
}

// getDocumentBytes returns the memory that an XML body of size bytes must reserve.
func getDocumentBytes(size int64) int64 {
	return 2*size + documentTagBytes*min(size/int64(len("<a>")), maxDocumentTagCount)
}

// tryReserveBuffers raises the reservation to byteCount if that needs no wait.
func (r *resources) tryReserveBuffers(byteCount int64) bool {
	buffers := r.server.buffers
	missingBytes := min(byteCount, buffers.GetMaxCost()) - r.bufferTicket.GetCost()
	return missingBytes <= 0 || buffers.TryGrow(&r.bufferTicket, r.getFlow(byteCount), missingBytes) == nil
}

// reserveBuffers raises the reservation to byteCount. It holds nothing while it waits, which rules
// out a deadlock.
func (r *resources) reserveBuffers(ctx context.Context, byteCount int64) (err error) {
	if r.tryReserveBuffers(byteCount) {
		return nil
	}
	buffers := r.server.buffers
	buffers.Release(r.bufferTicket)
	if r.bufferTicket, err = buffers.WaitForAdmission(ctx, r.getFlow(byteCount), min(byteCount, buffers.GetMaxCost())); err != nil {
		return s3err.GetAPIError(s3err.ErrSlowDown)
	}
	return nil
}

func (r *resources) releaseBuffers() {
	r.server.buffers.Release(r.bufferTicket)
	r.bufferTicket = admission.Ticket{}
}

func (r *resources) releaseAll() {
	r.releaseBuffers()
	r.server.requests.Release(r.requestTicket)
	if r.caller != nil {
		r.server.callers.releaseCaller(r.caller)
	}
	*r = resources{server: r.server}
}
