package node_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/node"
)

const openFileLimit = 100

// startLimitedNode returns a function that connects to a node with openFileLimit.
func startLimitedNode(t *testing.T) (dialNode func() net.Conn) {
	return startNodeWithMemory(t, 0)
}

// startNodeWithMemory is startLimitedNode with a Config.MemoryBytes.
func startNodeWithMemory(t *testing.T, memoryBytes int64) (dialNode func() net.Conn) {
	started, err := node.Start(node.Config{DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0", OpenFileLimit: openFileLimit, MemoryBytes: memoryBytes})
	requireNoError(t, err)
	t.Cleanup(func() { _ = started.Close() })
	return func() net.Conn {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", started.GetAddress())
		requireNoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		return socket
	}
}

// fetchBody returns "" if the node has closed socket.
func fetchBody(t *testing.T, socket net.Conn, path string) string {
	_, _ = fmt.Fprintf(socket, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path)
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return string(body)
}

func TestAnonymousConnectionsExcludeNoClient(t *testing.T) {
	dialNode := startLimitedNode(t)
	earlyClient := dialNode()
	fetchBody(t, earlyClient, "/metrics")
	for range 60 {
		fetchBody(t, dialNode(), "/metrics")
	}
	for index := range 2 * openFileLimit {
		if fetchBody(t, dialNode(), "/healthz") == "" {
			t.Fatalf("connection %d was not served", index)
		}
	}
	for _, socket := range []net.Conn{earlyClient, dialNode()} {
		if body := fetchBody(t, socket, "/metrics"); !strings.Contains(body, "# HELP") {
			t.Errorf("a client got %.100q, expected the metrics", body)
		}
	}
}

func TestConnectionsAreLimitedByTheOpenFileLimit(t *testing.T) {
	const maxClientCount = 75
	dialNode := startLimitedNode(t)
	var sockets []net.Conn
	for index := range openFileLimit {
		sockets = append(sockets, dialNode())
		if index < maxClientCount {
			fetchBody(t, sockets[index], "/metrics")
		}
		// A peer is anonymous until its first request too.
		if fetchBody(t, sockets[index], "/healthz") == "" {
			t.Fatalf("connection %d was not served", index)
		}
	}
	if fetchBody(t, sockets[maxClientCount], "/healthz") != "" {
		t.Error("the oldest anonymous connection is still open")
	}
	for index, expected := range map[int]string{maxClientCount - 1: "# HELP", openFileLimit - 1: "limit of 75 connections"} {
		if body := fetchBody(t, sockets[index], "/metrics"); !strings.Contains(body, expected) {
			t.Errorf("connection %d got %.100q, expected %q", index, body, expected)
		}
	}
	for _, socket := range sockets[:10] {
		requireNoError(t, socket.Close())
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if strings.Contains(fetchBody(t, dialNode(), "/metrics"), "# HELP") {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("closing a connection did not admit another client")
		}
	}
}

// The handler of net/http for this request reads the body without a deadline or a memory budget.
func TestNodeHandlesOptionsRequestsForTheWholeServer(t *testing.T) {
	socket := startLimitedNode(t)()
	_, err := io.WriteString(socket, "OPTIONS * HTTP/1.1\r\nHost: localhost\r\n\r\n")
	requireNoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("got status %d, expected %d", response.StatusCode, http.StatusBadRequest)
	}
}

func TestNodeAnnouncesTheSmallestHTTP2Frames(t *testing.T) {
	const frameHeaderBytes, maxFrameSizeSetting = 9, "\x00\x05\x00\x00\x40\x00"
	socket := startLimitedNode(t)()
	_, err := io.WriteString(socket, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	requireNoError(t, err)
	header := make([]byte, frameHeaderBytes)
	_, err = io.ReadFull(socket, header)
	requireNoError(t, err)
	settings := make([]byte, header[2])
	_, err = io.ReadFull(socket, settings)
	requireNoError(t, err)
	if !strings.Contains(string(settings), maxFrameSizeSetting) {
		t.Errorf("the settings are %x, expected SETTINGS_MAX_FRAME_SIZE of 16 KiB", settings)
	}
}

// The memory allows two such headers of each kind of connection, and the limit of open files allows all.
func TestUnfinishedHeadersAreLimitedByMemory(t *testing.T) {
	const memoryBytes, connectionCount, headerBytes = 16 << 20, 6, 60 << 10
	for name, hasCredential := range map[string]bool{"anonymous": false, "authenticated": true} {
		t.Run(name, func(t *testing.T) {
			dialNode := startNodeWithMemory(t, memoryBytes)
			idleClient := dialNode()
			fetchBody(t, idleClient, "/metrics")
			// The node's own timeout for a header is 10 s.
			closures, timeout := make(chan struct{}, connectionCount), time.After(9*time.Second)
			for range connectionCount {
				socket := dialNode()
				if hasCredential {
					fetchBody(t, socket, "/metrics")
				}
				_, _ = io.WriteString(socket, "GET /healthz HTTP/1.1\r\nName: "+strings.Repeat("v", headerBytes))
				go func() {
					_, _ = io.ReadAll(socket)
					closures <- struct{}{}
				}()
			}
			for closedCount := range connectionCount / 2 {
				select {
				case <-closures:
				case <-timeout:
					t.Fatalf("the node closed %d of %d connections, expected at least half", closedCount, connectionCount)
				}
			}
			if fetchBody(t, idleClient, "/healthz") == "" {
				t.Error("the node closed an idle connection that has a credential")
			}
		})
	}
}
