package shard

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// HistoryScope selects the erasures and purges after the version of a read that apply to it. With the zero value,
// none applies while the read window or a pin keeps that version, and all apply afterward.
type HistoryScope struct {
	// Snapshot is the version through which erasures and purges apply. The replica first applies that commit.
	Snapshot keyspace.Version
	// PurgeVersion, if it is higher, is that version for purges.
	PurgeVersion keyspace.Version
}

type historyScopeKey struct{}

// WithHistoryScope returns a context under which the gets and listings of a Router have scope.
func WithHistoryScope(ctx context.Context, scope HistoryScope) context.Context {
	return context.WithValue(ctx, historyScopeKey{}, scope)
}

// GetHistoryScope returns the argument of WithHistoryScope, or the zero value.
func GetHistoryScope(ctx context.Context) HistoryScope {
	scope, _ := ctx.Value(historyScopeKey{}).(HistoryScope)
	return scope
}

// getRequiredVersion returns the version that a replica must have applied for a read at version.
func (s HistoryScope) getRequiredVersion(version keyspace.Version) keyspace.Version {
	return max(version, s.Snapshot, s.PurgeVersion)
}

// checkPurges returns SnapshotTooOld if a purge in scope overlaps keyRange and follows version.
func (r *Replica) checkPurges(keyRange keyspace.Range, version keyspace.Version, scope HistoryScope) error {
	if through := scope.getRequiredVersion(version); through > version {
		return r.retentions.CheckPurges(keyRange, version, through)
	}
	return nil
}

// checkLiveEntries returns SnapshotTooOld if a commit in scope has erased or purged one of entries, the state at version.
func (r *Replica) checkLiveEntries(version keyspace.Version, scope HistoryScope, entries []object.Entry) error {
	if scope == (HistoryScope{}) {
		return nil
	}
	for _, entry := range entries {
		if err := r.retentions.CheckLiveEntry(entry, scope.Snapshot); err != nil {
			return err
		}
		if purgeErr := r.checkPurges(retention.GetKeyRange(entry.Key), version, scope); purgeErr != nil {
			// A purge leaves the current object.
			later := []object.Entry{{Key: entry.Key}}
			if err := r.getLiveEntries(scope.getRequiredVersion(version), HistoryScope{}, later); err != nil {
				return err
			} else if !entry.Exists() || later[0].Version != entry.Version {
				return purgeErr
			}
		}
	}
	return nil
}

// erasureChecker is a store.DeadlineScanner that ends its scan at an object that was erased through snapshot.
type erasureChecker struct {
	source   store.DeadlineScanner
	table    *retention.Table
	snapshot keyspace.Version
	// refusal is set if the last scan met such an object.
	refusal error
}

// ScanUntil implements store.DeadlineScanner.
func (c *erasureChecker) ScanUntil(version keyspace.Version, keyRange keyspace.Range, deadline time.Time, visit store.Visitor) (string, error) {
	c.refusal = nil
	return c.source.ScanUntil(version, keyRange, deadline, func(entry object.Entry) string {
		if c.refusal = c.table.CheckLiveEntry(entry, c.snapshot); c.refusal != nil {
			return keyspace.MaxBound
		}
		return visit(entry)
	})
}

// scanLiveKeys calls scan with the live keys of keyRange, unless a floor or a commit in scope refuses version.
func (r *Replica) scanLiveKeys(keyRange keyspace.Range, version keyspace.Version, scope HistoryScope, scan func(store.DeadlineScanner) error) error {
	if err := r.checkReadFloor(keyRange, version); err != nil {
		return err
	} else if err := r.checkPurges(keyRange, version, scope); err != nil {
		return err
	}
	checkRange := func(state *rangeState) error { return r.checkRange(state, keyRange, version) }
	if scope.Snapshot <= version {
		return r.readStore(checkRange, func() error { return scan(getDeadlineScanner(r.store)) })
	}
	checker := &erasureChecker{source: getDeadlineScanner(r.store), table: &r.retentions, snapshot: scope.Snapshot}
	if err := r.readStore(checkRange, func() error { return scan(checker) }); err != nil {
		return err
	}
	return checker.refusal
}
