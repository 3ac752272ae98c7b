package blob

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

// maxUncheckedPutBytes covers the bucket marker that accompanies a delete, which may use the reserve of a disk.
const maxUncheckedPutBytes = 4 << 10

// A batch of up to maxUncheckedDeleteBytes is refused only at disk.SpaceExhausted.
const maxUncheckedDeleteBytes = 4 << 10

const (
	// mapTimeout bounds the wait for a map that another node already has.
	mapTimeout = time.Second
	// maxObservedWriteBytes selects the writes whose latency depends on the disk's load, not on their size.
	maxObservedWriteBytes = 256 << 10
)

func (h *Holder) registerHandlers() {
	server := h.env.Server
	putSmallMethod.Handle(server, h.handlePut)
	putBulkMethod.Handle(server, h.handlePut)
	pushMethod.HandleInOrder(server, h.handlePush)
	getSmallBundlesMethod.Handle(server, func(ctx context.Context, request *blobpb.GetBundlesRequest) (*blobpb.GetBundlesResponse, error) {
		return h.handleGetBundles(ctx, request, maxBundleLaneBytes, 0)
	})
	getBulkBundlesMethod.Handle(server, func(ctx context.Context, request *blobpb.GetBundlesRequest) (*blobpb.GetBundlesResponse, error) {
		return h.handleGetBundles(ctx, request, maxBulkResponseBytes, 1)
	})
	fetchMethod.Handle(server, h.handleFetch)
	fetchSmallMethod.EnableBatches(server, nil)
	fetchChunksMethod.Handle(server, h.handleFetchChunks)
	getDigestsMethod.Handle(server, h.handleGetDigests)
	listMethod.Handle(server, h.handleList)
	getVerificationMethod.Handle(server, h.handleGetVerification)
	handOffMethod.Handle(server, h.handleHandOff)
	compareMethod.Handle(server, func(_ context.Context, request *blobpb.CompareRequest) (*blobpb.Empty, error) {
		h.requestComparison(request.GroupId, false)
		return &blobpb.Empty{}, nil
	})
	findMissingMethod.Handle(server, h.handleFindMissing)
	sweepMethod.Handle(server, h.handleSweep)
	fetchFragmentMethod.Handle(server, h.fragments.handleFetch)
	storeFragmentsMethod.Handle(server, h.fragments.handleStore)
	sweepFragmentsMethod.Handle(server, h.fragments.handleSweep)
	suspectFragmentMethod.HandleInOrder(server, h.fragments.handleSuspicion)
}

// waitForGroup returns the group from a map in which its epoch is at least minEpoch. After
// mapTimeout it returns the group from the latest map, which may be nil.
func waitForGroup(ctx context.Context, view *topology.View, groupID, minEpoch uint64) *topologypb.BlobGroup {
	var timeout <-chan time.Time
	for {
		state := view.GetState()
		group := state.Map.FindBlobGroup(groupID)
		if group != nil && group.Epoch >= minEpoch {
			return group
		}
		if timeout == nil {
			timeout = time.After(mapTimeout)
		}
		select {
		case <-state.Superseded:
		case <-timeout:
			return group
		case <-ctx.Done():
			return group
		}
	}
}

// isMemberAt reports whether group has exactly the given epoch and this node as a member.
func (h *Holder) isMemberAt(group *topologypb.BlobGroup, epoch uint64) bool {
	return group != nil && group.Epoch == epoch && slices.Contains(group.Members, h.env.NodeID)
}

func (h *Holder) findGroup(groupID uint64) *topologypb.BlobGroup {
	return h.env.View.GetState().Map.FindBlobGroup(groupID)
}

func (h *Holder) handlePut(ctx context.Context, request *blobpb.PutRequest) (*blobpb.PutResponse, error) {
	if len(request.Items) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "write to group %d has no items", request.GroupId)
	}
	if err := verifyItems(request.Items); err != nil {
		return nil, err
	}
	isBatch, byteCount := request.Kind == blobpb.Kind_KIND_BATCH, 0
	for _, item := range request.Items {
		byteCount += len(item.Data)
		if isBatch {
			transport.RetainRequest(ctx) // The cache and a deferred write alias item.Data.
			h.cacheWholeBatch(item.Sequence, item.Data)
		}
	}
	if group := waitForGroup(ctx, h.env.View, request.GroupId, request.GroupEpoch); !h.isMemberAt(group, request.GroupEpoch) || topology.IsGroupFenced(group) {
		return &blobpb.PutResponse{IsFenced: true}, nil
	}
	limits, chargedBytes := h.getAdmission(request.Kind), getChargedBytes(len(request.Items), byteCount)
	ticket, err := limits.admitWrite(chargedBytes)
	if err != nil {
		return nil, err
	}
	defer limits.writes.Release(ticket)
	if err := h.checkSpace(request); err != nil {
		return nil, err
	}
	switch {
	case isBatch && h.batches.hasItems(request.GroupId, request.Items):
		// A write without a quorum is repeated many times, and no commit advances the floor that would reclaim its copies.
	case isBatch && !h.batches.hasSpaceForItems(request.Items) && !h.env.Disk.AdmitRecovery(uint64(byteCount)):
		err = h.batches.newNoSpaceError()
	case isBatch && request.IsDeferred:
		err = h.batches.storeDeferred(request.GroupId, request.Items)
	default:
		err = h.storeAtOnce(request, byteCount)
	}
	if err != nil {
		return nil, err
	}
	if isBatch {
		h.metrics.storedBatchBytes.Add(float64(byteCount))
	} else {
		h.metrics.storedChunkBytes.Add(float64(byteCount))
	}
	// If the epoch has changed, a joining node may have taken this holder's inventory without the items.
	return &blobpb.PutResponse{IsFenced: !h.isMemberAt(h.findGroup(request.GroupId), request.GroupEpoch)}, nil
}

