package transport

import (
	"io"
	"net"
)

// DirectSocketProvider is a connection wrapper whose Read and Write the transport may bypass.
type DirectSocketProvider interface {
	// GetDirectSocket returns the wrapped socket.
	GetDirectSocket() *net.TCPConn
}

// getPlainSocket returns nil unless socket is a *net.TCPConn or a DirectSocketProvider. Any other
// wrapper may override Read and Write, even if it embeds a *net.TCPConn.
func getPlainSocket(socket net.Conn) *net.TCPConn {
	if provider, isProvider := socket.(DirectSocketProvider); isProvider {
		return provider.GetDirectSocket()
	}
	tcpSocket, _ := socket.(*net.TCPConn)
	return tcpSocket
}

// getVectorWriter hides the writev method that a wrapper inherits from an embedded *net.TCPConn,
// which net.Buffers would call instead of the wrapper's Write.
func getVectorWriter(socket net.Conn) io.Writer {
	if tcpSocket := getPlainSocket(socket); tcpSocket != nil {
		return tcpSocket
	}
	return struct{ io.Writer }{socket}
}
