package publicapi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/gateway"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// maxEmbeddedBodyBytes is the largest body that travels in the commit. A retry stores it again.
const maxEmbeddedBodyBytes = 256 << 10

// turnHoldMs bounds how long the turn of a write that has lost a conflict delays the others.
const turnHoldMs = 350

// objectWrite is a put or delete of one key, whose caller has no id to resolve.
type objectWrite struct {
	key string
	// isRPC is set for a call of Commit, which reports a failure without retries.
	isRPC    bool
	expected conditions
	writes   []*quirev1.Write
	guard    *latewrite.Guard
	// hasTriedKnownVersion is set once an attempt has used the known version of guard as its snapshot.
	hasTriedKnownVersion bool
}

// getKnownVersion returns 0 on a node that is starting.
func (o *objectServer) getKnownVersion() uint64 {
	if backend, err := o.getBackend(); err == nil {
		return backend.GetKnownVersion()
	}
	return 0
}

func (o *objectServer) newObjectWrite(request *http.Request, key string, write *quirev1.Write) (*objectWrite, error) {
	expected, err := parseConditions(request.Header)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(keyspace.ValidateKey(key), keyspace.ValidateVisibility(key)); err != nil {
		return nil, err
	}
	writes := []*quirev1.Write{write}
	guard := o.newGuard(request.Context())
	return &objectWrite{key: key, expected: expected, writes: writes, guard: guard}, authorizeEarly(request.Context(), api.Commit.GetName(), &quirev1.CommitRequest{Writes: writes})
}

// admitWrite is gateway.Gateway.AdmitWrite. It does no work for a caller that left while its request was in the socket.
func (o *objectServer) admitWrite(ctx context.Context, key string) (_ context.Context, endWrite func(), err error) {
	backend, err := o.getBackend()
	if err != nil {
		// The steps of the write wait for a node that is starting.
		return ctx, func() {}, nil
	}
	if err := latewrite.CheckCaller(ctx); err != nil {
		return nil, nil, err
	}
	return backend.AdmitWrite(ctx, key)
}

func (o *objectServer) deleteObject(writer http.ResponseWriter, request *http.Request, key string) error {
	write, err := o.newObjectWrite(request, key, &quirev1.Write{Operation: &quirev1.Write_Delete{Delete: &quirev1.Delete{Key: key}}})
	if err != nil {
		return err
	}
	if err := validateFraming(request); err != nil {
		return err
	}
	ctx, endWrite, err := o.admitWrite(request.Context(), key)
	if err != nil {
		return err
	}
	defer endWrite()
	response, err := o.commitWrite(ctx, writer.Header(), write)
	if err == nil {
		writeOutcome(writer, response.Outcome)
	}
	return err
}

func (o *objectServer) putObject(writer http.ResponseWriter, request *http.Request, key string) error {
	ctx, put := request.Context(), &quirev1.Put{Key: key, ContentType: request.Header.Get("Content-Type")}
	write, err := o.newObjectWrite(request, key, &quirev1.Write{Operation: &quirev1.Write_Put{Put: put}})
	if err != nil {
		return err
	}
	if put.Metadata, err = parseMetadata(request.Header); err != nil {
		return err
	}
	// No put stores a promotion, so the ETag of the response must not cover one.
	delete(put.Metadata, keyspace.S3PromotionName)
	body, err := o.openRequestBody(writer, request, key)
	if err != nil {
		return err
	}
	if body.size >= 0 && body.size <= maxEmbeddedBodyBytes {
		var endWrite func()
		if ctx, endWrite, err = o.admitWrite(ctx, key); err != nil {
			return err
		}
		defer endWrite()
	} else if !write.expected.isEmpty() {
		// A condition that is already false saves the transfer. The commit checks it again.
		if _, err := o.checkConditions(ctx, write); err != nil {
			return err
		}
	}
	o.observeFreshVersion(ctx, write)
	body.reader = &latewrite.Reader{Guard: write.guard, Source: body.reader, GetVersion: o.getKnownVersion, CheckJournal: func() {
		checkCtx, cancel := context.WithTimeout(ctx, periodicCheckTimeout)
		defer cancel()
		// After a failure the known version stays behind, so commitWrite repeats the check.
		_ = o.advanceKnownVersion(checkCtx, write, o.getKnownVersion())
	}}
	renewals := lifetime.NewGroup()
	defer renewals.Stop()
	digest, err := o.receiveBody(ctx, body, put, renewals)
	if err != nil {
		return err
	}
	response, err := o.commitWrite(ctx, writer.Header(), write)
	if err == nil {
		writer.Header().Set("Etag", formatETag(&quirev1.ObjectInfo{Sha256: digest, ContentType: put.ContentType, ContentTypeDeclared: put.ContentType != "", Metadata: put.Metadata}))
		writeOutcome(writer, response.Outcome)
	}
	return err
}

func parseMetadata(header http.Header) (map[string]string, error) {
	values, err := url.ParseQuery(strings.Join(header.Values(metadataHeader), "&"))
	if err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "header %s must have the form of a query string: %v", metadataHeader, err)
	}
	metadata := map[string]string{}
	for name, repeated := range values {
		if len(repeated) > 1 {
			return nil, errcode.New(errcode.InvalidArgument, "header %s has the name %.40q more than once", metadataHeader, name)
		}
		metadata[name] = repeated[0]
	}
	return metadata, nil
}

// receiveBody sets the body or the upload handle of put, and returns the SHA-256 of the body.
func (o *objectServer) receiveBody(ctx context.Context, body *requestBody, put *quirev1.Put, renewals *lifetime.Group) ([]byte, error) {
	startTime := time.Now()
	part, err := body.readPart(ctx)
	if gateway.RecordExternalWait(ctx, startTime); err != nil {
		return nil, err
	}
	if data := part.data; body.isEnd && len(data) <= maxEmbeddedBodyBytes {
		defer o.buffers.Release(part.ticket)
		put.Body, put.ExpectedSha256 = data, body.expectedSHA256
		digest := sha256.Sum256(data)
		return digest[:], admission.ReserveMemory(ctx, put.Key, int64(cap(data)))
	}
	finished, err := o.uploadBody(ctx, body, part, renewals)
	put.UploadHandle = finished.GetHandle()
	return finished.GetSha256(), err
}

// checkConditions returns a fresh snapshot at which the conditions of write hold.
func (o *objectServer) checkConditions(ctx context.Context, write *objectWrite) (snapshot uint64, err error) {
	if write.isRPC {
		backend, err := o.getBackend()
		if err != nil {
			return 0, err
		}
		ctx, cancel := context.WithTimeout(ctx, rpcWaitTimeout)
		defer cancel()
		if snapshot, err = backend.ChooseSnapshot(ctx, 0); err != nil && ctx.Err() != nil {
			err = errcode.New(errcode.Unavailable, "this node has not reached a leader with a majority within %v", rpcWaitTimeout)
		}
		return snapshot, err
	}
	response, err := callWithRetry(ctx, o.read, &quirev1.ReadRequest{Gets: []*quirev1.Get{{Key: write.key}}})
	if err != nil {
		return 0, err
	}
	current := response.Gets[0].Object
	write.guard.RecordKeyVersion(current.GetVersion())
	if write.expected.hasETag() {
		if current, err = o.resolveDeclaredType(ctx, response, false); err != nil {
			return 0, err
		}
	}
	return response.Snapshot, write.expected.checkWrite(write.key, current)
}

// buildDependencies returns a range of the key, which also conflicts with a recursive delete. Only a
// conditional write has read the key, whose body is then taken for a manifest and stored inline.
func (w *objectWrite) buildDependencies() []*quirev1.ReadDependency {
	keyRange := &quirev1.KeyRange{Start: []byte(w.key), End: []byte(keyspace.GetSuccessor(w.key))}
	reads := []*quirev1.ReadDependency{{Target: &quirev1.ReadDependency_Range{Range: keyRange}}}
	if w.expected.isEmpty() {
		return reads
	}
	return append(reads, &quirev1.ReadDependency{Target: &quirev1.ReadDependency_Key{Key: w.key}})
}

// commitWrite commits write if its conditions hold at the commit, and evaluates them again after a
// conflict. It names the last attempt in header, so that the caller can resolve an unknown outcome.
func (o *objectServer) commitWrite(ctx context.Context, header http.Header, write *objectWrite) (decision *quirev1.CommitResponse, err error) {
	o.waitForCancellations(ctx)
	var groupErr error
	if write.writes[0].GetPut() != nil && write.expected.ifNoneMatch == nil && slices.Contains(write.expected.ifMatch, "*") {
		write.guard.GroupClass = "put of an existing key"
	}
	if write.expected.isEmpty() || write.guard.GroupClass != "" {
		write.guard.JoinGroup = func(invitation latewrite.Invitation) bool {
			response, err := o.sendAttempt(ctx, header, write, &quirev1.CommitRequest{Snapshot: invitation.Snapshot, WriteGroup: invitation.Group})
			if response.GetOutcome().GetCommitted() || errcode.Has(err, errcode.OutcomeUnknown) || errcode.Has(err, errcode.Internal) {
				decision, groupErr = response, err
			}
			return decision != nil || groupErr != nil
		}
	}
	lockTimeout := retryTimeout
	if write.isRPC {
		lockTimeout = rpcWaitTimeout
	}
	lockTime := time.Now()
	unlock, err := o.writeLocks.LockKey(ctx, write.key, write.guard, lockTimeout)
	if gateway.RecordExternalWait(ctx, lockTime); err != nil {
		return nil, err
	}
	defer func() { unlock(decision.GetOutcome().GetVersion(), err) }()
	if decision != nil || groupErr != nil {
		return decision, groupErr
	}
	return o.runAttempts(ctx, header, write)
}

