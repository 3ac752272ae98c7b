package txnrequest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/tools/cli/filetree"
)

const (
	// maxValidationBytes splits a validation, because a record compresses read keys less than written ones.
	maxValidationBytes = keyspace.MaxRecordBytes / 2
	readOverheadBytes  = 16
	// slowAttemptDuration is the shortest conflict window.
	slowAttemptDuration = time.Second
)

// RunGuardedTransaction is Client.Transact with a dependency on every written key. A killed command
// leaves no id to resolve, so its late request must conflict with a newer write. Only a live command retries.
func RunGuardedTransaction(ctx context.Context, client *quire.Client, function func(*quire.Tx) error) (quire.Result, error) {
	return client.Transact(api.WithWriteDependency(ctx), function, quire.LimitRetriesToTimeout())
}

// commitGuardedAtSnapshot commits a request that has a snapshot and no id. The dependency on its written keys
// must not abort it, so after a conflict it moves to a newer snapshot, through which its own dependencies are unchanged.
func (r *Request) commitGuardedAtSnapshot(ctx context.Context, client *quire.Client, uploads []*quire.Upload) (quire.Result, error) {
	startTime := time.Now()
	result, err := r.commitOnce(api.WithWriteDependency(ctx), client, uploads, quire.AtSnapshot(r.Snapshot))
	firstAbort, _ := errors.AsType[*quire.Error](err)
	if !errors.Is(err, quire.ErrConflict) {
		return result, err
	}
	if time.Since(startTime) >= slowAttemptDuration {
		// At most one transfer of the bodies then lies between two validations.
		ctx = api.WithBodyUploads(ctx)
	}
	validatedSnapshot, dependencies := r.Snapshot, r.listDependencies()
	result, err = RunGuardedTransaction(ctx, client, func(tx *quire.Tx) error {
		snapshot, err := tx.GetSnapshot(ctx)
		if err != nil {
			return err
		}
		// The validation is certified after snapshot, and tx covers the versions from there on.
		if err := validateReads(ctx, client, validatedSnapshot, dependencies); err != nil {
			return convertValidationError(err, firstAbort)
		}
		validatedSnapshot = snapshot
		r.addOperationsTo(tx, uploads)
		return nil
	})
	if errors.Is(err, quire.ErrAlreadyExists) {
		// The destination was absent at r.Snapshot, or the first attempt would have been refused.
		firstAbort.Message = quire.ReasonConflict + ": " + err.Error()
		return quire.Result{}, firstAbort
	}
	return result, err
}

// validateResendOfRetry returns nil if r may be sent at the snapshot in r.ID, which is above r.Snapshot after a
// retry of commitGuardedAtSnapshot: the id is decided, or the dependencies of r are unchanged.
func (r *Request) validateResendOfRetry(ctx context.Context, client *quire.Client) error {
	_, lookupErr := client.GetOutcome(ctx, r.ID)
	if !errors.Is(lookupErr, quire.ErrOutcomeUnknown) {
		return lookupErr
	}
	err := validateReads(ctx, client, r.Snapshot, r.listDependencies())
	if errors.Is(err, quire.ErrAborted) {
		_, err = client.ResolveOutcome(ctx, r.ID, keyspace.GetEmbeddedSnapshot(r.ID))
		return err
	} else if err != nil {
		return lookupErr
	}
	return nil
}

// convertValidationError hides the id of a validation, whose outcome is not that of the request's writes.
func convertValidationError(err error, firstAbort *quire.Error) error {
	failure, isClientError := errors.AsType[*quire.Error](err)
	switch {
	case !isClientError:
		return err
	case failure.Code == quire.CodeAborted:
		abort := *firstAbort
		abort.Message = failure.Message
		return &abort
	case failure.Code == quire.CodeOutcomeUnknown || failure.Code == quire.CodeOutcomeExpired:
		return errcode.New(errcode.Unavailable, "the transaction was not committed, because the validation of its reads got no response")
	default:
		return errcode.New(failure.Code, "%s", failure.Message)
	}
}

// validateReads commits transactions without writes, of which one aborts if one of reads was written after snapshot.
func validateReads(ctx context.Context, client *quire.Client, snapshot quire.Version, reads []Read) error {
	for len(reads) > 0 {
		tx := client.Begin(quire.AtSnapshot(snapshot))
		for byteCount := 0; len(reads) > 0 && byteCount < maxValidationBytes; reads = reads[1:] {
			reads[0].addTo(tx)
			byteCount += len(reads[0].Key) + readOverheadBytes
		}
		if _, err := tx.Commit(ctx); err != nil {
			return err
		}
	}
	return nil
}

// listDependencies returns the reads and the operands of r. It omits the destinations of recursive
// transfers: if one has become occupied, the retry gets ErrAlreadyExists.
func (r *Request) listDependencies() []Read {
	reads, writtenKeys := slices.Clone(r.Reads), map[string]bool{}
	for _, write := range r.Writes {
		switch {
		case write.IsRecursive:
			reads = append(reads, Read{Key: filetree.NormalizePrefix(cmp.Or(write.From, write.Key)), IsPrefix: true})
		case write.Operation == OperationMove || write.Operation == OperationCopy:
			if !writtenKeys[write.From] {
				reads = append(reads, Read{Key: write.From})
			}
			if !writtenKeys[write.To] && !write.CanOverwrite {
				reads = append(reads, Read{Key: write.To})
			}
			writtenKeys[write.To] = true
		default:
			writtenKeys[write.Key] = true
		}
	}
	return reads
}
