package publicapi

import (
	"errors"
	"io"
	"net/http"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// validateFraming refuses a body or a trailer that the method of request would ignore.
func validateFraming(request *http.Request) error {
	switch request.Method {
	case http.MethodPut, http.MethodPost:
		// net/http takes such a body to be empty.
		if !request.ProtoAtLeast(1, 1) && request.Header.Get("Content-Length") == "" {
			return errcode.New(errcode.InvalidArgument, "a %s of %s requires the header Content-Length", request.Method, request.Proto)
		}
	case http.MethodDelete:
		// A body of an unknown length may be empty.
		if request.ContentLength > 0 || request.ContentLength < 0 && !isAtEnd(request.Body) {
			return errcode.New(errcode.InvalidArgument, "the request has a body, and %s takes none; conditions belong in If-Match and If-None-Match", request.Method)
		}
	}
	return validateTrailer(request.Trailer)
}

func isAtEnd(body io.Reader) bool {
	_, err := io.ReadFull(body, make([]byte, 1))
	return errors.Is(err, io.EOF)
}

// validateTrailer applies both to the declared names and, after the body, to the received fields.
func validateTrailer(trailer http.Header) error {
	for name := range trailer {
		return errcode.New(errcode.InvalidArgument, "trailer %.40s is not supported; send it as a header", name)
	}
	return nil
}
