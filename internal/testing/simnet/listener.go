package simnet

import (
	"net"
	"sync"
	"syscall"
)

type listener struct {
	network  *Network
	address  endpointAddress
	changed  sync.Cond
	backlog  []*connection
	isClosed bool
}

// Listen accepts connections at address, which is any string. Closing the listener frees it.
func (n *Network) Listen(address string) (net.Listener, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners[address] != nil {
		return nil, &net.OpError{Op: "listen", Net: networkName, Addr: endpointAddress(address), Err: syscall.EADDRINUSE}
	}
	created := &listener{network: n, address: endpointAddress(address)}
	created.changed.L = &n.mutex
	n.listeners[address] = created
	return created, nil
}

func (l *listener) Accept() (net.Conn, error) {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	for len(l.backlog) == 0 {
		if l.isClosed {
			return nil, &net.OpError{Op: "accept", Net: networkName, Addr: l.address, Err: net.ErrClosed}
		}
		l.changed.Wait()
	}
	accepted := l.backlog[0]
	l.backlog[0], l.backlog = nil, l.backlog[1:]
	return accepted, nil
}

// Close also closes the connections that have not been accepted.
func (l *listener) Close() error {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	if l.isClosed {
		return &net.OpError{Op: "close", Net: networkName, Addr: l.address, Err: net.ErrClosed}
	}
	for _, unaccepted := range l.backlog {
		unaccepted.closeLocked()
	}
	l.isClosed, l.backlog = true, nil
	delete(l.network.listeners, string(l.address))
	l.changed.Broadcast()
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }
