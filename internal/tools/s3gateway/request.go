package s3gateway

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/middlewares"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
)

// request is the state of one S3 request.
type request struct {
	ctx    context.Context
	server *Server
	// head is the result of convertHead.
	head     fiber.Ctx
	response response
	wire     wireReader
	framing  framingReader
	// decoder removes the framing of a streaming payload, and is nil for any other.
	decoder middlewares.ChecksumReader

	id, region string
	// startTime is that of the handler. After a pause of the process, arrivalTime precedes it.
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
	// getInitialWitness belongs to readInitialWitness.
	getInitialWitness func() (bucketWitness, error)
	// isQueued is set if the request waits for this gateway's earlier writes of its only written key.
	isQueued bool
	// groupClass is the latewrite.Guard.GroupClass of a queued write, or empty if it joins no group.
	groupClass string
	// committedVersion is that of the request's last transaction.
	committedVersion quire.Version
}

func newRequest(ctx context.Context, server *Server, writer http.ResponseWriter, source *http.Request) *request {
	r := &request{
		ctx: ctx, server: server, head: convertHead(source), wire: newWireReader(source), startTime: time.Now(),
		response: response{writer: writer, status: http.StatusOK},
		id:       strconv.FormatUint(rand.Uint64(), 16), resources: resources{server: server},
	}
	arrivalTime, knownVersion := server.estimateArrival()
	r.arrivalTime, r.guard = arrivalTime, latewrite.NewGuard(r.wire.connection, server.stallThreshold, arrivalTime, knownVersion)
	if source.Method == http.MethodPut || source.Method == http.MethodPost {
		server.needsSample.Store(true)
	}
	// The entry keeps net/http from guessing a type.
	writer.Header()["Content-Type"] = nil
	r.setHeader("Server", "Quire")
	r.setHeader("Vary", "Origin")
	r.setHeader("x-amz-request-id", r.id)
	// A browser shows a stored page in an opaque origin, without scripts, and guesses no type.
	r.setHeader("Content-Security-Policy", "sandbox")
	r.setHeader("X-Content-Type-Options", "nosniff")
	return r
}

// getBucketPrefix returns the prefix of the Quire keys in the bucket.
func (r *request) getBucketPrefix() string { return r.bucket + "/" }

// getObjectKey returns the Quire key of the object.
func (r *request) getObjectKey() string { return r.bucket + "/" + r.key }
