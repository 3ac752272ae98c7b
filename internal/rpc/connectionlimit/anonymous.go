package connectionlimit

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// AnonymousConnections holds the connections that have presented no credential. It closes the oldest when
// they exceed their share of the open files, so that they cannot exclude a caller that has one.
type AnonymousConnections struct {
	Listener *Listener

	mutex    sync.Mutex
	byAge    list.List
	elements map[net.Conn]*list.Element
}

// RecordState is the ConnState of an http.Server.
func (a *AnonymousConnections) RecordState(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		if evicted := a.addConnection(connection); evicted != nil {
			CloseSocket(evicted)
		}
	case http.StateClosed, http.StateHijacked:
		a.RemoveConnection(connection)
	}
}

// addConnection returns the connection that must close, or nil.
func (a *AnonymousConnections) addConnection(connection net.Conn) (evicted net.Conn) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.elements == nil {
		a.elements = map[net.Conn]*list.Element{}
	}
	a.elements[connection] = a.byAge.PushBack(connection)
	if int64(a.byAge.Len()) > a.Listener.getMaxAnonymousCount() {
		evicted, _ = a.byAge.Remove(a.byAge.Front()).(net.Conn)
		delete(a.elements, evicted)
	}
	return evicted
}

// RemoveConnection is called once connection has presented a valid credential.
func (a *AnonymousConnections) RemoveConnection(connection net.Conn) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if element := a.elements[connection]; element != nil {
		a.byAge.Remove(element)
		delete(a.elements, connection)
	}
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
