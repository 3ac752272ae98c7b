package s3gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/versity/versitygw/s3api/middlewares"
	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/connectionlimit"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
)

const (
	// DefaultUploadExpiry is the default of Config.UploadExpiry.
	DefaultUploadExpiry = 7 * 24 * time.Hour

	defaultHeartbeatInterval = 5 * time.Second
	// idleTimeout closes a connection on which one read or write makes no progress.
	idleTimeout       = time.Minute
	shutdownTimeout   = 10 * time.Second
	connectRetryDelay = time.Second
)

// Config describes a Server.
type Config struct {
	// Cluster holds the root credential, or none for a cluster without authentication.
	Cluster quire.Config
	// MonitoredEndpoints are checked for a replacement of the cluster. The default is Cluster.Endpoints.
	MonitoredEndpoints []string
	// BufferBytes bounds the memory of the requests in progress. Further ones wait.
	BufferBytes int64
	// HeartbeatInterval is the time between the whitespace bytes that keep the connection of a slow
	// completion or part copy open. The default is 5 s.
	HeartbeatInterval time.Duration
	// UploadExpiry is the log time without a new part after which a multipart upload is aborted.
	UploadExpiry time.Duration
	// BufferTimeout bounds the wait for buffer memory, after which the answer is SlowDown. The default is 30 s.
	BufferTimeout time.Duration
	// StallThreshold is the delay after which a write gives way to a concurrent one. The default is 1 s.
	StallThreshold time.Duration
	// ShouldMigrateBuckets makes Serve write the records of the buckets of earlier releases, once for each cluster.
	ShouldMigrateBuckets bool
	// TLS, if set, makes the server use HTTPS.
	TLS *tls.Config
	// OpenFileLimit bounds the connections. The default is the limit of the process.
	OpenFileLimit int64
	// Logger receives internal errors. The default discards them.
	Logger *slog.Logger
	// Tracer, if set, receives a span for each request.
	Tracer oteltrace.Tracer
}

// Server is an S3 gateway.
type Server struct {
	logger            *slog.Logger
	tracer            oteltrace.Tracer
	heartbeatInterval time.Duration
	uploadExpiry      time.Duration
	stallThreshold    time.Duration
	callers           *callerCache
	recordedDates     dateCache
	bucketConfigs     configCache
	restoreBoundary   restoreBoundary
	periods           periodCache
	repeatedTimes     atomic.Pointer[repeatedTimes]
	tlsConfig         *tls.Config
	openFileLimit     int64
	anonymous         connectionlimit.AnonymousConnections
	// shouldMigrateBuckets is that of Config.
	shouldMigrateBuckets bool
	// monitoredEndpoints is Config.MonitoredEndpoints or its default.
	monitoredEndpoints []string
	// knownVersion is a committed version that the gateway has seen recently.
	knownVersion atomic.Uint64
	// versionSamples is in the order of time. needsSample requests the next one early.
	versionSamples atomic.Pointer[[]versionSample]
	needsSample    atomic.Bool
	writeLocks     latewrite.KeyLocks
	pauses         latewrite.PauseDetector
	queues
	// unusedRoot is the built-in account that versitygw requires. Nobody knows its keys.
	unusedRoot middlewares.RootUserConfig
}

