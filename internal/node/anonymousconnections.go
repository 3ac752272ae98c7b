package node

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// anonymousConnections holds the connections that have presented no credential. It closes the oldest when
// they exceed their share of the open files, so that they cannot exclude a caller that has one.
type anonymousConnections struct {
	listener *limitedListener

	mutex    sync.Mutex
	byAge    list.List
	elements map[net.Conn]*list.Element
}

// recordState is the ConnState of an http.Server.
func (a *anonymousConnections) recordState(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		evicted := a.addConnection(connection)
		if secured, isTLS := evicted.(*tls.Conn); isTLS {
			// Closing the TLS layer would wait for the peer to read an alert.
			evicted = secured.NetConn()
		}
		if evicted != nil {
			_ = evicted.Close()
		}
	case http.StateClosed, http.StateHijacked:
		a.removeConnection(connection)
	}
}

// addConnection returns the connection that must close, or nil.
func (a *anonymousConnections) addConnection(connection net.Conn) (evicted net.Conn) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.elements == nil {
		a.elements = map[net.Conn]*list.Element{}
	}
	a.elements[connection] = a.byAge.PushBack(connection)
	if int64(a.byAge.Len()) > a.listener.getMaxAnonymousCount() {
		evicted, _ = a.byAge.Remove(a.byAge.Front()).(net.Conn)
		delete(a.elements, evicted)
	}
	return evicted
}

func (a *anonymousConnections) removeConnection(connection net.Conn) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if element := a.elements[connection]; element != nil {
		a.byAge.Remove(element)
		delete(a.elements, connection)
	}
}
