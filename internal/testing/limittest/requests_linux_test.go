//go:build !race

package limittest

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// throttledReader limits its source to bytesPerSecond, unless that is 0.
type throttledReader struct {
	ctx            context.Context
	source         io.Reader
	bytesPerSecond int
}

func (r throttledReader) Read(destination []byte) (int, error) {
	count, err := r.source.Read(destination)
	if r.bytesPerSecond > 0 && !lifetime.Sleep(r.ctx, time.Duration(count)*time.Second/time.Duration(r.bytesPerSecond)) {
		return 0, r.ctx.Err()
	}
	return count, err
}

// sendHTTP transfers the request and the response at bytesPerSecond. A refusal has its code, or its status as one.
func (t *tenant) sendHTTP(ctx context.Context, method, url string, body []byte, bytesPerSecond int, authorize func(*http.Request) error) error {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return err
	}
	if len(body) > 0 {
		request.Body, request.ContentLength = io.NopCloser(throttledReader{ctx, bytes.NewReader(body), bytesPerSecond}), int64(len(body))
	}
	if err := authorize(request); err != nil {
		return err
	}
	response, err := t.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err = io.Copy(io.Discard, throttledReader{ctx, response.Body, bytesPerSecond}); response.StatusCode != http.StatusOK {
		return errcode.New(errcode.Code(cmp.Or(response.Header.Get("Quire-Error-Code"), strconv.Itoa(response.StatusCode))), "%s %s", method, url)
	}
	return err
}

// callNode takes headers as alternating names and values.
func (t *tenant) callNode(ctx context.Context, method, path string, body []byte, bytesPerSecond int, headers ...string) error {
	return t.sendHTTP(ctx, method, t.nodeURL+path, body, bytesPerSecond, func(request *http.Request) error {
		request.Header.Set("Authorization", "Bearer "+t.token.GetCredential())
		for index := 0; index < len(headers); index += 2 {
			request.Header.Set(headers[index], headers[index+1])
		}
		return nil
	})
}

func (t *tenant) callObject(ctx context.Context, method, name string, body []byte, bytesPerSecond int) error {
	return t.callNode(ctx, method, "/v1/objects/"+t.bucket+name, body, bytesPerSecond)
}

func (t *tenant) callJSON(ctx context.Context, method string, body []byte, contentEncoding string) error {
	return t.callNode(ctx, http.MethodPost, "/quire.v1.StoreService/"+method, body, 0, "Content-Type", "application/json", "Content-Encoding", contentEncoding)
}

// callS3 appends suffix to the URL of the bucket.
func (t *tenant) callS3(ctx context.Context, method, suffix string, body []byte, bytesPerSecond int) error {
	const payloadHash = "UNSIGNED-PAYLOAD"
	return t.sendHTTP(ctx, method, t.s3URL+suffix, body, bytesPerSecond, func(request *http.Request) error {
		request.Header.Set("X-Amz-Content-Sha256", payloadHash)
		credentials := aws.Credentials{AccessKeyID: t.token.AccessKeyID, SecretAccessKey: t.token.Secret}
		return signer.NewSigner().SignHTTP(ctx, credentials, request, payloadHash, "s3", "us-east-1", time.Now())
	})
}
