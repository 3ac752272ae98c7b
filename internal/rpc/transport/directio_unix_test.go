//go:build unix

package transport

import (
	"errors"
	"net"
	"testing"
)

type embeddingSocket struct{ *net.TCPConn }

func (embeddingSocket) Write([]byte) (int, error) { return 0, errors.ErrUnsupported }

type transparentSocket struct{ *net.TCPConn }

func (s transparentSocket) GetDirectSocket() *net.TCPConn { return s.TCPConn }

func TestDirectIOBypassesOnlyWrappersThatOptIn(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	requireNoError(t, err)
	defer socket.Close()
	queue := &sendQueue{socket: embeddingSocket{socket}}
	if err := queue.writeVector(queue.socket, &net.Buffers{{1}}); !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("writeVector returned %v, expected the error of the wrapper's Write", err)
	}
	for connection, expected := range map[net.Conn]bool{socket: true, embeddingSocket{socket}: false, transparentSocket{socket}: true} {
		if isDirect := getRawSocket(connection) != nil; isDirect != expected {
			t.Errorf("direct I/O on %T is %v, expected %v", connection, isDirect, expected)
		}
	}
}
