package blob

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/data/blob/erasure"
)

// Fragments survive three hosts, and stubs only f. If all members have lost a chunk that its fragments still restore, a holder gives them
// its stub again. A coding ends, and a coded group is retired, only after the running holders have looked for such chunks.

// restoreStubs looks for the chunks in buckets of which this node has a fragment, and no member an item or a tombstone.
func (a *fragmentAudit) restoreStubs(ctx context.Context, buckets []uint64) (err error) {
	for index := 0; index < len(buckets) && err == nil; index++ {
		err = a.visitLocalBucket(a.set, buckets[index], func(ids []itemID) (err error) {
			for _, member := range a.group.Members {
				if ids, err = a.newMemberSender(member).callHandOff(ctx, ids, nil); err != nil || len(ids) == 0 {
					return err
				}
			}
			for _, id := range ids {
				err = errors.Join(err, a.restoreStub(ctx, id))
			}
			return err
		})
	}
	return err
}

func (a *fragmentAudit) newMemberSender(member uint64) inventorySender {
	return inventorySender{holder: a.holder, group: a.group, kind: blobpb.Kind_KIND_CHUNK, target: a.env.Peers.GetPeer(member)}
}

// restoreStub ignores a chunk with fewer than six fragments, such as garbage whose sweep this node has missed.
func (a *fragmentAudit) restoreStub(ctx context.Context, id itemID) error {
	read := fragmentRead{env: a.env, group: a.group, id: id, isBackground: true}
	chunk, err := read.readChunk(ctx)
	if err != nil && !read.mayHaveMissedFragment {
		return nil
	} else if err != nil {
		return err
	}
	header, _, err := erasure.Encode(chunk.Data, chunk.Checksum)
	for index := 0; index < len(a.group.Members) && err == nil; index++ {
		_, err = a.newMemberSender(a.group.Members[index]).callHandOff(ctx, nil, []*blobpb.Item{newStub(id, a.set.getGeneration(), header)})
	}
	if err == nil {
		a.holder.metrics.restoredStubs.Inc()
	}
	return errors.Join(err, a.env.Background.Repair.WaitForBytes(ctx, len(chunk.Data)))
}

// checkFragmentsUnneeded returns nil if every member has decoded group or found it empty, at its epoch and since its last stub.
func (f *fragmentHolder) checkFragmentsUnneeded(ctx context.Context, group *topologypb.BlobGroup) error {
	for _, member := range group.Members {
		response, err := callWithTimeout(ctx, getVerificationMethod.Call, f.env.Peers.GetPeer(member), &blobpb.GetVerificationRequest{GroupId: group.Id})
		if err != nil {
			return err
		} else if response.FragmentlessEpoch != group.Epoch {
			return fmt.Errorf("node %d needs the fragments of blob group %d", member, group.Id)
		}
	}
	return nil
}

// noteReceivedStubs follows the storing of items that another node has sent. The group may have been empty or decoded before.
func (h *Holder) noteReceivedStubs(groupID uint64, items []*blobpb.Item) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if state := h.groups[groupID]; state != nil && slices.ContainsFunc(items, (*blobpb.Item).GetIsStub) {
		state.emptyEpoch, state.decodedEpoch, state.stubReceiptCount = 0, 0, state.stubReceiptCount+1
	}
}

// getFragmentlessEpoch returns blobpb.GetVerificationResponse.FragmentlessEpoch. The caller holds h.mutex.
func (h *Holder) getFragmentlessEpoch(groupID uint64) uint64 {
	state, epoch := h.groups[groupID], h.findGroup(groupID).GetEpoch()
	if state.isDecodedAt(epoch) || state.isCompleteAt(epoch) && state.emptyEpoch == epoch {
		return epoch
	}
	return 0
}
