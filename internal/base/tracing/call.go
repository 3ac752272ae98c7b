package tracing

import (
	"context"
	"encoding/binary"
	"strings"
	"time"

	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// A RequestTrailer follows the message of a traced request:
//
//	offset  bytes  field
//	0       16     W3C trace id, or zeros
//	16      8      W3C parent id
//	24      1      W3C trace flags
//	25      1      bit 0: the caller asks for a report; other bits are ignored
type RequestTrailer [26]byte

// CallNames holds the names of the spans of one method's calls.
type CallNames struct {
	// Call is the caller's span. The server's spans cover it, unless the server reports none.
	Call string
	// Request and Reply are the ways to the server and back, with their send queues.
	Request, Reply string
	// Dispatch lasts from the arrival of a request to the start of its handler, and Server until the handler's end.
	Dispatch, Server string
}

// NewCallNames omits the service of a methodName such as "quire.v1.StoreService/Read".
func NewCallNames(methodName string) *CallNames {
	name := methodName[strings.LastIndexByte(methodName, '/')+1:]
	return &CallNames{Call: name + ":call", Request: name + ":request", Reply: name + ":reply", Dispatch: name + ":dispatch", Server: name}
}

// BuildRequestTrailer returns false if a call under ctx, whose Trace is trace, has nothing to tell its server.
func BuildRequestTrailer(ctx context.Context, trace *Trace) (trailer RequestTrailer, isTraced bool) {
	parent := oteltrace.SpanContextFromContext(ctx)
	if isTraced = parent.IsValid(); isTraced {
		*(*oteltrace.TraceID)(trailer[:]), *(*oteltrace.SpanID)(trailer[16:]), trailer[24] = parent.TraceID(), parent.SpanID(), byte(parent.TraceFlags())
	}
	if trace != nil {
		trailer[25], isTraced = 1, true
	}
	return trailer, isTraced
}

// getParent returns the caller's trace context, which is not valid if it has none.
func (t RequestTrailer) getParent() oteltrace.SpanContext {
	return oteltrace.NewSpanContext(oteltrace.SpanContextConfig{
		TraceID: oteltrace.TraceID(t[:]), SpanID: oteltrace.SpanID(t[16:]), TraceFlags: oteltrace.TraceFlags(t[24]), Remote: true,
	})
}

// needsReport reports whether the caller asks for the result of EncodeReport.
func (t RequestTrailer) needsReport() bool { return t[25]&1 != 0 }

// EncodeReport encodes a result of Finish. The report has the Unix time of the request's start in nanoseconds, the request's
// duration and the number of spans. Each span has its name, its node, and its start and end in nanoseconds since that time.
// A later release may append fields.
func EncodeReport(spans []Span) []byte {
	const typicalSpanBytes = 32
	request := spans[len(spans)-1]
	report := binary.AppendUvarint(make([]byte, 0, (len(spans)+1)*typicalSpanBytes), uint64(request.StartTime.UnixNano()))
	report = binary.AppendUvarint(report, uint64(request.EndTime.Sub(request.StartTime)))
	report = binary.AppendUvarint(report, uint64(len(spans)))
	for _, span := range spans {
		report = binary.AppendUvarint(codec.AppendBytes(report, span.Name), span.NodeID)
		report = binary.AppendUvarint(report, uint64(max(span.StartTime.Sub(request.StartTime), 0)))
		report = binary.AppendUvarint(report, uint64(max(span.EndTime.Sub(request.StartTime), 0)))
	}
	return report
}

// AddCall records a call that began at sendTime and ends now, with the spans of the server's report. A call without a valid
// report is one span on targetID. offset belongs to the call's connection.
func (t *Trace) AddCall(names *CallNames, targetID uint64, sendTime time.Time, report []byte, offset *ClockOffset) {
	call := Span{Name: names.Call, NodeID: targetID, StartTime: sendTime, EndTime: time.Now()}
	reader, callDuration := codec.NewReader(report), call.EndTime.Sub(sendTime)
	serverStartTime := time.Unix(0, int64(reader.ReadUvarint()))
	serverDuration := time.Duration(min(reader.ReadUvarint(), uint64(callDuration)))
	spanCount := reader.ReadUvarint()
	if reader.Err() != nil || spanCount == 0 || spanCount > maxSpanCount {
		t.addSpans(call)
		return
	}
	arrivalTime := sendTime.Add(offset.estimateRequestDelay(sendTime, serverStartTime, callDuration-serverDuration))
	readTime := func() time.Time {
		return arrivalTime.Add(time.Duration(min(reader.ReadUvarint(), uint64(serverDuration))))
	}
	// The names share one allocation.
	text, spans := string(report), make([]Span, spanCount, spanCount+3)
	for index := range spans {
		nameBytes := len(reader.ReadBytes())
		nameEnd := len(report) - len(reader.GetRemaining())
		spans[index] = Span{Name: text[nameEnd-nameBytes : nameEnd], NodeID: reader.ReadUvarint(), StartTime: readTime(), EndTime: readTime()}
	}
	if reader.Err() != nil {
		t.addSpans(call)
		return
	}
	call.NodeID = spans[spanCount-1].NodeID
	t.addSpans(append(spans,
		Span{Name: names.Request, NodeID: call.NodeID, StartTime: sendTime, EndTime: arrivalTime},
		Span{Name: names.Reply, NodeID: call.NodeID, StartTime: arrivalTime.Add(serverDuration), EndTime: call.EndTime},
		call,
	)...)
}
