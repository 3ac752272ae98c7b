package publicapi

import (
	"context"
	"crypto/sha256"
	"encoding"
	"encoding/hex"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	parallelPartCount = 3
	// initialBufferBytes is the first buffer for a body of unknown size.
	initialBufferBytes = 32 << 10
)

// requestBody reads the body of a PUT or POST in parts.
type requestBody struct {
	reader         io.Reader
	controller     *http.ResponseController
	expectedSHA256 []byte
	// size is the declared size, or -1.
	size, receivedBytes int64
	isEnd               bool
}

func openRequestBody(writer http.ResponseWriter, request *http.Request) (*requestBody, error) {
	body := &requestBody{reader: request.Body, controller: http.NewResponseController(writer), size: request.ContentLength}
	if values := request.Header.Values(sha256Header); values != nil {
		var err error
		if body.expectedSHA256, err = hex.DecodeString(values[0]); err != nil || len(body.expectedSHA256) != sha256.Size {
			return nil, errcode.New(errcode.InvalidArgument, "header %s is %.80q; expected 64 hexadecimal digits", sha256Header, values[0])
		}
	}
	switch contentEncoding := request.Header.Get("Content-Encoding"); {
	case contentEncoding != "" && contentEncoding != "identity":
		return nil, errcode.New(errcode.InvalidArgument, "Content-Encoding %.40q is not supported; a body is stored as it is sent", contentEncoding)
	case request.Header.Get("Content-Range") != "":
		return nil, errcode.New(errcode.InvalidArgument, "Content-Range is not supported; send the whole body")
	}
	return body, checkBodySize(body.size)
}

func checkBodySize(size int64) error {
	if size > keyspace.MaxObjectBytes {
		return errcode.New(errcode.TooLarge, "the body has at least %d bytes; the limit is %d", size, int64(keyspace.MaxObjectBytes))
	}
	return nil
}

// getBufferBytes returns the most memory that the parts of the body take at once.
func (b *requestBody) getBufferBytes() int64 {
	const limit = (parallelPartCount + 1) * chunkBytes
	if b.size < 0 {
		return limit
	}
	return min(b.size, limit)
}

// readPart returns up to chunkBytes, and fewer only at the end. Only io.EOF ends a body, so a
// connection that breaks is an error. Each part has its own buffer, because a slow blob holder may
// still be receiving it after UploadPart has returned.
func (b *requestBody) readPart() ([]byte, error) {
	capacity := int64(chunkBytes)
	if b.size >= 0 {
		// The spare byte detects the end.
		capacity = min(capacity, b.size-b.receivedBytes+1)
	} else if b.receivedBytes == 0 {
		capacity = initialBufferBytes
	}
	part := make([]byte, 0, capacity)
	for len(part) < chunkBytes && !b.isEnd {
		if len(part) == cap(part) {
			part = append(make([]byte, 0, min(4*len(part), chunkBytes)), part...)
		}
		// Both protocols of the node's server support deadlines.
		_ = b.controller.SetReadDeadline(time.Now().Add(stallTimeout))
		count, err := b.reader.Read(part[len(part):cap(part)])
		part, b.receivedBytes, b.isEnd = part[:len(part)+count], b.receivedBytes+int64(count), err == io.EOF
		if err != nil && !b.isEnd {
			return nil, errcode.New(errcode.InvalidArgument, "the body was cut short after %d bytes: %v", b.receivedBytes, err)
		}
	}
	_ = b.controller.SetReadDeadline(time.Time{})
	return part, checkBodySize(b.receivedBytes)
}

