package s3gateway_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/palisade-docs/quire"
)

// rawConnection sends the parts of requests separately.
type rawConnection struct {
	*fixture
	socket    net.Conn
	responses *bufio.Reader
}

func (f *fixture) dialRawConnection() rawConnection {
	socket, err := net.Dial("tcp", f.address)
	f.requireNoError(err)
	f.Cleanup(func() { _ = socket.Close() })
	return rawConnection{f, socket, bufio.NewReader(socket)}
}

// requireStatus sends data, and returns the body of the next response.
func (c rawConnection) requireStatus(data string, expected int) string {
	c.Helper()
	c.requireNoError(discardResult(io.WriteString(c.socket, data)))
	response, err := http.ReadResponse(c.responses, nil)
	c.requireNoError(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	c.requireNoError(err)
	c.requireEqual(fmt.Sprintf("the status of the response %q", body), response.StatusCode, expected)
	return string(body)
}

// beginChunkedPut sends the head of a put of "key", and waits until the gateway asks for the body.
func (f *fixture) beginChunkedPut(header http.Header) rawConnection {
	var encoded bytes.Buffer
	f.requireNoError(f.signPut(unsignedPayload, header).Header.Write(&encoded))
	connection := f.dialRawConnection()
	connection.requireStatus(fmt.Sprintf("PUT /acme/key HTTP/1.1\r\nHost: %s\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n%s\r\n", f.address, &encoded), http.StatusContinue)
	return connection
}

func TestWriteWhoseHeaderPrecedesDeleteBucketIsRefused(t *testing.T) {
	const putChunks = "4\r\nlate\r\n0\r\n\r\n"
	for name, test := range map[string]struct {
		tokenPrefix, chunks string
		header              http.Header
		recreateBucket      func(*fixture)
	}{
		"token inside the bucket": {"acme/k", putChunks, http.Header{}, func(*fixture) {}},
		"native recreation":       {"", putChunks, http.Header{}, func(f *fixture) { f.putNativeObjects("acme/native") }},
		"CreateBucket":            {"", putChunks, http.Header{}, func(f *fixture) { f.requireNoError(newBucketCreation(bucket)(f.ctx, f.client, nil)) }},
		"copy":                    {"", "0\r\n\r\n", http.Header{"X-Amz-Copy-Source": {"beta/source"}}, func(f *fixture) { f.putNativeObjects("acme/native") }},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.putNativeObjects("beta/source")
			f.token = f.createToken(quire.TokenOptions{Prefix: test.tokenPrefix, AllowPartialName: true})
			connection := f.beginChunkedPut(test.header)
			f.requireNoError(discardResult(f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: new(bucket)})))
			test.recreateBucket(f)
			expectedKeys := f.listNativeKeys("acme/")
			f.requireSubstring(connection.requireStatus(test.chunks, http.StatusNotFound), "NoSuchBucket")
			f.requireEqual("the keys of the bucket", f.listNativeKeys("acme/"), expectedKeys)
		})
	}
}

func TestBodyOfARefusedRequestIsNotParsedAsARequest(t *testing.T) {
	f := startFixture(t)
	// Only this request gets status 417.
	const body = "GET /acme/key HTTP/1.1\r\nHost: a\r\nExpect: other\r\n\r\n"
	for requestLine, expected := range map[string]int{
		"PROPFIND /acme/key": http.StatusNotImplemented, "put /acme/key": http.StatusNotImplemented, "OPTIONS *": http.StatusOK,
		"GET /acme/key": http.StatusForbidden, "PATCH /acme/key": http.StatusForbidden, "PUT /acme/%ff": http.StatusBadRequest,
	} {
		for _, paddingBytes := range []int{0, 8 << 10} {
			if requestLine == "OPTIONS *" && paddingBytes > 0 {
				continue // net/http closes this connection.
			}
			connection := f.dialRawConnection()
			connection.requireStatus(fmt.Sprintf("%s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%*s%s", requestLine, paddingBytes+len(body), paddingBytes, "", body), expected)
			connection.requireStatus("GET /acme/key HTTP/1.1\r\nHost: a\r\n\r\n", http.StatusForbidden)
			connection.requireStatus("GET /acme/%ff HTTP/1.1\r\nHost: a\r\n\r\n", http.StatusBadRequest)
		}
	}
}

func TestEmptyPutThatExpectsContinueGetsIt(t *testing.T) {
	f := startFixture(t)
	var encoded bytes.Buffer
	f.requireNoError(f.signPut(unsignedPayload, http.Header{"Expect": {"100-continue"}}).Write(&encoded))
	connection := f.dialRawConnection()
	connection.requireStatus(encoded.String(), http.StatusContinue)
	connection.requireStatus("", http.StatusOK)
}
