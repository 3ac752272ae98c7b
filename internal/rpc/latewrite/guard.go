package latewrite

import (
	"context"
	"net"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/errcode"
)

// DefaultStallThreshold is the duration of one step of a request above which its caller may have timed out.
const DefaultStallThreshold = time.Second

var errCallerGone = errcode.New(errcode.Unavailable, "the write was not committed, because the caller has closed the connection or the request has timed out")

// Guard holds the state of one request. It is not safe for concurrent use.
type Guard struct {
	// JoinGroup is nil for a write that joins no group. It makes one attempt, and reports whether that has ended the request.
	JoinGroup func(Invitation) bool
	// GroupClass is equal among the members of a group. The commit of one must not change the effect or the conditions of another.
	GroupClass string

	queued         *queuedWrite
	connection     net.Conn
	stallThreshold time.Duration

	// stepInstant is when the step began, or the creation of the Guard in the first. Its age includes a suspend.
	wallClock     clock.Clock
	stepInstant   clock.Instant
	stepStartTime time.Time
	// hasStalled is never reset: a proxy may forward a buffered body at any rate after the caller has timed out.
	hasStalled   bool
	knownVersion uint64
}

// NewGuard returns the guard of a request that began at arrivalTime. connection is that of the caller, or nil if it is unknown,
// and knownVersion was committed by then, or is 0.
func NewGuard(connection net.Conn, stallThreshold time.Duration, arrivalTime time.Time, knownVersion uint64) *Guard {
	g := &Guard{connection: connection, stallThreshold: stallThreshold, stepStartTime: arrivalTime, knownVersion: knownVersion}
	g.stepInstant = g.wallClock.ReadInstant()
	return g
}

// endStep records whether the current step has stalled, and begins the next.
func (g *Guard) endStep() {
	now, instant := time.Now(), g.wallClock.ReadInstant()
	g.hasStalled, g.stepStartTime, g.stepInstant = g.HasStalled(), now, instant
}

// GetStallDeadline returns the time after which the current step counts as stalled.
func (g *Guard) GetStallDeadline() time.Time { return g.stepStartTime.Add(g.stallThreshold) }

// HasStalled reports whether the current step or an earlier one has stalled.
func (g *Guard) HasStalled() bool {
	return g.hasStalled || max(time.Since(g.stepStartTime), g.wallClock.GetAge(g.stepInstant)) > g.stallThreshold
}

// GetKnownVersion returns the version through which the request may replace every write of its keys.
func (g *Guard) GetKnownVersion() uint64 { return g.knownVersion }

// ObserveVersion advances the known version to the committed version, unless the request has stalled.
func (g *Guard) ObserveVersion(version uint64) {
	if !g.HasStalled() {
		g.ConfirmVersion(version)
	}
}

// ConfirmVersion advances the known version to version, through which no key of the request has a newer write.
func (g *Guard) ConfirmVersion(version uint64) { g.knownVersion = max(g.knownVersion, version) }

// CheckCaller returns Unavailable if the caller of the request with ctx has given up.
func CheckCaller(ctx context.Context) error {
	if ctx.Err() != nil || IsDisconnected(GetConnection(ctx)) {
		return errCallerGone
	}
	return nil
}

// CheckAttempt returns Unavailable if an attempt that has taken snapshot must not commit. Otherwise the
// attempt may commit at snapshot if GetKnownVersion has reached it.
func (g *Guard) CheckAttempt(ctx context.Context, snapshot uint64) error {
	if ctx.Err() != nil || IsDisconnected(g.connection) {
		return errCallerGone
	}
	// The wait for the key and all attempts are one step, because a lost conflict is no progress.
	g.ObserveVersion(snapshot)
	return nil
}

// IsDisconnected asks the kernel whether the peer has closed connection. Unlike a read, that also works
// behind unread bytes, such as a TLS alert, and does not depend on when another goroutine runs.
func IsDisconnected(connection net.Conn) (isClosed bool) {
	switch connection := connection.(type) {
	case interface{ NetConn() net.Conn }:
		return IsDisconnected(connection.NetConn())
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
