package publicapi_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func (f *fixture) revokeToken(token quire.Token) {
	f.Helper()
	f.requireNoError(f.root.RevokeToken(f.Context(), token.AccessKeyID))
	// A revocation takes effect in about 0.5 s of simulated time.
	time.Sleep(2 * time.Second)
}

// sendRequestHead sends a request line and headers to node 0, and no body.
func (f *fixture) sendRequestHead(token quire.Token, requestLine, headers string) net.Conn {
	f.Helper()
	connection, err := f.cluster.Network.NewDialer(testcluster.ClientAddress)(f.Context(), f.cluster.GetAddress(0))
	f.requireNoError(err)
	f.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: localhost\r\n%s\r\n%s\r\n\r\n", requestLine, formatAuthorization(token), headers)
	f.requireNoError(err)
	return connection
}

func (f *fixture) requireResponseStatus(connection net.Conn, expected int) {
	f.Helper()
	f.requireNoError(connection.SetReadDeadline(time.Now().Add(time.Second)))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	f.requireNoError(err)
	defer response.Body.Close()
	if response.StatusCode != expected {
		f.Fatalf("the response has status %d, expected %d", response.StatusCode, expected)
	}
}

func TestRevocationClosesFramedConnections(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		revoked := f.createToken(quire.TokenOptions{Prefix: "acme/"})
		connections := make([]net.Conn, 45)
		for index := range connections {
			lane := min(transport.Lane(index), transport.LaneBulk)
			connections[index] = f.sendRequestHead(revoked, "GET "+transport.ClientPath, fmt.Sprintf("Connection: Upgrade\r\nUpgrade: quire/1\r\nQuire-Lane: %d\r\nQuire-Node-Id: 0", lane))
			f.requireResponseStatus(connections[index], http.StatusSwitchingProtocols)
		}
		revokedClient := f.connectWithToken(revoked)
		replacement := f.connectWithToken(f.createToken(quire.TokenOptions{Prefix: "acme/", Replaces: revoked.AccessKeyID}))
		f.revokeToken(revoked)
		for index, connection := range connections {
			f.requireNoError(connection.SetReadDeadline(time.Now().Add(time.Second)))
			if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
				f.Errorf("connection %d of the revoked token is still open", index)
			}
		}
		_, err := revokedClient.Put(f.Context(), "acme/key", nil)
		f.expectError("Put with the revoked token", err, quire.ErrUnauthenticated)
		_, err = replacement.Put(f.Context(), "acme/key", []byte(generateBody(8<<10)))
		f.requireNoError(err)
	})
}

func TestRevocationEndsStalledRequestBodies(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		token := f.createToken(quire.TokenOptions{Prefix: "acme/"})
		put := f.sendRequestHead(token, "PUT /v1/objects/acme/key", "Content-Length: 8000000")
		commit := f.sendRequestHead(token, "POST /quire.v1.StoreService/Commit", "Content-Type: application/json\r\nContent-Length: 8000000")
		time.Sleep(time.Second)
		f.revokeToken(token)
		f.requireResponseStatus(put, http.StatusUnauthorized)
		f.requireResponseStatus(commit, http.StatusUnauthorized)
	})
}

func TestRevocationEndsADownload(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		// maxBufferedBytes exceeds the buffers of a simulated connection.
		const maxBufferedBytes = 5 << 20
		f.putText("acme/large", generateBody(24<<20))
		token := f.createToken(quire.TokenOptions{Prefix: "acme/"})
		response, err := f.http.Do(f.newRequest(http.MethodGet, "/v1/objects/acme/large", nil, formatAuthorization(token)))
		f.requireNoError(err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			f.Fatalf("the download has status %d, expected 200", response.StatusCode)
		}
		f.revokeToken(token)
		if byteCount, err := io.Copy(io.Discard, response.Body); byteCount > maxBufferedBytes || err == nil {
			f.Fatalf("the download delivered %d bytes and the error %v after the revocation, expected at most %d and an error", byteCount, err, maxBufferedBytes)
		}
	})
}

func TestCallsOfATokenFailPromptlyWithoutALeader(t *testing.T) {
	// The puts open the client's connections to every node. Without them, the upgrade is refused instead of the call.
	for _, putCount := range []int{0, 60} {
		runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
			client := f.connectWithToken(f.createToken(quire.TokenOptions{Prefix: "acme/"}))
			for index := range putCount {
				_, err := client.Put(f.Context(), fmt.Sprint("acme/", index), []byte{1})
				f.requireNoError(err)
			}
			tx := client.Begin()
			_, err := tx.GetSnapshot(f.Context())
			f.requireNoError(err)
			tx.Put("acme/0", nil)
			f.cluster.CutPower(0, 1)
			time.Sleep(12 * time.Second)
			for name, call := range map[string]func() error{
				"Commit": func() error { _, err := tx.Commit(f.Context()); return err },
				"Get":    func() error { _, err := client.Get(f.Context(), "acme/a"); return err },
			} {
				startTime := time.Now()
				if err := call(); !errors.Is(err, quire.ErrUnavailable) || time.Since(startTime) > 5*time.Second {
					f.Errorf("%s after %d puts returned %v after %v, expected unavailable within 5s of simulated time", name, putCount, err, time.Since(startTime))
				}
			}
			// A node halts by waiting on a mutex for its HTTP handlers, which stops the simulated clock. So they end first.
			time.Sleep(5 * time.Second)
		})
	}
}
