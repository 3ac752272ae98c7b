package s3gateway_test

import (
	"bufio"
	"bytes"
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const (
	signingRegion   = "us-east-1"
	unsignedPayload = "UNSIGNED-PAYLOAD"
	signedChunks    = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	unsignedChunks  = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	chunkBytes      = 64 << 10
)

func (f *fixture) getCredentials() aws.Credentials {
	return aws.Credentials{AccessKeyID: f.token.AccessKeyID, SecretAccessKey: f.token.Secret}
}

// signPut returns a put of "key" without a body. Content-Length is not signed.
func (f *fixture) signPut(payloadHash string, header http.Header) *http.Request {
	request, err := http.NewRequest(http.MethodPut, f.url+"/acme/key", nil)
	f.requireNoError(err)
	request.Header = header
	header.Set("X-Amz-Content-Sha256", payloadHash)
	f.requireNoError(v4.NewSigner().SignHTTP(f.ctx, f.getCredentials(), request, payloadHash, "s3", signingRegion, time.Now()))
	return request
}

// sendPut sends all of body but its last omittedBytes, closes its side if there are any, and returns the error code.
func (f *fixture) sendPut(request *http.Request, body []byte, omittedBytes int) string {
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	var encoded bytes.Buffer
	f.requireNoError(request.Write(&encoded))
	connection, err := net.Dial("tcp", f.address)
	f.requireNoError(err)
	defer connection.Close()
	_, err = connection.Write(encoded.Bytes()[:encoded.Len()-omittedBytes])
	f.requireNoError(err)
	if omittedBytes > 0 {
		f.requireNoError(connection.(*net.TCPConn).CloseWrite())
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	if err != nil {
		return "no response"
	}
	defer response.Body.Close()
	var failure struct{ Code string }
	if response.StatusCode != http.StatusOK {
		f.requireNoError(xml.NewDecoder(response.Body).Decode(&failure))
	}
	return failure.Code
}

// encodeSignedChunks returns a put and its payload, in which each chunk has a signature.
func (f *fixture) encodeSignedChunks(body []byte) (*http.Request, []byte) {
	request := f.signPut(signedChunks, http.Header{"X-Amz-Decoded-Content-Length": {strconv.Itoa(len(body))}, "Content-Encoding": {"aws-chunked"}})
	return request, f.signChunks(request, body)
}

func (f *fixture) signChunks(request *http.Request, body []byte) []byte {
	_, signatureText, _ := strings.Cut(request.Header.Get("Authorization"), "Signature=")
	seed, err := hex.DecodeString(signatureText)
	f.requireNoError(err)
	signingTime, err := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
	f.requireNoError(err)
	signer := v4.NewStreamSigner(f.getCredentials(), "s3", signingRegion, seed)
	var encoded []byte
	for _, chunk := range append(slices.Collect(slices.Chunk(body, chunkBytes)), nil) {
		signature, err := signer.GetSignature(f.ctx, nil, chunk, signingTime)
		f.requireNoError(err)
		encoded = fmt.Appendf(encoded, "%x;chunk-signature=%x\r\n%s\r\n", len(chunk), signature, chunk)
	}
	return encoded
}

func (f *fixture) encodeUnsignedChunks(body []byte, trailer string) (*http.Request, []byte) {
	request := f.signPut(unsignedChunks, http.Header{"X-Amz-Decoded-Content-Length": {strconv.Itoa(len(body))}, "X-Amz-Trailer": {"x-amz-checksum-crc32"}})
	return request, fmt.Appendf(nil, "%x\r\n%s\r\n0\r\n%s\r\n\r\n", len(body), body, trailer)
}

func TestDamagedBodiesChangeNothing(t *testing.T) {
	f := startFixture(t)
	for _, size := range []int{20 << 10, 300 << 10, 4<<20 + 1} {
		f.putObject("key", []byte("old"))
		body := createRandomBody(size)
		requireCode := func(name, actual, expected string) {
			t.Helper()
			f.requireEqual(fmt.Sprintf("error for %d bytes with %s", size, name), actual, expected)
		}
		requireCode("a short body", f.sendPut(f.signPut(unsignedPayload, http.Header{}), body, 1), "IncompleteBody")
		requireCode("a wrong SHA-256", f.sendPut(f.signPut(fmt.Sprintf("%x", sha256.Sum256(nil)), http.Header{}), body, 0), "XAmzContentSHA256Mismatch")
		requireCode("a wrong MD5", f.sendPut(f.signPut(unsignedPayload, http.Header{"Content-Md5": {"1B2M2Y8AsgTpgAmY7PhCfg=="}}), body, 0), "BadDigest")
		requireCode("a wrong CRC-32", f.sendPut(f.signPut(unsignedPayload, http.Header{"X-Amz-Checksum-Crc32": {"AAAAAA=="}}), body, 0), "BadDigest")

		request, encoded := f.encodeUnsignedChunks(body, "x-amz-checksum-crc32:AAAAAA==")
		requireCode("a wrong trailer", f.sendPut(request, encoded, 0), "BadDigest")
		requireCode("a short trailer", f.sendPut(request, encoded, 10), "IncompleteBody")
		requireCode("undeclared framing", f.sendPut(f.signPut(unsignedPayload, request.Header), encoded, 0), "NotImplemented")
		request, encoded = f.encodeUnsignedChunks(body, strings.Repeat("x", 1<<20))
		requireCode("an oversized trailer", f.sendPut(request, encoded, 0), "IncompleteBody")

		request, encoded = f.encodeSignedChunks(body)
		lastChunkEnd := bytes.LastIndex(encoded, []byte("\r\n0;chunk-signature="))
		requireCode("no final chunk", f.sendPut(request, encoded[:lastChunkEnd], 0), "IncompleteBody")
		requireCode("a negative chunk size", f.sendPut(request, slices.Concat([]byte("-f"), encoded), 0), "IncompleteBody")
		encoded[lastChunkEnd-1]++
		requireCode("a changed chunk", f.sendPut(request, encoded, 0), "SignatureDoesNotMatch")
		f.requireBody(newGetInput("key"), []byte("old"))

		encoded[lastChunkEnd-1]--
		requireCode("intact signed chunks", f.sendPut(request, encoded, 0), "")
		f.requireBody(newGetInput("key"), body)
		checksum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)))
		request, encoded = f.encodeUnsignedChunks(body, "x-amz-checksum-crc32:"+checksum)
		requireCode("an intact trailer", f.sendPut(request, encoded, 0), "")
		f.requireEqual("checksum", *f.requireBody(newGetInput("key"), body).ChecksumCRC32, checksum)
	}
}