// sendAttempt completes request, which has its snapshot.
func (o *objectServer) sendAttempt(ctx context.Context, header http.Header, write *objectWrite, request *quirev1.CommitRequest) (*quirev1.CommitResponse, error) {
	request.Id, request.Reads, request.Writes = keyspace.FormatGeneratedID(request.Snapshot, rand.Uint32(), rand.Uint64()), write.buildDependencies(), write.writes
	// The reads cover the key, so this only tells serveCommit that the attempt is guarded.
	request.GuardVersion = request.Snapshot
	sendCommit := o.commit
	if !write.isRPC {
		header.Set(transactionIDHeader, request.Id)
		sendCommit = o.obtainOutcome
	}
	response, err := sendCommit(ctx, request)
	if errcode.Has(err, errcode.OutcomeExpired) {
		// No send of this new id has had an unknown effect, so only its snapshot has expired.
		return nil, errcode.New(errcode.Unavailable, "the delayed write of key %q was not committed, because its snapshot %d is too old or of another history; send it again", write.key, request.Snapshot)
	}
	return response, err
}

// runAttempts is commitWrite for the holder of the key's lock.
func (o *objectServer) runAttempts(ctx context.Context, header http.Header, write *objectWrite) (*quirev1.CommitResponse, error) {
	var turnTicket uint64
	defer func() {
		if turnTicket != 0 {
			// A turn also ends by its timeout.
			_, _ = o.endTurn(ctx, &quirev1.EndTurnRequest{Ticket: turnTicket, IsAbandoned: true})
		}
	}()
	for deadline := time.Now().Add(retryTimeout); ; {
		freshSnapshot, err := o.checkConditions(ctx, write)
		if err != nil {
			return nil, err
		}
		snapshot, err := o.chooseSnapshot(ctx, write, freshSnapshot)
		if err != nil {
			return nil, err
		}
		response, err := o.sendAttempt(ctx, header, write, &quirev1.CommitRequest{Snapshot: snapshot, TurnTicket: turnTicket, DescribesLease: true, WriteGroup: write.guard.StartGroup(snapshot)})
		outcome := response.GetOutcome()
		turnTicket = 0
		switch {
		case err != nil || outcome.Committed || write.isRPC && (outcome.Reason == string(errcode.UploadExpired) || time.Now().After(deadline)):
			return response, err
		case outcome.Reason == string(errcode.UploadExpired):
			return nil, errcode.New(errcode.UploadExpired, "the lease of the body expired before the commit; send it again")
		case time.Now().After(deadline):
			return nil, errcode.New(errcode.Aborted, "every attempt within %v was aborted, the last with the reason %s", retryTimeout, outcome.Reason)
		case len(response.Lease) > 0:
			// Without a lease the node with the shortest commits would win every conflict. It is advisory.
			turn, _ := o.takeTurn(ctx, &quirev1.TakeTurnRequest{Lease: response.Lease, HoldMs: turnHoldMs})
			turnTicket = turn.GetTicket()
		}
	}
}

// obtainOutcome resends request until it is decided. Once a send may have taken effect, no later
// refusal proves that the transaction did not commit.
func (o *objectServer) obtainOutcome(ctx context.Context, request *quirev1.CommitRequest) (*quirev1.CommitResponse, error) {
	hasUnknownEffect := false
	for deadline := time.Now().Add(retryTimeout); ; {
		response, err := o.commit(ctx, request)
		if err == nil {
			return response, nil
		}
		isUnknown := errcode.Has(err, errcode.OutcomeUnknown) || errcode.From(err).Code == errcode.Internal
		hasUnknownEffect = hasUnknownEffect || isUnknown
		if (isUnknown || isTransient(err)) && !errcode.From(err).IsLasting && time.Now().Before(deadline) && lifetime.Sleep(ctx, retryDelay) {
			continue
		}
		if hasUnknownEffect {
			return nil, errcode.New(errcode.OutcomeUnknown, "transaction %q may have committed; call ResolveOutcome with this id (%v)", request.Id, err)
		}
		return nil, err
	}
}

func writeOutcome(writer http.ResponseWriter, outcome *quirev1.Outcome) {
	writer.Header().Set(versionHeader, strconv.FormatUint(outcome.Version, 10))
	writeJSON(writer, fmt.Appendf(nil, `{"id":%q,"committed":true,"version":"%d"}`, outcome.Id, outcome.Version))
}
