package shard

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// scanCostDivisor converts the scanned bytes of other ranges into paced bytes.
const scanCostDivisor = 16

var transferMethod = transport.NewMethod[shardpb.TransferRequest, shardpb.TransferResponse]("shard.Transfer", transport.LaneBulk)

// handleTransfer returns InvalidArgument if only an export in key order can succeed.
func (r *Replica) handleTransfer(ctx context.Context, request *shardpb.TransferRequest) (*shardpb.TransferResponse, error) {
	ranges := topology.DecodeRangeSet(request.Ranges)
	histories, hasHistories := r.store.(store.HistoryStore)
	if len(ranges) == 0 || !hasHistories {
		return nil, errcode.New(errcode.InvalidArgument, "node %d cannot transfer the ranges %v", r.env.NodeID, ranges)
	}
	if err := r.waitForVersion(ctx, request.Through); err != nil {
		return nil, err
	}
	response := &shardpb.TransferResponse{}
	var entries []object.Entry
	var page store.HistoryPage
	var err error
	if request.IsHistory {
		page, err = histories.ExportHistory(ranges, request.Through, store.HistoryCursor{Position: request.CursorPosition, End: request.CursorEnd}, r.options.TransferPageBytes)
		// The damaged record may belong to another range, or to a dropped one. An export in key order reads only those of ranges.
		if errors.Is(err, store.ErrCorrupt) {
			return nil, errcode.New(errcode.InvalidArgument, "node %d cannot read all its old values: %v", r.env.NodeID, err)
		}
		entries, response.Durations = make([]object.Entry, len(page.Values)), make([]uint64, len(page.Values))
		for index, value := range page.Values {
			entries[index], response.Durations[index] = value.Entry, value.End-value.Version
		}
		response.IsDone, response.CursorPosition, response.CursorEnd = page.IsDone, page.Next.Position, page.Next.End
	} else {
		entries, response.IsDone, err = store.ExportState(r.store, ranges[0], request.Through, r.options.TransferPageBytes)
	}
	if err != nil {
		return nil, r.convertStoreError(err)
	}
	if err := r.writeLock.run(ctx, func() error { return r.confirmTransferPage(request, ranges, response) }); err != nil {
		return nil, err
	}
	if response.Entries = encodeEntries(entries); r.isRepairTransfer(request.LeaseOwner, ranges[0].Start) {
		response.UnpacedBytes = uint64(r.takeRepairCredit(len(response.Entries)))
	}
	pacedBytes := max(len(response.Entries), page.ScannedBytes/scanCostDivisor) - int(response.UnpacedBytes)
	return response, r.waitForTransferBytes(ctx, request.LeaseOwner, ranges[0].Start, pacedBytes)
}

// confirmTransferPage follows the read of a page, and needs writeLock. A lease that still covers ranges proves that this
// process has held them, with the same floors, since the probe: a restart or a release of a range ends it.
func (r *Replica) confirmTransferPage(request *shardpb.TransferRequest, ranges keyspace.RangeSet, response *shardpb.TransferResponse) error {
	granted, floors := r.leases[request.LeaseOwner], r.ranges.Load().floors.Restrict(ranges)
	if !granted.ranges.CoversSet(ranges) || floors.GetMaxOfSet(ranges) > request.Through {
		return errcode.New(errcode.PreconditionFailed, "node %d has no lease for node %d on range %v at version %d", r.env.NodeID, request.LeaseOwner, ranges.GetEnvelope(), request.Through)
	}
	if r.leases[request.LeaseOwner] = (lease{ranges: granted.ranges, expiry: time.Now().Add(leaseDuration)}); request.IsHistory && response.IsDone {
		response.Floors = floors.Append(nil)
		delete(r.leases, request.LeaseOwner)
	}
	return nil
}
