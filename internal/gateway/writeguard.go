package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
)

// maxStalledRetryCount bounds the records that a commit submits after it has stalled.
const maxStalledRetryCount = 5

// WriteGuard keeps a commit without an id from replacing a write that its caller has made after a failure of the call.
// Each record depends on every key that it writes, at a snapshot after which the caller was still waiting.
type WriteGuard struct {
	// HasStalled reports whether the caller may have given up unnoticed.
	HasStalled func() bool
	// CheckSnapshot is called for each snapshot, and then CheckKeys with the sorted keys of the plan. An error refuses the commit.
	CheckSnapshot func(ctx context.Context, snapshot keyspace.Version) error
	CheckKeys     func(ctx context.Context, snapshot keyspace.Version, writtenKeys []string) error

	// The record depends on the tombstones around guardedKeys.
	writtenKeys, guardedKeys []string
	// ownReads holds the sorted dependencies of the transaction itself, and addedReads the others, which count towards no limit.
	ownReads, addedReads readSet
	// prefixTombstones holds the exact dependencies that replace each folder tombstone that has caused a conflict.
	prefixTombstones map[string][]string
	// hasOwnConflict is set once a validation of ownReads has failed.
	hasOwnConflict bool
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

// planDependencies makes record depend on ownReads, writtenKeys and the tombstones around guardedKeys.
func (w *WriteGuard) planDependencies(record *certifier.Record, scopes *tokenScopes) {
	w.addedReads = listKeyTombstones(w.guardedKeys, scopes)
	for tombstone, replacements := range w.prefixTombstones {
		if index := slices.Index(w.addedReads.keys, tombstone); index >= 0 && replacements != nil {
			w.addedReads.keys = slices.Replace(w.addedReads.keys, index, index+1, replacements...)
		}
	}
	w.addedReads.keys = slices.DeleteFunc(sortDistinct(slices.Concat(w.writtenKeys, w.addedReads.keys)), func(key string) bool {
		_, isRead := slices.BinarySearch(w.ownReads.keys, key)
		return isRead || keyspace.RangeSet(w.ownReads.ranges).Contains(key)
	})
	record.ReadKeys = sortDistinct(slices.Concat(w.ownReads.keys, w.addedReads.keys))
	record.ReadRanges = keyspace.NewRangeSet(slices.Concat(w.ownReads.ranges, w.addedReads.ranges)...)
}

// hasCausedAbort reports whether outcome may be due to addedReads. The outcome of a resent record names no conflict.
func (w *WriteGuard) hasCausedAbort(outcome *certifier.Outcome) bool {
	if outcome.IsDuplicate {
		return outcome.Reason == certifier.ReasonConflict
	}
	_, isAdded := slices.BinarySearch(w.addedReads.keys, outcome.ConflictKey)
	return isAdded || len(w.addedReads.ranges) > 0 && strings.HasPrefix(outcome.ConflictRange.Start, keyspace.FolderTombstonePrefix)
}

// submitGuardedMutations is submitMutations under the guard of attempt, which may be nil. After an abort that the
// guard has caused it submits the same mutations under a new id, so the commit keeps its plan, turn and lock.
func (g *Gateway) submitGuardedMutations(ctx context.Context, attempt *commitAttempt, mutations []object.Mutation) error {
	guard, record := attempt.guard, &attempt.record
	if guard == nil {
		return g.submitMutations(ctx, attempt, mutations)
	}
	guard.ownReads, guard.prefixTombstones = readSet{keys: record.ReadKeys, ranges: record.ReadRanges}, map[string][]string{}
	guard.planDependencies(record, g.getTokenScopes())
	err := g.submitMutations(ctx, attempt, mutations)
	for stalledRetryCount := 0; err == nil && !guard.hasOwnConflict && guard.hasCausedAbort(&attempt.outcome); {
		member, conflictKey := &retryMember{attempt: attempt}, attempt.outcome.ConflictKey
		// Only the holder of a lock with priority passes the commit's own lock.
		needsLock := !g.locks.CoversKey(attempt.turnTicket, conflictKey)
		if scope, isTombstone := strings.CutPrefix(conflictKey, keyspace.FolderTombstonePrefix); isTombstone {
			// Partial names with the same first character share this tombstone.
			guard.prefixTombstones[conflictKey] = listPrefixTombstones(guard.writtenKeys, scope)
			needsLock = guard.prefixTombstones[conflictKey] == nil
		}
		if attempt.outcome = (certifier.Outcome{}); guard.HasStalled() {
			if stalledRetryCount++; stalledRetryCount > maxStalledRetryCount {
				return errcode.New(errcode.Unavailable, "the delayed transaction was not committed, because a newer write may have overtaken it; send it again, or give it an id")
			}
		}
		for needsLock && !member.isDecided && !member.isAlone && !guard.HasStalled() && g.canJoinRetryGroup(attempt) {
			g.retryInGroup(ctx, member, mutations)
		}
		if err = member.err; !member.isDecided {
			err = g.retryAlone(ctx, attempt, mutations, needsLock)
		}
	}
	return err
}

// retryAlone submits mutations again. With needsLock it locks their keys, unless the request has stalled or waits for another lock.
func (g *Gateway) retryAlone(ctx context.Context, attempt *commitAttempt, mutations []object.Mutation, needsLock bool) error {
	var lockSnapshot keyspace.Version
	if needsLock && !attempt.guard.HasStalled() && !g.isRetryBlocked(attempt) {
		attempt.retryTicket = g.takeRetryTurn(ctx)
		defer g.endRetryTurn(attempt)
		lockSnapshot = g.lockRetryKeys(ctx, attempt.retryTicket, attempt.guard.writtenKeys)
		proposal := g.locks.BeginRetryProposal(attempt.record.WriteKeys, attempt.turnTicket)
		if proposal.IsBlocked() {
			g.locks.EndProposal(proposal)
			g.endRetryTurn(attempt)
		} else {
			defer g.locks.EndProposal(proposal)
		}
	}
	if isReady, err := g.prepareRetry(ctx, attempt, max(lockSnapshot, attempt.record.Snapshot, attempt.nextSnapshot)); !isReady {
		return err
	}
	return g.submitMutations(ctx, attempt, mutations)
}

// retryInGroup submits mutations again in a retryGroup, and sets the result of member.
func (g *Gateway) retryInGroup(ctx context.Context, member *retryMember, mutations []object.Mutation) {
	member.item = nil
	attempt, group := member.attempt, g.joinRetryGroup(ctx, member)
	proposal := g.locks.BeginRetryProposal(attempt.record.WriteKeys, attempt.turnTicket)
	defer g.locks.EndProposal(proposal)
	defer g.finishRetryGroup(ctx, group, member)
	// After a stall, another member may be a later write of the same caller.
	if attempt.guard.HasStalled() || proposal.IsBlocked() {
		return
	}
	if isReady, err := g.prepareRetry(ctx, attempt, group.snapshot); !isReady {
		member.isDecided, member.err = true, err
		return
	}
	follower := &commitAttempt{record: attempt.record, principalName: attempt.principalName}
	follower.record.ReadKeys, follower.record.ReadRanges = nil, nil
	if item, err := g.encodeCommit(follower, mutations); err == nil && len(item.bundle) <= maxBatchBytes/2 && certifier.EncodedRecord(item.record).MarkChained() {
		member.item = &item
	} else {
		member.isAlone = true
	}
}

// prepareRetry moves the aborted attempt to snapshot, which is committed. If it is not ready, it has an outcome or an error.
func (g *Gateway) prepareRetry(ctx context.Context, attempt *commitAttempt, snapshot keyspace.Version) (isReady bool, err error) {
	guard := attempt.guard
	if isValid, err := g.validateReads(ctx, attempt, guard.ownReads); !isValid {
		guard.hasOwnConflict = true
		return false, err
	}
	if err := guard.CheckSnapshot(ctx, snapshot); err != nil {
		return false, err
	}
	if err := guard.CheckKeys(ctx, snapshot, guard.writtenKeys); err != nil {
		return false, err
	}
	attempt.record.Snapshot = snapshot
	attempt.generateID(ctx)
	guard.planDependencies(&attempt.record, g.getTokenScopes())
	return true, nil
}

// generateID identifies the record by a new id for its snapshot.
func (a *commitAttempt) generateID(ctx context.Context) {
	a.id = keyspace.FormatGeneratedID(a.record.Snapshot, rand.Uint32(), rand.Uint64())
	identifyRecord(ctx, &a.record, a.id, nil)
}

// validateReads certifies with a record without writes that reads are unchanged since the snapshot of attempt.
// If that record aborts, its outcome becomes that of attempt.
func (g *Gateway) validateReads(ctx context.Context, attempt *commitAttempt, reads readSet) (isValid bool, err error) {
	if len(reads.keys)+len(reads.ranges) == 0 {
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
	return true, nil
}
