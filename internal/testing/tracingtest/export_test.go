package tracingtest

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"go.opentelemetry.io/otel/attribute"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
	"github.com/palisade-docs/quire/proto/quire/v1/quirev1connect"
)

// privateKey may appear in no span and no line.
const privateKey = "tenant/confidential"

// traceparentTransport adds a header to each request.
type traceparentTransport struct {
	http.Transport
	traceparent string
}

func (t *traceparentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Traceparent", t.traceparent)
	return t.Transport.RoundTrip(request)
}

func TestEveryProtocolContinuesTheCallersTrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exporter := tracetest.NewInMemoryExporter()
		provider := sdktrace.NewTracerProvider(sdktrace.WithSyncer(exporter), sdktrace.WithSampler(sdktrace.ParentBased(sdktrace.NeverSample())))
		cluster := testcluster.Start(t, testcluster.Options{
			NodeCount: 3, LogLevel: slog.LevelError, ConfigureNode: func(_ int, config *node.Config) { config.Tracer = provider.Tracer("test") },
		})
		follower := (cluster.FindLeader() + 1) % 3
		client, url := cluster.Connect(follower), "http://"+cluster.GetAddress(follower)
		caller := oteltrace.NewSpanContext(oteltrace.SpanContextConfig{TraceID: oteltrace.TraceID{1}, SpanID: oteltrace.SpanID{2}, TraceFlags: oteltrace.FlagsSampled})
		transport := &traceparentTransport{traceparent: fmt.Sprintf("00-%s-%s-01", caller.TraceID(), caller.SpanID())}
		transport.Protocols = &http.Protocols{}
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			return cluster.Network.NewDialer(testcluster.ClientAddress)(ctx, address)
		}
		defer transport.CloseIdleConnections()
		httpClient := &http.Client{Transport: transport}
		callRPC := func(key string, option connect.ClientOption) func() error {
			return func() error {
				_, err := quirev1connect.NewStoreServiceClient(httpClient, url, option).Commit(t.Context(), &quirev1.CommitRequest{
					Writes: []*quirev1.Write{{Operation: &quirev1.Write_Put{Put: &quirev1.Put{Key: key}}}},
				})
				return err
			}
		}
		callHTTP := func(method, key string) func() error {
			return func() error {
				request, _ := http.NewRequestWithContext(t.Context(), method, url+"/v1/objects/"+key, http.NoBody)
				response, err := httpClient.Do(request)
				if err != nil {
					return err
				}
				defer response.Body.Close()
				_, err = io.Copy(io.Discard, response.Body)
				return err
			}
		}
		putObject := func(ctx context.Context) error {
			_, err := client.Transact(ctx, func(tx *quire.Tx) error { tx.Put(privateKey, nil); return nil })
			return err
		}
		if err := putObject(t.Context()); err != nil || len(exporter.GetSpans()) > 0 {
			t.Fatalf("a put without a trace context returned %v and exported %d spans, expected none", err, len(exporter.GetSpans()))
		}
		const commitName = "quire.v1.StoreService/Commit"
		for _, test := range []struct {
			protocol, spanName, errorCode string
			call                          func() error
		}{
			{"framed", commitName, "", func() error { return putObject(oteltrace.ContextWithSpanContext(t.Context(), caller)) }},
			{"gRPC", commitName, "", callRPC(privateKey, connect.WithGRPC())},
			{"gRPC", commitName, "invalid_argument", callRPC(strings.Repeat(privateKey, 1000), connect.WithGRPC())},
			{"JSON", commitName, "", callRPC(privateKey, connect.WithProtoJSON())},
			{"HTTP", "HTTP PUT", "", callHTTP(http.MethodPut, privateKey)},
			{"HTTP", "HTTP GET", "not_found", callHTTP(http.MethodGet, privateKey+"/absent")},
		} {
			exporter.Reset()
			if err := test.call(); err != nil && test.errorCode == "" {
				t.Fatalf("%s: %v", test.protocol, err)
			}
			synctest.Wait()
			spans := exporter.GetSpans()
			index := slices.IndexFunc(spans, func(span tracetest.SpanStub) bool { return span.Name == test.spanName })
			if index < 0 || spans[index].SpanContext.TraceID() != caller.TraceID() || spans[index].Parent.SpanID() != caller.SpanID() {
				t.Fatalf("%s: no span %q is a child of the caller's: %+v", test.protocol, test.spanName, spans)
			}
			server := spans[index]
			if errorCode := getAttribute(server, "error.type").AsString(); errorCode != test.errorCode {
				t.Errorf("%s: the error code is %q, expected %q", test.protocol, errorCode, test.errorCode)
			}
			hasLeaderSpan := slices.ContainsFunc(spans, func(span tracetest.SpanStub) bool {
				return span.Name == "leader.raft" && span.Parent.SpanID() == server.SpanContext.SpanID() && getAttribute(span, "quire.node") != getAttribute(server, "quire.node")
			})
			if hasLeaderSpan != (test.errorCode == "") {
				t.Errorf("%s with the error code %q: the presence of the leader's span is %t", test.protocol, test.errorCode, hasLeaderSpan)
			}
			if encoded, err := json.Marshal(spans); err != nil || strings.Contains(string(encoded), "confidential") {
				t.Errorf("%s: the spans contain the key (%v): %s", test.protocol, err, encoded)
			}
		}
	})
}

func getAttribute(span tracetest.SpanStub, key attribute.Key) attribute.Value {
	set := attribute.NewSet(span.Attributes...)
	value, _ := set.Value(key)
	return value
}

// lineCollector keeps the lines about slow requests.
type lineCollector struct {
	mutex sync.Mutex
	lines []string
}

func (c *lineCollector) Write(line []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if strings.Contains(string(line), "slow request") {
		c.lines = append(c.lines, string(line))
	}
	return len(line), nil
}

func TestSlowRequestIsLoggedByDefault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log lineCollector
		f := startFixture(t, func(config *node.Config) { config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
		// With fast storage nodes, a hedge would store the bundle there.
		for _, role := range []string{"gateway", "storage"} {
			f.syncDelays[role].Store(int64(600 * time.Millisecond))
		}
		if _, err := f.client.Put(t.Context(), privateKey, nil); err != nil {
			t.Fatal(err)
		}
		log.mutex.Lock()
		defer log.mutex.Unlock()
		if lines := strings.Join(log.lines, ""); !strings.Contains(lines, "method=Commit") || !strings.Contains(lines, `stages="blob.Put `) || strings.Contains(lines, "confidential") {
			t.Errorf("the log has %q, expected a commit whose longest stage is blob.Put, without its key", lines)
		}
	})
}
