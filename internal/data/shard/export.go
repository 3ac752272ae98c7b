package shard

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// leaseDuration is the time for which a request of a transfer keeps the floors of its range. A
// lease only lets the transfer finish: each page checks the floors itself.
const leaseDuration = 30 * time.Second

// lease stops the floors of some ranges from rising. A node has at most one lease at each source.
type lease struct {
	ranges keyspace.RangeSet
	expiry time.Time
}

// getLeasedRanges returns the ranges of the unexpired leases. The caller holds writeLock.
func (r *Replica) getLeasedRanges() keyspace.RangeSet {
	var ranges []keyspace.Range
	for owner, granted := range r.leases {
		if time.Now().After(granted.expiry) {
			delete(r.leases, owner)
		} else {
			ranges = append(ranges, granted.ranges...)
		}
	}
	return keyspace.NewRangeSet(ranges...)
}

func (r *Replica) handleExport(ctx context.Context, request *shardpb.ExportRequest) (*shardpb.ExportResponse, error) {
	keyRange := topology.DecodeRange(request.Range)
	cursor := store.Cursor{Key: request.CursorKey, Version: request.CursorVersion}
	entries, isDone, err := r.exportPage(ctx, exportScope{keyRange: keyRange, through: request.Through, isRows: request.IsRows}, cursor)
	if err == nil && request.IsRows {
		// The receiver may have swept, and so forgotten, the erasures that are pending here.
		_, err = r.retentions.ApplyErasures(entries, r.buildErasureOptions(0))
	}
	if err != nil {
		return nil, err
	}
	response := &shardpb.ExportResponse{Entries: encodeEntries(entries), IsDone: isDone}
	err = r.writeLock.run(ctx, func() error {
		state := r.ranges.Load()
		if !state.held.Covers(keyRange) {
			// The floors that applied to the page are gone with the range.
			return r.newNotHeldError(keyRange)
		}
		response.Floors = state.floors.Restrict(keyspace.NewRangeSet(keyRange)).Append(nil)
		if request.IsRows {
			// No row expires during a restore, whose end may have lowered the receiver's horizons already.
			if response.AppliedVersion = r.progress.getApplied(); isDone && !r.retentions.GetImport().GetIsInProgress() {
				response.Horizons = r.retentions.ExportHorizons(keyRange)
			}
			// The live keys above keyRange may follow.
			if granted, isLeased := r.leases[request.LeaseOwner]; isLeased {
				r.leases[request.LeaseOwner] = lease{ranges: granted.ranges, expiry: time.Now().Add(leaseDuration)}
			}
			return nil
		}
		leased := r.leases[request.LeaseOwner].ranges.Subtract(keyspace.RangeSet{{End: keyRange.End}})
		if !isDone {
			leased = leased.Union(keyspace.RangeSet{keyRange})
		}
		r.leases[request.LeaseOwner] = lease{ranges: leased, expiry: time.Now().Add(leaseDuration)}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if r.isRepairTransfer(request.LeaseOwner, keyRange.Start) {
		response.UnpacedBytes = uint64(r.takeRepairCredit(len(response.Entries)))
	}
	return response, r.waitForTransferBytes(ctx, request.LeaseOwner, keyRange.Start, len(response.Entries)-int(response.UnpacedBytes))
}

// exportScope selects the live keys or the rows of a range.
type exportScope struct {
	keyRange keyspace.Range
	through  keyspace.Version
	isRows   bool
}

// listScopes returns the scopes of the live keys and of the rows.
func listScopes(keyRange keyspace.Range, through keyspace.Version) [2]exportScope {
	return [...]exportScope{{keyRange: keyRange, through: through}, {keyRange: keyRange, through: through, isRows: true}}
}

func (s exportScope) readPage(source store.Store, cursor store.Cursor, maxBytes int) (entries []object.Entry, isDone bool, err error) {
	if s.isRows {
		return store.ExportRows(source.GetRows(), s.keyRange, s.through, cursor, maxBytes)
	}
	return source.Export(s.keyRange, s.through, cursor, maxBytes)
}

func (s exportScope) writePage(target store.Store, entries []object.Entry) error {
	if s.isRows {
		return target.GetRows().AddRows(entries)
	}
	return target.Import(s.through, entries)
}

func (r *Replica) exportPage(ctx context.Context, scope exportScope, cursor store.Cursor) (entries []object.Entry, isDone bool, err error) {
	if err := r.waitForVersion(ctx, scope.through); err != nil {
		return nil, false, err
	}
	check := func(state *rangeState) error {
		// A range that is only current lacks old values, whose chunks a collection must keep.
		if !state.held.Covers(scope.keyRange) {
			return r.newNotHeldError(scope.keyRange)
		}
		return r.checkRange(state, scope.keyRange, scope.through)
	}
	if scope.isRows {
		check = func(state *rangeState) error { return r.retained.checkRows(state, scope.keyRange) }
	}
	err = r.readStore(check, func() (err error) {
		entries, isDone, err = scope.readPage(r.store, cursor, r.options.TransferPageBytes)
		return err
	})
	return entries, isDone, err
}

// scanExport calls visit for each page of scope, at the rate of background work.
func (r *Replica) scanExport(ctx context.Context, scope exportScope, visit func([]object.Entry) error) error {
	for cursor, isDone := (store.Cursor{}), scope.keyRange.IsEmpty(); !isDone; {
		entries, isLastPage, err := r.exportPage(ctx, scope, cursor)
		if err != nil {
			return err
		}
		if err := visit(entries); err != nil {
			return err
		}
		byteCount := 0
		for _, entry := range entries {
			cursor = store.Cursor{Key: entry.Key, Version: entry.Version}
			byteCount += store.GetEntryBytes(entry)
		}
		if err := r.env.Background.Maintenance.WaitForBytes(ctx, byteCount); err != nil {
			return err
		}
		isDone = isLastPage
	}
	return nil
}

// ScanDescriptors calls visit for the descriptor of every retained version of keyRange through the
// given version, pinned ones and rows included, at the rate of background work. It fails with Unavailable
// unless the replica holds the range throughout; the scan is then incomplete.
//
// It fails with SnapshotTooOld if the floor passes version, because a descriptor that was moved
// behind the scan could then be missed. A caller whose scan may outlast the read window pins version.
//
// It calls visitCurrent once for each key that exists at version.
func (r *Replica) ScanDescriptors(ctx context.Context, keyRange keyspace.Range, version keyspace.Version, visit func(descriptor []byte) error, visitCurrent func(object.Entry)) error {
	// Floors that lag behind the watermarks would make the scan report versions that are garbage.
	if err := r.waitForVersion(ctx, version); err != nil {
		return err
	}
	if err := r.writeLock.run(ctx, r.followReadFloors); err != nil {
		return err
	}
	visitPage := func(entries []object.Entry) error {
		for _, entry := range entries {
			if !entry.Exists() {
				continue
			}
			if err := visit(entry.Descriptor); err != nil {
				return err
			}
		}
		return nil
	}
	err := r.scanExport(ctx, exportScope{keyRange: keyRange, through: version, isRows: true}, func(rows []object.Entry) error {
		values, err := r.sweeper.listRetainedValues(rows, version)
		return errors.Join(err, visitPage(values))
	})
	if err != nil {
		return err
	}
	var newest object.Entry
	finishKey := func() {
		if newest.Exists() {
			visitCurrent(newest)
		}
	}
	// This comes last, because its check of the floor must also cover the scan of the rows. See rowSweeper.runSweep.
	err = r.scanExport(ctx, exportScope{keyRange: keyRange, through: version}, func(entries []object.Entry) error {
		for _, entry := range entries {
			if entry.Key != newest.Key {
				finishKey()
				newest = entry
			} else if entry.Version > newest.Version {
				newest = entry
			}
		}
		return visitPage(entries)
	})
	finishKey()
	return err
}

// EstimateRange returns the approximate stored size of keyRange with its rows, and a key above its start that
// divides it about evenly, or "" if there is none. Both are zero if the range is not held.
func (r *Replica) EstimateRange(keyRange keyspace.Range) (byteCount uint64, splitKey string) {
	if keyRange.IsEmpty() || !r.ranges.Load().held.Covers(keyRange) {
		return 0, ""
	}
	byteCount, splitKey, err := r.store.EstimateRange(keyRange)
	if r.convertStoreError(err) != nil {
		return 0, ""
	}
	rowBytes, rowSplitKey := r.store.GetRows().EstimateRows(keyRange)
	if rowBytes > byteCount && rowSplitKey != "" {
		splitKey = rowSplitKey
	}
	return byteCount + rowBytes, splitKey
}