// checkSpace returns NoSpace if the commits of the batches in request would leave too little of the disk free.
func (h *Holder) checkSpace(request *blobpb.PutRequest) error {
	if request.PutBytes > maxUncheckedPutBytes {
		if !h.env.Disk.AdmitPuts(request.PutBytes) {
			return errcode.New(errcode.NoSpace, "the disk of node %d is too full for puts of %d bytes; delete objects, or add space or nodes", h.env.NodeID, request.PutBytes)
		}
	} else if request.Kind == blobpb.Kind_KIND_BATCH {
		for _, item := range request.Items {
			if byteCount := max(len(item.Data), int(getDecompressedBytes(item.Data))); byteCount > maxUncheckedDeleteBytes && !h.env.Disk.AdmitDeletes(uint64(byteCount)) {
				return errcode.New(errcode.NoSpace, "the disk of node %d is too full to log deletes of %d bytes; retry later, delete fewer keys at once, or add space", h.env.NodeID, byteCount)
			}
		}
	}
	return nil
}

// storeAtOnce stores the items of request, which have byteCount bytes, and records the latency.
func (h *Holder) storeAtOnce(request *blobpb.PutRequest, byteCount int) error {
	startTime := time.Now()
	var err error
	if request.Kind == blobpb.Kind_KIND_BATCH {
		// The caller has checked the free space.
		err = h.batches.storeItemsOfGroups(func(int) uint64 { return request.GroupId }, request.Items)
	} else {
		err = h.useUnverifiedInventory(request.Kind, func(store inventory) error { return store.storeItems(request.GroupId, request.Items) })
	}
	if err != nil {
		return err
	}
	source, elapsed := throttle.SourceChunkSync, time.Since(startTime)
	if request.Kind == blobpb.Kind_KIND_BATCH {
		source = throttle.SourceBundleSync
		h.metrics.storeBatchSeconds.Observe(elapsed.Seconds())
	}
	if byteCount <= maxObservedWriteBytes {
		h.env.Background.ObserveLatency(source, elapsed)
	}
	return nil
}

// readBatch returns a reader of the stored batch, which is empty if the holder lacks the batch.
func (h *Holder) readBatch(groupID, batchID uint64) (batchReader, error) {
	item, err := h.batches.readItem(groupID, itemID{sequence: batchID})
	if item == nil {
		return batchReader{}, err
	}
	return newBatchReader(item.Data)
}

