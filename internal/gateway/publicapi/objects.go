package publicapi

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// PlainPathPrefix starts the paths of the plain HTTP calls. They contain keys, so they must not
	// pass through an http.ServeMux, which removes "//" and "..".
	PlainPathPrefix = "/v1/"
	objectsPath     = PlainPathPrefix + "objects/"
	uploadsPath     = PlainPathPrefix + "uploads"
	uploadPartsPath = uploadsPath + "/parts"

	versionHeader       = "Quire-Version"
	snapshotHeader      = "Quire-Snapshot"
	metadataHeader      = "Quire-Metadata"
	sha256Header        = "Quire-Sha256"
	previousPartHeader  = "Quire-Previous-Part"
	transactionIDHeader = "Quire-Transaction-Id"

	chunkBytes = keyspace.MaxChunkBytes
	// transferOverheadBytes covers the goroutines and the connection of a call.
	transferOverheadBytes = 40 << 10
	// stallTimeout ends a transfer whose caller neither sends nor receives.
	stallTimeout = time.Minute
	// retryTimeout bounds the retries of one step of a transfer.
	retryTimeout = 10 * time.Second
	retryDelay   = 100 * time.Millisecond
)

// objectServer translates plain HTTP calls into the methods of StoreService, behind their rules.
type objectServer struct {
	read          handlerFunc[quirev1.ReadRequest, quirev1.ReadResponse]
	readBody      handlerFunc[quirev1.ReadBodyRequest, quirev1.ReadBodyResponse]
	uploadPart    handlerFunc[quirev1.UploadPartRequest, quirev1.UploadPartResponse]
	finishUpload  handlerFunc[quirev1.FinishUploadRequest, quirev1.FinishUploadResponse]
	renewUpload   handlerFunc[quirev1.RenewUploadRequest, quirev1.RenewUploadResponse]
	readJournal   handlerFunc[quirev1.WatchRequest, quirev1.WatchResponse]
	commit        handlerFunc[quirev1.CommitRequest, quirev1.CommitResponse]
	resolveTime   handlerFunc[quirev1.ResolveTimeRequest, quirev1.ResolveTimeResponse]
	pinSnapshot   handlerFunc[quirev1.PinSnapshotRequest, quirev1.PinSnapshotResponse]
	unpinSnapshot handlerFunc[quirev1.UnpinSnapshotRequest, quirev1.UnpinSnapshotResponse]
	takeTurn      handlerFunc[quirev1.TakeTurnRequest, quirev1.TakeTurnResponse]
	endTurn       handlerFunc[quirev1.EndTurnRequest, quirev1.EndTurnResponse]
	getBackend    func() (*Backend, error)
	// memory counts the bytes of requests, and buffers those of bodies that wait for their callers.
	memory, buffers   *admission.Queue
	streamWindowBytes int64
	writeLocks        latewrite.KeyLocks
	pauses            latewrite.PauseDetector
}

func (o *objectServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	reservation := &admission.Reservation{Context: request.Context(), Queue: o.memory}
	defer reservation.Release()
	overheadBytes := int64(transferOverheadBytes)
	if request.ProtoMajor >= 2 && request.ContentLength != 0 {
		overheadBytes += o.streamWindowBytes
	}
	err := reservation.Open(admission.NewFlow(getPrincipalName(reservation), strings.TrimPrefix(request.URL.Path, objectsPath)), overheadBytes)
	if err == nil {
		err = o.routeRequest(writer, request.WithContext(reservation))
	}
	if err != nil {
		WriteError(writer, request, err)
	}
}

