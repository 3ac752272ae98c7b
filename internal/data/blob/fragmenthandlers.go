package blob

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/data/blob/erasure"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const maxSuspectCount = 1024

// runLocked runs operation while it holds the semaphore lock.
func runLocked(ctx context.Context, lock chan struct{}, operation func() error) error {
	select {
	case lock <- struct{}{}:
		defer func() { <-lock }()
		return operation()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (f *fragmentHolder) findState(set fragmentSet) *fragmentState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.sets[set]
}

func (f *fragmentHolder) handleFetch(ctx context.Context, request *blobpb.FragmentRequest) (*blobpb.FetchFragmentResponse, error) {
	if len(request.Id) != itemIDBytes {
		return nil, errcode.New(errcode.InvalidArgument, "the id of a fragment has %d bytes, expected %d", len(request.Id), itemIDBytes)
	}
	ticket, err := f.holder.chunkAdmission.admitRead(ctx)
	if err != nil {
		return nil, err
	}
	defer f.holder.chunkAdmission.reads.Release(ticket)
	set, id, response := uint64(decodeFragmentSet(request.Set)), decodeItemID(request.Id), &blobpb.FetchFragmentResponse{}
	return response, f.useUnverifiedChunks(func(chunks *chunkStore) error {
		entry, err := chunks.index.findEntry(set, id)
		if err != nil {
			return err
		}
		item, err := chunks.readEntry(entry)
		response.Fragment, response.HasUnreadableData = item.GetData(), item == nil && (!entry.isTombstone() || chunks.unindexed.hasReadErrors())
		return err
	})
}

// handleSuspicion takes a reader's report of a wrong or missing fragment.
func (f *fragmentHolder) handleSuspicion(request *blobpb.FragmentRequest) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if state := f.sets[decodeFragmentSet(request.Set)]; state != nil && len(request.Id) == itemIDBytes {
		if id := decodeItemID(request.Id); len(state.suspectIDs) < maxSuspectCount && !slices.Contains(state.suspectIDs, id) {
			state.suspectIDs = append(state.suspectIDs, id)
		}
		state.wake.Send()
	}
}

func (f *fragmentHolder) handleStore(ctx context.Context, request *blobpb.StoreFragmentsRequest) (*blobpb.StoreFragmentsResponse, error) {
	set := decodeFragmentSet(request.Set)
	offeredIDs, err := decodeItemIDs(request.OfferedIds)
	if err != nil || !slices.IsSortedFunc(offeredIDs, compareItemIDs) || len(request.OfferedHeaders) > 0 && len(request.OfferedHeaders) != len(offeredIDs) {
		return nil, errcode.New(errcode.InvalidArgument, "an offer of fragments needs ascending ids, and a header for each or none")
	}
	ticket, err := f.holder.chunkAdmission.admitWrite(getChargedBytes(len(request.Items), request.SizeVT()))
	if err != nil {
		return nil, err
	}
	defer f.holder.chunkAdmission.writes.Release(ticket)
	if waitForGroup(ctx, f.env.View, set.getGroupID(), request.GroupEpoch); f.isOpened.Load() && f.findState(set) == nil {
		f.startSets()
	}
	state := f.findState(set)
	checkAssignment := func() error {
		if group := f.holder.findGroup(set.getGroupID()); state == nil || !f.isAssigned(group, set) || group.Epoch != request.GroupEpoch {
			return errcode.New(errcode.Unavailable, "node %d does not hold fragment %d of blob group %d at epoch %d", f.env.NodeID, set.getIndex(), set.getGroupID(), request.GroupEpoch)
		}
		return nil
	}
	if err := checkAssignment(); err != nil {
		return nil, err
	}
	if err := f.storeFragments(ctx, set, state, request.SweepToken, request.Items); err != nil {
		return nil, err
	}
	f.mutex.Lock()
	response := &blobpb.StoreFragmentsResponse{SweepToken: state.sweepToken.Load(), IsComplete: state.auditedEpoch != 0}
	f.mutex.Unlock()
	err = f.useChunks(func(chunks *chunkStore) error {
		missingIDs, err := findMissingFragments(chunks, set, offeredIDs, request.OfferedHeaders)
		response.MissingIds = appendItemIDs(nil, missingIDs...)
		return err
	})
	// The sender may serve no foreground, and then has no reason of its own to slow down.
	response.DelayUs = uint64(f.env.Background.Maintenance.ChargeBytes(request.SizeVT()).Microseconds())
	return response, errors.Join(err, checkAssignment())
}

