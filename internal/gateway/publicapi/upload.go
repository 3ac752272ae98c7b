package publicapi

import (
	"context"
	"crypto/sha256"
	"encoding"
	"hash"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/processor"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	parallelPartCount = 3
	// leaseResolution is the duration of a lease epoch.
	leaseResolution = time.Second
)

// postUpload stores a body and returns its handle.
func (o *objectServer) postUpload(writer http.ResponseWriter, request *http.Request) error {
	if err := authorizeEarly(request.Context(), api.UploadPart.GetName(), &quirev1.UploadPartRequest{}); err != nil {
		return err
	}
	body, err := o.openRequestBody(writer, request, "")
	if err != nil {
		return err
	}
	firstPart, err := body.readPart(request.Context())
	if err != nil {
		return err
	}
	renewals := lifetime.NewGroup()
	defer renewals.Stop()
	startTime := time.Now()
	finished, err := o.uploadBody(request.Context(), body, firstPart, renewals)
	if err == nil && time.Since(startTime) > leaseResolution {
		// The caller counts the lease from the response.
		_, err = callWithRetry(request.Context(), o.renewUpload, &quirev1.RenewUploadRequest{HandleOrPart: finished.Handle})
	}
	if err != nil {
		return err
	}
	return writeMessage(writer, finished)
}

func writeMessage(writer http.ResponseWriter, message proto.Message) error {
	encoded, err := jsonCodec{}.Marshal(message)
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

// uploadBody stores firstPart, which it releases, and the rest of body. The lease is renewed until renewals stops.
func (o *objectServer) uploadBody(ctx context.Context, body *requestBody, firstPart bufferedPart, renewals *lifetime.Group) (*quirev1.FinishUploadResponse, error) {
	finish, digest := &quirev1.FinishUploadRequest{ExpectedSha256: body.expectedSHA256}, sha256.New()
	if len(firstPart.data) == 0 {
		o.buffers.Release(firstPart.ticket)
		return o.finishUpload(ctx, finish)
	}
	first, err := o.storePart(ctx, &quirev1.UploadPartRequest{}, firstPart, startHashing(digest, firstPart.data, body.isEnd))
	if err != nil {
		return nil, err
	}
	principal, _ := auth.GetPrincipal(ctx)
	renewals.Start(func(ctx context.Context) { o.holdUpload(auth.WithPrincipal(ctx, principal), first) })
	if finish.Parts, err = o.uploadLaterParts(ctx, body, digest, first.Part); err != nil {
		return nil, err
	}
	return o.finishUpload(ctx, finish)
}

// startHashing adds data to digest, whose state the next part needs, and then closes the result.
func startHashing(digest hash.Hash, data []byte, isLastPart bool) <-chan struct{} {
	isHashed := make(chan struct{})
	go func() {
		defer close(isHashed)
		if !isLastPart {
			processor.HashInSteps(digest, data)
		}
	}()
	return isHashed
}

// storePart sends request with the data of part, which it releases once isHashed is closed too.
func (o *objectServer) storePart(ctx context.Context, request *quirev1.UploadPartRequest, part bufferedPart, isHashed <-chan struct{}) (*quirev1.UploadPartResponse, error) {
	request.Data = part.data
	response, err := callInTransfer(ctx, o.uploadPart, request, request.PreviousPart != nil)
	<-isHashed
	o.buffers.Release(part.ticket)
	return response, err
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
// digest has hashed the content of firstPart.
func (o *objectServer) uploadLaterParts(ctx context.Context, body *requestBody, digest hash.Hash, firstPart []byte) ([][]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	senders, sendersCtx := errgroup.WithContext(ctx)
	senders.SetLimit(parallelPartCount)
	parts, isHashed := []*[]byte{&firstPart}, startHashing(digest, nil, true)
	for !body.isEnd && sendersCtx.Err() == nil {
		buffered, err := body.readPart(ctx)
		if <-isHashed; err != nil {
			cancel()
			_ = senders.Wait()
			return nil, err
		}
		if len(buffered.data) == 0 {
			o.buffers.Release(buffered.ticket)
			break
		}
		request, part := &quirev1.UploadPartRequest{PreviousPart: firstPart}, new([]byte)
		// The marshaling of a SHA-256 state cannot fail.
		request.Sha256State, _ = digest.(encoding.BinaryMarshaler).MarshalBinary()
		parts = append(parts, part)
		isPartHashed := startHashing(digest, buffered.data, body.isEnd)
		isHashed = isPartHashed
		senders.Go(func() error {
			response, err := o.storePart(sendersCtx, request, buffered, isPartHashed)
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
