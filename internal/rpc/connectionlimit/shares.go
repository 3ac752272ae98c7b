package connectionlimit

import (
	"net"
	"sync"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// maxShareFactor bounds a principal's connections by a multiple of those that no principal holds. So the first
// takes at most 8/9 of all, and the next 8/9 of the remainder.
const maxShareFactor = 8

// principalShares counts each connection for the first principal that uses it.
type principalShares struct {
	mutex sync.Mutex
	// principalNames has the remote address of each open connection, which is one pointer for all its wrappers.
	// The name is empty until the connection is assigned.
	principalNames   map[net.Addr]string
	connectionCounts map[string]int64
	assignedCount    int64
}

// AssignConnection counts a TCP connection of l for a principal, or returns Overloaded if that exceeds its share.
func (l *Listener) AssignConnection(connection net.Conn, principalName string) error {
	address, s := connection.RemoteAddr(), &l.shares
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if assignedName, isOpen := s.principalNames[address]; !isOpen || assignedName != "" {
		return nil
	}
	connectionCount := s.connectionCounts[principalName]
	if freeCount := l.GetOpenFileLimit()*evictionPercent/100 - s.assignedCount; connectionCount > maxShareFactor*max(freeCount, 0) {
		return errcode.New(errcode.Overloaded, "the token has reached its share of %d connections; close some, or raise the server's limit of open files", connectionCount)
	}
	s.principalNames[address], s.connectionCounts[principalName] = principalName, connectionCount+1
	s.assignedCount++
	return nil
}

func (s *principalShares) addConnection(address net.Addr) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.principalNames == nil {
		s.principalNames, s.connectionCounts = map[net.Addr]string{}, map[string]int64{}
	}
	s.principalNames[address] = ""
}

func (s *principalShares) removeConnection(address net.Addr) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if name := s.principalNames[address]; name != "" {
		s.assignedCount--
		if s.connectionCounts[name]--; s.connectionCounts[name] == 0 {
			delete(s.connectionCounts, name)
		}
	}
	delete(s.principalNames, address)
}
