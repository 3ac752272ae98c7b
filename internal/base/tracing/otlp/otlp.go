// Package otlp exports spans as the standard OTEL_* environment variables say. It is the only importer of
// OpenTelemetry's SDK, and only the servers import it.
package otlp

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	oteltrace "go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/palisade-docs/quire/internal/base/release"
)

const (
	// flushTimeout bounds how long an unreachable collector delays the end of the process.
	flushTimeout    = time.Second
	warningInterval = time.Minute
)

// StartTracer returns a nil tracer unless the environment names an OTLP endpoint or the exporter "otlp". A variable that it
// cannot honor causes a warning, since it is often set for all programs of a machine. stop sends the remaining spans.
func StartTracer(serviceName string, logger *slog.Logger) (tracer oteltrace.Tracer, stop func()) {
	if !isEnabled() {
		return nil, func() {}
	}
	warnings := &rate.Sometimes{Interval: warningInterval}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) {
		warnings.Do(func() { logger.Warn("the export of traces has failed", "error", err) })
	}))
	exporter, err := newExporter()
	if err != nil {
		logger.Warn("no traces are exported", "error", err)
		return nil, func() {}
	}
	described, err := resource.New(context.Background(), resource.WithHost(), resource.WithTelemetrySDK(),
		resource.WithAttributes(attribute.String("service.name", serviceName), attribute.String("service.version", release.GetSupport().Release)), resource.WithFromEnv())
	if err != nil {
		// The valid attributes remain.
		otel.Handle(err)
	}
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter), sdktrace.WithResource(described))
	logger.Info("exporting traces over OTLP")
	return provider.Tracer("github.com/palisade-docs/quire"), func() {
		ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
		defer cancel()
		if err := provider.Shutdown(ctx); err != nil {
			otel.Handle(err)
		}
	}
}

func getSetting(name string) string { return strings.ToLower(strings.TrimSpace(os.Getenv(name))) }

func isEnabled() bool {
	exporter := getSetting("OTEL_TRACES_EXPORTER")
	isConfigured := cmp.Or(exporter, getSetting("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"), getSetting("OTEL_EXPORTER_OTLP_ENDPOINT")) != ""
	return isConfigured && exporter != "none" && getSetting("OTEL_SDK_DISABLED") != "true"
}

func newExporter() (sdktrace.SpanExporter, error) {
	if exporter := cmp.Or(getSetting("OTEL_TRACES_EXPORTER"), "otlp"); exporter != "otlp" {
		return nil, fmt.Errorf(`OTEL_TRACES_EXPORTER is %q, expected "otlp" or "none"`, exporter)
	}
	switch protocol := cmp.Or(getSetting("OTEL_EXPORTER_OTLP_TRACES_PROTOCOL"), getSetting("OTEL_EXPORTER_OTLP_PROTOCOL")); protocol {
	case "", "http/protobuf":
		return otlptracehttp.New(context.Background())
	case "grpc":
		return otlptracegrpc.New(context.Background())
	default:
		return nil, fmt.Errorf(`the OTLP protocol is %q, expected "http/protobuf" or "grpc"`, protocol)
	}
}
