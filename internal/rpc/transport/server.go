package transport

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

// Server is an http.Handler that upgrades requests to framed connections and serves registered
// methods on them. It serves every method to every connection, so callers with different rights
// need different Servers. Handler contexts carry the values of the upgrade request's context.
type Server struct {
	logger *slog.Logger
	admit  AdmitFunc // nil if callers are trusted
	// getSupport and admitResponse may be nil.
	getSupport    func() release.Support
	admitResponse func(ctx context.Context, methodName string) AdmittedCall
	// peerBudgets and responseBudgets have zero values for the lanes without one.
	peerBudgets     [laneCount]*admission.Queue
	responseBudgets [laneCount]byteBudget
	// ctx ends when the server closes.
	ctx       context.Context
	cancel    context.CancelFunc
	workers   [laneCount]workerPool
	longPolls workerPool
	readers   sync.WaitGroup
	// batchedCallCount is the number of calls that wait in a callBatch.
	batchedCallCount    atomic.Int64
	maxBatchedCallCount int64

	// identity and registrations are immutable values, replaced under mutex and read without it.
	identity      atomic.Pointer[identity]
	registrations atomic.Pointer[map[uint32]*registration]

	mutex       sync.Mutex
	connections map[*serverConnection]struct{}
}

// NewServer returns a Server without handlers or an identity. logger may be nil.
func NewServer(logger *slog.Logger) *Server {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	server := &Server{longPolls: workerPool{maxHandlerCount: maxLongPollCount}, logger: logger, connections: map[*serverConnection]struct{}{}}
	server.ctx, server.cancel = context.WithCancel(context.Background())
	server.maxBatchedCallCount = int64(batchedCallsPerProcessor * runtime.GOMAXPROCS(0))
	server.identity.Store(&identity{})
	server.registrations.Store(&map[uint32]*registration{})
	return server
}

// SetIdentity sets the ids that callers' expectations are checked against. It closes existing
// connections that expect other ids.
func (s *Server) SetIdentity(clusterID string, nodeID uint64) {
	current := identity{clusterID: clusterID, nodeID: nodeID}
	s.mutex.Lock()
	s.identity.Store(&current)
	connections := slices.Collect(maps.Keys(s.connections))
	s.mutex.Unlock()
	for _, connection := range connections {
		if current.checkExpected(connection.expected) != nil {
			connection.close()
		}
	}
}

// Close closes every connection, cancels the handlers of remote calls and waits for them. Later
// local calls fail with ErrNotSent; running ones belong to their callers and are not interrupted.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	connections := slices.Collect(maps.Keys(s.connections))
	s.mutex.Unlock()
	for _, connection := range connections {
		connection.close()
	}
	s.readers.Wait()
	s.longPolls.close()
	for lane := range s.workers {
		s.workers[lane].close()
	}
}

func (s *Server) register(methodID uint32, added *registration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	registrations := maps.Clone(*s.registrations.Load())
	if existing := registrations[methodID]; existing != nil && existing.name != added.name {
		panic(fmt.Sprintf("transport: methods %q and %q have the same id %#x; rename one", existing.name, added.name, methodID))
	}
	registrations[methodID] = added
	s.registrations.Store(&registrations)
}

func (s *Server) findRegistration(methodID uint32) (*registration, error) {
	if found := (*s.registrations.Load())[methodID]; found != nil {
		return found, nil
	}
	return nil, errcode.New(errcode.UnknownEndpoint, "the node has no handler for method id %#x", methodID)
}

type connectionLifetimeKey struct{}

type connectionLifetime struct {
	ctx         context.Context
	gracePeriod time.Duration
}

// WithConnectionLifetime returns the context of an upgrade request whose connection closes gracePeriod after lifetime ends.
func WithConnectionLifetime(ctx, lifetime context.Context, gracePeriod time.Duration) context.Context {
	return context.WithValue(ctx, connectionLifetimeKey{}, connectionLifetime{lifetime, gracePeriod})
}

// ServeHTTP upgrades the connection and returns. The Server owns the connection from then on.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	lane, expected, err := parseUpgradeRequest(request)
	if err == nil {
		err = s.checkExpected(expected)
	}
	if err == nil {
		err = s.negotiateSupport(request.Header, writer.Header())
	}
	if err != nil {
		WriteRefusal(writer, err)
		return
	}
	socket, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		WriteRefusal(writer, fmt.Errorf("upgrade the connection: %w", err))
		return
	}
	source := newDirectReader(socket)
	if earlyData, _ := buffered.Peek(buffered.Reader.Buffered()); len(earlyData) > 0 {
		source = io.MultiReader(bytes.NewReader(bytes.Clone(earlyData)), source)
	}
	_ = socket.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err = socket.Write(formatUpgradeResponse(s.identity.Load().clusterID, writer.Header().Get(supportHeader)))
	_ = socket.SetWriteDeadline(time.Time{})
	connection := newServerConnection(context.WithoutCancel(request.Context()), s, socket, lane, expected)
	if err != nil || !s.startConnection(connection, source) {
		connection.close()
	}
}

func (s *Server) checkExpected(expected identity) error {
	if s.ctx.Err() != nil {
		return errcode.New(errcode.Unavailable, "%v", errServerClosed)
	}
	return s.identity.Load().checkExpected(expected)
}

// startConnection reads on a new goroutine. That frees the buffers and stack of the HTTP request,
// and keeps net/http from recovering the panic of an in-order handler.
func (s *Server) startConnection(connection *serverConnection, source io.Reader) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.checkExpected(connection.expected) != nil {
		return false
	}
	s.connections[connection] = struct{}{}
	s.readers.Go(func() {
		if lifetime, ok := connection.valueContext.Value(connectionLifetimeKey{}).(connectionLifetime); ok {
			defer context.AfterFunc(lifetime.ctx, func() { time.AfterFunc(lifetime.gracePeriod, connection.close) })()
		}
		connection.run(source)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, connection)
	})
	return true
}

func (s *Server) checkLocalTarget(target Target) error {
	return s.checkExpected(identity{nodeID: target.NodeID})
}

func (s *Server) findLocalRegistration(method methodInfo, target Target) (*registration, error) {
	if err := s.checkLocalTarget(target); err != nil {
		return nil, err
	}
	return s.findRegistration(method.id)
}

func (s *Server) callLocal(ctx context.Context, method methodInfo, target Target, request Message) (Message, error) {
	handler, err := s.findLocalRegistration(method, target)
	if err != nil {
		return nil, newNotSentError(method.name, target, err)
	}
	defer tracing.StartSpan(ctx, method.spanNames.Server).End()
	response, err := handler.invoke(ctx, request)
	if err == nil {
		return response, nil
	}
	if contextErr := ctx.Err(); contextErr != nil {
		return nil, newNoReplyError(method.name, target, contextErr).withContextError(contextErr)
	}
	// As in a remote call, only the code and message survive. An ErrNotSent from a nested call
	// says nothing about the effect of this one.
	return nil, errcode.From(err)
}

func (s *Server) sendLocal(method methodInfo, target Target, request Message) error {
	handler, err := s.findLocalRegistration(method, target)
	if err == nil {
		if handler.isInline {
			_, _ = handler.invoke(s.ctx, request)
			return nil
		}
		err = s.workers[method.lane].submit(task{run: func() { _, _ = handler.invoke(s.ctx, request) }})
	}
	if err != nil {
		return newNotSentError(method.name, target, err)
	}
	return nil
}