// handleGetBundles answers the longest prefix of the request that fits maxBytes, and at least minCount bundles.
func (h *Holder) handleGetBundles(ctx context.Context, request *blobpb.GetBundlesRequest, maxBytes, minCount int) (*blobpb.GetBundlesResponse, error) {
	ticket, err := h.batchAdmission.admitRead(ctx)
	if err != nil {
		return nil, err
	}
	defer h.batchAdmission.reads.Release(ticket)
	response, ranges := &blobpb.GetBundlesResponse{}, topology.DecodeRangeSet(request.Ranges)
	for locations, isFull := request.Locations, false; len(locations) > 0 && !isFull; {
		batchID := locations[0].BatchId
		batchBytes := h.batches.getBatchBytes(request.GroupId, batchID)
		if exceedsBatchLimit(batchBytes, request.MaxBatchBytes) {
			response.OmittedBatchBytes = batchBytes
			break
		}
		err := h.servedBatches.runReserved(ctx, batchBytes, func() error {
			reader, err := h.readBatch(request.GroupId, batchID)
			for ; err == nil && len(locations) > 0 && locations[0].BatchId == batchID; locations = locations[1:] {
				bundle := reader.findBundle(locations[0].Index)
				if len(ranges) > 0 {
					bundle = object.RestrictBundle(bundle, ranges)
				}
				if maxBytes -= len(bundle); maxBytes < 0 && len(response.Bundles) >= minCount {
					isFull = true
					break
				}
				if 2*len(bundle) < len(reader.body) {
					// Without the copy, the response would retain each whole batch, which maxBytes does not bound.
					bundle = slices.Clone(bundle)
				}
				response.Bundles = append(response.Bundles, bundle)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return response, nil
}

func (h *Holder) handleFetch(ctx context.Context, request *blobpb.FetchRequest) (*blobpb.FetchResponse, error) {
	ids, err := decodeItemIDs(request.Ids)
	if err != nil {
		return nil, err
	}
	limits := h.getAdmission(request.Kind)
	ticket, err := limits.admitRead(ctx)
	if err != nil {
		return nil, err
	}
	defer limits.reads.Release(ticket)
	var firstBatchBytes uint64
	if request.Kind == blobpb.Kind_KIND_BATCH && len(ids) > 0 {
		if firstBatchBytes = h.batches.getBatchBytes(request.GroupId, ids[0].sequence); exceedsBatchLimit(firstBatchBytes, request.MaxBatchBytes) {
			return &blobpb.FetchResponse{OmittedBatchBytes: firstBatchBytes}, nil
		}
		isLarge := func(id itemID) bool {
			return h.batches.getBatchBytes(request.GroupId, id.sequence) > maxUnreservedBatchBytes
		}
		if index := slices.IndexFunc(ids[1:], isLarge); index >= 0 {
			ids = ids[:1+index]
		}
	}
	var response *blobpb.FetchResponse
	err = h.servedBatches.runReserved(ctx, firstBatchBytes, func() (err error) {
		response, err = h.readItems(request.GroupId, request.Kind, ids, maxBulkResponseBytes)
		return err
	})
	// A wait would hold the response and a read slot, so the caller waits instead.
	if err == nil && request.IsBackground {
		response.DelayUs = uint64(h.env.Background.Repair.ChargeBytes(response.SizeVT()).Microseconds())
	}
	return response, err
}

// readItems reads the items of a prefix of ids, which ends with the item that reaches maxBytes.
func (h *Holder) readItems(groupID uint64, kind blobpb.Kind, ids []itemID, maxBytes int) (*blobpb.FetchResponse, error) {
	response := &blobpb.FetchResponse{}
	err := h.useUnverifiedInventory(kind, func(store inventory) error {
		for byteCount := 0; int(response.ExaminedCount) < len(ids) && byteCount < maxBytes; response.ExaminedCount++ {
			item, err := store.readItem(groupID, ids[response.ExaminedCount])
			if err != nil {
				return err
			}
			if item != nil {
				response.Items = append(response.Items, item)
				byteCount += len(item.Data)
			}
		}
		return nil
	})
	return response, err
}

// useInventoryAt runs operation only while this node is a member of the group at the given epoch:
// writes at older epochs are fenced by then, and the group's data cannot have been dropped.
func (h *Holder) useInventoryAt(ctx context.Context, groupID, epoch uint64, kind blobpb.Kind, operation func(inventory) error) error {
	if h.isMemberAt(waitForGroup(ctx, h.env.View, groupID, epoch), epoch) {
		if err := h.useInventory(kind, operation); err != nil || h.isMemberAt(h.findGroup(groupID), epoch) {
			return err
		}
	}
	return errcode.New(errcode.Unavailable, "node %d is not a member of blob group %d at epoch %d", h.env.NodeID, groupID, epoch)
}

// useListingAt is useInventoryAt for digests and listings, which the stubs have too.
func (h *Holder) useListingAt(ctx context.Context, groupID, epoch uint64, kind blobpb.Kind, operation func(listing) error) error {
	if kind != blobpb.Kind_KIND_STUB {
		return h.useInventoryAt(ctx, groupID, epoch, kind, func(store inventory) error { return operation(store) })
	}
	return h.useInventoryAt(ctx, groupID, epoch, blobpb.Kind_KIND_CHUNK, func(store inventory) error {
		if err := h.waitForEarlierStubs(ctx); err != nil {
			return err
		}
		return operation(stubListing{store.(*chunkStore)})
	})
}

func (h *Holder) handleGetDigests(ctx context.Context, request *blobpb.GetDigestsRequest) (*blobpb.GetDigestsResponse, error) {
	response := &blobpb.GetDigestsResponse{}
	return response, h.useListingAt(ctx, request.GroupId, request.GroupEpoch, request.Kind, func(store listing) (err error) {
		response.Digests, err = store.getDigests(request.GroupId)
		return err
	})
}

func (h *Holder) handleList(ctx context.Context, request *blobpb.ListRequest) (*blobpb.ListResponse, error) {
	response := &blobpb.ListResponse{}
	return response, h.useListingAt(ctx, request.GroupId, request.GroupEpoch, request.Kind, func(store listing) error {
		ids, err := store.listItems(request.GroupId, itemID{request.StartEpoch, request.StartSequence})
		response.Ids = appendItemIDs(nil, ids...)
		return err
	})
}
