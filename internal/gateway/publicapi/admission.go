package publicapi

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/tracing/observer"
	"github.com/palisade-docs/quire/internal/gateway"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// Requests in progress, and the buffers of plain HTTP transfers, take at most the node's memory
	// divided by these, within minBudgetBytes and maxBudgetBytes.
	requestMemoryDivisor  = 4
	transferMemoryDivisor = 10
	minBudgetBytes        = 64 << 20
	maxBudgetBytes        = 4 << 30

	maxRequestDelay  = time.Second
	maxTransferDelay = 4 * time.Second
	// A framed connection is not read while a part waits, because a refused one would be sent again.
	// maxPartDelay is half of the silence after which a client doubts the connection.
	maxPartDelay = 500 * time.Millisecond

	// callOverheadBytes covers a call's goroutine, and a decoded request or a response of up to
	// maxUnchargedBytes, so that most calls reserve memory once.
	callOverheadBytes = 16 << 10
	maxUnchargedBytes = 8 << 10

	// A decoded request takes at most maxExpansionFactor times its method's limit, which bounds the time to decode it.
	maxExpansionFactor = 4
	// framedResponseFactor is the memory per byte of a response: its messages, and its encoding.
	framedResponseFactor = 2
)

func newMemoryQueue(name string, byteCount int64, maxDelay time.Duration) *admission.Queue {
	return &admission.Queue{Name: name, Capacity: min(max(byteCount, minBudgetBytes), maxBudgetBytes), MaxDelay: maxDelay}
}

// GetStreamWindowBytes returns how much of a body an HTTP/2 stream may buffer before its handler reads
// it. The windows of 1,000 uploads take at most half of the memory for requests, from 512 MiB.
func (s *Server) GetStreamWindowBytes() int {
	return int(min(max(s.memory.Capacity/2048, 64<<10), 1<<20))
}

// endpoint is what admission knows of a method before it reads a request.
type endpoint struct {
	name            string
	rights          auth.Rights
	maxRequestBytes int
	isUploadPart    bool
	shape           *messageShape
	observedMethod  *observer.Method
}

func newEndpoint(name string, shape *messageShape) *endpoint {
	return &endpoint{
		name: name, rights: getRule(name).rights, maxRequestBytes: getCallLimit(name).maxRequestBytes, isUploadPart: name == api.UploadPart.GetName(), shape: shape,
		observedMethod: describeMethod(name),
	}
}

func (e *endpoint) checkRequestSize(byteCount int64) error {
	if byteCount > int64(e.maxRequestBytes) {
		return errcode.New(errcode.TooLarge, "the request has at least %d bytes; the limit of %s is %d", byteCount, e.name, e.maxRequestBytes)
	}
	return nil
}

// admittedCall is the context of a call on any protocol. It implements transport.AdmittedCall.
type admittedCall struct {
	admission.Reservation
	endpoint *endpoint
	// arrivalTime is set for a framed read, which may wait in a batch before its handler starts.
	arrivalTime time.Time
}

// admitCall checks the caller's rights and reserves memory for payloadBytes, before any are read.
// Until its keys are known, a call shares a flow with the principal's other calls of the method.
func (e *endpoint) admitCall(ctx context.Context, memory *admission.Queue, payloadBytes int) (*admittedCall, error) {
	principal, _ := auth.GetPrincipal(ctx)
	if err := principal.CheckRights(e.rights); err != nil {
		return nil, err
	}
	if err := e.checkRequestSize(int64(payloadBytes)); err != nil {
		return nil, err
	}
	call := &admittedCall{Reservation: admission.Reservation{Context: ctx, Queue: memory, ResponseFactor: framedResponseFactor}, endpoint: e}
	flow, byteCount := admission.NewClassFlow(principal.Name, e.name), int64(callOverheadBytes+payloadBytes)
	if e.isUploadPart && payloadBytes > 0 {
		return call, call.OpenWithin(maxPartDelay, flow, gateway.ChunkCopyCount*byteCount)
	}
	return call, call.Open(flow, byteCount)
}

func (s *Server) admitFramedCall(ctx context.Context, methodName string, payloadBytes int) (transport.AdmittedCall, error) {
	call, err := s.endpoints[methodName].admitCall(ctx, s.memory, payloadBytes)
	if err == nil && methodName == api.Read.GetName() {
		call.arrivalTime = time.Now()
	}
	return call, err
}

// GetOwner returns the name of the call's principal.
func (c *admittedCall) GetOwner() string { return getPrincipalName(c) }

// AdmitDecoding reserves the memory of the messages in a binary request.
func (c *admittedCall) AdmitDecoding(payload []byte) error {
	if err := c.reserveDecodedBytes(c.endpoint.shape.estimateDecodedBytes(payload, c.getMaxDecodedBytes())); err != nil {
		return err
	}
	return c.endpoint.shape.refuseUnknownFields(payload)
}

func (c *admittedCall) getMaxDecodedBytes() int64 {
	return maxExpansionFactor * int64(c.endpoint.maxRequestBytes)
}

func (c *admittedCall) reserveDecodedBytes(byteCount int64) error {
	switch {
	case byteCount <= maxUnchargedBytes:
		return nil
	case byteCount > c.getMaxDecodedBytes():
		return errcode.New(errcode.TooLarge, "the request has so many elements that it would take over %d bytes once decoded", c.getMaxDecodedBytes())
	default:
		return c.Grow(c, byteCount)
	}
}

// AdmitResponse reserves what the handler has not. Only calls without an effect have large responses.
func (c *admittedCall) AdmitResponse(byteCount int) error {
	if byteCount <= maxUnchargedBytes {
		return nil
	}
	if missingBytes := int64(c.ResponseFactor*byteCount) - c.GetBytes(); missingBytes > 0 {
		return c.Grow(c, missingBytes)
	}
	return nil
}

// admitEachCall gives each call of handler its own reservation, for a plain HTTP request that makes many.
func admitEachCall[Request, Response any](s *Server, methodName string, handler handlerFunc[Request, Response]) handlerFunc[Request, Response] {
	return func(ctx context.Context, request *Request) (*Response, error) {
		call, err := s.endpoints[methodName].admitCall(ctx, s.memory, 0)
		if err != nil {
			return nil, err
		}
		if call.endpoint.isUploadPart {
			// UploadPart waits for its memory in order. Overhead that the waiters held could exclude the first of them.
			call.Release()
			call = &admittedCall{Reservation: admission.Reservation{Context: ctx, Queue: s.memory}, endpoint: call.endpoint}
			call.OpenEmpty(admission.NewClassFlow(getPrincipalName(ctx), methodName))
		}
		defer call.Release()
		return handler(call, request)
	}
}