func TestSignedTrailerMayEndWithALineFeed(t *testing.T) {
	f := startFixture(t)
	for _, separator := range []string{"\r\n", "\n\r\n"} {
		body := createRandomBody(len(separator))
		request := f.signPut(signedChunks+"-TRAILER", http.Header{"X-Amz-Decoded-Content-Length": {strconv.Itoa(len(body))}, "X-Amz-Trailer": {"x-amz-checksum-crc32"}})
		chunks := bytes.TrimSuffix(f.signChunks(request, body), []byte("\r\n\r\n"))
		trailer := "x-amz-checksum-crc32:" + base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)))
		date, signature := request.Header.Get("X-Amz-Date"), []byte("AWS4"+f.token.Secret)
		scope := []string{date[:8], signingRegion, "s3", "aws4_request"}
		signedText := fmt.Sprintf("AWS4-HMAC-SHA256-TRAILER\n%s\n%s\n%s\n%x", date, strings.Join(scope, "/"), chunks[len(chunks)-64:], sha256.Sum256([]byte(trailer+"\n")))
		for _, message := range append(scope, signedText) {
			mac := hmac.New(sha256.New, signature)
			mac.Write([]byte(message))
			signature = mac.Sum(nil)
		}
		encoded := fmt.Appendf(chunks, "\r\n%s%sx-amz-trailer-signature:%x\r\n\r\n", trailer, separator, signature)
		f.requireEqual("the error", f.sendPut(request, encoded, 0), "")
		f.requireBody(newGetInput("key"), body)
	}
}

