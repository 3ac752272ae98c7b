package shard

import (
	"context"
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

// lease stops the floors of a range from rising. A node has at most one lease at each source.
type lease struct {
	keyRange keyspace.Range
	expiry   time.Time
}

// getLeasedRanges returns the ranges of the unexpired leases. The caller holds writeLock.
func (r *Replica) getLeasedRanges() keyspace.RangeSet {
	var ranges []keyspace.Range
	for owner, granted := range r.leases {
		if time.Now().After(granted.expiry) {
			delete(r.leases, owner)
		} else {
			ranges = append(ranges, granted.keyRange)
		}
	}
	return keyspace.NewRangeSet(ranges...)
}

func (r *Replica) handleProbe(ctx context.Context, request *shardpb.ProbeRequest) (*shardpb.ProbeResponse, error) {
	keyRange := topology.DecodeRange(request.Range)
	response := &shardpb.ProbeResponse{IsDamaged: r.isDamaged.Load(), IsRangeDamaged: len(r.getDamagedRanges().Intersect(keyspace.NewRangeSet(keyRange))) > 0}
	err := r.writeLock.run(ctx, func() error {
		var held keyspace.RangeSet
		held, response.AppliedVersion, response.DurableVersion = r.getDurableState()
		if held = held.Intersect(keyspace.NewRangeSet(keyRange)); len(held) == 0 {
			return nil
		}
		response.HeldRanges = topology.EncodeRangeSet(held)
		response.AssignedRanges = topology.EncodeRangeSet(held.Intersect(r.env.View.GetState().Map.GetAssignedRanges(r.env.NodeID)))
		response.Floor = r.ranges.Load().floors.GetMax(keyRange)
		response.JournalGapEnd = r.getJournalGaps().GetMax(keyRange)
		if request.LeaseOwner != 0 {
			r.leases[request.LeaseOwner] = lease{keyRange: held[0], expiry: time.Now().Add(leaseDuration)}
		}
		return nil
	})
	return response, err
}

func (r *Replica) handleExport(ctx context.Context, request *shardpb.ExportRequest) (*shardpb.ExportResponse, error) {
	keyRange := topology.DecodeRange(request.Range)
	cursor := store.Cursor{Key: request.CursorKey, Version: request.CursorVersion}
	entries, isDone, err := r.exportPage(ctx, keyRange, request.Through, cursor)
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
		if r.leases[request.LeaseOwner] = (lease{keyRange: keyRange, expiry: time.Now().Add(leaseDuration)}); isDone {
			delete(r.leases, request.LeaseOwner)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return response, r.waitForTransferBytes(ctx, request.LeaseOwner, keyRange.Start, len(response.Entries))
}

func (r *Replica) exportPage(ctx context.Context, keyRange keyspace.Range, through keyspace.Version, cursor store.Cursor) (entries []object.Entry, isDone bool, err error) {
	if err := r.waitForVersion(ctx, through); err != nil {
		return nil, false, err
	}
	err = r.readStore(
		func(state *rangeState) error { return r.checkRange(state, keyRange, through) },
		func() (err error) {
			entries, isDone, err = r.store.Export(keyRange, through, cursor, r.options.TransferPageBytes)
			return err
		})
	return entries, isDone, err
}

// ScanDescriptors calls visit for the descriptor of every retained version of keyRange through the
// given version, pinned ones included, at the rate of background work. It fails with Unavailable
// unless the replica holds the range throughout; the scan is then incomplete.
//
// It fails with SnapshotTooOld if the floor passes version, because a descriptor that was moved
// behind the scan could then be missed. A caller whose scan may outlast the read window pins version.
func (r *Replica) ScanDescriptors(ctx context.Context, keyRange keyspace.Range, version keyspace.Version, visit func(descriptor []byte) error) error {
	// Floors that lag behind the watermarks would make the scan report versions that are garbage.
	if err := r.waitForVersion(ctx, version); err != nil {
		return err
	}
	if err := r.writeLock.run(ctx, r.followReadFloors); err != nil {
		return err
	}
	for cursor, isDone := (store.Cursor{}), keyRange.IsEmpty(); !isDone; {
		entries, isLastPage, err := r.exportPage(ctx, keyRange, version, cursor)
		if err != nil {
			return err
		}
		byteCount := 0
		for _, entry := range entries {
			if entry.Exists() {
				if err := visit(entry.Descriptor); err != nil {
					return err
				}
			}
			cursor = store.Cursor{Key: entry.Key, Version: entry.Version}
			byteCount += store.GetEntryBytes(entry)
		}
		if err := r.env.Background.WaitForBytes(ctx, byteCount); err != nil {
			return err
		}
		isDone = isLastPage
	}
	return nil
}

// EstimateRange returns the approximate stored size of keyRange, and a key above its start that
// divides it about evenly, or "" if there is none. Both are zero if the range is not held.
func (r *Replica) EstimateRange(keyRange keyspace.Range) (byteCount uint64, splitKey string) {
	if keyRange.IsEmpty() || !r.ranges.Load().held.Covers(keyRange) {
		return 0, ""
	}
	byteCount, splitKey, err := r.store.EstimateRange(keyRange)
	if r.convertStoreError(err) != nil {
		return 0, ""
	}
	return byteCount, splitKey
}
