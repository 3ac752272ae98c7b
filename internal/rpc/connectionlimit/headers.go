package connectionlimit

import (
	"net"
	"net/http"
)

// HeaderBudget bounds the unfinished headers of the connections that have presented a credential in an earlier request.
// It closes the one that began first. Connections without a credential do not count, so they can close none.
type HeaderBudget struct {
	anonymous *AnonymousConnections
	// reading has the connections that have received bytes since their last request ended.
	reading AnonymousConnections
}

// NewHeaderBudget returns a budget as large as that of anonymous, for the other connections of its listener.
func NewHeaderBudget(anonymous *AnonymousConnections) *HeaderBudget {
	return &HeaderBudget{anonymous: anonymous, reading: AnonymousConnections{MaxMemoryBytes: anonymous.MaxMemoryBytes}}
}

// RecordState is the ConnState of an http.Server, in place of that of the AnonymousConnections.
// A connection becomes active only once its header is complete.
func (h *HeaderBudget) RecordState(connection net.Conn, state http.ConnState) {
	if h.anonymous.RecordState(connection, state); h.anonymous.HasConnection(connection) {
		return
	}
	socket := h.anonymous.Listener.shares.findSocket(connection)
	if socket != nil {
		socket.anonymous.Store(nil)
	}
	if h.reading.RemoveConnection(connection); socket != nil && state == http.StateIdle {
		socket.anonymous.Store(&anonymousConnection{owner: &h.reading, connection: connection, socket: socket})
	}
}
