package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
)

// decodeGroups restores the replicas of those of groups that are decoding. It runs on the goroutine that makes stubs.
func (h *Holder) decodeGroups(ctx context.Context, groups []*topologypb.BlobGroup) (err error) {
	for _, listed := range groups {
		if group := h.findGroup(listed.Id); group.GetCoding().GetIsDecoding() && ctx.Err() == nil {
			err = errors.Join(err, h.decodeGroup(ctx, group))
		}
	}
	return err
}

// decodeGroup sets decodedEpoch if the node's inventory was complete and verified at the start, and has no stub left but those of lost chunks.
func (h *Holder) decodeGroup(ctx context.Context, group *topologypb.BlobGroup) error {
	h.mutex.Lock()
	state := h.groups[group.Id]
	isDecoded := state.isDecodedAt(group.Epoch)
	var verificationID, stubReceiptCount uint64
	if state.isCompleteAt(group.Epoch) {
		verificationID, stubReceiptCount = state.verificationID, state.stubReceiptCount
	}
	h.mutex.Unlock()
	if isDecoded {
		return nil
	}
	digests, err := h.getStubDigests(group.Id)
	if err != nil {
		return err
	}
	defer h.env.Background.Repair.RaiseFloor(estimateMissingBytes(nil, digests), copyTargetDuration)()
	decoder := chunkDecoder{holder: h, group: group}
	for _, digest := range digests {
		if err := h.visitBatches(group.Id, digest.Bucket, chunkEntry.isStub, func(entries []chunkEntry) error { return decoder.decodeChunks(ctx, entries) }); err != nil {
			return err
		}
	}
	if digests, err = h.getStubDigests(group.Id); err != nil {
		return err
	}
	var stubCount uint64
	for _, digest := range digests {
		stubCount += digest.ItemCount
	}
	if stubCount > decoder.lostCount || decoder.firstErr != nil {
		return errors.Join(fmt.Errorf("blob group %d has %d stubs left", group.Id, stubCount), decoder.firstErr)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if verificationID != 0 && state.stubReceiptCount == stubReceiptCount {
		state.decodedEpoch, state.decodedVerificationID = group.Epoch, verificationID
	}
	return nil
}

func (h *Holder) getStubDigests(groupID uint64) (digests []*blobpb.Digest, err error) {
	err = h.useChunks(func(chunks *chunkStore) (err error) {
		digests, err = stubListing{chunks}.getDigests(groupID)
		return err
	})
	return digests, err
}

// chunkDecoder is one pass over the stubs of a group. It continues after a chunk that it cannot obtain.
type chunkDecoder struct {
	holder    *Holder
	group     *topologypb.BlobGroup
	lostCount uint64
	firstErr  error
}

func (d *chunkDecoder) decodeChunks(ctx context.Context, entries []chunkEntry) error {
	h := d.holder
	if epoch := h.findGroup(d.group.Id).GetEpoch(); epoch != d.group.Epoch {
		return fmt.Errorf("blob group %d has changed from epoch %d to %d", d.group.Id, d.group.Epoch, epoch)
	}
	var decoded []chunkEntry
	var items []*blobpb.Item
	byteCount := 0
	for _, entry := range entries {
		switch item, err := h.recoverStub(ctx, d.group, entry.id); {
		case errors.Is(err, errChunkLost):
			d.lostCount++
		case err != nil:
			d.firstErr = cmp.Or(d.firstErr, err)
		default:
			decoded, items, byteCount = append(decoded, entry), append(items, item), byteCount+len(item.Data)
		}
	}
	err := h.useChunks(func(chunks *chunkStore) error {
		if err := chunks.checkFreeSpace(items); err != nil || len(items) == 0 {
			return err
		}
		for _, entry := range decoded {
			// A purged chunk must not reach a pack again.
			if !chunks.isCurrentEntry(entry) {
				return fmt.Errorf("chunk %v has been swept or moved during its decoding", entry.id)
			}
		}
		replacedCount, err := chunks.replaceItems(decoded, items)
		h.metrics.decodedBytes.Add(float64(byteCount * replacedCount / len(items)))
		return err
	})
	return errors.Join(err, h.env.Background.Repair.WaitForBytes(ctx, byteCount), ctx.Err())
}
