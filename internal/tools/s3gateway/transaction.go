package s3gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// transactionTimeout bounds the retries after conflicts.
const transactionTimeout = 30 * time.Second

const disconnectPollInterval = 20 * time.Millisecond

// unconditionalClass is the group class of the puts, copies and deletes whose effect does not depend on the state of their key.
const unconditionalClass = "unconditional"

var errStalled = newError(http.StatusServiceUnavailable, "ServiceUnavailable", "The write was delayed, and a newer one may have overtaken it. Send it again.")

// errAttemptEnded makes Transact return without a commit or a retry.
var errAttemptEnded = errors.New("the attempt has ended")

// transactionFunc must read each key that it replaces or deletes, so that a commit that arrives after a newer write aborts.
type transactionFunc = func(ctx context.Context, tx *quire.Tx) error

// beginAtVersion returns a transaction at version, and the context under which its reads ignore later erasures and purges.
func (r *request) beginAtVersion(ctx context.Context, version quire.Version) (context.Context, *quire.Tx) {
	return api.WithHistorySnapshot(ctx, version), r.client.Begin(quire.AtSnapshot(version))
}

// runTransaction commits function, which may run several times.
func (r *request) runTransaction(function transactionFunc) error {
	_, err := r.commitTransaction(function)
	return err
}

// commitTransaction is runTransaction with the version of the commit.
func (r *request) commitTransaction(function transactionFunc) (quire.Version, error) {
	return r.commitWithFallback(function, nil)
}

// commitWithFallback continues with fallback, unless that is nil, once function returns errWitnessDeleted.
// It keeps the lock of the key and the stall timer, so that fallback undoes no later write.
func (r *request) commitWithFallback(function, fallback transactionFunc) (committedVersion quire.Version, commitErr error) {
	defer func() { r.committedVersion = committedVersion }()
	parent, cancelTransaction := context.WithCancel(r.addVersioningDependency(r.ctx))
	defer cancelTransaction()
	if r.wire.source != nil {
		// The client's admission serves the newest first and lowers its limit only if it sees that callers give up.
		defer r.cancelOnDisconnect(parent, cancelTransaction)()
	}
	if r.isQueued {
		var groupErr error
		if r.guard.GroupClass = r.groupClass; r.groupClass != "" {
			parent = api.WithWriteGroupSource(parent, r.startGroup)
			r.guard.JoinGroup = func(invitation latewrite.Invitation) bool {
				committedVersion, groupErr = r.commitInGroup(invitation, function)
				return committedVersion != 0 || groupErr != nil
			}
		}
		r.applyArrivalVersion()
		unlock, err := r.server.writeLocks.LockKey(r.ctx, r.writtenKeys[0], r.guard, transactionTimeout)
		if err != nil {
			return 0, newUnavailableError(err)
		}
		defer func() { unlock(committedVersion, commitErr) }()
		if committedVersion != 0 || groupErr != nil {
			return committedVersion, groupErr
		}
	}
	ctx, cancel := context.WithTimeout(parent, transactionTimeout)
	defer cancel()
	ungroupedCtx := ctx
	if fallback != nil {
		ungroupedCtx, cancel = context.WithTimeout(r.addVersioningDependency(r.ctx), transactionTimeout)
		defer cancel()
	}
	for hasAdvanced := false; ; {
		result, err := r.client.Transact(ctx, func(tx *quire.Tx) error {
			if err := function(ctx, tx); err != nil || r.guard == nil {
				return err
			}
			return r.checkAttempt(ctx, tx)
		})
		if fallback != nil && errors.Is(err, errWitnessDeleted) {
			// fallback has other reads than the members of the write group.
			function, fallback, ctx = fallback, nil, ungroupedCtx
			continue
		}
		if errors.Is(err, errStalled) {
			result, err = r.admitStalledCommit(ctx, function, hasAdvanced)
		}
		if errors.Is(err, errStalled) && r.advanceKnownVersion(ctx) {
			hasAdvanced = true
			continue
		}
		if err == nil {
			if r.server.knownVersion.Store(result.Version); result.ID != "" {
				committedVersion = result.Version
			}
		}
		return result.Version, err
	}
}

