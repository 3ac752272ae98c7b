package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// maxStalledRetryCount bounds the records that a commit submits after it has stalled.
const maxStalledRetryCount = 5

// WriteGuard keeps a commit without a guard of its own from replacing a write that its caller has made after a failure of the call.
// Each record has a guard version after which the caller was still waiting.
type WriteGuard struct {
	// HasStalled reports whether the caller may have given up unnoticed.
	HasStalled func() bool
	// CheckSnapshot is called for the snapshot and each later guard version, and then CheckKeys with the sorted keys of the plan. An error refuses the commit.
	CheckSnapshot func(ctx context.Context, snapshot keyspace.Version) error
	CheckKeys     func(ctx context.Context, snapshot keyspace.Version, writtenKeys []string) error

	// The guard also covers the tombstones around guardedKeys.
	writtenKeys, guardedKeys []string
	// prefixTombstones holds the exact dependencies that replace each folder tombstone that has caused a conflict.
	prefixTombstones  map[string][]string
	stalledRetryCount int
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

// protectRecord sets the guard of the planned record of attempt, after CheckSnapshot has accepted its guardVersion or snapshot.
func (w *WriteGuard) protectRecord(attempt *commitAttempt, scopes *tokenScopes) {
	tombstones, record := listKeyTombstones(w.guardedKeys, scopes), &attempt.record
	for tombstone, replacements := range w.prefixTombstones {
		if index := slices.Index(tombstones.keys, tombstone); index >= 0 && replacements != nil {
			tombstones.keys = slices.Replace(tombstones.keys, index, index+1, replacements...)
		}
	}
	record.GuardVersion, record.GuardGroup = cmp.Or(attempt.guardVersion, record.Snapshot), attempt.guardGroup
	record.GuardRanges = buildRangeSet(tombstones.keys, tombstones.ranges)
	if w.HasStalled() {
		// Another member may be a later write of the same caller.
		record.GuardGroup = 0
	}
}

// recordRefusal is called for each certifier.StatusNewerWrite. An error ends the commit.
func (w *WriteGuard) recordRefusal(conflictKey string) error {
	if scope, isTombstone := strings.CutPrefix(conflictKey, keyspace.FolderTombstonePrefix); isTombstone {
		if w.prefixTombstones == nil {
			w.prefixTombstones = map[string][]string{}
		}
		// Partial names with the same first character share this tombstone.
		w.prefixTombstones[conflictKey] = listPrefixTombstones(w.writtenKeys, scope)
	}
	if w.HasStalled() {
		if w.stalledRetryCount++; w.stalledRetryCount > maxStalledRetryCount {
			return errcode.New(errcode.Unavailable, "the delayed transaction was not committed, because a newer write may have overtaken it; send it again")
		}
	}
	return nil
}

// checkVersion returns nil if the commit may replace every write through version.
func (w *WriteGuard) checkVersion(ctx context.Context, version keyspace.Version) error {
	if err := w.CheckSnapshot(ctx, version); err != nil {
		return err
	}
	return w.CheckKeys(ctx, version, w.writtenKeys)
}

// generateID identifies the record by a new id for its snapshot.
func (a *commitAttempt) generateID(ctx context.Context) {
	a.id = keyspace.FormatGeneratedID(a.record.Snapshot, rand.Uint32(), rand.Uint64())
	identifyRecord(ctx, &a.record, a.id, nil)
}
