package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// A sweep removes a tombstone after the upload lease, or tombstoneSeconds if unset. Until then, a member that
	// missed the sweep cannot bring the chunk back; if it does so later, the next sweep deletes it again.
	tombstoneSeconds = 10 * 60
	// sweepCallTimeout bounds the sweep of one page on one holder.
	sweepCallTimeout = time.Minute
	sweepPageIDs     = 1 << 16
)

// sweepPage is a decoded blobpb.SweepRequest.
type sweepPage struct {
	*blobpb.SweepRequest
	start, end itemID
	liveIDs    []itemID
}

func (k *storeKeeper) decodeSweepPage(request *blobpb.SweepRequest) (sweepPage, error) {
	bounds, boundsErr := decodeItemIDs(request.Bounds)
	chunkIDs, err := object.DecodeChunkIDs(request.LiveIds)
	liveIDs := make([]itemID, len(chunkIDs))
	for index, id := range chunkIDs {
		liveIDs[index] = convertChunkID(id)
	}
	if boundsErr != nil || err != nil || len(bounds) != 2 || !slices.IsSortedFunc(liveIDs, compareItemIDs) {
		return sweepPage{}, errcode.New(errcode.InvalidArgument, "sweep of blob group %d needs two bounds and live ids in ascending order", request.GroupId)
	}
	if k.env.Disk.IsStalled() {
		return sweepPage{}, errcode.New(errcode.Unavailable, "the disk of node %d is stalled", k.env.NodeID)
	}
	return sweepPage{request, bounds[0], bounds[1], liveIDs}, nil
}

func (p sweepPage) isLive(id itemID) bool {
	_, isListed := slices.BinarySearchFunc(p.liveIDs, id, compareItemIDs)
	return isListed || topology.EpochSet(p.HeldEpochs).ContainsEpoch(id.epoch)
}

// sweepRange sweeps the ids in [start, end).
func (k *storeKeeper) sweepRange(ctx context.Context, groupID, leaseFloor uint64, start, end itemID, isLive func(itemID) bool) (sweptCount int, err error) {
	ctx, cancel := k.limitToLifetime(ctx)
	defer cancel()
	err = k.useChunks(func(chunks *chunkStore) (err error) {
		boundedEnd := slices.MinFunc([]itemID{end, {epoch: leaseFloor}}, compareItemIDs)
		if compareItemIDs(start, boundedEnd) >= 0 {
			return nil // The page has only ids for an audit.
		}
		sweptCount, err = chunks.sweepRange(ctx, groupID, leaseFloor, start, boundedEnd, isLive)
		// Compaction reads the whole index, so the sweeps of a node's groups share it.
		if chunks.mayHaveGarbage.Load() {
			k.compactionRequested.Send()
		}
		return err
	})
	return sweptCount, err
}

// sweepRange replaces the dead chunks in [start, end) with tombstones, and deletes old tombstones.
func (s *chunkStore) sweepRange(ctx context.Context, groupID, leaseFloor uint64, start, end itemID, isLive func(itemID) bool) (sweptCount int, err error) {
	retentionSeconds := cmp.Or(s.env.View.GetState().Map.Settings.GetUploadLeaseMs()/1000, tombstoneSeconds)
	for scannedCount := listPageItems; scannedCount == listPageItems; {
		scannedCount = 0
		var expired []chunkEntry
		pageStart := start
		err = s.index.scanGroup(groupID, start, end, func(entry chunkEntry) bool {
			if (entry.isTombstone() && entry.sweptAt+retentionSeconds < leaseFloor) || (!entry.isTombstone() && !isLive(entry.id)) {
				expired = append(expired, entry)
			}
			start = entry.id.getSuccessor()
			scannedCount++
			return scannedCount < listPageItems
		})
		if err != nil {
			return sweptCount, err
		}
		for entries := range slices.Chunk(expired, indexBatchEntries) {
			replacedCount, err := s.index.replaceEntries(entries, func(index int) (chunkEntry, bool) {
				if entries[index].isTombstone() {
					return chunkEntry{}, false
				}
				sweptCount++
				s.garbage.addDeadEntry(entries[index])
				return chunkEntry{groupID: groupID, id: entries[index].id, sweptAt: leaseFloor}, true
			})
			s.invalidateDigests(entries)
			s.mayHaveGarbage.Store(true)
			if err != nil {
				return sweptCount, err
			}
			if replacedCount < len(entries) {
				// A compaction has relocated a chunk since the scan, so the page is scanned again.
				start, scannedCount = pageStart, listPageItems
			}
		}
		if err := s.env.Background.Maintenance.WaitForBytes(ctx, scannedCount*chunkKeyBytes); err != nil {
			return sweptCount, err
		}
	}
	return sweptCount, nil
}

