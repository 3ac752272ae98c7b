package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
)

const (
	// maxContendedKeyCount is the number of contended keys above which a record drops all dependencies of its guard.
	maxContendedKeyCount = 2
	// maxStalledRetryCount bounds the records that a commit submits after it has stalled.
	maxStalledRetryCount = 5
)

// WriteGuard keeps a commit without an id from replacing a write that its caller has made after a failure of the call.
// The record depends on every key that it writes. For a contended key, an append deadline replaces that dependency.
type WriteGuard struct {
	// GetAppendDeadline returns the time at which the request counts as stalled, or the zero time if it has stalled.
	GetAppendDeadline func() time.Time
	// CheckSnapshot is called for each snapshot, and then CheckKeys with the sorted keys of the plan. An error refuses the commit.
	CheckSnapshot func(ctx context.Context, snapshot keyspace.Version) error
	CheckKeys     func(ctx context.Context, snapshot keyspace.Version, writtenKeys []string) error

	// The record depends on the tombstones around guardedKeys.
	writtenKeys, guardedKeys []string
	// addedReads holds the sorted dependencies that the transaction itself lacks. They count towards no limit.
	addedReads readSet
	// appendDeadline is the zero time while the record has all of addedReads.
	appendDeadline time.Time
}

type writeGuardKey struct{}

// WithWriteGuard returns the context for one call of Commit.
func WithWriteGuard(ctx context.Context, guard *WriteGuard) context.Context {
	return context.WithValue(ctx, writeGuardKey{}, guard)
}

// GetWriteGuard returns the guard of WithWriteGuard, or nil.
func GetWriteGuard(ctx context.Context) *WriteGuard {
	guard, _ := ctx.Value(writeGuardKey{}).(*WriteGuard)
	return guard
}

// checkPlan calls CheckKeys for written, which is sorted.
func (w *WriteGuard) checkPlan(ctx context.Context, snapshot keyspace.Version, written []keyState) error {
	w.writtenKeys = make([]string, len(written))
	for index, state := range written {
		w.writtenKeys[index] = state.key
	}
	return w.CheckKeys(ctx, snapshot, w.writtenKeys)
}

// planDependencies sets addedReads to writtenKeys and the tombstones around guardedKeys, unless ownReads has them.
func (w *WriteGuard) planDependencies(ownReads readSet, scopes *tokenScopes) {
	w.addedReads = listKeyTombstones(w.guardedKeys, scopes)
	w.addedReads.keys = slices.DeleteFunc(sortDistinct(slices.Concat(w.writtenKeys, w.addedReads.keys)), func(key string) bool {
		_, isRead := slices.BinarySearch(ownReads.keys, key)
		return isRead || keyspace.RangeSet(ownReads.ranges).Contains(key)
	})
}

// hasCausedAbort reports whether outcome is due to addedReads or appendDeadline.
func (w *WriteGuard) hasCausedAbort(outcome *certifier.Outcome) bool {
	_, isAdded := slices.BinarySearch(w.addedReads.keys, outcome.ConflictKey)
	return isAdded || len(w.addedReads.ranges) > 0 && strings.HasPrefix(outcome.ConflictRange.Start, keyspace.FolderTombstonePrefix) ||
		!w.appendDeadline.IsZero() && outcome.Reason == certifier.ReasonResolved
}

