package publicapi

import (
	"encoding/base64"
	"net/http"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// wholePartPercent of the memory for transfers may hold parts. The rest keeps downloads and puts running beside slow ones.
const wholePartPercent = 70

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
	// readSinglePart refuses any other size.
	ticket, err := o.wholeParts.WaitForAdmission(ctx, body.flow, min(max(body.size, 0), chunkBytes))
	if err != nil {
		return err
	}
	defer o.wholeParts.Release(ticket)
	part, err := body.readSinglePart(ctx)
	if err != nil {
		return err
	}
	defer o.buffers.Release(part.ticket)
	response, err := callWithRetry(ctx, o.uploadPart, &quirev1.UploadPartRequest{Data: part.data, PreviousPart: previousPart})
	if err != nil {
		return err
	}
	return writeMessage(writer, response)
}
