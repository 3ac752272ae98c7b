package s3gateway_test

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"testing"
)

// sendRawPut returns the status of a signed put of "key". remainder follows the signed headers.
func (f *fixture) sendRawPut(protocol, payloadHash string, header http.Header, remainder string) int {
	var encoded bytes.Buffer
	f.requireNoError(f.signPut(payloadHash, header).Header.Write(&encoded))
	connection, err := net.Dial("tcp", f.address)
	f.requireNoError(err)
	defer func() { _ = connection.Close() }()
	f.requireNoError(discardResult(fmt.Fprintf(connection, "PUT /acme/key %s\r\nHost: %s\r\n%s%s", protocol, f.address, &encoded, remainder)))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	f.requireNoError(err)
	_ = response.Body.Close()
	return response.StatusCode
}

func TestPutWithoutALengthRequiresADigestOfTheEmptyBody(t *testing.T) {
	f := startFixture(t)
	for _, protocol := range []string{"HTTP/1.0", "HTTP/1.1"} {
		for _, test := range []struct {
			payloadHash, remainder, expectedBody string
			expectedStatus                       int
		}{
			{unsignedPayload, "\r\nhello", "previous", http.StatusLengthRequired},
			{fmt.Sprintf("%x", sha256.Sum256([]byte("hello"))), "\r\nhello", "previous", http.StatusBadRequest},
			{fmt.Sprintf("%x", sha256.Sum256(nil)), "\r\n", "", http.StatusOK},
			{unsignedPayload, "Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==\r\n\r\n", "", http.StatusOK},
			{unsignedPayload, "Content-Length: 0\r\n\r\n", "", http.StatusOK},
		} {
			f.putObject("key", []byte("previous"))
			f.requireEqual(fmt.Sprint("the status of ", test), f.sendRawPut(protocol, test.payloadHash, http.Header{}, test.remainder), test.expectedStatus)
			f.requireBody(newGetInput("key"), []byte(test.expectedBody))
		}
	}
}

func TestHTTPTrailerIsRefused(t *testing.T) {
	f := startFixture(t)
	f.putObject("source", []byte("hello"))
	const wrongDigest = "Content-MD5: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
	copyHeader := http.Header{"X-Amz-Copy-Source": {"acme/source"}}
	streamingHeader := http.Header{"Content-Encoding": {"aws-chunked"}, "X-Amz-Decoded-Content-Length": {"5"}, "X-Amz-Trailer": {"x-amz-checksum-crc32"}}
	for _, test := range []struct {
		payloadHash, body, trailer string
		header                     http.Header
	}{
		{unsignedPayload, "hello", wrongDigest, http.Header{}},
		{"STREAMING-UNSIGNED-PAYLOAD-TRAILER", "5\r\nhello\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n", wrongDigest, streamingHeader},
		{unsignedPayload, "", "x-amz-metadata-directive: REPLACE\r\n", copyHeader},
		// The parser fails at the second field, after it has applied the first.
		{unsignedPayload, "", "x-amz-metadata-directive: REPLACE\r\nContent-Length: 0\r\n", copyHeader},
	} {
		chunks := "Transfer-Encoding: chunked\r\n\r\n"
		if test.body != "" {
			chunks += fmt.Sprintf("%x\r\n%s\r\n", len(test.body), test.body)
		}
		f.putObject("key", []byte("previous"))
		f.requireEqual(fmt.Sprint("the status of ", test), f.sendRawPut("HTTP/1.1", test.payloadHash, test.header.Clone(), chunks+"0\r\n"+test.trailer+"\r\n"), http.StatusBadRequest)
		f.requireBody(newGetInput("key"), []byte("previous"))
		f.requireEqual("the status without the trailer", f.sendRawPut("HTTP/1.1", test.payloadHash, test.header.Clone(), chunks+"0\r\n\r\n"), http.StatusOK)
		f.requireBody(newGetInput("key"), []byte("hello"))
	}
}
