//go:build unix

package transport

import (
	"net"
	"testing"
)

type embeddingSocket struct{ *net.TCPConn }

type transparentSocket struct{ *net.TCPConn }

func (s transparentSocket) GetDirectSocket() *net.TCPConn { return s.TCPConn }

func TestDirectIOBypassesOnlyWrappersThatOptIn(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	requireNoError(t, err)
	defer socket.Close()
	for connection, expected := range map[net.Conn]bool{socket: true, embeddingSocket{socket}: false, transparentSocket{socket}: true} {
		if isDirect := getRawSocket(connection) != nil; isDirect != expected {
			t.Errorf("direct I/O on %T is %v, expected %v", connection, isDirect, expected)
		}
	}
}
