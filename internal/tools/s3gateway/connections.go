package s3gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"

	"github.com/palisade-docs/quire/internal/rpc/connectionlimit"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
)

// maxAnonymousMemoryBytes bounds the connections that have presented no credential.
const maxAnonymousMemoryBytes = 256 << 20

// wrapListener adds the limit of connections, and TLS if that is configured.
func (s *Server) wrapListener(listener net.Listener) net.Listener {
	s.anonymous.Listener = &connectionlimit.Listener{Listener: listener, GetOpenFileLimit: func() int64 {
		// The factor leaves room for s.maxConnectionCount authenticated connections.
		return min(cmp.Or(s.openFileLimit, connectionlimit.GetOpenFileLimit()), 2*int64(s.maxConnectionCount))
	}}
	s.anonymous.MaxMemoryBytes = maxAnonymousMemoryBytes
	if s.tlsConfig == nil {
		return s.anonymous.Listener
	}
	return tls.NewListener(s.anonymous.Listener, s.tlsConfig)
}

// newHTTPServer returns a server whose requests run until ctx ends. It serves only HTTP/1, as S3 does,
// so a request owns the deadlines of its connection. The call follows that of wrapListener.
func (s *Server) newHTTPServer(ctx context.Context) *http.Server {
	server := &http.Server{
		Handler:     http.HandlerFunc(func(writer http.ResponseWriter, source *http.Request) { s.serveRequest(ctx, writer, source) }),
		ReadTimeout: idleTimeout, WriteTimeout: idleTimeout, IdleTimeout: idleTimeout,
		// Up to this size, validateHead answers with an S3 error.
		MaxHeaderBytes: 2 * maxHeaderBytes,
		ConnState:      connectionlimit.NewHeaderBudget(&s.anonymous).RecordState, ConnContext: latewrite.WithConnection,
		ErrorLog:  slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		Protocols: &http.Protocols{},
	}
	server.Protocols.SetHTTP1(true)
	return server
}
