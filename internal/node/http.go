package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/gateway/publicapi"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/connectionlimit"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	"github.com/palisade-docs/quire/internal/rpc/slowlink"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/tools/console"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 5 * time.Minute
	// maxHeaderBytes is read before authentication. The longest key and metadata take 27 KiB once escaped.
	maxHeaderBytes = 64 << 10
	// maxStreamCount limits an HTTP/2 connection. A gRPC client queues further calls, also behind waiting watches.
	maxStreamCount = 4096
	// maxFrameBytes is the least that HTTP/2 allows. A frame is allocated before authentication.
	maxFrameBytes = 16 << 10
	// Connections without a credential take the node's memory divided by anonymousMemoryDivisor.
	anonymousMemoryDivisor = 4
	// The limit of open files counts for at most one connection in each memoryPerConnectionBytes. An idle one takes 46 KB.
	memoryPerConnectionBytes = 64 << 10
)

// serveHTTP serves the listener, and returns a function that closes every connection and waits for
// the requests in progress.
func (n *Node) serveHTTP(serverTLS *tls.Config) (stop func()) {
	mux := http.NewServeMux()
	mux.Handle("/", n.public)
	mux.Handle(publicapi.MetricsPath, requireRights(auth.RightMetrics, n.serveMetrics))
	mux.Handle("/debug/pprof/", requireRights(auth.RightPprof, pprof.Index))
	mux.Handle("/debug/pprof/profile", requireRights(auth.RightPprof, pprof.Profile))
	mux.Handle("/debug/pprof/trace", requireRights(auth.RightPprof, pprof.Trace))
	for _, profile := range sampledProfiles {
		mux.Handle("/debug/pprof/"+profile.name, requireRights(auth.RightPprof, profile.serveProfile))
	}

	memoryBytes := cmp.Or(n.config.MemoryBytes, heapsize.GetMemoryLimit())
	getLimit := func() int64 {
		return min(cmp.Or(n.config.OpenFileLimit, connectionlimit.GetOpenFileLimit()), memoryBytes/memoryPerConnectionBytes)
	}
	listener := &connectionlimit.Listener{Listener: n.config.Listener, GetOpenFileLimit: getLimit}
	n.anonymous.Listener, n.anonymous.MaxMemoryBytes = listener, memoryBytes/anonymousMemoryDivisor
	requests := lifetime.NewGroup()
	server := &http.Server{
		TLSConfig: serverTLS, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes, Protocols: &http.Protocols{},
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamCount, MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerStream: n.public.GetStreamWindowBytes(),
			// The deadline of a stream only queues a reset, which a full socket never sends.
			WriteByteTimeout: slowlink.ResponseTimeout,
		},
		// That handler reads the body of "OPTIONS *" without a deadline or a memory budget.
		DisableGeneralOptionsHandler: true,
		WriteTimeout:                 slowlink.HandlerTimeout,
		ErrorLog:                     slog.NewLogLogger(n.config.Logger.Handler(), slog.LevelDebug),
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !requests.Enter() {
				publicapi.WriteError(writer, request, errcode.New(errcode.Unavailable, "the node is stopping"))
				return
			}
			defer requests.Leave()
			response := n.limitResponse(writer, request)
			n.serveRequest(response, request, mux)
			response.Finish()
		}),
	}
	n.httpServer = server
	server.ConnState = connectionlimit.NewHeaderBudget(&n.anonymous).RecordState
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return listener.MarkConnection(latewrite.WithConnection(ctx, connection))
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(serverTLS == nil)
	var serving sync.WaitGroup
	serving.Go(func() {
		var err error
		if serverTLS != nil {
			err = server.ServeTLS(transport.WrapTLSListener(listener), "", "")
		} else {
			err = server.Serve(listener)
		}
		if !errors.Is(err, http.ErrServerClosed) {
			n.recordError(err)
		}
	})
	return func() {
		_ = server.Close()
		serving.Wait()
		n.public.Close()
		requests.Stop()
		n.peerServer.Close()
	}
}

func (n *Node) serveRequest(writer *slowlink.Response, request *http.Request, clientHandler http.Handler) {
	if request.ContentLength != 0 {
		// This also bounds the wait of net/http for the body of a refused request. A handler extends it.
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(transport.GetBodyTimeout(0)))
	}
	if request.ContentLength < 0 && request.Trailer == nil {
		// net/http stores undeclared trailers in this request. The copies that handlers get share the map.
		request.Trailer = http.Header{}
	}
	setBrowserHeaders(writer.Header())
	key, path := n.keyring, request.URL.Path
	err := checkBrowserRequest(request)
	switch {
	case console.IsFileRequest(request) && (key != nil || isLoopback(request.Host)):
		// The files hold no data, so another site may link to them.
		console.ServeFile(writer, request)
		return
	case err != nil:
	case key == nil && !isLoopback(request.Host):
		// A web page can point its own host name at 127.0.0.1, but cannot forge the Host header.
		err = errcode.New(errcode.PermissionDenied, "a node without a cluster key serves only loopback host names, not %q", request.Host)
	case path == "/healthz":
		writeHealth(writer, true)
	case path == "/readyz":
		// No admission covers this wait.
		releaseBudget := writer.ChargeBudget()
		// A node has heartbeats from before it can take a snapshot.
		isReady := !n.isStopping.Load() && n.public.CheckReadiness(request.Context()) == nil && !n.heartbeats.IsExcludedForPacketLoss()
		releaseBudget()
		writeHealth(writer, isReady)
	case path == transport.PeerPath:
		err = n.servePeer(writer, request)
	case strings.HasPrefix(path, transport.PeerPathPrefix):
		err = n.refuseLegacyPeer(request)
	case strings.HasPrefix(path, publicapi.PlainPathPrefix):
		err = n.serveClient(writer, request, n.public)
	default:
		err = n.serveClient(writer, request, clientHandler)
	}
	if err != nil {
		publicapi.WriteError(writer, request, err)
	}
}

// serveClient passes request to handler with its principal, or returns why it has none.
func (n *Node) serveClient(writer *slowlink.Response, request *http.Request, handler http.Handler) error {
	if err := connectionlimit.GetClientRefusal(request.Context()); err != nil {
		writer.Header().Set("Connection", "close")
		return err
	}
	ctx, err := n.public.WithCallerLineage(request.Context(), request.Header)
	if err != nil {
		return err
	}
	principal, err := n.public.Authenticate(request, n.keyring)
	if err != nil {
		return err
	}
	ctx = auth.WithPrincipal(ctx, principal)
	connection := latewrite.GetConnection(request.Context())
	if err := n.anonymous.Listener.AssignConnection(principal.Validity, connection, principal.AccessKeyID, revokedConnectionTimeout); err != nil {
		writer.Header().Set("Connection", "close")
		return err
	}
	n.anonymous.RemoveConnection(connection)
	writer.Budget = n.responses.authenticated
	serveUntilRevoked(principal.Validity, writer, request.WithContext(ctx), handler)
	return nil
}

func requireRights(required auth.Rights, handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		principal, _ := auth.GetPrincipal(request.Context())
		if err := principal.CheckRights(required); err != nil {
			publicapi.WriteError(writer, request, err)
			return
		}
		handler(writer, request)
	}
}

// writeHealth gives no cause, because the caller is not authenticated.
func writeHealth(writer http.ResponseWriter, isHealthy bool) {
	writer.Header().Set("Cache-Control", "no-store")
	if !isHealthy {
		http.Error(writer, "unavailable", http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	// A failed write means that the caller has gone.
	_, _ = io.WriteString(writer, "ok\n")
}
