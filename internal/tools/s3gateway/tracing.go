package s3gateway

import (
	"net/http"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/palisade-docs/quire/internal/base/tracing/observer"
)

// startSpan makes the request's calls to the cluster continue the caller's trace, under a span of the gateway if it
// has a tracer. The caller must call endSpan.
func (r *request) startSpan(source *http.Request) (endSpan func()) {
	if caller := observer.ExtractCallerSpan(source.Header); caller.IsValid() {
		r.ctx = oteltrace.ContextWithSpanContext(r.ctx, caller)
	}
	if r.server.tracer == nil {
		return func() {}
	}
	var span oteltrace.Span
	r.ctx, span = r.server.tracer.Start(r.ctx, "S3 "+observer.GetMethodName(source), oteltrace.WithSpanKind(oteltrace.SpanKindServer))
	return func() {
		span.SetAttributes(attribute.Int("http.response.status_code", r.response.status), attribute.String("aws.request_id", r.id))
		if r.response.status >= http.StatusInternalServerError {
			span.SetStatus(codes.Error, "")
		}
		span.End()
	}
}
