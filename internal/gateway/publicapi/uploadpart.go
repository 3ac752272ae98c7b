package publicapi

import (
	"context"
	"encoding/base64"
	"net/http"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// postUploadPart is UploadPart with the data as the request's body. The caller holds all state of the
// upload, so it can resend a part to any node.
func (o *objectServer) postUploadPart(writer http.ResponseWriter, request *http.Request) error {
	ctx := request.Context()
	if err := authorizeEarly(ctx, api.UploadPart.GetName(), &quirev1.UploadPartRequest{}); err != nil {
		return err
	}
	previousPart, err := base64.StdEncoding.DecodeString(request.Header.Get(previousPartHeader))
	if err != nil {
		return errcode.New(errcode.InvalidArgument, "header %s is not the `part` of an earlier response: %v", previousPartHeader, err)
	}
	body, err := o.openRequestBody(writer, request, "")
	if err != nil {
		return err
	}
	if body.size < 0 {
		return errcode.New(errcode.InvalidArgument, "a part needs the header Content-Length")
	} else if body.size > chunkBytes {
		return errcode.New(errcode.TooLarge, "the body has %d bytes; a part has at most %d", body.size, chunkBytes)
	}
	response, err := o.storeAsOnePart(ctx, body, previousPart)
	if err != nil {
		return err
	}
	return writeMessage(writer, response)
}

// storeAsOnePart stores body in several chunks if memory is short, so that slow parts do not exclude others.
func (o *objectServer) storeAsOnePart(ctx context.Context, body *requestBody, previousPart []byte) (*quirev1.UploadPartResponse, error) {
	backend, err := o.getBackend()
	if err == nil {
		body.shortPartCount, err = backend.GetExtraChunkCount(ctx, previousPart)
	}
	if err != nil {
		return nil, err
	}
	for isFirst := true; ; isFirst = false {
		buffered, err := body.readPart(ctx)
		if err != nil {
			return nil, err
		}
		isLast := body.receivedBytes == body.size
		if isLast {
			// The body may have ended before io.EOF is read.
			_ = body.controller.SetReadDeadline(time.Time{})
		}
		response, err := callInTransfer(ctx, o.uploadPart, &quirev1.UploadPartRequest{Data: buffered.data, PreviousPart: previousPart}, !isFirst)
		if o.buffers.Release(buffered.ticket); err == nil && !isFirst {
			response.Part, err = backend.JoinParts(ctx, previousPart, response.Part)
		}
		if err != nil || isLast {
			return response, err
		}
		previousPart = response.Part
	}
}
