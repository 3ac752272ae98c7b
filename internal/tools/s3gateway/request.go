package s3gateway

import (
	"bytes"
	"context"
	"encoding/xml"
	"io"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/middlewares"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
)

const (
	xmlContentType             = "application/xml"
	maxUnreservedResponseBytes = 32 << 10
)

// request is the state of one S3 request.
type request struct {
	ctx    context.Context
	server *Server
	// exchange and the body readers are valid only until the handler returns.
	exchange fiber.Ctx
	wire     wireReader
	framing  framingReader
	// decoder removes the framing of a streaming payload, and is nil for any other.
	decoder middlewares.ChecksumReader

	id, region string
	// arrivalTime is that of the header, and startTime that of the handler.
	arrivalTime, startTime time.Time
	// key is empty for an operation on a bucket, and bucket too for one on the service.
	bucket, key     string
	tokenPrefix     string
	isTokenReadOnly bool
	client          *quire.Client
	resources       resources
	// guard is nil for the expiry of uploads, which has no caller.
	guard *latewrite.Guard
	// writtenKeys are those that the request replaces or deletes for its caller. It is nil for an operation on a bucket.
	writtenKeys []string
	// headerTime is when the gateway read the header.
	headerTime time.Time
	// isQueued is set if the request waits for this gateway's earlier writes of its only written key.
	isQueued bool
	// groupClass is the latewrite.Guard.GroupClass of a queued write, or empty if it joins no group.
	groupClass string
}

func newRequest(ctx context.Context, server *Server, exchange fiber.Ctx) *request {
	r := &request{
		ctx: ctx, server: server, exchange: exchange, wire: newWireReader(exchange), startTime: time.Now(),
		id: strconv.FormatUint(rand.Uint64(), 16), resources: resources{server: server},
	}
	arrivalTime, headerTime, knownVersion := parseArrival(r.getHeader(arrivalHeader))
	r.headerTime = headerTime
	r.arrivalTime, r.guard = arrivalTime, latewrite.NewGuard(r.wire.connection, server.stallThreshold, arrivalTime, knownVersion)
	// SDKs take the names of metadata from the headers, with their case.
	exchange.Response().Header.DisableNormalizing()
	exchange.Response().Header.SetNoDefaultContentType(true)
	r.setHeader("x-amz-request-id", r.id)
	// A browser shows a stored page in an opaque origin, without scripts, and guesses no type.
	r.setHeader("Content-Security-Policy", "sandbox")
	r.setHeader("X-Content-Type-Options", "nosniff")
	return r
}

func (r *request) getHeader(name string) string {
	return string(r.exchange.Request().Header.Peek(name))
}

func (r *request) getQuery(name string) string {
	return string(r.exchange.Request().URI().QueryArgs().Peek(name))
}

func (r *request) hasQuery(name string) bool { return r.exchange.Request().URI().QueryArgs().Has(name) }

// setHeader sets a response header, unless value is empty.
func (r *request) setHeader(name, value string) {
	if value != "" {
		r.exchange.Response().Header.Set(name, value)
	}
}

// getBucketPrefix returns the prefix of the Quire keys in the bucket.
func (r *request) getBucketPrefix() string { return r.bucket + "/" }

// getObjectKey returns the Quire key of the object.
func (r *request) getObjectKey() string { return r.bucket + "/" + r.key }

func (r *request) sendXML(document any) error {
	encoded, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	r.sendDocument(append([]byte(xml.Header), encoded...))
	return nil
}

// sendDocument takes ownership of the XML document encoded.
func (r *request) sendDocument(encoded []byte) {
	r.exchange.Response().Header.SetContentType(xmlContentType)
	if len(encoded) > maxUnreservedResponseBytes {
		// A caller that reads slowly keeps its reservation.
		r.sendStream(io.NopCloser(bytes.NewReader(encoded)), int64(len(encoded)))
	} else {
		r.exchange.Response().SetBody(encoded)
	}
}
