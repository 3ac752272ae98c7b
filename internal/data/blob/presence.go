package blob

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// confirmationTimeout bounds the confirmation of confirmationPageIDs chunks of one group.
	confirmationTimeout = 4 * time.Second
	confirmationPageIDs = 4096
)

func (h *Holder) handleFindMissing(_ context.Context, request *blobpb.FetchRequest) (*blobpb.FindMissingResponse, error) {
	ids, err := decodeItemIDs(request.Ids)
	if err != nil {
		return nil, err
	}
	if request.Kind == blobpb.Kind_KIND_CHUNK {
		// A former member may have deleted its copies, and may leave at any time.
		if group := h.findGroup(request.GroupId); !slices.Contains(slices.Concat(group.GetMembers(), group.GetJoining()), h.env.NodeID) {
			return nil, errcode.New(errcode.Unavailable, "node %d is not a member of blob group %d", h.env.NodeID, request.GroupId)
		}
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

// ConfirmChunks returns nil if a member has each of the chunks that are below the CheckedLeaseEpoch of their group
// in clusterMap. It returns errcode.UploadExpired only if no node can have one of them. It modifies the slices.
func (c *Client) ConfirmChunks(ctx context.Context, clusterMap *topology.Map, idsByGroup map[uint64][]object.ChunkID) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxParallelGroups)
	for groupID, chunkIDs := range idsByGroup {
		group := clusterMap.FindBlobGroup(groupID)
		if group == nil && groupID < clusterMap.NextBlobGroupId {
			calls.Go(func() error { return newLostUploadError(groupID) })
		}
		chunkIDs = slices.DeleteFunc(chunkIDs, func(id object.ChunkID) bool { return id.LeaseEpoch >= group.GetCheckedLeaseEpoch() })
		slices.SortFunc(chunkIDs, CompareChunkIDs)
		for page := range slices.Chunk(slices.Compact(chunkIDs), confirmationPageIDs) {
			calls.Go(func() error { return c.confirmPage(ctx, group, page) })
		}
	}
	return calls.Wait()
}

func newLostUploadError(groupID uint64) error {
	return errcode.New(errcode.UploadExpired, "an upload has a chunk in blob group %d that was only on removed or replaced nodes; upload the body again", groupID)
}

// confirmPage takes ascending chunkIDs. No single member need have them all, so the hedged calls share their results.
func (c *Client) confirmPage(ctx context.Context, group *topologypb.BlobGroup, chunkIDs []object.ChunkID) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	holders, err := c.listHolders(ctx, group.Id)
	if err != nil {
		return err
	}
	var unconfirmedIDs []itemID
	for _, id := range chunkIDs {
		unconfirmedIDs = append(unconfirmedIDs, convertChunkID(id))
	}
	request := &blobpb.FetchRequest{GroupId: group.Id, Kind: blobpb.Kind_KIND_CHUNK, Ids: appendItemIDs(nil, unconfirmedIDs...)}
	var mutex sync.Mutex
	reliableAnswerCount := 0
	_, err = hedge.Run(ctx, &c.readHedges, len(holders), readAllowance, func(ctx context.Context, index int) (struct{}, error) {
		response, err := findMissingMethod.Call(ctx, c.env.Peers.GetPeer(holders[index]), request)
		if err != nil {
			return struct{}{}, err
		}
		missingIDs, err := decodeItemIDs(response.Ids)
		if err != nil {
			return struct{}{}, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if !response.HasUnreadableData {
			reliableAnswerCount++
		}
		unconfirmedIDs = slices.DeleteFunc(unconfirmedIDs, func(id itemID) bool {
			_, isMissing := slices.BinarySearchFunc(missingIDs, id, compareItemIDs)
			return !isMissing
		})
		if len(unconfirmedIDs) > 0 {
			err = fmt.Errorf("node %d lacks %d chunks", holders[index], len(missingIDs))
		}
		return struct{}{}, err
	})
	mutex.Lock()
	defer mutex.Unlock()
	switch {
	case len(unconfirmedIDs) == 0:
		return nil
	case reliableAnswerCount == len(holders) && len(group.PendingHandoffs) == 0 && c.env.View.GetState().Map.FindBlobGroup(group.Id).GetEpoch() == group.Epoch:
		return newLostUploadError(group.Id)
	}
	return errcode.New(errcode.Unavailable, "no reachable member of blob group %d has %d chunks of an upload: %v", group.Id, len(unconfirmedIDs), err)
}
