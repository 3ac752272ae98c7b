package processcluster

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/node"
)

// openStream returns both ends of a connection through the proxy at address, after the header.
func openStream(t *testing.T, target net.Listener, address, callerAddress string) (caller, callee net.Conn) {
	t.Helper()
	caller, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { caller.Close() })
	header := fmt.Sprintf("GET / HTTP/1.1\r\nHost: %s\r\n%s: %s\r\n\r\n", address, node.CallerHeader, callerAddress)
	sendText(t, caller, header)
	if callee, err = target.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { callee.Close() })
	requireText(t, callee, header)
	return caller, callee
}

func sendText(t *testing.T, connection net.Conn, text string) {
	t.Helper()
	if _, err := io.WriteString(connection, text); err != nil {
		t.Fatal(err)
	}
}

func requireText(t *testing.T, connection net.Conn, expected string) {
	t.Helper()
	_ = connection.SetReadDeadline(time.Now().Add(time.Minute))
	received := make([]byte, len(expected))
	if _, err := io.ReadFull(connection, received); err != nil || string(received) != expected {
		t.Fatalf("received %q with error %v, expected %q", received, err, expected)
	}
}

func TestBlockedLinkHoldsOneDirectionOfOneCaller(t *testing.T) {
	target, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer target.Close()
	proxies := newNetwork()
	defer proxies.tasks.Stop()
	address, err := proxies.startProxy(target.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	caller, callee := openStream(t, target, address, "blocked")
	proxies.setBlocked(link{from: "blocked", to: address}, true)
	sendText(t, caller, "held")
	sendText(t, callee, "reply")
	requireText(t, caller, "reply")
	otherCaller, otherCallee := openStream(t, target, address, "other")
	sendText(t, otherCaller, "request")
	requireText(t, otherCallee, "request")

	caller.Close()
	_ = callee.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if length, err := callee.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a blocked link delivered %d bytes with error %v", length, err)
	}
	proxies.setBlocked(link{from: "blocked", to: address}, false)
	requireText(t, callee, "held")
	if _, err := callee.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("read after the caller's close returned %v, expected EOF", err)
	}
}
