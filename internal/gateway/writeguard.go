package gateway

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
)

// WriteGuard keeps one attempt of a commit from replacing a write that its caller has made after a timeout.
// The record either reaches the log by AppendDeadline, or depends on every key that it writes.
type WriteGuard struct {
	// AppendDeadline is the zero time for an attempt with dependencies. An attempt that misses it aborts as resolved.
	AppendDeadline time.Time
	// CheckSnapshot is called once the snapshot is chosen, and CheckKeys with the sorted keys of the plan. An error refuses the commit.
	CheckSnapshot func(ctx context.Context, snapshot keyspace.Version) error
	CheckKeys     func(ctx context.Context, snapshot keyspace.Version, writtenKeys []string) error
	// HasConflict is set by Commit if the attempt has aborted on a dependency that the guard added.
	HasConflict bool

	addedKeys []string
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

func (w *WriteGuard) needsDependencies() bool { return w != nil && w.AppendDeadline.IsZero() }

// addDependencies makes record read each key of written, which is sorted. Such a read takes one bit, so it counts towards no limit.
func (w *WriteGuard) addDependencies(ctx context.Context, record *certifier.Record, written []keyState) error {
	keys := make([]string, len(written))
	for index, state := range written {
		keys[index] = state.key
		if _, isRead := slices.BinarySearch(record.ReadKeys, state.key); !isRead && !keyspace.RangeSet(record.ReadRanges).Contains(state.key) {
			w.addedKeys = append(w.addedKeys, state.key)
		}
	}
	record.ReadKeys = sortDistinct(append(record.ReadKeys, w.addedKeys...))
	return w.CheckKeys(ctx, record.Snapshot, keys)
}

// submitGuardedCommit is submitCommit under the guard of attempt, which may be nil.
func (g *Gateway) submitGuardedCommit(ctx context.Context, attempt *commitAttempt, item batchItem) error {
	guard := attempt.guard
	if guard == nil {
		return g.submitCommit(ctx, attempt, item)
	}
	item.appendDeadline, item.isUrgent = selectEarlierDeadline(item.appendDeadline, guard.AppendDeadline), !guard.needsDependencies()
	err := g.submitCommit(ctx, attempt, item)
	if guard.needsDependencies() {
		_, isAdded := slices.BinarySearch(guard.addedKeys, attempt.outcome.ConflictKey)
		guard.HasConflict = isAdded || strings.HasPrefix(attempt.outcome.ConflictKey+attempt.outcome.ConflictRange.Start, keyspace.FolderTombstonePrefix)
	} else if errors.Is(err, sequencer.ErrAppendRefused) || errors.Is(err, sequencer.ErrResendRefused) {
		if outcome, version, resolveErr := g.resolveAttempt(attempt); resolveErr == nil {
			attempt.outcome, attempt.nextSnapshot, err = outcome, version, nil
		}
	}
	return err
}
