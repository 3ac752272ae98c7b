// Package tracing records where one request spends its time, on every node that it reaches.
//
// A Trace travels in a context, and is nil for most requests. Every method accepts a nil Trace, so a hook is one line:
//
//	defer tracing.StartSpan(ctx, "gateway.admission").End()
//
// Package transport carries a Trace across each call, and adds the server's spans to the caller's. An operation that serves
// many requests records into a Group. Spans have no parents: AttributeTime divides a request's time by their intervals alone.
// Package observer chooses the requests that a node traces for its log and for OpenTelemetry.
//
// Invariants:
//   - Tracing changes no result, and fails no call.
//   - A span has a constant name, a node and an interval. It has nothing of a request's content.
//   - A Trace holds at most maxSpanCount spans, and none that ends after Finish.
package tracing