func (h *Holder) handleSweep(ctx context.Context, request *blobpb.SweepRequest) (*blobpb.Empty, error) {
	page, err := h.decodeSweepPage(request)
	if err != nil {
		return nil, err
	}
	err = h.useChunks(func(chunks *chunkStore) error {
		// liveIDs lacks the uncommitted chunks of the held epochs.
		leaseFloor := slices.Min(append([]uint64{request.LeaseFloor}, request.HeldEpochs...))
		return errors.Join(chunks.extendSweepProof(request.GroupId, leaseFloor, page.start, page.end, page.liveIDs),
			h.extendAudit(chunks, request.GroupId, max(leaseFloor, request.AuditFloor), page.start, page.end, page.liveIDs))
	})
	if err != nil {
		return nil, err
	}
	sweptCount, err := h.sweepRange(ctx, request.GroupId, request.LeaseFloor, page.start, page.end, page.isLive)
	h.metrics.sweptChunks.Add(float64(sweptCount))
	return &blobpb.Empty{}, err
}

// CompareChunkIDs is the order of the live ids that Client.SweepAndAudit takes.
func CompareChunkIDs(a, b object.ChunkID) int {
	return compareItemIDs(convertChunkID(a), convertChunkID(b))
}

// PartialSweepError reports the holders that did not finish a sweep. The others did.
type PartialSweepError struct {
	GroupID uint64
	Holders []topology.NodeID
	Cause   error
}

func (e *PartialSweepError) Error() string {
	return fmt.Sprintf("sweep blob group %d on nodes %v: %v", e.GroupID, e.Holders, e.Cause)
}

// SweepAndAudit deletes the chunks below leaseFloor that liveIDs lacks, on every member, joining node and fragment holder of the group.
// They compact in the background. liveIDs ascends by CompareChunkIDs, and also covers the epochs below auditFloor, a Watermarks.CheckedLeaseEpoch. If it
// fails, the chunks above the pages that were sent stay. The chunks of heldEpochs, a topology.EpochSet, stay too.
func (c *Client) SweepAndAudit(ctx context.Context, groupID, leaseFloor, auditFloor uint64, liveIDs iter.Seq2[object.ChunkID, error], heldEpochs []uint64) error {
	if clusterMap := c.env.View.GetState().Map; groupID < clusterMap.NextBlobGroupId && clusterMap.FindBlobGroup(groupID) == nil {
		return nil // The group was retired after the cycle began.
	}
	holders, err := c.listHolders(ctx, groupID)
	if err != nil {
		return err
	}
	errs := map[topology.NodeID]error{}
	var page []object.ChunkID
	var start itemID
	sendPage := func(end itemID) {
		request := &blobpb.SweepRequest{
			GroupId: groupID, LeaseFloor: leaseFloor, AuditFloor: auditFloor, HeldEpochs: heldEpochs, Bounds: appendItemIDs(nil, start, end), LiveIds: object.EncodeChunkIDs(page),
		}
		c.sweepHolders(ctx, sweepMethod.Call, holders, request, errs)
		// The members come first, so that no conversion or repair brings a swept fragment back. See fragmentState.sweepToken.
		clusterMap := c.env.View.GetState().Map
		c.sweepHolders(ctx, sweepFragmentsMethod.Call, clusterMap.ListFragmentNodes(groupID), request, errs)
		start, page = end, page[:0]
	}
	for id, err := range liveIDs {
		switch {
		case err != nil:
			return fmt.Errorf("list the live ids of blob group %d: %w", groupID, err)
		case len(page) > 0 && CompareChunkIDs(page[len(page)-1], id) > 0:
			return errcode.New(errcode.InvalidArgument, "live ids of blob group %d are not in ascending order", groupID)
		case len(page) == sweepPageIDs:
			sendPage(convertChunkID(id))
		}
		page = append(page, id)
	}
	sendPage(maxItemID)
	if len(errs) == 0 {
		return nil
	}
	return &PartialSweepError{GroupID: groupID, Holders: slices.Sorted(maps.Keys(errs)), Cause: errors.Join(slices.Collect(maps.Values(errs))...)}
}

// sweepHolders sends request to those of holders that errs lacks, and adds their errors to it.
func (c *Client) sweepHolders(ctx context.Context, call func(context.Context, *transport.Peer, *blobpb.SweepRequest) (*blobpb.Empty, error),
	holders []topology.NodeID, request *blobpb.SweepRequest, errs map[topology.NodeID]error) {
	ctx, cancel := context.WithTimeout(ctx, sweepCallTimeout)
	defer cancel()
	results := make([]error, len(holders))
	var calls sync.WaitGroup
	for index, holder := range holders {
		if c.env.View.GetState().IsDown(holder) {
			results[index] = errcode.New(errcode.Unavailable, "node %d is down", holder)
		} else if errs[holder] == nil {
			calls.Go(func() { _, results[index] = call(ctx, c.env.Peers.GetPeer(holder), request) })
		}
	}
	calls.Wait()
	for index, err := range results {
		if err != nil {
			errs[holders[index]] = err
		}
	}
}
