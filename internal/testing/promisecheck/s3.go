//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
)

const (
	s3GatewayCount = 2
	s3WriterCount  = 3
	s3PartBytes    = 5 << 20
)

type s3Gateways struct {
	*cluster
	token        quire.Token
	processes    [s3GatewayCount]*process
	httpClient   http.Client
	requestCount atomic.Uint64
}

type s3Response struct {
	// status is statusOK, statusRefused (no effect) or statusUnknown.
	status, code string
	header       http.Header
	body         []byte
}

func (r s3Response) getError() error {
	if r.status == statusOK {
		return nil
	}
	return &quire.Error{Code: quire.Code(r.code), Message: extractElement(r.body, "Message")}
}

func (r s3Response) isRetryable() bool {
	return r.status == statusUnknown || r.code == "ServiceUnavailable" || r.code == "SlowDown"
}

func startS3Gateways(c *cluster) *s3Gateways {
	g := &s3Gateways{cluster: c, httpClient: http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: time.Minute}}
	requireSuccess(retryUntilSuccess(time.Minute, func() (err error) {
		g.token, err = c.admin.CreateToken(context.Background(), quire.TokenOptions{Separate: true})
		return err
	}))
	for index := range s3GatewayCount {
		g.restartGateway(index)
	}
	c.recorder.addEvent("s3_create_bucket", g.sendWithRetries("PUT", "/bucket", "", nil).getError())
	return g
}

func (g *s3Gateways) getAddress(index int) string {
	return formatAddress(g.options.basePort + 2*maxNodeCount + index)
}

func (g *s3Gateways) restartGateway(index int) {
	if previous := g.processes[index]; previous != nil {
		previous.sendSignal(syscall.SIGKILL)
		<-previous.exited
	}
	logPath := filepath.Join(g.options.outputDirectory, fmt.Sprintf("s3-%d.log", index))
	g.processes[index] = g.startProcess("quire-s3", logPath, "--listen", g.getAddress(index), "--endpoint", strings.Join(g.config.Endpoints, ","))
}

func extractElement(document []byte, name string) string {
	_, rest, _ := bytes.Cut(document, []byte("<"+name+">"))
	text, _, _ := bytes.Cut(rest, []byte("</"))
	return string(text)
}

func (g *s3Gateways) sendRequest(method, path, query string, body []byte) s3Response {
	return g.sendRequestWithHeader(method, path, query, nil, body)
}

// sendRequestWithHeader signs a request with Signature Version 4. query must be in canonical form.
func (g *s3Gateways) sendRequestWithHeader(method, path, query string, header http.Header, body []byte) s3Response {
	host := g.getAddress(int(g.requestCount.Add(1) % s3GatewayCount))
	request, err := http.NewRequest(method, "http://"+host+path+"?"+query, bytes.NewReader(body))
	requireSuccess(err)
	maps.Copy(request.Header, header)
	const signedHeaders = "host;x-amz-content-sha256;x-amz-date"
	timestamp, payloadHash := time.Now().UTC().Format("20060102T150405Z"), fmt.Sprintf("%x", sha256.Sum256(body))
	scope := timestamp[:8] + "/us-east-1/s3/aws4_request"
	canonical := strings.Join([]string{method, path, query, "host:" + host, "x-amz-content-sha256:" + payloadHash, "x-amz-date:" + timestamp, "", signedHeaders, payloadHash}, "\n")
	signature := []byte("AWS4" + g.token.Secret)
	for _, message := range append(strings.Split(scope, "/"), fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", timestamp, scope, sha256.Sum256([]byte(canonical)))) {
		signer := hmac.New(sha256.New, signature)
		signer.Write([]byte(message))
		signature = signer.Sum(nil)
	}
	request.Header.Set("X-Amz-Date", timestamp)
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	request.Header.Set("Authorization", fmt.Sprintf("AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x", g.token.AccessKeyID, scope, signedHeaders, signature))
	response, err := g.httpClient.Do(request)
	if err != nil {
		return s3Response{status: statusUnknown, code: "no_response"}
	}
	defer response.Body.Close()
	result := s3Response{status: statusOK, header: response.Header}
	if result.body, err = io.ReadAll(response.Body); err != nil {
		return s3Response{status: statusUnknown, code: "truncated_response"}
	}
	if response.StatusCode >= 300 || method == "POST" && bytes.Contains(result.body, []byte("<Error>")) {
		if result.status, result.code = statusRefused, extractElement(result.body, "Code"); result.code == "InternalError" {
			result.status = statusUnknown
		}
	}
	return result
}

