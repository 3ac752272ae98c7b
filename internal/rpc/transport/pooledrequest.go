package transport

import (
	"context"
	"sync/atomic"
)

// pooledRequestBytes is the size of a full chunk. Other sizes would take larger buffers than their admission has reserved.
const pooledRequestBytes = 4 << 20

// WithPooledRequest marks a method whose handler uses its request only until it returns, unless it calls RetainRequest.
// The server then reuses the buffers of full chunks, which would otherwise cause most of its garbage collections.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) WithPooledRequest() Method[Request, Response, RequestPointer, ResponsePointer] {
	m.info.hasPooledRequest = true
	return m
}

// pooledRequest counts the references to the buffer that a request aliases.
type pooledRequest struct {
	buffer         *buffer
	referenceCount atomic.Int32
}

type pooledRequestKey struct{}

// allocatePayload returns a nil pooledRequest if the payload is never reused.
func (r *registration) allocatePayload(payloadBytes int) ([]byte, *pooledRequest) {
	if !r.hasPooledRequest || payloadBytes < pooledRequestBytes || payloadBytes > pooledRequestBytes+bufferSlackBytes {
		return make([]byte, payloadBytes), nil
	}
	pooled := &pooledRequest{buffer: acquireBuffer(payloadBytes)}
	pooled.referenceCount.Store(1)
	return pooled.buffer.data[:payloadBytes], pooled
}

func (p *pooledRequest) releaseReference() {
	if p.referenceCount.Add(-1) == 0 {
		releaseBuffer(p.buffer)
	}
}

// RetainRequest keeps the request of the handler that received ctx valid until release is called. It must
// precede the handler's return. Call release at most once; without it, the garbage collector frees the buffer.
func RetainRequest(ctx context.Context) (release func()) {
	pooled, isPooled := ctx.Value(pooledRequestKey{}).(*pooledRequest)
	if !isPooled {
		return func() {}
	}
	if pooled.referenceCount.Add(1) == 1 {
		panic("transport: RetainRequest was called after the handler returned")
	}
	return pooled.releaseReference
}
