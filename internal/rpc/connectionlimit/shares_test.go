package connectionlimit

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

func TestOneTokenLeavesConnectionsForOthers(t *testing.T) {
	socket, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	listener := &Listener{Listener: socket, GetOpenFileLimit: func() int64 { return 100 }}
	acceptConnection := func() net.Conn {
		dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", socket.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		accepted, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
		return accepted
	}
	const shareCount = 63
	var last net.Conn
	validity, revoke := context.WithCancel(t.Context())
	defer revoke()
	for index := range shareCount {
		last = acceptConnection()
		if err := listener.AssignConnection(validity, last, "first", 0); err != nil {
			t.Fatalf("connection %d: %v", index, err)
		}
	}
	excess := acceptConnection()
	if err := listener.AssignConnection(validity, excess, "first", 0); !errcode.Has(err, errcode.Overloaded) {
		t.Fatalf("a connection beyond the share got %v, expected overloaded", err)
	}
	if err := listener.AssignConnection(validity, last, "first", 0); err != nil {
		t.Errorf("a second request of an assigned connection: %v", err)
	}
	_ = last.Close()
	if err := listener.AssignConnection(validity, excess, "first", 0); err != nil {
		t.Errorf("the successor of a closed connection: %v", err)
	}
	if err := listener.AssignConnection(t.Context(), acceptConnection(), "second", 0); err != nil {
		t.Errorf("a connection of another token: %v", err)
	}
	revoke()
	_ = excess.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := excess.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read after the revocation returned %v, expected a closed connection", err)
	}
}
