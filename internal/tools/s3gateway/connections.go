package s3gateway

import (
	"cmp"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"

	"github.com/valyala/fasthttp"

	"github.com/palisade-docs/quire/internal/rpc/connectionlimit"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
)

// getMaxOpenFileCount returns the limit of open files that leaves room for s.maxConnectionCount authenticated connections.
func (s *Server) getMaxOpenFileCount() int { return 2 * s.maxConnectionCount }

// wrapListener adds the limit of connections, and TLS if that is configured.
func (s *Server) wrapListener(listener net.Listener) net.Listener {
	s.anonymous.Listener = &connectionlimit.Listener{Listener: listener, GetOpenFileLimit: func() int64 {
		return min(cmp.Or(s.openFileLimit, connectionlimit.GetOpenFileLimit()), int64(s.getMaxOpenFileCount()))
	}}
	if s.tlsConfig == nil {
		return s.anonymous.Listener
	}
	return &tlsListener{s.anonymous.Listener, s.tlsConfig}
}

func (s *Server) recordConnectionState(connection net.Conn, state fasthttp.ConnState) {
	switch state {
	case fasthttp.StateNew:
		s.anonymous.RecordState(connection, http.StateNew)
	case fasthttp.StateClosed:
		s.anonymous.RecordState(connection, http.StateClosed)
	}
}

type tlsListener struct {
	net.Listener
	tlsConfig *tls.Config
}

func (l *tlsListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &tlsConnection{Conn: tls.Server(socket, l.tlsConfig)}, nil
}

// tlsConnection records the end of its input, which need not close the socket.
type tlsConnection struct {
	*tls.Conn
	hasReachedEOF bool
}

func (c *tlsConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.hasReachedEOF = byteCount == 0 && errors.Is(err, io.EOF)
	if byteCount > 0 && errors.Is(err, io.EOF) {
		// The next read reports it again, if the request needs more bytes.
		return byteCount, nil
	}
	return byteCount, err
}

// hasInputEnded tells the end of connection from that of a chunked body. The HTTP server reports io.EOF for both.
func hasInputEnded(connection net.Conn) bool {
	if secured, isTLS := connection.(*tlsConnection); isTLS {
		return secured.hasReachedEOF
	}
	return latewrite.IsDisconnected(connection)
}
