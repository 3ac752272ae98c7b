package connectionlimit

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// maxShareFactor bounds a token's connections by a multiple of those that no token holds. So the first
// takes at most 8/9 of all, and the next 8/9 of the remainder.
const maxShareFactor = 8

// tokenShares counts each connection for the first token that uses it.
type tokenShares struct {
	mutex sync.Mutex
	// connections has the remote address of each open connection, which is one pointer for all its wrappers.
	connections      map[net.Addr]*assignment
	connectionCounts map[string]int64
	assignedCount    int64
}

type assignment struct {
	socket *countedSocket
	// accessKeyID is empty until a token has used the connection.
	accessKeyID string
	cancelClose func() bool
	// isShared is set once root or a second token has used the connection, as behind a proxy.
	isShared atomic.Bool
}

func (a *assignment) closeUnlessShared() {
	if !a.isShared.Load() {
		_ = a.socket.Close()
	}
}

// AssignConnection counts a TCP connection of l for a token, or returns Overloaded if that exceeds its share.
// The connection closes gracePeriod after validity ends, unless it is shared. Root, which has no limit, has an empty accessKeyID.
func (l *Listener) AssignConnection(validity context.Context, connection net.Conn, accessKeyID string, gracePeriod time.Duration) error {
	s := &l.shares
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.connections[connection.RemoteAddr()]
	if found == nil {
		return nil
	} else if found.accessKeyID != "" || accessKeyID == "" {
		if found.accessKeyID != accessKeyID || accessKeyID == "" {
			found.isShared.Store(true)
		}
		return nil
	}
	connectionCount := s.connectionCounts[accessKeyID]
	if freeCount := l.GetOpenFileLimit()*evictionPercent/100 - s.assignedCount; connectionCount > maxShareFactor*max(freeCount, 0) {
		return errcode.New(errcode.Overloaded, "the token has reached its share of %d connections; close some, or raise the server's limit of open files or its memory", connectionCount)
	}
	found.accessKeyID, s.connectionCounts[accessKeyID] = accessKeyID, connectionCount+1
	found.cancelClose = context.AfterFunc(validity, func() { time.AfterFunc(gracePeriod, found.closeUnlessShared) })
	s.assignedCount++
	return nil
}

// IsAssigned reports whether connection counts for a token.
func (l *Listener) IsAssigned(connection net.Conn) bool {
	l.shares.mutex.Lock()
	defer l.shares.mutex.Unlock()
	found := l.shares.connections[connection.RemoteAddr()]
	return found != nil && found.accessKeyID != ""
}

func (s *tokenShares) addConnection(socket *countedSocket) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connections == nil {
		s.connections, s.connectionCounts = map[net.Addr]*assignment{}, map[string]int64{}
	}
	s.connections[socket.RemoteAddr()] = &assignment{socket: socket}
}

// findSocket returns nil for a connection that is closed, or is not over TCP.
func (s *tokenShares) findSocket(connection net.Conn) *countedSocket {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.connections[connection.RemoteAddr()]; found != nil {
		return found.socket
	}
	return nil
}

func (s *tokenShares) removeConnection(address net.Addr) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if removed := s.connections[address]; removed != nil && removed.accessKeyID != "" {
		removed.cancelClose()
		s.assignedCount--
		if s.connectionCounts[removed.accessKeyID]--; s.connectionCounts[removed.accessKeyID] == 0 {
			delete(s.connectionCounts, removed.accessKeyID)
		}
	}
	delete(s.connections, address)
}
