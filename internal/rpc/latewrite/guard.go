package latewrite

import (
	"context"
	"net"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// DefaultStallThreshold is the duration of one step of a request above which its caller may have timed out.
const DefaultStallThreshold = time.Second

// Guard holds the state of one request. It is not safe for concurrent use.
type Guard struct {
	// Connection is that of the caller, or nil if it is unknown.
	Connection     net.Conn
	StallThreshold time.Duration
	// ReceiveTime is when the caller began to wait for the response.
	ReceiveTime time.Time

	// attemptTime is the time of the previous CheckAttempt, or zero.
	attemptTime                    time.Time
	hasStalled, hasConcurrentWrite bool
}

// ObserveTarget takes the change time of an object that the current attempt replaces or deletes.
func (g *Guard) ObserveTarget(changeTime time.Time) {
	g.hasConcurrentWrite = g.hasConcurrentWrite || changeTime.After(g.ReceiveTime)
}

// CheckAttempt returns Unavailable if an attempt that has taken its snapshot must not commit.
func (g *Guard) CheckAttempt(ctx context.Context) error {
	if ctx.Err() != nil || isDisconnected(g.Connection) {
		return errcode.New(errcode.Unavailable, "the write was not committed, because the caller has closed the connection or the request has timed out")
	}
	stepStartTime := g.ReceiveTime
	if !g.attemptTime.IsZero() {
		// The previous attempt was aborted.
		stepStartTime, g.hasConcurrentWrite = g.attemptTime, true
	}
	g.attemptTime = time.Now()
	if g.hasStalled = g.hasStalled || g.attemptTime.Sub(stepStartTime) > g.StallThreshold; g.hasStalled && g.hasConcurrentWrite {
		return errcode.New(errcode.Unavailable, "the write was not committed, because a newer one overtook it during a delay of %v; send it again",
			g.attemptTime.Sub(g.ReceiveTime).Round(time.Millisecond))
	}
	return nil
}

// HasStalled reports whether the attempt that CheckAttempt has accepted took its snapshot late. A newer
// delete may then be invisible at it, so the attempt should depend on a version from before ReceiveTime.
func (g *Guard) HasStalled() bool { return g.hasStalled }

// isDisconnected asks the kernel whether the peer has closed connection. Unlike a read, that also works
// behind unread bytes, such as a TLS alert, and does not depend on when another goroutine runs.
func isDisconnected(connection net.Conn) (isClosed bool) {
	switch connection := connection.(type) {
	case interface{ NetConn() net.Conn }:
		return isDisconnected(connection.NetConn())
	case syscall.Conn:
		socket, err := connection.SyscallConn()
		if err == nil {
			err = socket.Control(func(descriptor uintptr) { isClosed = isPeerClosed(int(descriptor)) })
		}
		return isClosed || err != nil
	}
	return false
}

type connectionKey struct{}

// WithConnection returns a context that holds connection. It has the type of http.Server.ConnContext.
func WithConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// GetConnection returns the connection of WithConnection, or nil.
func GetConnection(ctx context.Context) net.Conn {
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	return connection
}
