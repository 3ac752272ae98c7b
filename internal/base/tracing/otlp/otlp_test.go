package otlp

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// collector receives exports over gRPC and HTTP.
type collector struct {
	collectorpb.UnimplementedTraceServiceServer
	requests chan *collectorpb.ExportTraceServiceRequest
}

func (c *collector) Export(_ context.Context, request *collectorpb.ExportTraceServiceRequest) (*collectorpb.ExportTraceServiceResponse, error) {
	c.requests <- request
	return &collectorpb.ExportTraceServiceResponse{}, nil
}

func (c *collector) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	message := &collectorpb.ExportTraceServiceRequest{}
	if body, err := io.ReadAll(request.Body); err == nil && request.URL.Path == "/v1/traces" && proto.Unmarshal(body, message) == nil {
		c.requests <- message
	}
}

func setEnvironment(t *testing.T, variables map[string]string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "OTEL_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range variables {
		t.Setenv(name, value)
	}
}

func TestSpansReachTheCollector(t *testing.T) {
	c := &collector{requests: make(chan *collectorpb.ExportTraceServiceRequest, 1)}
	httpServer, grpcServer := httptest.NewServer(c), grpc.NewServer()
	defer httpServer.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	collectorpb.RegisterTraceServiceServer(grpcServer, c)
	go func() { _ = grpcServer.Serve(listener) }()
	defer grpcServer.Stop()

	for protocol, endpoint := range map[string]string{"": httpServer.URL, "grpc": "http://" + listener.Addr().String()} {
		setEnvironment(t, map[string]string{
			"OTEL_EXPORTER_OTLP_ENDPOINT": endpoint, "OTEL_EXPORTER_OTLP_PROTOCOL": protocol, "OTEL_SERVICE_NAME": "renamed", "OTEL_BSP_SCHEDULE_DELAY": "1",
		})
		tracer, stop := StartTracer("quire", slog.New(slog.NewTextHandler(t.Output(), nil)))
		_, span := tracer.Start(t.Context(), "example")
		span.End()
		exported := (<-c.requests).ResourceSpans[0]
		stop()
		if name := exported.ScopeSpans[0].Spans[0].Name; name != "example" || !strings.Contains(exported.Resource.String(), "renamed") {
			t.Errorf("protocol %q exported span %q of %v, expected example of the service renamed", protocol, name, exported.Resource)
		}
	}
}

func TestExportIsOffUnlessConfigured(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	for _, test := range []struct {
		variables       map[string]string
		expectedWarning string
	}{
		{},
		{variables: map[string]string{"OTEL_SERVICE_NAME": "quire"}},
		{variables: map[string]string{"OTEL_EXPORTER_OTLP_ENDPOINT": server.URL, "OTEL_SDK_DISABLED": "TRUE"}},
		{variables: map[string]string{"OTEL_EXPORTER_OTLP_ENDPOINT": server.URL, "OTEL_TRACES_EXPORTER": "none"}},
		{map[string]string{"OTEL_EXPORTER_OTLP_ENDPOINT": server.URL, "OTEL_TRACES_EXPORTER": "zipkin"}, "zipkin"},
		{map[string]string{"OTEL_EXPORTER_OTLP_ENDPOINT": server.URL, "OTEL_EXPORTER_OTLP_PROTOCOL": "thrift"}, "thrift"},
	} {
		setEnvironment(t, test.variables)
		var log strings.Builder
		tracer, stop := StartTracer("quire", slog.New(slog.NewTextHandler(&log, nil)))
		stop()
		if tracer != nil || !strings.Contains(log.String(), test.expectedWarning) || (log.Len() == 0) != (test.expectedWarning == "") {
			t.Errorf("%v gave the tracer %v and the log %q, expected no tracer and the warning %q", test.variables, tracer, log.String(), test.expectedWarning)
		}
	}
}
