package connectionlimit

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// These are shares of the limit of open files. A connection that arrives above maxClientPercent may be used only by a peer.
const (
	// Connections without a credential get maxAnonymousPercent, or minAnonymousPercent once all exceed evictionPercent.
	maxAnonymousPercent = 25
	minAnonymousPercent = 3
	evictionPercent     = 70
	maxClientPercent    = 75
	maxOpenPercent      = 80
)

// Listener keeps file descriptors free for the node's files and its own dials, since a node that
// cannot open a file stops. It closes a TCP connection beyond maxOpenPercent at once.
type Listener struct {
	net.Listener
	GetOpenFileLimit func() int64
	openCount        atomic.Int64
	shares           tokenShares
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		tcpSocket, isTCP := socket.(*net.TCPConn)
		if !isTCP {
			return socket, err
		}
		counted := &countedSocket{TCPConn: tcpSocket, releaseSlot: sync.OnceFunc(func() {
			l.shares.removeConnection(tcpSocket.RemoteAddr())
			l.openCount.Add(-1)
		})}
		l.shares.addConnection(counted)
		if l.openCount.Add(1) <= l.GetOpenFileLimit()*maxOpenPercent/100 {
			return counted, nil
		}
		_ = counted.Close()
	}
}

func (l *Listener) getMaxAnonymousCount() int64 {
	limit := l.GetOpenFileLimit()
	if l.openCount.Load() > limit*evictionPercent/100 {
		return limit * minAnonymousPercent / 100
	}
	return limit * maxAnonymousPercent / 100
}

type clientRefusalKey struct{}

// MarkConnection returns the context of a connection that l has just accepted.
func (l *Listener) MarkConnection(ctx context.Context) context.Context {
	maxClientCount := l.GetOpenFileLimit() * maxClientPercent / 100
	if l.openCount.Load() <= maxClientCount {
		return ctx
	}
	return context.WithValue(ctx, clientRefusalKey{},
		errcode.New(errcode.Unavailable, "the node has reached its limit of %d connections; raise its limit of open files, or its memory", maxClientCount))
}

// GetClientRefusal returns nil if a client may use the connection of the request with ctx.
func GetClientRefusal(ctx context.Context) error {
	err, _ := ctx.Value(clientRefusalKey{}).(error)
	return err
}

type countedSocket struct {
	*net.TCPConn
	releaseSlot func()
	// anonymous is nil while the connection serves a request that has presented a credential.
	anonymous atomic.Pointer[anonymousConnection]
}

func (s *countedSocket) Read(data []byte) (int, error) {
	byteCount, err := s.TCPConn.Read(data)
	s.RecordRead(byteCount)
	return byteCount, err
}

// RecordRead implements transport.ReadRecorder.
func (s *countedSocket) RecordRead(byteCount int) {
	if anonymous := s.anonymous.Load(); anonymous != nil && byteCount > 0 {
		anonymous.owner.chargeRead(anonymous, byteCount)
	}
}

// GetDirectSocket implements transport.DirectSocketProvider.
func (s *countedSocket) GetDirectSocket() *net.TCPConn { return s.TCPConn }

func (s *countedSocket) Close() error {
	defer s.releaseSlot()
	return s.TCPConn.Close()
}