// cancelOnDisconnect calls cancel once the caller has closed its socket, until ctx ends or stop is called.
func (r *request) cancelOnDisconnect(ctx context.Context, cancel func()) (stop func() bool) {
	connection, hasTLS := r.wire.connection, r.wire.source.TLS != nil
	return context.AfterFunc(r.wire.source.Context(), func() {
		// The end of the TLS layer precedes that of the socket, and is no disconnect by itself.
		for hasTLS && !latewrite.IsDisconnected(connection) {
			if !lifetime.Sleep(ctx, disconnectPollInterval) {
				return
			}
		}
		cancel()
	})
}

// addVersioningDependency makes the commits under the result conflict with a change of the bucket's settings, which they
// have read outside their transaction. The transactions of other tokens read the bucket's record.
func (r *request) addVersioningDependency(ctx context.Context) context.Context {
	if !r.isInsideBucket() {
		return ctx
	}
	return api.WithVersioningDependency(ctx)
}

// startGroup starts none if the current attempt has cleared r.groupClass.
func (r *request) startGroup(snapshot quire.Version) *quirev1.WriteGroup {
	if r.groupClass == "" {
		return nil
	}
	return r.guard.StartGroup(snapshot)
}

// commitInGroup makes one attempt. It returns an error only if the outcome is unknown, and 0 after any other failure.
func (r *request) commitInGroup(invitation latewrite.Invitation, function transactionFunc) (quire.Version, error) {
	ctx, cancel := context.WithTimeout(r.addVersioningDependency(r.ctx), transactionTimeout)
	defer cancel()
	ctx, tx := r.beginAtVersion(ctx, invitation.Snapshot)
	defer tx.Rollback()
	var result quire.Result
	err := function(ctx, tx)
	if err != nil {
		r.guard.LeaveGroups()
	} else {
		result, err = tx.Commit(api.WithWriteGroupSource(ctx, func(quire.Version) *quirev1.WriteGroup { return invitation.Group }))
	}
	if errors.Is(err, quire.ErrOutcomeUnknown) || errors.Is(err, quire.ErrOutcomeExpired) {
		return 0, err
	} else if result.ID == "" {
		return 0, nil
	}
	return result.Version, nil
}

// queueWrite makes the transactions of the request wait for this gateway's earlier writes of its object.
func (r *request) queueWrite() {
	r.writtenKeys, r.isQueued = []string{r.getObjectKey()}, true
}

// restrictGroupClass separates the request from those without qualifier, whose commits could change its effect.
func (r *request) restrictGroupClass(qualifier string) {
	if r.groupClass != "" {
		r.groupClass += " " + qualifier
	}
}

func newUnavailableError(cause error) error {
	return newError(http.StatusServiceUnavailable, "ServiceUnavailable", "%s", errcode.From(cause).Message)
}

func (r *request) checkAttempt(ctx context.Context, tx *quire.Tx) error {
	snapshot, err := tx.GetSnapshot(ctx)
	if err != nil {
		return err
	}
	r.server.knownVersion.Store(snapshot)
	if err := r.guard.CheckAttempt(ctx, snapshot); err != nil {
		return newUnavailableError(err)
	}
	if r.applyArrivalVersion(); r.guard.GetKnownVersion() < snapshot {
		return errStalled
	}
	return nil
}

// admitStalledCommit runs commitAtKnownVersion in the client's admission, which covers only Transact. In an overload,
// that queue itself stalls every request.
func (r *request) admitStalledCommit(ctx context.Context, function transactionFunc, hasAdvanced bool) (result quire.Result, commitErr error) {
	_, err := r.client.Transact(ctx, func(*quire.Tx) error {
		if err := r.guard.CheckAttempt(ctx, r.guard.GetKnownVersion()); err != nil {
			return newUnavailableError(err)
		}
		result, commitErr = r.commitAtKnownVersion(ctx, function, hasAdvanced)
		return errAttemptEnded
	})
	if !errors.Is(err, errAttemptEnded) {
		return result, cmp.Or(commitErr, err)
	}
	return result, commitErr
}

// commitAtKnownVersion makes one attempt, which aborts if its keys were written since the request stalled.
// Without hasAdvanced the known version may precede the request, so a refusal at that snapshot is no answer to it.
func (r *request) commitAtKnownVersion(ctx context.Context, function transactionFunc, hasAdvanced bool) (quire.Result, error) {
	ctx, tx := r.beginAtVersion(ctx, r.guard.GetKnownVersion())
	defer tx.Rollback()
	if function(ctx, tx) != nil {
		return quire.Result{}, errStalled
	}
	result, err := tx.Commit(ctx)
	// Without writes nothing has validated the reads.
	if err == nil && result.ID == "" || errors.Is(err, quire.ErrAborted) || errors.Is(err, quire.ErrSnapshotTooOld) || !hasAdvanced && mayDependOnSnapshot(err) {
		return quire.Result{}, errStalled
	}
	return result, err
}

