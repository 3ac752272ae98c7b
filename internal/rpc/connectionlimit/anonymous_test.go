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

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
