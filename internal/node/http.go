package node

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/palisade-docs/quire/internal/auth"
	"github.com/palisade-docs/quire/internal/errcode"
	"github.com/palisade-docs/quire/internal/publicapi"
	"github.com/palisade-docs/quire/internal/transport"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 5 * time.Minute
)

// serveHTTP serves the listener, and returns a function that closes every connection and waits for
// the requests in progress.
func (n *Node) serveHTTP(serverTLS *tls.Config) (stop func()) {
	mux := http.NewServeMux()
	mux.Handle("/", n.public)
	mux.Handle("/metrics", promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)

	// Each request holds a read lock, so that stop can wait for all of them.
	var requests sync.RWMutex
	server := &http.Server{
		TLSConfig: serverTLS, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout, Protocols: &http.Protocols{},
		ErrorLog: slog.NewLogLogger(n.config.Logger.Handler(), slog.LevelDebug),
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !requests.TryRLock() {
				publicapi.WriteError(writer, request, errcode.New(errcode.Unavailable, "the node is stopping"))
				return
			}
			defer requests.RUnlock()
			n.serveRequest(writer, request, mux)
		}),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(serverTLS == nil)
	var serving sync.WaitGroup
	serving.Go(func() {
		var err error
		if serverTLS != nil {
			err = server.ServeTLS(n.config.Listener, "", "")
		} else {
			err = server.Serve(n.config.Listener)
		}
		if !errors.Is(err, http.ErrServerClosed) {
			n.recordError(err)
		}
	})
	return func() {
		_ = server.Close()
		serving.Wait()
		n.public.Close()
		requests.Lock()
		n.peerServer.Close()
	}
}

func (n *Node) serveRequest(writer http.ResponseWriter, request *http.Request, clientHandler http.Handler) {
	key := n.config.ClusterKey
	principal := auth.Root
	var err error
	switch {
	case key == nil && !isLoopback(request.Host):
		// A web page can point its own host name at 127.0.0.1, but cannot forge the Host header.
		err = errcode.New(errcode.PermissionDenied, "a node without a cluster key serves only loopback host names, not %q", request.Host)
	case request.URL.Path == transport.PeerPath && (key == nil || auth.IsPeer(request.TLS)):
		n.peerServer.ServeHTTP(writer, request)
		return
	case request.URL.Path == transport.PeerPath:
		err = errcode.New(errcode.Unauthenticated, "peers must present a certificate issued from this node's cluster key")
	case key != nil:
		principal, err = key.Authenticate(request.Header)
	}
	if err != nil {
		publicapi.WriteError(writer, request, err)
		return
	}
	clientHandler.ServeHTTP(writer, request.WithContext(auth.WithPrincipal(request.Context(), principal)))
}