// Connect returns a Server once the cluster has accepted its credential. While the cluster is
// unavailable, it tries again until ctx ends.
func Connect(ctx context.Context, config Config) (*Server, error) {
	bufferBytes := cmp.Or(config.BufferBytes, GetDefaultBufferBytes())
	if bufferBytes < MinBufferBytes {
		return nil, fmt.Errorf("the buffer limit is %d bytes; the minimum is %d", bufferBytes, MinBufferBytes)
	}
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	callers, err := connectCallerCache(ctx, config.Cluster)
	for ctx.Err() == nil && (errors.Is(err, quire.ErrUnavailable) || errors.Is(err, quire.ErrOverloaded)) {
		logger.Warn("the cluster is unavailable; retrying", "endpoints", config.Cluster.Endpoints, "error", err)
		lifetime.Sleep(ctx, connectRetryDelay)
		callers, err = connectCallerCache(ctx, config.Cluster)
	}
	if err != nil {
		return nil, err
	}
	callers.maxIdleClientCount = int(bufferBytes / bufferBytesPerClient)
	if config.MonitoredEndpoints == nil {
		config.MonitoredEndpoints = config.Cluster.Endpoints
	}
	return &Server{
		monitoredEndpoints:   config.MonitoredEndpoints,
		shouldMigrateBuckets: config.ShouldMigrateBuckets,

		logger:            logger,
		tracer:            config.Tracer,
		heartbeatInterval: cmp.Or(config.HeartbeatInterval, defaultHeartbeatInterval),
		uploadExpiry:      cmp.Or(config.UploadExpiry, DefaultUploadExpiry),
		stallThreshold:    cmp.Or(config.StallThreshold, latewrite.DefaultStallThreshold),
		callers:           callers,
		tlsConfig:         config.TLS,
		openFileLimit:     config.OpenFileLimit,
		queues:            newQueues(bufferBytes, cmp.Or(config.BufferTimeout, defaultBufferTimeout)),
		unusedRoot:        middlewares.RootUserConfig{Access: rand.Text(), Secret: rand.Text()},
	}, nil
}

// Close closes the connections to the cluster. Call it after Serve has returned.
func (s *Server) Close() { s.callers.closeClients() }

// Serve answers requests until ctx ends, and then gives those in flight 10 s to finish. It closes
// listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	requestsCtx, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelRequests()
	tasks := lifetime.NewGroup()
	defer tasks.Stop()
	tasks.Start(s.expireUploadsPeriodically)
	tasks.Start(s.refreshKnownVersionPeriodically)
	tasks.StartPeriodic(latewrite.PauseCheckInterval, func(context.Context) { s.estimateArrival() })
	tasks.Start(s.removeDateRecordsPeriodically)
	if s.shouldMigrateBuckets {
		tasks.Start(s.migrateBucketsUntilDone)
	}
	tasks.Start(func(ctx context.Context) {
		if replacement := s.callers.waitForReplacement(ctx, s.monitoredEndpoints); replacement != nil {
			stop(replacement)
			cancelRequests()
		}
	})
	limitedListener := s.wrapListener(listener)
	httpServer := s.newHTTPServer(requestsCtx)
	defer httpServer.Close()
	served := make(chan error, 1)
	go func() { served <- httpServer.Serve(limitedListener) }()
	for sweeps := time.Tick(callerIdleTimeout); ; {
		select {
		case <-sweeps:
			s.callers.evictIdleCallers()
		case err := <-served:
			return err
		case <-ctx.Done():
			shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
			err := errors.Join(httpServer.Shutdown(shutdownCtx), <-served)
			if cancel(); errors.Is(err, context.DeadlineExceeded) {
				s.logger.Warn("interrupted the requests that outlasted the shutdown timeout", "timeout", shutdownTimeout)
			}
			if replacement, isReplaced := errors.AsType[*ClusterReplacedError](context.Cause(ctx)); isReplaced {
				return replacement
			}
			return nil
		}
	}
}

func (s *Server) serveRequest(ctx context.Context, writer http.ResponseWriter, source *http.Request) {
	if source.ContentLength == 0 && source.Header.Get("Expect") != "" && source.ProtoAtLeast(1, 1) {
		// net/http omits this for an empty body, and botocore then misreads the next response on the connection.
		writer.WriteHeader(http.StatusContinue)
	}
	r := newRequest(ctx, s, writer, source)
	defer r.startSpan(source)()
	defer r.resources.releaseAll()
	r.prepareResponse()
	if r.writeResponse() != nil {
		// Only a closed connection tells the caller that a body is incomplete.
		panic(http.ErrAbortHandler)
	}
}

func (r *request) prepareResponse() {
	defer func() {
		if cause := recover(); cause != nil {
			r.sendError(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
		}
	}()
	if err := r.runOperation(); err != nil {
		r.sendError(err)
	}
}