// findMissingFragments reads each fragment for which headers has an element, and counts one with another header as missing.
func findMissingFragments(chunks *chunkStore, set fragmentSet, ids []itemID, headers [][]byte) (missingIDs []itemID, err error) {
	if len(headers) == 0 {
		return chunks.findMissing(uint64(set), ids)
	}
	for index, id := range ids {
		item, err := chunks.readItem(uint64(set), id)
		if err != nil {
			return nil, err
		}
		if header, err := erasure.VerifyFragment(set.getIndex(), item.GetData()); err != nil || !bytes.Equal(header[:], headers[index]) {
			missingIDs = append(missingIDs, id)
		}
	}
	return missingIDs, nil
}

// storeFragments verifies items and makes them durable, unless the set has been swept since sweepToken, or has left the node.
func (f *fragmentHolder) storeFragments(ctx context.Context, set fragmentSet, state *fragmentState, sweepToken uint64, items []*blobpb.Item) error {
	if len(items) == 0 {
		return nil
	}
	err := verifyItems(items)
	for index := 0; index < len(items) && err == nil; index++ {
		_, err = erasure.VerifyFragment(set.getIndex(), items[index].Data)
	}
	if err != nil {
		return errcode.New(errcode.ChecksumMismatch, "a fragment of blob group %d is wrong: %v", set.getGroupID(), err)
	}
	if usage := f.env.Disk.GetUsage(); disk.GetSpaceLevel(usage) != disk.SpaceAvailable {
		return errcode.New(errcode.NoSpace, "node %d has %d free bytes, and stores no fragment", f.env.NodeID, usage.AvailBytes)
	}
	return runLocked(ctx, state.storeLock, func() error {
		if sweepToken != state.sweepToken.Load() || f.findState(set) != state || !f.isAssigned(f.holder.findGroup(set.getGroupID()), set) {
			return errcode.New(errcode.Unavailable, "fragment %d of blob group %d has been swept or moved meanwhile", set.getIndex(), set.getGroupID())
		}
		return f.useChunks(func(chunks *chunkStore) error { return f.storeNewFragments(chunks, set, items) })
	})
}

// storeNewFragments skips those of items that another member has sent meanwhile.
func (f *fragmentHolder) storeNewFragments(chunks *chunkStore, set fragmentSet, items []*blobpb.Item) error {
	var newItems []*blobpb.Item
	for _, item := range items {
		entry, err := chunks.index.findEntry(uint64(set), getItemID(item))
		if err != nil {
			return err
		}
		stored, err := chunks.readEntry(entry)
		if err != nil {
			return err
		} else if bytes.Equal(stored.GetData(), item.Data) {
			continue
		}
		if newItems = append(newItems, item); !entry.isTombstone() {
			// A damaged or wrong record is about to become garbage.
			defer f.compactionRequested.Send()
			defer chunks.noteUnknownGarbage()
		}
	}
	if len(newItems) == 0 {
		return nil
	}
	return storeMissingItems(chunks, uint64(set), newItems)
}

// handleSweep sweeps every set of the group that the node has.
func (f *fragmentHolder) handleSweep(ctx context.Context, request *blobpb.SweepRequest) (*blobpb.Empty, error) {
	page, err := f.decodeSweepPage(request)
	if err != nil {
		return nil, err
	}
	states := map[fragmentSet]*fragmentState{}
	f.mutex.Lock()
	for set, state := range f.sets {
		if set.getGroupID() == request.GroupId {
			states[set] = state
		}
	}
	f.mutex.Unlock()
	for set, state := range states {
		if err := runLocked(ctx, state.storeLock, func() error { state.sweepToken.Add(1); return nil }); err != nil {
			return nil, err
		}
		sweptCount, err := f.sweepRange(ctx, uint64(set), request.LeaseFloor, page.start, page.end, page.isLive)
		if err == nil && sweptCount > 0 {
			// This updates the reported size.
			_, err = f.getDigests(set)
		}
		if err != nil {
			return nil, err
		}
	}
	return &blobpb.Empty{}, nil
}

func (f *fragmentHolder) getDigests(set fragmentSet) (digests []*blobpb.Digest, err error) {
	err = f.useChunks(func(chunks *chunkStore) (err error) {
		digests, err = chunks.getDigests(uint64(set))
		return err
	})
	return digests, err
}
