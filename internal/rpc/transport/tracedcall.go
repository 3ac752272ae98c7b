package transport

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/tracing"
)

const (
	// tracingHeader in an upgrade response states that the server accepts kindTracedRequest. Release 0.6.0 does not.
	tracingHeader       = "Quire-Tracing"
	requestTrailerBytes = len(tracing.RequestTrailer{})
)

// tracedRequest is the payload of kindTracedRequest.
type tracedRequest struct {
	message encoder
	trailer tracing.RequestTrailer
}

func (r *tracedRequest) SizeVT() int { return r.message.SizeVT() + requestTrailerBytes }

func (r *tracedRequest) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	messageBytes := len(buffer) - requestTrailerBytes
	length, err := r.message.MarshalToSizedBufferVT(buffer[:messageBytes])
	return length + copy(buffer[messageBytes:], r.trailer[:]), err
}

func getRequestKind(request encoder) frameKind {
	if _, isTraced := request.(*tracedRequest); isTraced {
		return kindTracedRequest
	}
	return kindRequest
}

// addTrailer returns the request to send on c, which is established, and its size. trace is that of ctx.
func (c *clientConnection) addTrailer(ctx context.Context, trace *tracing.Trace, request encoder, requestBytes int) (encoder, int) {
	trailer, isTraced := tracing.BuildRequestTrailer(ctx, trace)
	if !isTraced || !c.acceptsTracing || requestBytes+requestTrailerBytes > MaxMessageBytes {
		return request, requestBytes
	}
	return &tracedRequest{message: request, trailer: trailer}, requestBytes + requestTrailerBytes
}

// storeReport keeps a kindTraceReport until the reply of its call.
func (c *clientConnection) storeReport(report frame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if call := c.calls[report.callID]; call != nil {
		call.report = report.payload
	}
}

// recordCall adds a call that began at sendTime to trace, which may be nil. connection is nil if the request was not sent.
func (p *Peer) recordCall(trace *tracing.Trace, method methodInfo, sendTime time.Time, connection *clientConnection, report []byte) {
	if trace != nil && connection != nil {
		trace.AddCall(method.spanNames, p.target.NodeID, sendTime, report, &connection.clockOffset)
	} else if trace != nil {
		trace.AddCall(method.spanNames, p.target.NodeID, sendTime, nil, nil)
	}
}

// readTracedRequest is readRequest for kindTracedRequest. Its Trace starts with the arrival of header.
func (c *serverConnection) readTracedRequest(reader *frameReader, header receivedHeader) error {
	if header.payloadBytes < requestTrailerBytes {
		return errcode.New(errcode.InvalidArgument, "a traced request has %d payload bytes, expected at least %d", header.payloadBytes, requestTrailerBytes)
	}
	header.kind, header.trailerBytes = kindRequest, requestTrailerBytes
	return c.readRequest(tracing.NewIncomingCall(c.valueContext, c.server.identity.Load().nodeID), reader, header)
}

// removeTrailer returns the message of a traced request, and its Trace if the caller asks for a report.
func removeTrailer(ctx context.Context, payload []byte) (message []byte, reported *tracing.Trace) {
	messageBytes := len(payload) - requestTrailerBytes
	return payload[:messageBytes:messageBytes], tracing.SetTrailer(ctx, tracing.RequestTrailer(payload[messageBytes:]))
}

// queueReport must be followed by the reply of call, which flushes it.
func (c *serverConnection) queueReport(call *serverCall) {
	if call.reportedTrace != nil {
		report := rawPayload(tracing.EncodeReport(call.reportedTrace.Finish(call.handler.spanNames.Server)))
		_ = c.queue.enqueue(frameHeader{kind: kindTraceReport, callID: call.id, methodID: call.handler.id}, report, len(report), overflowAccept, flushDeferred)
	}
}