// postUpload stores a body and returns its handle.
func (o *objectServer) postUpload(writer http.ResponseWriter, request *http.Request) error {
	if err := authorizeEarly(request.Context(), api.UploadPart.GetName(), &quirev1.UploadPartRequest{}); err != nil {
		return err
	}
	body, err := openRequestBody(writer, request)
	if err != nil {
		return err
	}
	release, err := o.reserveBuffers(body.getBufferBytes())
	if err != nil {
		return err
	}
	defer release()
	firstPart, err := body.readPart()
	if err != nil {
		return err
	}
	renewals := lifetime.NewGroup()
	defer renewals.Stop()
	finished, err := o.uploadBody(request.Context(), body, firstPart, renewals)
	if err != nil {
		return err
	}
	encoded, err := strictJSON{}.Marshal(finished)
	if err == nil {
		writeJSON(writer, encoded)
	}
	return err
}

// authorizeEarly applies a method's rule before the body is read. The call applies it again.
func authorizeEarly(ctx context.Context, methodName string, request any) error {
	principal, _ := auth.GetPrincipal(ctx)
	return getRule(methodName).authorizeRequest(principal, request)
}

func writeJSON(writer http.ResponseWriter, encoded []byte) {
	writer.Header().Set("Content-Type", "application/json")
	// A failed write means that the caller has gone.
	_, _ = writer.Write(append(encoded, '\n'))
}

// uploadBody stores data and the rest of body. The lease is renewed until renewals stops.
func (o *objectServer) uploadBody(ctx context.Context, body *requestBody, data []byte, renewals *lifetime.Group) (*quirev1.FinishUploadResponse, error) {
	finish := &quirev1.FinishUploadRequest{ExpectedSha256: body.expectedSHA256}
	if len(data) > 0 {
		first, err := callWithRetry(ctx, o.uploadPart, &quirev1.UploadPartRequest{Data: data})
		if err != nil {
			return nil, err
		}
		principal, _ := auth.GetPrincipal(ctx)
		renewals.Start(func(ctx context.Context) { o.holdUpload(auth.WithPrincipal(ctx, principal), first) })
		if finish.Parts, err = o.uploadLaterParts(ctx, body, data, first.Part); err != nil {
			return nil, err
		}
	}
	return o.finishUpload(ctx, finish)
}

func (o *objectServer) holdUpload(ctx context.Context, first *quirev1.UploadPartResponse) {
	renewLease(ctx, getRenewalDelay(first.LeaseMs), func() (uint64, error) {
		response, err := o.renewUpload(ctx, &quirev1.RenewUploadRequest{HandleOrPart: first.Part})
		if err != nil {
			return 0, err
		}
		return response.LeaseMs, nil
	})
}

// uploadLaterParts reads the body while earlier parts are hashed and stored, and returns all parts.
// data is the content of firstPart.
func (o *objectServer) uploadLaterParts(ctx context.Context, body *requestBody, data, firstPart []byte) ([][]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	senders, sendersCtx := errgroup.WithContext(ctx)
	senders.SetLimit(parallelPartCount)
	parts, digest := []*[]byte{&firstPart}, sha256.New()
	for !body.isEnd && sendersCtx.Err() == nil {
		previous, isHashed := data, make(chan struct{})
		go func() {
			defer close(isHashed)
			digest.Write(previous)
		}()
		var err error
		data, err = body.readPart()
		if <-isHashed; err != nil {
			cancel()
			_ = senders.Wait()
			return nil, err
		}
		if len(data) == 0 {
			break
		}
		request, part := &quirev1.UploadPartRequest{Data: data, PreviousPart: firstPart}, new([]byte)
		// The marshaling of a SHA-256 state cannot fail.
		request.Sha256State, _ = digest.(encoding.BinaryMarshaler).MarshalBinary()
		parts = append(parts, part)
		senders.Go(func() error {
			response, err := callWithRetry(sendersCtx, o.uploadPart, request)
			*part = response.GetPart()
			return err
		})
	}
	if err := senders.Wait(); err != nil {
		return nil, err
	}
	if !body.isEnd {
		return nil, errcode.New(errcode.Unavailable, "the upload was canceled after %d bytes", body.receivedBytes)
	}
	sealed := make([][]byte, len(parts))
	for index, part := range parts {
		sealed[index] = *part
	}
	return sealed, nil
}
