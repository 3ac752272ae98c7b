package s3gateway

import (
	"net/http"
	"slices"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3err"
)

const maxHeaderBytes = 16 << 10

// headFactory serves no connection. It creates the values that versitygw's functions take.
var headFactory = fiber.New(fiber.Config{Immutable: true})

// convertHead returns the request line and the headers of source in the form that versitygw verifies.
// Operations read that form too, so that they act on exactly what the signature covers.
func convertHead(source *http.Request) fiber.Ctx {
	converted := &fasthttp.RequestCtx{}
	header := &converted.Request.Header
	header.SetNoDefaultContentType(true)
	header.SetMethod(source.Method)
	header.SetRequestURI(source.RequestURI)
	header.SetHost(source.Host)
	if source.ContentLength == chunkedLength {
		header.SetContentLength(chunkedLength)
	}
	for name, values := range source.Header {
		for _, value := range values {
			header.Add(name, value)
		}
	}
	return headFactory.AcquireCtx(converted)
}

// validateHead refuses a request whose signature cannot be verified, because of its method or its size.
func validateHead(source *http.Request) error {
	if !slices.Contains(fiber.DefaultMethods, source.Method) {
		return newNotImplementedError("the method %.32q", source.Method)
	}
	byteCount := len(source.RequestURI) + len(source.Host)
	for name, values := range source.Header {
		for _, value := range values {
			byteCount += len(name) + len(value) + len(": \r\n")
		}
	}
	if byteCount > maxHeaderBytes {
		return s3err.GetRequestHeaderSectionTooLargeErr(maxHeaderBytes)
	}
	return nil
}

func (r *request) getHeader(name string) string {
	return string(r.head.Request().Header.Peek(name))
}

func (r *request) getQuery(name string) string {
	return string(r.head.Request().URI().QueryArgs().Peek(name))
}

func (r *request) hasQuery(name string) bool { return r.head.Request().URI().QueryArgs().Has(name) }

func (r *request) getBaseURL() string {
	if r.wire.source.TLS != nil {
		return "https://" + r.wire.source.Host
	}
	return "http://" + r.wire.source.Host
}
