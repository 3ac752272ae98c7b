package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
)

// releaseSet deletes a set that is not assigned to the node, if its coding has ended, its group has been retired or its holder has
// confirmed it. A map without a coding is no such evidence: a forced recovery may have dropped the change that began one.
func (f *fragmentHolder) releaseSet(ctx context.Context, set fragmentSet, state *fragmentState) error {
	clusterMap := f.env.View.GetState().Map
	group := clusterMap.FindBlobGroup(set.getGroupID())
	switch {
	case group == nil && set.getGroupID() < clusterMap.NextBlobGroupId || set.getGeneration() <= group.GetDecodedCount():
	case group.GetCoding() == nil:
		return fmt.Errorf("blob group %d has no coding of generation %d", set.getGroupID(), set.getGeneration())
	default:
		if err := f.handOffSet(ctx, group, set); err != nil {
			return err
		}
	}
	return runLocked(ctx, state.storeLock, func() error {
		if current := f.holder.findGroup(set.getGroupID()); current.GetEpoch() != group.GetEpoch() || f.isAssigned(current, set) {
			return fmt.Errorf("blob group %d has changed during the handoff", set.getGroupID())
		}
		if err := f.useChunks(func(chunks *chunkStore) error { return chunks.dropGroup(uint64(set)) }); err != nil {
			return err
		}
		f.groupReleased.Send()
		f.mutex.Lock()
		delete(f.sets, set)
		f.mutex.Unlock()
		// A later map may have assigned the set again, and found this state.
		f.mapChanged.Send()
		return nil
	})
}

// handOffSet returns nil only if the holder of the index, which has no successor, has confirmed each local fragment as durable or as garbage.
func (f *fragmentHolder) handOffSet(ctx context.Context, group *topologypb.BlobGroup, set fragmentSet) error {
	index := set.getIndex()
	// A successor may be unable to reconstruct a fragment without this one.
	successor := topology.GetFragmentSuccessor(group.Coding, index)
	sender := fragmentSender{f.holder, group, index, cmp.Or(successor, group.Coding.Holders[index])}
	if f.holder.isRemoved(sender.target) || !f.env.Peers.IsHealthy(sender.target) {
		return fmt.Errorf("node %d is unreachable", sender.target)
	}
	sendPage := func(ids []itemID) error { return f.handOffFragments(ctx, sender, set, ids) }
	digests, err := f.getDigests(set)
	for position := 0; position < len(digests) && err == nil; position++ {
		err = f.visitLocalBucket(set, digests[position].Bucket, sendPage)
	}
	var damagedIDs []itemID
	err = errors.Join(err, f.useChunks(func(chunks *chunkStore) (err error) {
		damagedIDs, err = chunks.listDamagedItems(uint64(set))
		return err
	}))
	for page := range slices.Chunk(damagedIDs, listPageItems) {
		if err == nil {
			err = sendPage(page)
		}
	}
	if err == nil && successor != 0 {
		return fmt.Errorf("fragment %d of blob group %d is in a move", index, group.Id)
	}
	return err
}

// visitLocalBucket is visitBucketPages for the node's fragments of set.
func (f *fragmentHolder) visitLocalBucket(set fragmentSet, bucket uint64, visit func([]itemID) error) error {
	return visitBucketPages(bucket, func(start itemID) (ids []itemID, err error) {
		err = f.useChunks(func(chunks *chunkStore) (err error) {
			ids, err = chunks.listItems(uint64(set), start)
			return err
		})
		return ids, err
	}, visit)
}

// handOffFragments fails if the target lacks an unreadable one of ids, unless it has the fragment of every stub.
func (f *fragmentHolder) handOffFragments(ctx context.Context, sender fragmentSender, set fragmentSet, ids []itemID) error {
	missingIDs, offer, err := sender.offerFragments(ctx, ids, nil)
	for index := 0; index < len(missingIDs) && err == nil; index++ {
		var item *blobpb.Item
		err = f.useChunks(func(chunks *chunkStore) (err error) {
			item, err = chunks.readItem(uint64(set), missingIDs[index])
			return err
		})
		switch {
		case err != nil:
		case item != nil:
			err = errors.Join(sender.sendFragments(ctx, offer.SweepToken, []*blobpb.Item{item}), f.env.Background.Repair.WaitForBytes(ctx, len(item.Data)))
		case !offer.IsComplete:
			err = fmt.Errorf("fragment %v is unreadable, and node %d lacks it", missingIDs[index], sender.target)
		}
	}
	return errors.Join(err, f.env.Background.Repair.WaitForBytes(ctx, len(ids)*itemIDBytes))
}

// fragmentSender sends the fragments with one index to their holder or its successor, at the epoch of group.
type fragmentSender struct {
	holder *Holder
	group  *topologypb.BlobGroup
	index  int
	target topology.NodeID
}

func (s fragmentSender) callStore(ctx context.Context, request *blobpb.StoreFragmentsRequest) (*blobpb.StoreFragmentsResponse, error) {
	request.Set, request.GroupEpoch = getCurrentSet(s.group, s.index).encodeSet(), s.group.Epoch
	response, err := callWithTimeout(ctx, storeFragmentsMethod.Call, s.holder.env.Peers.GetPeer(s.target), request)
	if err != nil {
		return nil, fmt.Errorf("send fragment %d to node %d: %w", s.index, s.target, err)
	}
	lifetime.Sleep(ctx, time.Duration(response.DelayUs)*time.Microsecond)
	return response, ctx.Err()
}

// offerFragments returns those of the ascending ids that the target lacks. headers is nil, or has the header that each must have.
func (s fragmentSender) offerFragments(ctx context.Context, ids []itemID, headers [][]byte) (missingIDs []itemID, response *blobpb.StoreFragmentsResponse, err error) {
	if response, err = s.callStore(ctx, &blobpb.StoreFragmentsRequest{OfferedIds: appendItemIDs(nil, ids...), OfferedHeaders: headers}); err != nil {
		return nil, nil, err
	}
	missingIDs, err = decodeItemIDs(response.MissingIds)
	return missingIDs, response, err
}

// sendFragments returns once items are durable on the target. sweepToken is that of their offer.
func (s fragmentSender) sendFragments(ctx context.Context, sweepToken uint64, items []*blobpb.Item) error {
	_, err := s.callStore(ctx, &blobpb.StoreFragmentsRequest{Items: items, SweepToken: sweepToken})
	return err
}
