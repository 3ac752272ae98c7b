package s3gateway

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
)

// transactionTimeout bounds the retries after conflicts.
const transactionTimeout = 30 * time.Second

var errStalled = newError(http.StatusServiceUnavailable, "ServiceUnavailable", "The write was delayed, and a newer one may have overtaken it. Send it again.")

// transactionFunc must read each key that it replaces or deletes, so that a commit that arrives after a newer write aborts.
type transactionFunc = func(ctx context.Context, tx *quire.Tx) error

// runTransaction commits function, which may run several times.
func (r *request) runTransaction(function transactionFunc) error {
	_, err := r.commitTransaction(function)
	return err
}

// commitTransaction is runTransaction with the version of the commit.
func (r *request) commitTransaction(function transactionFunc) (quire.Version, error) {
	ctx, cancel := context.WithTimeout(r.ctx, transactionTimeout)
	defer cancel()
	result, err := r.client.Transact(ctx, func(tx *quire.Tx) error {
		if err := function(ctx, tx); err != nil || r.guard == nil {
			return err
		}
		return r.checkAttempt(ctx, tx)
	})
	if errors.Is(err, errStalled) {
		result, err = r.commitAtKnownVersion(ctx, function)
	}
	if err == nil {
		r.server.knownVersion.Store(result.Version)
	}
	return result.Version, err
}

func (r *request) checkAttempt(ctx context.Context, tx *quire.Tx) error {
	snapshot, err := tx.GetSnapshot(ctx)
	if err != nil {
		return err
	}
	r.server.knownVersion.Store(snapshot)
	if err := r.guard.CheckAttempt(ctx); err != nil {
		return newError(http.StatusServiceUnavailable, "ServiceUnavailable", "%s", errcode.From(err).Message)
	}
	if r.guard.HasStalled() && r.knownVersion != 0 && r.knownVersion < snapshot {
		return errStalled
	}
	return nil
}

// commitAtKnownVersion makes one attempt, which aborts if its keys were written since the request arrived.
func (r *request) commitAtKnownVersion(ctx context.Context, function transactionFunc) (quire.Result, error) {
	tx := r.client.Begin(quire.AtSnapshot(r.knownVersion))
	defer tx.Rollback()
	if function(ctx, tx) != nil {
		return quire.Result{}, errStalled
	}
	result, err := tx.Commit(ctx)
	// Without writes nothing has validated the reads.
	if err == nil && result.ID == "" || errors.Is(err, quire.ErrAborted) || errors.Is(err, quire.ErrSnapshotTooOld) {
		return quire.Result{}, errStalled
	}
	return result, err
}

// observeTarget takes an object that the transaction replaces or deletes, or nil for an absent one.
func (r *request) observeTarget(info *quire.ObjectInfo) {
	if info != nil {
		r.guard.ObserveTarget(info.ChangeTime)
	}
}