// routeRequest returns an error only if it has written nothing.
func (o *objectServer) routeRequest(writer http.ResponseWriter, request *http.Request) error {
	key, isObject := strings.CutPrefix(request.URL.Path, objectsPath)
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	query, err := parseQuery(request.URL, isObject && key == "", isObject && isRead)
	if err != nil {
		return err
	}
	if err := validateHeaders(request); err != nil {
		return err
	}
	if key == "" {
		key = query.Get("key")
	}
	switch {
	case isObject && isRead:
		return o.getObject(writer, request, key, query)
	case isObject && request.Method == http.MethodPut:
		return o.putObject(writer, request, key)
	case isObject && request.Method == http.MethodDelete:
		return o.deleteObject(writer, request, key)
	case request.URL.Path == uploadsPath && request.Method == http.MethodPost:
		return o.postUpload(writer, request)
	case request.URL.Path == uploadPartsPath && request.Method == http.MethodPost:
		return o.postUploadPart(writer, request)
	default:
		return errcode.New(errcode.UnknownEndpoint, "there is no endpoint %s %.200q; expected GET, HEAD, PUT or DELETE %sKEY, or POST %s or %s",
			request.Method, request.URL.Path, objectsPath, uploadsPath, uploadPartsPath)
	}
}

// parseQuery refuses an unknown parameter, which is usually the rest of a key with an unescaped "?".
func parseQuery(target *url.URL, allowsKey, allowsSnapshot bool) (url.Values, error) {
	query, err := url.ParseQuery(target.RawQuery)
	if err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "the query string is malformed: %v", err)
	}
	if len(query) == 0 && (target.ForceQuery || target.RawQuery != "") {
		return nil, errcode.New(errcode.InvalidArgument, `the query string has no parameter; write a "?" in a key as %%3F`)
	}
	for name, values := range query {
		if isAllowed := name == "key" && allowsKey || name == "snapshot" && allowsSnapshot; !isAllowed || len(values) > 1 {
			return nil, errcode.New(errcode.InvalidArgument, `query parameter %.40q is unexpected or repeated; write a "?" in a key as %%3F`, name)
		}
	}
	return query, nil
}

func getPrincipalName(ctx context.Context) string {
	principal, _ := auth.GetPrincipal(ctx)
	return principal.Name
}

// waitForBuffer admits a buffer of a transfer. One that has begun retries for up to stallTimeout,
// because its caller would have to start again.
func waitForBuffer(ctx context.Context, buffers *admission.Queue, flow admission.Flow, byteCount int64, hasBegun bool) (admission.Ticket, error) {
	for deadline := time.Now().Add(stallTimeout); ; {
		ticket, err := buffers.WaitForAdmission(ctx, flow, byteCount)
		if !hasBegun || !isTransient(err) || time.Now().After(deadline) || !lifetime.Sleep(ctx, retryDelay) {
			return ticket, err
		}
	}
}

func isTransient(err error) bool {
	return errcode.Has(err, errcode.Unavailable) || errcode.Has(err, errcode.Overloaded)
}

// callWithRetry repeats an idempotent call during a failover, but not during a lasting outage.
func callWithRetry[Request, Response any](ctx context.Context, handler handlerFunc[Request, Response], request *Request) (*Response, error) {
	return callInTransfer(ctx, handler, request, false)
}

// callInTransfer is callWithRetry. With hasBegun it also retries in a lasting outage, since a refusal would waste the transferred bytes.
func callInTransfer[Request, Response any](ctx context.Context, handler handlerFunc[Request, Response], request *Request, hasBegun bool) (*Response, error) {
	for deadline := time.Now().Add(retryTimeout); ; {
		response, err := handler(ctx, request)
		if !isTransient(err) || !hasBegun && errcode.From(err).IsLasting || time.Now().After(deadline) || !lifetime.Sleep(ctx, retryDelay) {
			return response, err
		}
	}
}

// renewLease calls renew after delay, and then after each third of the lease, until ctx ends or a
// renewal is refused. The step that needs the lease reports its loss.
func renewLease(ctx context.Context, delay time.Duration, renew func() (leaseMs uint64, err error)) {
	for lifetime.Sleep(ctx, delay) {
		leaseMs, err := renew()
		if err != nil && !isTransient(err) {
			return
		}
		delay = max(getRenewalDelay(leaseMs), retryDelay)
	}
}

func getRenewalDelay(leaseMs uint64) time.Duration {
	return time.Duration(leaseMs) * time.Millisecond / 3
}
