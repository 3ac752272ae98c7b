package transport

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/tracing"
)

func TestTracedCallReturnsServerStages(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.network.SetDelay(time.Millisecond, 0)
		customMethod.Handle(f.server, func(ctx context.Context, request *testMessage) (*testMessage, error) {
			defer tracing.StartSpan(ctx, "work").End()
			if time.Sleep(5 * time.Millisecond); request.Data == nil {
				return nil, errcode.New(errcode.NotFound, "no data")
			}
			return request, nil
		})
		_, err := echoMethod.Call(t.Context(), f.peer, &testMessage{})
		requireNoError(t, err)
		expected := []tracing.Stage{
			{Name: "test.Custom:request", NodeID: 7, Duration: time.Millisecond},
			{Name: "work", NodeID: 7, Duration: 5 * time.Millisecond},
			{Name: "test.Custom:reply", NodeID: 7, Duration: time.Millisecond},
		}
		for _, data := range [][]byte{nil, []byte("small"), bytes.Repeat([]byte("large"), 2000)} {
			time.Sleep(10 * time.Millisecond)
			trace := tracing.NewTrace(0)
			response, err := customMethod.Call(trace.Attach(t.Context()), f.peer, &testMessage{Data: data})
			if errcode.Has(err, errcode.NotFound) != (data == nil) || !bytes.Equal(response.GetData(), data) {
				t.Errorf("a call with %d bytes returned %d bytes and %v", len(data), len(response.GetData()), err)
			}
			if stages := tracing.AttributeTime(trace.Finish("caller")); !slices.Equal(stages, expected) {
				t.Errorf("a call with %d bytes has the stages %v, expected %v", len(data), stages, expected)
			}
		}
	})
}

func TestCallCarriesTraceParentOnlyToServersThatAcceptIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		parent := oteltrace.NewSpanContext(oteltrace.SpanContextConfig{TraceID: oteltrace.TraceID{1, 15: 2}, SpanID: oteltrace.SpanID{3, 7: 4}, TraceFlags: 1, Remote: true})
		var received *tracing.Trace
		var callerSpan oteltrace.SpanContext
		customMethod.Handle(f.server, func(ctx context.Context, request *testMessage) (*testMessage, error) {
			received, callerSpan = tracing.GetTrace(ctx), tracing.GetCallerSpan(ctx)
			return request, nil
		})
		ctx := oteltrace.ContextWithSpanContext(t.Context(), parent)
		_, err := customMethod.Call(ctx, f.peer, &testMessage{})
		if requireNoError(t, err); received != nil || !callerSpan.Equal(parent) {
			t.Fatalf("the handler has the trace %+v and the caller's span %+v, expected only the span %+v", received, callerSpan, parent)
		}

		f.peer.connections[LaneRead].Load().acceptsTracing = false
		trace := tracing.NewTrace(0)
		_, err = customMethod.Call(trace.Attach(ctx), f.peer, &testMessage{})
		requireNoError(t, err)
		if spans := trace.Finish("caller"); received != nil || callerSpan.IsValid() || len(spans) != 2 || spans[0].Name != "test.Custom:call" || spans[0].NodeID != 7 {
			t.Errorf("a server without tracing got the trace %+v, and the caller has %v; expected only the call", received, spans)
		}
	})
}
