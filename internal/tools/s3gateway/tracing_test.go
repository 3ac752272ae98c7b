package s3gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	oteltrace "go.opentelemetry.io/otel/trace"
)

func TestRequestContinuesTheCallersTrace(t *testing.T) {
	for _, hasGatewaySpan := range []bool{false, true} {
		t.Run(fmt.Sprint("gateway span ", hasGatewaySpan), func(t *testing.T) {
			recorder := tracetest.NewSpanRecorder()
			tracer := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder), sdktrace.WithSampler(sdktrace.ParentBased(sdktrace.NeverSample()))).Tracer("test")
			f := startFixture(t, func(f *fixture) {
				if f.nodeTracer = tracer; hasGatewaySpan {
					f.config.Tracer = tracer
				}
			})
			traceID, expectedParent := oteltrace.TraceID{1}, oteltrace.SpanID{2}
			addHeader := s3.WithAPIOptions(smithyhttp.SetHeaderValue("Traceparent", fmt.Sprintf("00-%s-%s-01", traceID, expectedParent)))
			_, err := f.client.PutObject(f.ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: new("key"), Body: strings.NewReader("body")}, addHeader)
			f.requireNoError(err)
			expectedNames := []string{"quire.v1.StoreService/Commit"}
			if hasGatewaySpan {
				expectedNames = slices.Insert(expectedNames, 0, "S3 PUT")
			}
			spans := recorder.Started()
			for _, name := range expectedNames {
				index := slices.IndexFunc(spans, func(span sdktrace.ReadWriteSpan) bool {
					return span.Name() == name && span.Parent().TraceID() == traceID && span.Parent().SpanID() == expectedParent
				})
				if index < 0 {
					t.Fatalf("none of %d spans is a %q with the parent %s", len(spans), name, expectedParent)
				}
				expectedParent = spans[index].SpanContext().SpanID()
			}
		})
	}
}