// mayDependOnSnapshot reports whether err is a refusal that a commit of the same writes may not get at a later snapshot.
func mayDependOnSnapshot(err error) bool {
	cause, isClientError := errors.AsType[*quire.Error](err)
	return isClientError && slices.Contains([]quire.Code{
		quire.CodeInvalidArgument, quire.CodeNotFound, quire.CodeAlreadyExists, quire.CodePreconditionFailed, quire.CodePermissionDenied, quire.CodeTooLarge, quire.CodeQuotaExceeded,
	}, cause.Code)
}

// advanceKnownVersion reports whether the change journal shows no write of r.writtenKeys after the known version,
// which then advances. That version may have left the conflict window, or another key may have caused a conflict.
func (r *request) advanceKnownVersion(ctx context.Context) bool {
	version := r.prepareJournalCheck()(ctx)
	r.guard.ConfirmVersion(version)
	return version != 0
}

// prepareJournalCheck binds findUnchangedVersion to the current state of r. The result may outlive r.
func (r *request) prepareJournalCheck() func(context.Context) quire.Version {
	r.applyArrivalVersion()
	client, root, keys, knownVersion := r.client, r.server.callers.root, slices.Sorted(slices.Values(r.writtenKeys)), r.guard.GetKnownVersion()
	if len(keys) == 0 || knownVersion == 0 {
		return func(context.Context) quire.Version { return 0 }
	}
	prefix := keys[0]
	if !strings.HasPrefix(keys[len(keys)-1], prefix) {
		prefix = r.getUploadScope()
	}
	return func(ctx context.Context) quire.Version {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		tombstoneResult := make(chan quire.Version, 1)
		go func() {
			tombstoneResult <- findUnchangedVersion(ctx, root, keyspace.PrefixTombstonePrefix, keys, knownVersion)
		}()
		version := findUnchangedVersion(ctx, client, prefix, keys, knownVersion)
		if version == 0 {
			cancel()
		}
		return min(version, <-tombstoneResult)
	}
}

// findUnchangedVersion returns a fresh version if no change under prefix has affected one of keys, which are
// sorted, after knownVersion. It returns 0 if one has, or if the change journal cannot be read.
func findUnchangedVersion(ctx context.Context, client *quire.Client, prefix string, keys []string, knownVersion quire.Version) quire.Version {
	latest, err := client.Read(ctx, quire.Reads{})
	if err != nil {
		return 0
	}
	for event, err := range client.Watch(ctx, prefix, quire.AfterVersion(knownVersion), quire.WithProgressEvents()) {
		if err != nil || slices.ContainsFunc(event.Changes, func(change quire.Change) bool {
			return keyspace.FindAffectedKey(keys, change.Key) != ""
		}) {
			break
		}
		if event.Version >= latest.Version {
			return event.Version
		}
	}
	return 0
}

// newBackgroundJournalCheck returns a function that applies the result of the previous check, and starts the next.
// A watch waits 2 s for changes, which must not suspend the transfer of the body.
func (r *request) newBackgroundJournalCheck() func() {
	results := make(chan quire.Version, 1)
	results <- 0
	return func() {
		select {
		case version := <-results:
			r.guard.ConfirmVersion(version)
			checkJournal := r.prepareJournalCheck()
			ctx, cancel := context.WithTimeout(r.ctx, transactionTimeout)
			go func() {
				defer cancel()
				results <- checkJournal(ctx)
			}()
		default:
		}
	}
}

// trackProgress reports the reads of source to the guard.
func (r *request) trackProgress(source io.Reader) io.Reader {
	return &latewrite.Reader{Guard: r.guard, Source: source, CheckJournal: r.newBackgroundJournalCheck(), GetVersion: func() quire.Version {
		if results, err := r.client.Read(r.ctx, quire.Reads{}); err == nil {
			return results.Version
		}
		return 0
	}}
}

// observeSnapshot reports the snapshot of a read that tx has made to the guard.
func (r *request) observeSnapshot(tx *quire.Tx) {
	if r.guard != nil {
		r.guard.ObserveVersion(keyspace.GetEmbeddedSnapshot(tx.ID()))
	}
}
