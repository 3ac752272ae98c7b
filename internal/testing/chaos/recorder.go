package chaos

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/testing/history"
)

// recorder appends operations to a history, and tracks what the workers need to know from it.
type recorder struct {
	*history.Writer
	hasConflict atomic.Bool

	mutex sync.Mutex
	// newestVersion is the highest version that a reply has shown.
	newestVersion uint64
	commitCount   int
	// undecidedSnapshots maps each id that was sent without a known outcome to a snapshot for its resolve.
	undecidedSnapshots map[string]uint64
}

// recordOperation ends operation now, with err as its reply unless that is nil, and returns it.
func (r *recorder) recordOperation(operation *history.Operation, err error) *history.Operation {
	operation.End = r.GetTime()
	if err != nil {
		setError(operation, err)
	}
	r.Append(operation)
	if operation.Kind == history.KindCommit && operation.Error == "" && operation.Outcome != nil && operation.Outcome.Reason == history.ReasonConflict {
		r.hasConflict.Store(true)
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if operation.IsCommitted() && operation.Outcome.Version > r.newestVersion {
		r.newestVersion = operation.Outcome.Version
		r.commitCount++
	}
	switch {
	case operation.Outcome != nil || operation.Error == history.ErrorOutcomeExpired:
		delete(r.undecidedSnapshots, operation.ID)
	case operation.Kind != history.KindCommit:
	case operation.Error != history.ErrorNotFound && operation.Error != history.ErrorAlreadyExists:
		// Refusals are resolved too, which shows that they had no effect.
		if r.undecidedSnapshots[operation.ID] = operation.Snapshot; operation.Snapshot == 0 {
			r.undecidedSnapshots[operation.ID] = r.newestVersion
		}
	}
	return operation
}

func setError(operation *history.Operation, err error) {
	failure, isClientError := errors.AsType[*quire.Error](err)
	if !isClientError {
		coded := errcode.From(err)
		failure = &quire.Error{Code: coded.Code, Message: coded.Message}
	}
	if failure.Code != quire.CodeAborted {
		operation.Error, operation.Message = string(failure.Code), failure.Message
	}
	if failure.Outcome != nil {
		operation.Outcome, operation.ConflictKey = convertOutcome(*failure.Outcome), failure.ConflictKey
	}
}

func convertOutcome(outcome quire.Outcome) *history.Outcome {
	return &history.Outcome{Version: outcome.Version, Reason: outcome.Reason}
}

// getProgress returns the newest commit version, and the number of replies that have raised it.
func (r *recorder) getProgress() (newestVersion uint64, commitCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.newestVersion, r.commitCount
}

// findUndecided returns up to limit ids without a known outcome, with their snapshots.
func (r *recorder) findUndecided(limit int) map[string]uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	found := map[string]uint64{}
	for id, snapshot := range r.undecidedSnapshots {
		if len(found) == limit {
			break
		}
		found[id] = snapshot
	}
	return found
}
