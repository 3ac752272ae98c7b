package connectionlimit

import (
	"io"
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/rpc/transport"
)

func TestReceivedBytesCloseTheOldestAnonymousConnections(t *testing.T) {
	const connectionCount, keptCount, requestBytes = 8, 3, 10_000
	for name, wrapListener := range map[string]func(net.Listener) net.Listener{
		"plain": func(listener net.Listener) net.Listener { return listener }, "under TLS": transport.WrapTLSListener,
	} {
		t.Run(name, func(t *testing.T) {
			socket, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			requireNoError(t, err)
			defer socket.Close()
			anonymous := &AnonymousConnections{
				Listener:       &Listener{Listener: socket, GetOpenFileLimit: func() int64 { return 1000 }},
				MaxMemoryBytes: keptCount * (baseConnectionBytes + receivedByteFactor*requestBytes),
			}
			var connections []net.Conn
			for index := range connectionCount {
				dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", socket.Addr().String())
				requireNoError(t, err)
				accepted, err := wrapListener(anonymous.Listener).Accept()
				requireNoError(t, err)
				t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
				if anonymous.RecordState(accepted, http.StateNew); index == 0 {
					anonymous.RemoveConnection(accepted)
				}
				_, err = dialed.Write(make([]byte, requestBytes))
				requireNoError(t, err)
				_, err = io.ReadFull(accepted, make([]byte, requestBytes))
				requireNoError(t, err)
				connections = append(connections, accepted)
			}
			var openIndexes []int
			for index, connection := range connections {
				if _, err := connection.Write([]byte{0}); err == nil {
					openIndexes = append(openIndexes, index)
				}
			}
			if expected := []int{0, 5, 6, 7}; !slices.Equal(openIndexes, expected) {
				t.Errorf("connections %v are open, expected %v: the one with a credential, and the newest", openIndexes, expected)
			}
		})
	}
}

func TestLargeHeadersCloseNoHandshake(t *testing.T) {
	const handshakeBytes, headerBytes = 3000, 60_000
	socket, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer socket.Close()
	anonymous := &AnonymousConnections{Listener: &Listener{Listener: socket, GetOpenFileLimit: func() int64 { return 1000 }}, MaxMemoryBytes: 3 * maxConnectionBytes}
	var connections []net.Conn
	for _, byteCount := range append([]int{handshakeBytes}, slices.Repeat([]int{headerBytes}, 8)...) {
		dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", socket.Addr().String())
		requireNoError(t, err)
		accepted, err := anonymous.Listener.Accept()
		requireNoError(t, err)
		t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
		anonymous.RecordState(accepted, http.StateNew)
		go func() { _, _ = dialed.Write(make([]byte, byteCount)) }()
		_, err = io.ReadFull(accepted, make([]byte, byteCount))
		requireNoError(t, err)
		connections = append(connections, accepted)
	}
	var openIndexes []int
	for index, connection := range connections {
		if anonymous.HasConnection(connection) {
			openIndexes = append(openIndexes, index)
		}
		anonymous.RemoveConnection(connection)
	}
	if expected := []int{0, 6, 7, 8}; !slices.Equal(openIndexes, expected) {
		t.Errorf("connections %v are open, expected %v: the handshake, and the newest", openIndexes, expected)
	}
	if anonymous.memoryBytes != 0 {
		t.Errorf("memoryBytes is %d without a connection, expected 0", anonymous.memoryBytes)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
