package connectionlimit

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// Estimates of the memory of a connection without a credential, whose requests no admission covers.
const (
	// baseConnectionBytes covers its goroutine and buffers.
	baseConnectionBytes = 32 << 10
	// receivedByteFactor is the memory for each received byte of a header with short lines.
	receivedByteFactor = 24
	// maxConnectionBytes is that of a header of 64 KiB. A connection frees one header before it parses the next.
	maxConnectionBytes = receivedByteFactor * (64 << 10)
	// A connection above maxSmallConnectionBytes has sent more than a TLS handshake and an ordinary header.
	maxSmallConnectionBytes = baseConnectionBytes + receivedByteFactor*(6<<10)
)

// AnonymousConnections holds the connections that have presented no credential. It closes the oldest when they
// exceed their share of the open files or their memory, so that they cannot exclude a caller that has one.
// While the large ones take over half of the memory, the oldest of those is closed for it instead.
type AnonymousConnections struct {
	Listener *Listener
	// MaxMemoryBytes bounds their estimated memory.
	MaxMemoryBytes int64

	mutex       sync.Mutex
	byAge       list.List
	elements    map[net.Conn]*list.Element
	memoryBytes int64
	// largeByAge has the connections above maxSmallConnectionBytes, in the order in which they passed it. largeBytes is their memory.
	largeByAge list.List
	largeBytes int64
}

type anonymousConnection struct {
	owner      *AnonymousConnections
	connection net.Conn
	// socket is nil unless the connection is over TCP.
	socket      *countedSocket
	memoryBytes int64
	// largeElement is nil unless the connection is in largeByAge.
	largeElement *list.Element
}

// RecordState is the ConnState of an http.Server.
func (a *AnonymousConnections) RecordState(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		connectionCount := a.addConnection(connection)
		// A share that has shrunk closes only one connection for each new one.
		maxCount := max(a.Listener.getMaxAnonymousCount(), int64(connectionCount-1))
		a.closeOldestWhile(func() bool { return int64(a.byAge.Len()) > maxCount || a.exceedsMemory() })
	case http.StateClosed, http.StateHijacked:
		a.RemoveConnection(connection)
	}
}

func (a *AnonymousConnections) addConnection(connection net.Conn) (connectionCount int) {
	added := &anonymousConnection{owner: a, connection: connection, socket: a.Listener.shares.findSocket(connection), memoryBytes: baseConnectionBytes}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.insertElement(added); added.socket != nil {
		added.socket.anonymous.Store(added)
	}
	return a.byAge.Len()
}

// chargeRead runs before the server parses the byteCount bytes that it has read from charged.
func (a *AnonymousConnections) chargeRead(charged *anonymousConnection, byteCount int) {
	a.mutex.Lock()
	if charged.socket.anonymous.Load() == charged {
		if a.elements[charged.connection] == nil {
			a.insertElement(charged)
		}
		addedBytes := min(receivedByteFactor*int64(byteCount), maxConnectionBytes-charged.memoryBytes)
		charged.memoryBytes, a.memoryBytes = charged.memoryBytes+addedBytes, a.memoryBytes+addedBytes
		if charged.largeElement != nil {
			a.largeBytes += addedBytes
		} else if charged.memoryBytes > maxSmallConnectionBytes {
			charged.largeElement, a.largeBytes = a.largeByAge.PushBack(charged), a.largeBytes+charged.memoryBytes
		}
	}
	a.mutex.Unlock()
	a.closeOldestWhile(a.exceedsMemory)
}

// exceedsMemory requires the mutex.
func (a *AnonymousConnections) exceedsMemory() bool { return a.memoryBytes > a.MaxMemoryBytes }

// closeOldestWhile calls shouldClose with the mutex held.
func (a *AnonymousConnections) closeOldestWhile(shouldClose func() bool) {
	var evicted []net.Conn
	a.mutex.Lock()
	for a.byAge.Len() > 0 && shouldClose() {
		oldest := a.byAge.Front()
		if a.exceedsMemory() && a.largeBytes > a.MaxMemoryBytes/2 {
			oldest = a.elements[a.largeByAge.Front().Value.(*anonymousConnection).connection]
		}
		evicted = append(evicted, a.removeElement(oldest))
	}
	a.mutex.Unlock()
	for _, connection := range evicted {
		CloseSocket(connection)
	}
}

// RemoveConnection is called once connection has presented a valid credential.
func (a *AnonymousConnections) RemoveConnection(connection net.Conn) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if element := a.elements[connection]; element != nil {
		a.removeElement(element)
	}
}

// insertElement requires the mutex.
func (a *AnonymousConnections) insertElement(added *anonymousConnection) {
	if a.elements == nil {
		a.elements = map[net.Conn]*list.Element{}
	}
	a.elements[added.connection], a.memoryBytes = a.byAge.PushBack(added), a.memoryBytes+added.memoryBytes
}

// removeElement requires the mutex.
func (a *AnonymousConnections) removeElement(element *list.Element) net.Conn {
	removed := a.byAge.Remove(element).(*anonymousConnection)
	delete(a.elements, removed.connection)
	if removed.largeElement != nil {
		a.largeByAge.Remove(removed.largeElement)
		removed.largeElement, a.largeBytes = nil, a.largeBytes-removed.memoryBytes
	}
	if a.memoryBytes -= removed.memoryBytes; removed.socket != nil {
		removed.socket.anonymous.Store(nil)
	}
	return removed.connection
}

// HasConnection reports whether connection is open and has presented no credential.
func (a *AnonymousConnections) HasConnection(connection net.Conn) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.elements[connection] != nil
}

// CloseSocket closes connection at once. Closing its TLS layer would wait for the peer to read an alert.
func CloseSocket(connection net.Conn) {
	if secured, isTLS := connection.(interface{ NetConn() net.Conn }); isTLS {
		connection = secured.NetConn()
	}
	_ = connection.Close()
}