func TestChunkedPutWithoutALengthIsAccepted(t *testing.T) {
	f := startFixture(t)
	request := f.signPut(unsignedPayload, http.Header{})
	request.Body, request.ContentLength = io.NopCloser(strings.NewReader("body")), -1
	response, err := f.httpClient.Do(request)
	f.requireNoError(err)
	defer response.Body.Close()
	f.requireEqual("the status of the chunked put", response.StatusCode, http.StatusOK)
}

func (f *fixture) requireAcceptedSignature(request *http.Request) {
	response, err := f.httpClient.Do(request)
	f.requireNoError(err)
	defer response.Body.Close()
	f.requireEqual("the status of the signed request", response.StatusCode, http.StatusOK)
}

func TestPresignedURLOfSignatureVersion2IsAccepted(t *testing.T) {
	f := startFixture(t)
	f.putObject("key", nil)
	expiry, signature := fmt.Sprint(time.Now().Add(time.Hour).Unix()), hmac.New(sha1.New, []byte(f.token.Secret))
	signature.Write([]byte("GET\n\n\n" + expiry + "\n/acme/key"))
	query := url.Values{"AWSAccessKeyId": {f.token.AccessKeyID}, "Expires": {expiry}, "Signature": {base64.StdEncoding.EncodeToString(signature.Sum(nil))}}
	request, err := http.NewRequest(http.MethodGet, f.url+"/acme/key?"+query.Encode(), nil)
	f.requireNoError(err)
	f.requireAcceptedSignature(request)
}

func TestSignatureWithOnlyADateHeaderIsAccepted(t *testing.T) {
	f := startFixture(t)
	f.putObject("key", nil)
	now := time.Now().UTC()
	date, scope, names := now.Format(http.TimeFormat), now.Format("20060102/")+signingRegion+"/s3/aws4_request", "date;host;x-amz-content-sha256"
	canonical := fmt.Appendf(nil, "GET\n/acme/key\n\ndate:%s\nhost:%s\nx-amz-content-sha256:%s\n\n%s\n%[3]s", date, f.address, unsignedPayload, names)
	signature := []byte("AWS4" + f.token.Secret)
	for _, input := range append(strings.Split(scope, "/"), fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", now.Format("20060102T150405Z"), scope, sha256.Sum256(canonical))) {
		digest := hmac.New(sha256.New, signature)
		digest.Write([]byte(input))
		signature = digest.Sum(nil)
	}
	request, err := http.NewRequest(http.MethodGet, f.url+"/acme/key", nil)
	f.requireNoError(err)
	request.Header = http.Header{"Date": {date}, "X-Amz-Content-Sha256": {unsignedPayload}}
	request.Header.Set("Authorization", fmt.Sprintf("AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x", f.token.AccessKeyID, scope, names, signature))
	f.requireAcceptedSignature(request)
}

