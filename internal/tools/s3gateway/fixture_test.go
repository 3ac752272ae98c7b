package s3gateway_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/cockroachdb/pebble/v2/vfs"
	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/testing/commitdelay"
	"github.com/palisade-docs/quire/internal/tools/s3gateway"
)

const bucket = "acme"

// fixture is a node and a gateway on loopback, with the empty bucket "acme".
type fixture struct {
	*testing.T
	ctx        context.Context
	config     s3gateway.Config
	fileSystem *fillableFS
	native     *quire.Client
	token      quire.Token
	client     *s3.Client
	// certificateSource supplies the certificate, and is nil for plain HTTP.
	certificateSource *httptest.Server
	httpClient        *http.Client
	address, url      string
	stopGateway       func()
	// commits, if an option sets it, is the listener of a node without a cluster key.
	commits *commitdelay.Listener
	// initialClusterVersion, if an option sets it, is that of the cluster.
	initialClusterVersion release.ClusterVersion
	// nodeTracer may be nil.
	nodeTracer oteltrace.Tracer
}

func withBaseClusterVersion(f *fixture) {
	f.initialClusterVersion = release.BaseClusterVersion
}

type fixtureOption func(*fixture)

// withTLS serves HTTPS, over which the SDKs send streaming payloads with trailers.
func withTLS(f *fixture) {
	f.certificateSource = httptest.NewTLSServer(http.NotFoundHandler())
	f.httpClient, f.config.TLS = f.certificateSource.Client(), f.certificateSource.TLS
	f.Cleanup(f.certificateSource.Close)
}

func startFixture(t *testing.T, options ...fixtureOption) *fixture {
	return startFixtureWithSettings(t, quire.InitOptions{}, options...)
}

func startFixtureWithSettings(t *testing.T, settings quire.InitOptions, options ...fixtureOption) *fixture {
	t.Parallel()
	f := &fixture{T: t, ctx: t.Context(), httpClient: &http.Client{Transport: &http.Transport{DisableCompression: true}}}
	f.fileSystem = &fillableFS{FS: vfs.NewMem()}
	for _, option := range options {
		option(f)
	}
	nodeConfig := node.Config{DataDirectory: "/data", FS: f.fileSystem, Listener: f.listenOnLoopback(), InitialClusterVersion: f.initialClusterVersion, Tracer: f.nodeTracer}
	f.config.Cluster.Endpoints = []string{nodeConfig.Listener.Addr().String()}
	if f.commits != nil {
		f.commits.Listener, nodeConfig.Listener = nodeConfig.Listener, f.commits
	} else {
		key, err := auth.GenerateClusterKey()
		f.requireNoError(err)
		nodeConfig.ClusterKey, f.config.Cluster.Token, f.config.Cluster.CACertificate = key, key.GetRootToken(), key.GetCertificatePEM()
	}
	started, err := node.Start(nodeConfig)
	f.requireNoError(err)
	t.Cleanup(func() { _ = started.Close() })
	f.config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	_, err = quire.InitCluster(f.ctx, f.config.Cluster, settings)
	f.requireNoError(err)
	f.native, err = quire.Connect(api.WithHiddenWrites(f.ctx), f.config.Cluster)
	f.requireNoError(err)
	t.Cleanup(func() { _ = f.native.Close() })
	f.token = f.createToken(quire.TokenOptions{})
	f.startGateway()
	_, err = f.client.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: new(bucket)})
	f.requireNoError(err)
	return f
}

func (f *fixture) listenOnLoopback() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.requireNoError(err)
	return listener
}

// startGateway starts a gateway on a new port, and points f.client at it.
func (f *fixture) startGateway() {
	server, err := s3gateway.Connect(f.ctx, f.config)
	f.requireNoError(err)
	listener := f.listenOnLoopback()
	f.address = listener.Addr().String()
	if f.url = "http://" + f.address; f.certificateSource != nil {
		f.url = "https://" + f.address
	}
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- server.Serve(ctx, listener) }()
	f.stopGateway = sync.OnceFunc(func() {
		f.httpClient.CloseIdleConnections()
		cancel()
		if err := <-served; err != nil {
			f.Error(err)
		}
		server.Close()
	})
	f.Cleanup(f.stopGateway)
	f.client = f.newClient(f.token)
}

func (f *fixture) createToken(options quire.TokenOptions) quire.Token {
	token, err := f.native.CreateToken(f.ctx, options)
	f.requireNoError(err)
	return token
}

// plainBodyClient hides the WriteTo method of the SDK's request bodies. The SDK closes a body once the response
// header has arrived. WriteTo then fails, and net/http closes the connection under a response that still streams.
type plainBodyClient struct{ client *http.Client }

func (c plainBodyClient) Do(request *http.Request) (*http.Response, error) {
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = struct{ io.ReadCloser }{request.Body}
	}
	return c.client.Do(request)
}

