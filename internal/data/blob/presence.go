package blob

import (
	"context"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

func (h *Holder) handleFindMissing(_ context.Context, request *blobpb.FetchRequest) (*blobpb.FindMissingResponse, error) {
	ids, err := decodeItemIDs(request.Ids)
	if err != nil {
		return nil, err
	}
	if request.Kind == blobpb.Kind_KIND_CHUNK {
		err = h.useChunks(func(chunks *chunkStore) (err error) {
			ids, err = chunks.findMissing(request.GroupId, ids)
			return err
		})
	} else {
		ids = slices.DeleteFunc(ids, func(id itemID) bool {
			return h.hasBatch(object.BatchRef{GroupID: request.GroupId, BatchID: id.sequence})
		})
	}
	return &blobpb.FindMissingResponse{Ids: appendItemIDs(nil, ids...), HasUnreadableData: len(ids) > 0 && h.hasUnreadableData(request.GroupId)}, err
}

// hasBatch also counts a cached or damaged copy.
func (h *Holder) hasBatch(ref object.BatchRef) bool {
	cached, _ := h.cache.findBatch(ref.BatchID)
	h.batches.mutex.Lock()
	defer h.batches.mutex.Unlock()
	_, isStored := h.batches.entries[ref]
	_, isDamaged := h.batches.damaged[ref]
	return cached != nil || isStored || isDamaged
}

// CheckBatchAbsent returns nil if peer answers that it has no copy of the batch, not even an unreadable one.
func CheckBatchAbsent(ctx context.Context, peer *transport.Peer, ref object.BatchRef) error {
	request := &blobpb.FetchRequest{GroupId: ref.GroupID, Kind: blobpb.Kind_KIND_BATCH, Ids: appendItemIDs(nil, itemID{sequence: ref.BatchID})}
	response, err := findMissingMethod.Call(ctx, peer, request)
	if err == nil && (len(response.Ids) == 0 || response.HasUnreadableData) {
		return fmt.Errorf("the node may have batch %d of blob group %d", ref.BatchID, ref.GroupID)
	}
	return err
}
