package s3gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// transactionTimeout bounds the retries after conflicts.
const transactionTimeout = 30 * time.Second

const versionSampleInterval = 3 * time.Second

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
	if r.guard.HasStalled() && r.knownVersion < snapshot {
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

// trackedReader reads a body for a write. A wait for source is no stall, and a gap between two reads may be one.
type trackedReader struct {
	request *request
	source  io.Reader
	// sampledVersion, unless it is 0, was the latest at sampleTime.
	sampledVersion quire.Version
	sampleTime     time.Time
}

func (r *request) trackProgress(source io.Reader) io.Reader {
	return &trackedReader{request: r, source: source, sampleTime: time.Now()}
}

// Read keeps the request's knownVersion within the conflict window. It uses a sample only after the transfer
// has continued for another interval, in which a disconnect before the sample would have shown.
func (t *trackedReader) Read(buffer []byte) (int, error) {
	r := t.request
	if time.Since(t.sampleTime) > versionSampleInterval {
		r.knownVersion = max(r.knownVersion, t.sampledVersion)
		if results, err := r.client.Read(r.ctx, quire.Reads{}); err == nil {
			t.sampledVersion = results.Version
		}
		t.sampleTime = time.Now()
	}
	r.guard.EndStep()
	defer r.guard.BeginStep()
	return t.source.Read(buffer)
}

// observeSnapshot advances r.knownVersion to the snapshot of a read that tx has made, unless it came late.
func (r *request) observeSnapshot(tx *quire.Tx) {
	if snapshot := keyspace.GetEmbeddedSnapshot(tx.ID()); time.Since(r.startTime) < r.server.stallThreshold {
		r.knownVersion = max(r.knownVersion, snapshot)
	}
}
