// Package observer chooses the requests that a node traces without being asked, and sends their spans to
// OpenTelemetry and to the log of slow requests.
//
// Invariant: a span or a line has only constant names, numbers, the principal's name and an error's code. Keys, bodies,
// headers and error messages can hold secrets or purged names.
package observer

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/tracing"
)

const (
	// One request of each method in each sampleInterval is traced for the log, so its cost does not grow with the load.
	// With one interval for all methods, the read of a transaction would displace its commit.
	sampleInterval = 100 * time.Millisecond
	// The log has at most one request of slowDuration or more in each logInterval.
	slowDuration = 500 * time.Millisecond
	logInterval  = 10 * time.Second

	maxLoggedStageCount = 5
	otherMethodName     = "OTHER"
	nodeAttribute       = "quire.node"
)

// serverFaults are the codes that give a span the status Error. The others answer what the caller has asked.
var serverFaults = []errcode.Code{errcode.Unavailable, errcode.IndexUnavailable, errcode.Overloaded, errcode.NoSpace, errcode.OutcomeUnknown, errcode.Internal}

// Observer is safe for concurrent use.
type Observer struct {
	logger *slog.Logger
	// tracer is nil if nothing is exported.
	tracer    oteltrace.Tracer
	startTime time.Time
	// nextLogTime is a duration since startTime.
	nextLogTime atomic.Int64
	// omittedCount counts the traced slow requests since the last line.
	omittedCount atomic.Int64
}

// New returns an Observer. logger and tracer may be nil.
func New(logger *slog.Logger, tracer oteltrace.Tracer) *Observer {
	return &Observer{logger: cmp.Or(logger, slog.New(slog.DiscardHandler)), tracer: tracer, startTime: time.Now()}
}

// Method describes a kind of request, for one Observer.
type Method struct {
	// Name is that of its OpenTelemetry span, and StageName that of the time that no other stage explains.
	Name, StageName string
	// MayWait keeps it out of the log, since it is slow by design.
	MayWait bool
	// nextSampleTime is a duration since the startTime of the Observer.
	nextSampleTime atomic.Int64
}

// Request is a request in progress. The zero value is not observed.
type Request struct {
	observer *Observer
	method   *Method
	trace    *tracing.Trace
	// span is nil unless the request is exported.
	span oteltrace.Span
}

// ExtractCallerSpan returns the trace context in header. It is not valid if header has none, or a malformed one.
func ExtractCallerSpan(header http.Header) oteltrace.SpanContext {
	return oteltrace.SpanContextFromContext(propagation.TraceContext{}.Extract(context.Background(), propagation.HeaderCarrier(header)))
}

// BeginRequest returns the context of a request that the node nodeID serves. header is nil for a call of package transport.
func (o *Observer) BeginRequest(ctx context.Context, nodeID uint64, method *Method, header http.Header) (context.Context, Request) {
	request := Request{observer: o, method: method, trace: tracing.GetTrace(ctx)}
	if o.tracer != nil {
		caller := tracing.GetCallerSpan(ctx)
		if header != nil {
			caller = ExtractCallerSpan(header)
		}
		_, span := o.tracer.Start(oteltrace.ContextWithSpanContext(context.Background(), caller), method.Name,
			oteltrace.WithSpanKind(oteltrace.SpanKindServer), oteltrace.WithTimestamp(request.trace.GetStartTime()))
		if span.IsRecording() {
			request.span = span
		}
	}
	if request.trace == nil && (request.span != nil || !method.MayWait && o.claimInterval(&method.nextSampleTime, sampleInterval)) {
		request.trace = tracing.NewTrace(nodeID)
		ctx = request.trace.Attach(ctx)
	}
	return ctx, request
}

// claimInterval returns true at most once in each interval.
func (o *Observer) claimInterval(nextTime *atomic.Int64, interval time.Duration) bool {
	now, dueTime := int64(time.Since(o.startTime)), nextTime.Load()
	return now >= dueTime && nextTime.CompareAndSwap(dueTime, now+int64(interval))
}

// IsTraced reports whether End has any effect.
func (r Request) IsTraced() bool { return r.trace != nil }

// End exports and logs the request. code is empty after a success. isTransfer keeps a request whose size explains its
// duration out of the log.
func (r Request) End(principalName string, code errcode.Code, isTransfer bool) {
	if r.trace == nil {
		return
	}
	spans := r.trace.Finish(r.method.StageName)
	whole := spans[len(spans)-1]
	if r.span != nil {
		r.exportSpans(spans[:len(spans)-1])
		r.span.SetAttributes(attribute.Int64(nodeAttribute, int64(whole.NodeID)), attribute.String("quire.principal", principalName))
		if code != "" {
			r.span.SetAttributes(attribute.String("error.type", string(code)))
		}
		if slices.Contains(serverFaults, code) {
			r.span.SetStatus(codes.Error, string(code))
		}
		r.span.End(oteltrace.WithTimestamp(whole.EndTime))
	}
	if duration := whole.EndTime.Sub(whole.StartTime); duration >= slowDuration && !r.method.MayWait && !isTransfer {
		r.logSlowRequest(spans, slog.Duration("duration", duration.Round(time.Millisecond)), slog.String("principal", principalName), slog.String("result", cmp.Or(string(code), "ok")))
	}
}

// exportSpans makes each of spans, also those of other nodes, a child of the request's.
func (r Request) exportSpans(spans []tracing.Span) {
	ctx := oteltrace.ContextWithSpan(context.Background(), r.span)
	for _, span := range spans {
		_, exported := r.observer.tracer.Start(ctx, span.Name, oteltrace.WithTimestamp(span.StartTime), oteltrace.WithAttributes(attribute.Int64(nodeAttribute, int64(span.NodeID))))
		exported.End(oteltrace.WithTimestamp(span.EndTime))
	}
}

func (r Request) logSlowRequest(spans []tracing.Span, details ...slog.Attr) {
	o := r.observer
	if !o.claimInterval(&o.nextLogTime, logInterval) {
		o.omittedCount.Add(1)
		return
	}
	attributes := append([]slog.Attr{slog.String("method", r.method.StageName)}, details...)
	attributes = append(attributes, slog.String("stages", formatLongestStages(tracing.AttributeTime(spans))), slog.Int64("omitted_count", o.omittedCount.Swap(0)))
	if r.span != nil {
		attributes = append(attributes, slog.String("trace_id", r.span.SpanContext().TraceID().String()))
	}
	o.logger.LogAttrs(context.Background(), slog.LevelInfo, "slow request", attributes...)
}

func formatLongestStages(stages []tracing.Stage) string {
	slices.SortStableFunc(stages, func(a, b tracing.Stage) int { return cmp.Compare(b.Duration, a.Duration) })
	var descriptions []string
	for _, stage := range stages[:min(len(stages), maxLoggedStageCount)] {
		descriptions = append(descriptions, fmt.Sprintf("%s %v on node %d", stage.Name, stage.Duration.Round(100*time.Microsecond), stage.NodeID))
	}
	return strings.Join(descriptions, ", ")
}

// HTTPMethodNames lists the results of GetMethodName.
var HTTPMethodNames = []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete, http.MethodOptions, otherMethodName}

// GetMethodName returns an HTTP method that is safe to export: any other than the standard ones is the caller's text.
func GetMethodName(request *http.Request) string {
	if slices.Contains(HTTPMethodNames, request.Method) {
		return request.Method
	}
	return otherMethodName
}
