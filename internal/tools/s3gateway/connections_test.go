package s3gateway_test

import (
	"bufio"
	"net"
	"net/http"
	"testing"
)

func TestAnonymousConnectionsExcludeNoCaller(t *testing.T) {
	const openFileLimit = 100
	f := startFixture(t, func(f *fixture) { f.config.OpenFileLimit = openFileLimit })
	dialGateway := func() net.Conn {
		connection, err := net.Dial("tcp", f.address)
		f.requireNoError(err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	// fetchStatus returns 0 if the gateway has closed connection.
	fetchStatus := func(connection net.Conn, isSigned bool) int {
		request := f.signPut(unsignedPayload, http.Header{})
		if !isSigned {
			request.Header.Del("Authorization")
		}
		_ = request.Write(connection)
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	authenticated, oldestAnonymous := dialGateway(), dialGateway()
	f.requireEqual("the first status", fetchStatus(authenticated, true), http.StatusOK)
	for range 2 * openFileLimit {
		f.requireEqual("the status without a credential", fetchStatus(dialGateway(), false), http.StatusForbidden)
	}
	f.requireEqual("the status on the oldest anonymous connection", fetchStatus(oldestAnonymous, false), 0)
	f.requireEqual("the status on the authenticated connection", fetchStatus(authenticated, true), http.StatusOK)
	f.requireEqual("the status on a new connection", fetchStatus(dialGateway(), true), http.StatusOK)
}