func TestSignatureVersion2GrantsOnlyItsRequestForAtMostAWeek(t *testing.T) {
	f := startFixture(t)
	for _, test := range []struct {
		validity       time.Duration
		method, target string
		expected       int
	}{
		{7 * 24 * time.Hour, http.MethodPut, "key?x-amz-meta-a=b", http.StatusOK},
		{8 * 24 * time.Hour, http.MethodPut, "key?x-amz-meta-a=b", http.StatusForbidden},
		{-time.Hour, http.MethodPut, "key?x-amz-meta-a=b", http.StatusForbidden},
		{time.Hour, http.MethodDelete, "key?x-amz-meta-a=b", http.StatusForbidden},
		{time.Hour, http.MethodPut, "key/?x-amz-meta-a=b", http.StatusForbidden},
		{time.Hour, http.MethodPut, "key?x-amz-meta-a=c", http.StatusForbidden},
		{time.Hour, http.MethodPut, "key?x-amz-meta-a=b&X-Amz-Copy-Source=acme/other", http.StatusForbidden},
		{time.Hour, http.MethodPut, "key?x-amz-meta-a=b&uploadId=1&partNumber=1", http.StatusForbidden},
	} {
		expiry, signature := fmt.Sprint(time.Now().Add(test.validity).Unix()), hmac.New(sha1.New, []byte(f.token.Secret))
		signature.Write([]byte("PUT\n\n\n" + expiry + "\nx-amz-meta-a:b\n/acme/key"))
		query := url.Values{"AWSAccessKeyId": {f.token.AccessKeyID}, "Expires": {expiry}, "Signature": {base64.StdEncoding.EncodeToString(signature.Sum(nil))}}
		request, err := http.NewRequest(test.method, f.url+"/acme/"+test.target+"&"+query.Encode(), nil)
		f.requireNoError(err)
		response, err := f.httpClient.Do(request)
		f.requireNoError(err)
		f.requireNoError(response.Body.Close())
		f.requireEqual(fmt.Sprint("the status of ", test), response.StatusCode, test.expected)
	}
}

func TestSignatureVersion2GrantsNoListing(t *testing.T) {
	f := startFixture(t)
	f.putObject("private/key", nil)
	for target, resource := range map[string]string{
		"/?": "/", "/acme?": "/acme", "/acme/?prefix=public/": "/acme/", "/acme?list-type=2&prefix=": "/acme?list-type=2",
		"/acme?versions": "/acme?versions", "/acme?uploads": "/acme?uploads", "/acme?location": "/acme?location",
	} {
		expiry, signature := fmt.Sprint(time.Now().Add(time.Hour).Unix()), hmac.New(sha1.New, []byte(f.token.Secret))
		signature.Write([]byte("GET\n\n\n" + expiry + "\n" + resource))
		query := url.Values{"AWSAccessKeyId": {f.token.AccessKeyID}, "Expires": {expiry}, "Signature": {base64.StdEncoding.EncodeToString(signature.Sum(nil))}}
		response, content := f.sendRequest(http.MethodGet, f.url+target+"&"+query.Encode(), http.Header{}, "")
		if target == "/acme?location" {
			f.requireEqual("the status of "+target, response.StatusCode, http.StatusOK)
			continue
		}
		f.requireEqual("the status of "+target, response.StatusCode, http.StatusForbidden)
		f.requireSubstring(content, "s3v4")
	}
}

// Only the TLS layer is closed, so the socket shows no disconnect.
func TestChunkedPutCommitsOnlyAfterItsLastChunk(t *testing.T) {
	f := startFixture(t, withTLS)
	for _, test := range []struct{ chunks, expected string }{
		{"0\r\n\r\n", ""},
		{"2\r\nbo\r\n2\r\ndy\r\n0\r\n\r\n", "body"},
		{"5\r\nshort\r\n", "body"},
		{"6\r\nshort", "body"},
		{"", "body"},
	} {
		var encoded bytes.Buffer
		f.requireNoError(f.signPut(unsignedPayload, http.Header{}).Header.Write(&encoded))
		connection, err := tls.Dial("tcp", f.address, f.httpClient.Transport.(*http.Transport).TLSClientConfig)
		f.requireNoError(err)
		f.requireNoError(discardResult(fmt.Fprintf(connection, "PUT /acme/key HTTP/1.1\r\nHost: %s\r\nTransfer-Encoding: chunked\r\n%s\r\n%s", f.address, &encoded, test.chunks)))
		f.requireNoError(connection.CloseWrite())
		_, _ = io.Copy(io.Discard, connection)
		_ = connection.Close()
		f.requireBody(newGetInput("key"), []byte(test.expected))
	}
}
