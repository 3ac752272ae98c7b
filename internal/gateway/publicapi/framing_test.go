package publicapi_test

import (
	"bufio"
	"io"
	"net/http"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func (f *fixture) getRawStatus(requestLine, remainder string) (status int) {
	connection, err := f.cluster.Network.NewDialer(testcluster.ClientAddress)(f.Context(), f.cluster.GetAddress(0))
	f.requireNoError(err)
	defer connection.Close()
	_, err = io.WriteString(connection, requestLine+"\r\nHost: localhost\r\n"+remainder)
	f.requireNoError(err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	f.requireNoError(err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestNoBodyOrTrailerIsIgnored(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const path, chunked = objects + "acme/a", "Transfer-Encoding: chunked\r\n"
		for _, request := range [][2]string{
			{"PUT " + path + " HTTP/1.0", "\r\nnew"},
			{"PUT " + path + " HTTP/1.0", chunked + "\r\n3\r\nnew\r\n0\r\n\r\n"},
			{"PUT " + objects + "%FEhidden/a HTTP/1.1", "\r\n"},
			{"DELETE " + objects + "%FEhidden/a HTTP/1.1", "\r\n"},
			{"PUT " + path + " HTTP/1.1", "X-Amz-Checksum-Sha256: AAAA\r\n\r\n"},
			{"PUT " + path + " HTTP/1.1", "X-Checksum-Sha256: AAAA\r\n\r\n"},
			{"PUT " + path + " HTTP/1.1", "X-Goog-Hash: crc32c=AAAA\r\n\r\n"},
			{"POST /v1/uploads HTTP/1.0", "\r\nnew"},
			{"PUT " + path + " HTTP/1.1", chunked + "Trailer: Quire-Sha256\r\n\r\n3\r\nnew\r\n0\r\nQuire-Sha256: 00\r\n\r\n"},
			{"PUT " + path + " HTTP/1.1", chunked + "\r\n3\r\nnew\r\n0\r\nIf-None-Match: *\r\n\r\n"},
			{"DELETE " + path + " HTTP/1.1", "Content-Length: 2\r\n\r\n{}"},
			{"DELETE " + path + " HTTP/1.1", chunked + "\r\n2\r\n{}\r\n0\r\n\r\n"},
			{"DELETE " + path + " HTTP/1.1", chunked + "\r\n0\r\nIf-None-Match: *\r\n\r\n"},
			{"DELETE " + path + "? HTTP/1.1", "\r\n"},
			{"DELETE " + path + "?& HTTP/1.1", "\r\n"},
		} {
			if status := f.getRawStatus(request[0], request[1]); status != http.StatusBadRequest {
				f.Errorf("%q returned %d, expected 400", request, status)
			}
		}
		f.expectStatus(http.StatusOK, http.MethodGet, path, "", "If-Match: "+computeETag("shared word"))
		for _, request := range [][2]string{
			{"PUT " + path + " HTTP/1.0", "Content-Length: 3\r\n\r\nnew"},
			{"PUT " + path + " HTTP/1.0", "Content-Length: 0\r\n\r\n"},
			{"PUT " + path + " HTTP/1.1", chunked + "\r\n3\r\nnew\r\n0\r\n\r\n"},
			{"DELETE " + path + " HTTP/1.1", chunked + "\r\n0\r\n\r\n"},
		} {
			if status := f.getRawStatus(request[0], request[1]); status != http.StatusOK {
				f.Errorf("%q returned %d, expected 200", request, status)
			}
		}
	})
}

func TestContentTypeWithAControlCharacterIsEncoded(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		_, err := f.root.Put(f.Context(), "key", nil, quire.WithContentType("a/\x00"))
		f.requireNoError(err)
		if actual, expected := f.expectStatus(http.StatusOK, http.MethodGet, objects+"key", "").header.Get("Content-Type"), "=?UTF-8?b?YS8A?="; actual != expected {
			f.Errorf("Content-Type is %q, expected %q", actual, expected)
		}
	})
}