// newRetryer repeats only the refusal of a stalled write, which a pause of the test process can cause.
// It repeats nothing for a gateway with a chosen StallThreshold.
func (f *fixture) newRetryer() aws.Retryer {
	if f.config.StallThreshold != 0 {
		return aws.NopRetryer{}
	}
	return retry.NewStandard(func(options *retry.StandardOptions) {
		options.MaxAttempts, options.MaxBackoff = 10, time.Second
		options.Retryables = []retry.IsErrorRetryable{retry.IsErrorRetryableFunc(func(err error) aws.Ternary {
			return aws.BoolTernary(getErrorCode(err) == "ServiceUnavailable" && strings.Contains(err.Error(), "delayed"))
		})}
	})
}

// newClient reads no configuration file, environment variable or instance metadata.
func (f *fixture) newClient(token quire.Token) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: new(f.url), UsePathStyle: true, Region: "eu-central-1", HTTPClient: plainBodyClient{f.httpClient}, Retryer: f.newRetryer(),
		Credentials:                credentials.NewStaticCredentialsProvider(token.AccessKeyID, token.Secret, ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func getErrorCode(err error) string {
	if failure, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		return failure.ErrorCode()
	}
	return ""
}

func (f *fixture) requireCode(err error, expected string) {
	f.Helper()
	if getErrorCode(err) != expected || expected == "" && err != nil {
		f.Fatalf("error is %v, expected code %q", err, expected)
	}
}

func (f *fixture) requireEqual(name string, actual, expected any) {
	f.Helper()
	if !reflect.DeepEqual(actual, expected) {
		f.Fatalf("%s is %#v, expected %#v", name, actual, expected)
	}
}

func newPutInput(key string, body []byte) *s3.PutObjectInput {
	return &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: bytes.NewReader(body)}
}

func newGetInput(key string) *s3.GetObjectInput {
	return &s3.GetObjectInput{Bucket: new(bucket), Key: &key}
}

// putObject returns the ETag.
func (f *fixture) putObject(key string, body []byte) *string {
	f.Helper()
	output, err := f.client.PutObject(f.ctx, newPutInput(key, body))
	f.requireNoError(err)
	return output.ETag
}

func (f *fixture) headObject(key string) *s3.HeadObjectOutput {
	f.Helper()
	output, err := f.client.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: &key, ChecksumMode: "ENABLED"})
	f.requireNoError(err)
	return output
}

// requireBody performs a get, whose checksum the SDK verifies.
func (f *fixture) requireBody(input *s3.GetObjectInput, expected []byte) *s3.GetObjectOutput {
	f.Helper()
	output, err := f.client.GetObject(f.ctx, input)
	f.requireNoError(err)
	body, err := io.ReadAll(output.Body)
	f.requireNoError(errors.Join(err, output.Body.Close()))
	if !bytes.Equal(body, expected) {
		f.Fatalf("%q has %d bytes %.20q, expected %d bytes %.20q", *input.Key, len(body), body, len(expected), expected)
	}
	return output
}

func (f *fixture) putNativeObjects(keys ...string) {
	f.Helper()
	_, err := f.native.Transact(f.ctx, func(tx *quire.Tx) error {
		for _, key := range keys {
			tx.Put(key, []byte(key))
		}
		return nil
	})
	f.requireNoError(err)
}

func (f *fixture) listNativeKeys(prefix string) (keys []string) {
	f.Helper()
	for item, err := range f.native.Scan(f.ctx, prefix, quire.Recursive()) {
		f.requireNoError(err)
		keys = append(keys, item.Key)
	}
	return keys
}

// requireNativeKeys checks every key in the cluster, hidden or not, apart from date records, and the records and receipts
// of the buckets that have an expected key.
func (f *fixture) requireNativeKeys(expected ...string) {
	f.Helper()
	hiddenKeys := slices.DeleteFunc(f.listNativeKeys(keyspace.HiddenPrefix), isDateRecord)
	for _, key := range expected {
		name, _, _ := strings.Cut(key, "/")
		recordKey := keyspace.HiddenPrefix + name + "/"
		hiddenKeys = slices.DeleteFunc(hiddenKeys, func(key string) bool {
			return key == recordKey || strings.HasPrefix(key, recordKey) && strings.Contains(key, ".quire-s3/done/")
		})
	}
	f.requireEqual("the set of native keys", append(f.listNativeKeys(""), hiddenKeys...), expected)
}

// requireOnlyAuditRecords is requireNativeKeys without an expected key, for a test whose erasures leave audit records.
func (f *fixture) requireOnlyAuditRecords() {
	f.Helper()
	hiddenKeys := slices.DeleteFunc(f.listNativeKeys(keyspace.HiddenPrefix), func(key string) bool {
		return isDateRecord(key) || strings.HasPrefix(key, keyspace.ActionPrefix)
	})
	f.requireEqual("the set of native keys", append(f.listNativeKeys(""), hiddenKeys...), []string(nil))
}

func isDateRecord(key string) bool { return strings.HasPrefix(key, keyspace.HiddenPrefix+"/dates/") }

// requireReceiptCount checks the number of completion receipts, which requireNativeKeys ignores.
func (f *fixture) requireReceiptCount(expected int) {
	f.Helper()
	receiptKeys := slices.DeleteFunc(f.listNativeKeys(keyspace.HiddenPrefix), func(key string) bool { return !strings.Contains(key, ".quire-s3/done/") })
	f.requireEqual("the receipt count", len(receiptKeys), expected)
}

func createRandomBody(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(body)
	return body
}