// submitGuardedMutations is submitMutations under the guard of attempt, which may be nil. After an abort that the
// guard has caused it submits the same mutations under a new id, so the commit keeps its plan, turn and lock.
func (g *Gateway) submitGuardedMutations(ctx context.Context, attempt *commitAttempt, mutations []object.Mutation) error {
	guard, record := attempt.guard, &attempt.record
	if guard == nil {
		return g.submitMutations(ctx, attempt, mutations)
	}
	ownReads := readSet{keys: record.ReadKeys, ranges: record.ReadRanges}
	guard.planDependencies(ownReads, g.getTokenScopes())
	addedReads := guard.addedReads
	for retryCount, stalledRetryCount := 0, 0; stalledRetryCount <= maxStalledRetryCount; retryCount++ {
		record.ReadKeys = sortDistinct(slices.Concat(ownReads.keys, addedReads.keys))
		record.ReadRanges = keyspace.NewRangeSet(slices.Concat(ownReads.ranges, addedReads.ranges)...)
		if err := g.submitMutations(ctx, attempt, mutations); err != nil || !guard.hasCausedAbort(&attempt.outcome) {
			return err
		}
		deadline, conflictKey := guard.GetAppendDeadline(), attempt.outcome.ConflictKey
		if attempt.outcome = (certifier.Outcome{}); deadline.IsZero() {
			stalledRetryCount++
		}
		switch {
		case retryCount == 0 || deadline.IsZero():
			guard.planDependencies(ownReads, g.getTokenScopes())
			addedReads, guard.appendDeadline = guard.addedReads, time.Time{}
			if isAdvanced, err := g.advanceSnapshot(ctx, attempt, ownReads); err != nil || !isAdvanced {
				return err
			}
		case retryCount <= maxContendedKeyCount && conflictKey != "":
			// Commits that share this key would abort each other until all have stalled.
			addedReads.keys = slices.DeleteFunc(slices.Clone(addedReads.keys), func(key string) bool { return key == conflictKey })
			guard.appendDeadline = deadline
		default:
			addedReads, guard.appendDeadline = readSet{}, deadline
		}
		if err := guard.CheckSnapshot(ctx, record.Snapshot); err != nil {
			return err
		}
		if err := guard.CheckKeys(ctx, record.Snapshot, guard.writtenKeys); err != nil {
			return err
		}
		attempt.generateID(ctx)
	}
	return errcode.New(errcode.Unavailable, "the delayed transaction was not committed, because a newer write may have overtaken it; send it again, or give it an id")
}

// generateID identifies the record by a new id for its snapshot.
func (a *commitAttempt) generateID(ctx context.Context) {
	a.id = keyspace.FormatGeneratedID(a.record.Snapshot, rand.Uint32(), rand.Uint64())
	identifyRecord(ctx, &a.record, a.id, nil)
}

// advanceSnapshot moves the aborted attempt to a recent snapshot, at which a record without writes has certified that
// reads are unchanged. If that record aborts, its outcome becomes that of attempt.
func (g *Gateway) advanceSnapshot(ctx context.Context, attempt *commitAttempt, reads readSet) (isAdvanced bool, err error) {
	if len(reads.keys)+len(reads.ranges) == 0 {
		attempt.record.Snapshot = max(attempt.record.Snapshot, attempt.nextSnapshot)
		return true, nil
	}
	validation := &commitAttempt{record: certifier.Record{Snapshot: attempt.record.Snapshot, ReadKeys: reads.keys, ReadRanges: reads.ranges, WritesDigest: attempt.record.WritesDigest}}
	validation.generateID(ctx)
	item, err := g.encodeCommit(validation, nil)
	if err != nil {
		return false, err
	}
	item.deadline = attempt.deadline
	outcome, nextSnapshot, err := g.batcher.submit(item)
	switch {
	case errcode.Has(err, errcode.OutcomeUnknown):
		return false, errcode.New(errcode.Unavailable, "the transaction was not committed, because its reads could not be validated: %s", errcode.From(err).Message)
	case err != nil:
		return false, err
	case outcome.Status != certifier.StatusCommitted:
		attempt.id, attempt.outcome, attempt.nextSnapshot = validation.id, outcome, nextSnapshot
		return false, nil
	}
	attempt.record.Snapshot = outcome.Version
	return true, nil
}

// submitBeforeDeadline is submitCommit with the append deadline of the guard, if any. A record that misses it aborts as resolved.
func (g *Gateway) submitBeforeDeadline(ctx context.Context, attempt *commitAttempt, item batchItem) error {
	if attempt.guard == nil || attempt.guard.appendDeadline.IsZero() {
		return g.submitCommit(ctx, attempt, item)
	}
	item.appendDeadline, item.isUrgent = selectEarlierDeadline(item.appendDeadline, attempt.guard.appendDeadline), true
	err := g.submitCommit(ctx, attempt, item)
	if errors.Is(err, sequencer.ErrAppendRefused) || errors.Is(err, sequencer.ErrResendRefused) {
		if outcome, version, resolveErr := g.resolveAttempt(attempt); resolveErr == nil {
			attempt.outcome, attempt.nextSnapshot, err = outcome, version, nil
		}
	}
	return err
}
