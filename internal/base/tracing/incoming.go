package tracing

import (
	"context"

	oteltrace "go.opentelemetry.io/otel/trace"
)

// IncomingCall is the context of a request with a RequestTrailer, from the arrival of its header on.
type IncomingCall struct {
	context.Context
	trace   *Trace
	trailer RequestTrailer
}

type incomingCallKey struct{}

// NewIncomingCall starts the Trace of a call that the node nodeID serves.
func NewIncomingCall(ctx context.Context, nodeID uint64) *IncomingCall {
	return &IncomingCall{Context: ctx, trace: NewTrace(nodeID)}
}

// Value hides the Trace unless the caller asks for a report, so that a trace context alone costs no spans.
func (c *IncomingCall) Value(key any) any {
	switch {
	case key == incomingCallKey{}:
		return c
	case key == contextKey{} && c.trailer.needsReport():
		return c.trace
	}
	return c.Context.Value(key)
}

// SetTrailer must precede the handler of ctx, which derives from an IncomingCall. It returns the Trace if the caller asks for a report.
func SetTrailer(ctx context.Context, trailer RequestTrailer) *Trace {
	ctx.Value(incomingCallKey{}).(*IncomingCall).trailer = trailer
	return GetTrace(ctx)
}

// GetCallerSpan returns the W3C trace context in the trailer of the call of ctx. It is not valid if there is none.
func GetCallerSpan(ctx context.Context) oteltrace.SpanContext {
	call, hasTrailer := ctx.Value(incomingCallKey{}).(*IncomingCall)
	if !hasTrailer {
		return oteltrace.SpanContext{}
	}
	return call.trailer.getParent()
}
