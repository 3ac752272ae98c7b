package transport

import "net"

// DirectSocketProvider is a connection wrapper whose Read and Write the transport may bypass.
type DirectSocketProvider interface {
	// GetDirectSocket returns the wrapped socket.
	GetDirectSocket() *net.TCPConn
}
