package publicapi

import (
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// errorCodeHeader carries the exact code, which the gRPC status codes are too coarse for.
const errorCodeHeader = "Quire-Error-Code"

var statusCodes = map[errcode.Code]connect.Code{
	errcode.InvalidArgument:    connect.CodeInvalidArgument,
	errcode.ChecksumMismatch:   connect.CodeInvalidArgument,
	errcode.TooLarge:           connect.CodeInvalidArgument,
	errcode.NotFound:           connect.CodeNotFound,
	errcode.AlreadyExists:      connect.CodeAlreadyExists,
	errcode.SnapshotTooOld:     connect.CodeOutOfRange,
	errcode.JournalTruncated:   connect.CodeOutOfRange,
	errcode.OutcomeExpired:     connect.CodeOutOfRange,
	errcode.UploadExpired:      connect.CodeFailedPrecondition,
	errcode.PreconditionFailed: connect.CodeFailedPrecondition,
	errcode.Unavailable:        connect.CodeUnavailable,
	errcode.IndexUnavailable:   connect.CodeUnavailable,
	errcode.Overloaded:         connect.CodeResourceExhausted,
	errcode.QuotaExceeded:      connect.CodeResourceExhausted,
	errcode.NoSpace:            connect.CodeResourceExhausted,
	errcode.Unauthenticated:    connect.CodeUnauthenticated,
	errcode.PermissionDenied:   connect.CodePermissionDenied,
	errcode.UnknownEndpoint:    connect.CodeUnimplemented,
	errcode.OutcomeUnknown:     connect.CodeUnknown,
}

func convertError(err error) *connect.Error {
	cause := errcode.From(err)
	statusCode, isKnown := statusCodes[cause.Code]
	if !isKnown {
		statusCode = connect.CodeInternal
	}
	converted := connect.NewError(statusCode, cause)
	converted.Meta().Set(errorCodeHeader, string(cause.Code))
	detail, err := connect.NewErrorDetail(&quirev1.ErrorDetail{Code: string(cause.Code), Message: cause.Message, OldestVersion: cause.OldestVersion})
	if err == nil {
		converted.AddDetail(detail)
	}
	return converted
}

// WriteError answers request with err, in the protocol that the request uses.
func WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	code := errcode.From(err).Code
	if code == errcode.Unauthenticated {
		writer.Header().Set("Www-Authenticate", "Bearer")
	}
	if request.Method == http.MethodPost && !strings.HasPrefix(request.URL.Path, PlainPathPrefix) {
		// A failed write means that the caller has gone.
		_ = connect.NewErrorWriter().Write(writer, request, convertError(err))
		return
	}
	writer.Header().Set(errorCodeHeader, string(code))
	transport.WriteRefusal(writer, err)
}