func (g *s3Gateways) sendWithRetries(method, path, query string, body []byte) (response s3Response) {
	_ = retryUntilSuccess(recoveryTimeout, func() error {
		if response = g.sendRequest(method, path, query, body); response.isRetryable() {
			return response.getError()
		}
		return nil
	})
	return response
}

func formatS3Path(writerIndex int) string { return fmt.Sprintf("/bucket/object%d", writerIndex) }

// runWrite writes the object of writerIndex, which has no other writer, and reads it.
func (g *s3Gateways) runWrite(ctx context.Context, owner *worker, writerIndex int) {
	path := formatS3Path(writerIndex)
	defer g.recordRead(path)
	sendWrite := func(label, method, query string, body []byte, expectedHash string) s3Response {
		record := &Record{Kind: kindS3Write, Label: label, Key: path, Start: g.recorder.getTime(), Result: expectedHash}
		response := g.sendRequest(method, path, query, body)
		record.Status, record.Code, record.Message = response.status, response.code, extractElement(response.body, "Message")
		g.recorder.addRecord(record)
		return response
	}
	if owner.random.IntN(2) == 0 {
		body, value := owner.createBinaryBody(100 + owner.random.IntN(400_000))
		sendWrite("put", "PUT", "", body, value.Hash)
		return
	}
	created := g.sendWithRetries("POST", path, "uploads=", nil)
	if g.recorder.addEvent("s3_create_upload", created.getError()); created.status != statusOK {
		return
	}
	uploadQuery, document := "uploadId="+extractElement(created.body, "UploadId"), "<CompleteMultipartUpload>"
	body, value := owner.createBinaryBody(s3PartBytes + 1 + owner.random.IntN(400_000))
	for index, part := range [][]byte{body[:s3PartBytes], body[s3PartBytes:]} {
		response := g.sendWithRetries("PUT", path, fmt.Sprintf("partNumber=%d&%s", index+1, uploadQuery), part)
		if g.recorder.addEvent("s3_upload_part", response.getError()); response.status != statusOK {
			g.recorder.addViolation("s3_multipart", "part %d of %s: %v", index+1, uploadQuery, response.getError())
			return
		}
		document += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, response.header.Get("ETag"))
		if sleepFor(ctx, time.Duration(owner.random.IntN(1500))*time.Millisecond); writerIndex == 0 && owner.random.IntN(4) == 0 {
			// The part outlives its upload lease, so only its hidden key keeps it from collection.
			sleepFor(ctx, 45*time.Second)
		}
	}
	var response s3Response
	_ = retryUntilSuccess(recoveryTimeout, func() error {
		if response = sendWrite("complete", "POST", uploadQuery, []byte(document+"</CompleteMultipartUpload>"), value.Hash); response.isRetryable() {
			return response.getError()
		}
		return nil
	})
	if response.status != statusOK {
		g.recorder.addViolation("s3_multipart", "completion of %s with acknowledged parts: %v", uploadQuery, response.getError())
	}
}

func (g *s3Gateways) recordRead(path string) {
	record := &Record{Kind: kindS3Read, Key: path, Start: g.recorder.getTime(), Status: statusOK}
	if response := g.sendWithRetries("GET", path, "", nil); response.status == statusOK {
		record.Result = hashBody(response.body)
	} else if response.code != "NoSuchKey" {
		g.recorder.addViolation("unreadable", "GET %s: %v", path, response.getError())
		return
	}
	g.recorder.addRecord(record)
}

func (g *s3Gateways) auditAndStop() {
	for index := range s3WriterCount {
		g.recordRead(formatS3Path(index))
	}
	for _, gateway := range g.processes {
		gateway.sendSignal(syscall.SIGKILL)
		<-gateway.exited
	}
}
