package s3gateway

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
)

func newError(status int, code, format string, arguments ...any) s3err.APIError {
	return s3err.APIError{HTTPStatusCode: status, Code: code, Description: fmt.Sprintf(format, arguments...)}
}

func newInvalidArgumentError(format string, arguments ...any) error {
	return newError(http.StatusBadRequest, "InvalidArgument", format, arguments...)
}

func newMalformedXMLError(format string, arguments ...any) error {
	return newError(http.StatusBadRequest, "MalformedXML", format, arguments...)
}

func newNotImplementedError(format string, arguments ...any) error {
	return newError(http.StatusNotImplemented, "NotImplemented", "Quire does not implement "+format+".", arguments...)
}

func (r *request) sendError(err error) {
	failure := r.convertError(err)
	r.response.status = failure.StatusCode()
	r.sendDocument(failure.XMLBody(r.id, ""))
}

// convertError returns the S3 form of err, and logs an unexpected one.
func (r *request) convertError(err error) s3err.S3Error {
	if failure, isConverted := errors.AsType[s3err.S3Error](err); isConverted {
		return failure
	}
	if cause, isClientError := errors.AsType[*quire.Error](err); isClientError {
		switch cause.Code {
		case quire.CodeNotFound:
			return s3err.GetAPIError(s3err.ErrNoSuchKey)
		case quire.CodePermissionDenied, quire.CodeUnauthenticated:
			return newError(http.StatusForbidden, "AccessDenied", "%s", cause.Message)
		case quire.CodeInvalidArgument:
			return newError(http.StatusBadRequest, "InvalidArgument", "%s", cause.Message)
		case quire.CodeTooLarge:
			return newError(http.StatusBadRequest, "EntityTooLarge", "%s", cause.Message)
		case quire.CodeQuotaExceeded:
			// SDKs would retry a status of 5xx.
			return newError(http.StatusForbidden, "QuotaExceeded", "%s: %s", cause.Code, cause.Message)
		case quire.CodeNoSpace:
			return newError(http.StatusInsufficientStorage, "InsufficientStorage", "%s", cause.Message)
		case quire.CodeOverloaded, quire.CodeAborted:
			return newError(http.StatusServiceUnavailable, "SlowDown", "%s", cause.Message)
		case quire.CodeUnavailable, quire.CodeSnapshotTooOld, quire.CodeUploadExpired:
			return newError(http.StatusServiceUnavailable, "ServiceUnavailable", "%s", cause.Message)
		case quire.CodeOutcomeUnknown, quire.CodeOutcomeExpired:
			return newError(http.StatusInternalServerError, "InternalError", "The write may have been committed: %s", cause.Message)
		}
	}
	r.server.logger.Error("request failed", "request_id", r.id, "bucket", r.bucket, "key", r.key, "error", err)
	return s3err.GetAPIError(s3err.ErrInternalError)
}
