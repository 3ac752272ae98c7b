package blob

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// handOffGroup sends the members of group the local items that they lack. It returns nil only if
// write_quorum members have confirmed each item as durable or as garbage.
func (h *Holder) handOffGroup(ctx context.Context, group *topologypb.BlobGroup, state *groupState) error {
	// A joining node may already have taken the members' inventories.
	if group.MoveEpoch != 0 {
		return fmt.Errorf("blob group %d is in a move", group.Id)
	}
	// A segment that is indexed after this check may add items that the handoff has not sent.
	unindexedErr := h.checkUnindexedItemsHaveCopies(ctx, group)
	var errs []error
	isConfirmed := map[topology.NodeID]bool{}
	for _, member := range group.Members {
		if !h.env.Peers.IsHealthy(member) {
			errs = append(errs, fmt.Errorf("node %d is unreachable", member))
		} else if err := h.sendToMember(ctx, group, member); err != nil {
			errs = append(errs, fmt.Errorf("send to node %d: %w", member, err))
		} else {
			isConfirmed[member] = true
		}
	}
	if !topology.HasWriteQuorum(group, func(id topology.NodeID) bool { return isConfirmed[id] }) {
		return fmt.Errorf("%d members confirmed the handoff, expected a write quorum: %w", len(isConfirmed), errors.Join(errs...))
	}
	if unindexedErr != nil {
		return unindexedErr
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state.handoffEpoch = group.Epoch
	return nil
}

// inventorySender sends one member the local items of one group and kind that it lacks.
type inventorySender struct {
	holder *Holder
	group  *topologypb.BlobGroup
	kind   blobpb.Kind
	target *transport.Peer
}

func (h *Holder) sendToMember(ctx context.Context, group *topologypb.BlobGroup, member topology.NodeID) error {
	for _, kind := range itemKinds {
		sender := inventorySender{holder: h, group: group, kind: kind, target: h.env.Peers.GetPeer(member)}
		if err := sender.sendInventory(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s inventorySender) sendInventory(ctx context.Context) error {
	// An item may become damaged, or readable again, while the buckets are listed.
	damageErr := s.sendDamagedItems(ctx)
	local, remote, err := s.holder.exchangeDigests(ctx, s.group, s.kind, s.target)
	buckets := findDifferingBuckets(remote, local)
	defer s.holder.env.Background.Repair.RaiseFloor(estimateMissingBytes(remote, local), copyTargetDuration)()
	for index := 0; index < len(buckets) && err == nil; index++ {
		err = s.sendBucket(ctx, buckets[index])
	}
	if err = errors.Join(err, damageErr); err != nil {
		return err
	}
	return s.sendDamagedItems(ctx)
}

func (s inventorySender) sendDamagedItems(ctx context.Context) error {
	var ids []itemID
	err := s.holder.useInventory(s.kind, func(store inventory) (err error) {
		ids, err = store.listDamagedItems(s.group.Id)
		return err
	})
	for page := range slices.Chunk(ids, listPageItems) {
		if err == nil {
			err = s.sendMissingItems(ctx, page)
		}
	}
	return err
}

func (s inventorySender) sendBucket(ctx context.Context, bucket uint64) error {
	return visitBucketPages(bucket, func(start itemID) (ids []itemID, err error) {
		err = s.holder.useInventory(s.kind, func(store inventory) (err error) {
			ids, err = store.listItems(s.group.Id, start)
			return err
		})
		return ids, err
	}, func(ids []itemID) error { return s.sendMissingItems(ctx, ids) })
}

// sendMissingItems skips items that have become garbage, and fails if the target lacks an unreadable one.
func (s inventorySender) sendMissingItems(ctx context.Context, ids []itemID) error {
	missing, err := s.callHandOff(ctx, ids, nil)
	for len(missing) > 0 && err == nil {
		var batch *blobpb.FetchResponse
		if batch, err = s.holder.readItems(s.group.Id, s.kind, missing, targetFetchBytes); err == nil {
			_, err = s.callHandOff(ctx, nil, batch.Items)
			if err == nil && len(batch.Items) < int(batch.ExaminedCount) {
				err = s.checkUndamaged(missing[:batch.ExaminedCount])
			}
			missing = missing[batch.ExaminedCount:]
		}
	}
	return err
}

// checkUndamaged returns an error if the local copy of one of ids is damaged.
func (s inventorySender) checkUndamaged(ids []itemID) error {
	return s.holder.useInventory(s.kind, func(store inventory) error {
		damagedIDs, err := store.listDamagedItems(s.group.Id)
		for _, id := range ids {
			if _, isDamaged := slices.BinarySearchFunc(damagedIDs, id, compareItemIDs); isDamaged {
				return fmt.Errorf("item %v is unreadable, and the member lacks it", id)
			}
		}
		return err
	})
}

// callHandOff stores items on the target, and returns those of offeredIDs that it lacks.
func (s inventorySender) callHandOff(ctx context.Context, offeredIDs []itemID, items []*blobpb.Item) ([]itemID, error) {
	request := &blobpb.HandOffRequest{GroupId: s.group.Id, GroupEpoch: s.group.Epoch, Kind: s.kind, OfferedIds: appendItemIDs(nil, offeredIDs...), Items: items}
	if err := s.holder.env.Background.Repair.WaitForBytes(ctx, request.SizeVT()); err != nil {
		return nil, err
	}
	response, err := callWithTimeout(ctx, handOffMethod.Call, s.target, request)
	if err != nil {
		return nil, err
	}
	return decodeItemIDs(response.MissingIds)
}

func (h *Holder) handleHandOff(ctx context.Context, request *blobpb.HandOffRequest) (*blobpb.HandOffResponse, error) {
	offeredIDs, err := decodeItemIDs(request.OfferedIds)
	if err = errors.Join(err, verifyItems(request.Items)); err != nil {
		return nil, err
	}
	limits, chargedBytes := h.getAdmission(request.Kind), getChargedBytes(len(request.Items), request.SizeVT())
	ticket, err := limits.admitWrite(chargedBytes)
	if err != nil {
		return nil, err
	}
	defer limits.writes.Release(ticket)
	response := &blobpb.HandOffResponse{}
	return response, h.useInventoryAt(ctx, request.GroupId, request.GroupEpoch, request.Kind, func(store inventory) error {
		if len(request.Items) > 0 {
			err := storeMissingItems(store, request.GroupId, request.Items)
			if h.noteReceivedStubs(request.GroupId, request.Items); err != nil {
				return err
			}
			h.metrics.copiedItems.Add(float64(len(request.Items)))
		}
		missing, err := store.findMissing(request.GroupId, offeredIDs)
		response.MissingIds = appendItemIDs(nil, missing...)
		return err
	})
}
