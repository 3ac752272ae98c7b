package s3gateway

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// pipeListener accepts one connection.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
	closeOnce   sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.connections) })
	return nil
}

// serveConnection runs the gateway with its default timeouts, in the fake time of the test.
func (f *clockFixture) serveConnection() net.Conn {
	callerEnd, serverEnd := net.Pipe()
	listener, tasks := &pipeListener{connections: make(chan net.Conn, 1)}, lifetime.NewGroup()
	listener.connections <- serverEnd
	tasks.Start(func(ctx context.Context) { _ = f.server.Serve(ctx, listener) })
	f.Cleanup(tasks.Stop)
	f.Cleanup(func() { _ = callerEnd.Close() })
	return callerEnd
}

func (f *clockFixture) encodeSignedPut(key, body string) *bytes.Buffer {
	const payloadHash = "UNSIGNED-PAYLOAD"
	token, err := f.client.CreateToken(f.Context(), quire.TokenOptions{})
	f.requireSuccess(nil, err)
	put, err := http.NewRequest(http.MethodPut, "http://gateway/"+key, strings.NewReader(body))
	f.requireSuccess(nil, err)
	put.Header.Set(payloadHashHeader, payloadHash)
	credentials := aws.Credentials{AccessKeyID: token.AccessKeyID, SecretAccessKey: token.Secret}
	f.requireSuccess(nil, v4.NewSigner().SignHTTP(f.Context(), credentials, put, payloadHash, "s3", defaultRegion, time.Now()))
	var encoded bytes.Buffer
	f.requireSuccess(nil, put.Write(&encoded))
	return &encoded
}

func TestPutWithAStalledBodyUnderTheDefaultTimeouts(t *testing.T) {
	for _, test := range []struct {
		stallDuration              time.Duration
		isOvertaken                bool
		expectedStatus             int
		expectedCode, expectedBody string
	}{
		{990 * time.Millisecond, true, http.StatusOK, "", "stalled"},
		{1010 * time.Millisecond, true, http.StatusServiceUnavailable, "ServiceUnavailable", "newer"},
		{59 * time.Second, false, http.StatusOK, "", "stalled"},
		{61 * time.Second, false, http.StatusBadRequest, "RequestTimeout", "old"},
	} {
		runWithClockFixture(t, func(f *clockFixture) {
			f.recreateObject("acme/key", "old")
			connection, encoded := f.serveConnection(), f.encodeSignedPut("acme/key", "stalled")
			resumeTime := time.Now().Add(test.stallDuration)
			f.requireSuccess(connection.Write(encoded.Next(encoded.Len() - 1)))
			if time.Sleep(500 * time.Millisecond); test.isOvertaken {
				f.requireSuccess(f.client.Put(f.Context(), "acme/key", []byte("newer")))
			}
			time.Sleep(time.Until(resumeTime))
			go func() { _, _ = connection.Write(encoded.Bytes()) }()
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			f.requireSuccess(nil, err)
			defer response.Body.Close()
			document, err := io.ReadAll(response.Body)
			f.requireSuccess(nil, err)
			size := f.statObject("acme/key").Size
			if response.StatusCode != test.expectedStatus || !strings.Contains(string(document), test.expectedCode) || size != int64(len(test.expectedBody)) {
				f.Errorf("%+v: the status is %d with the document %q, and the object has %d bytes", test, response.StatusCode, document, size)
			}
		})
	}
}
