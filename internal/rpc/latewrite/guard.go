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

	stepStartTime            time.Time
	hasStalled, hasAttempted bool
}

// BeginStep is called when the request arrives, and after each wait for the caller, which is no stall.
func (g *Guard) BeginStep() { g.stepStartTime = time.Now() }

// EndStep records whether the current step has stalled, and begins the next.
func (g *Guard) EndStep() {
	g.hasStalled = g.hasStalled || time.Since(g.stepStartTime) > g.StallThreshold
	g.BeginStep()
}

// CheckAttempt returns Unavailable if an attempt that has taken its snapshot must not commit.
func (g *Guard) CheckAttempt(ctx context.Context) error {
	if ctx.Err() != nil || isDisconnected(g.Connection) {
		return errcode.New(errcode.Unavailable, "the write was not committed, because the caller has closed the connection or the request has timed out")
	}
	// A previous attempt was aborted.
	if g.EndStep(); g.hasStalled && g.hasAttempted {
		return errcode.New(errcode.Unavailable, "the write was not committed, because a newer one overtook it during a delay of over %v; send it again", g.StallThreshold)
	}
	g.hasAttempted = true
	return nil
}

// HasStalled reports whether the attempt that CheckAttempt has accepted took its snapshot late. It must
// then commit at a version from before the stall instead, so that a newer write aborts it.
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
