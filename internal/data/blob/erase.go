package blob

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
)

// anyGarbagePercent selects every pack that has garbage.
const anyGarbagePercent = 100

// EraseGarbage removes the bytes of all swept chunks and fragments. Those of the batches so far follow when the bundle floor passes them.
// isErased reports whether they have.
func (h *Holder) EraseGarbage(ctx context.Context) (isErased func() bool, err error) {
	if err = h.batches.log.RetireFiles(); err != nil {
		err = reportLogFailure(h.env, h.batches.log, err)
	}
	areRemoved := h.batches.log.TrackRetiredFiles()
	reclaimBatches := func() error {
		return errors.Join(h.batches.relocateUncommittedBatches(ctx), h.batches.reclaimBelow(h.batches.getFloor()))
	}
	err = errors.Join(err, reclaimBatches(), h.erasePacks(ctx))
	if h.fragments.isOpened.Load() {
		err = errors.Join(err, h.fragments.erasePacks(ctx))
	}
	return func() bool { return areRemoved() || reclaimBatches() == nil && areRemoved() }, err
}

// erasePacks fails if a pack that has garbage now remains, unless that may have chunks which the index lacks.
func (k *storeKeeper) erasePacks(ctx context.Context) error {
	ctx, cancel := k.limitToLifetime(ctx)
	defer cancel()
	return k.useChunks(func(chunks *chunkStore) error {
		usages, err := chunks.measurePacks(ctx, chunks.packs.ListSegments(), anyGarbagePercent)
		if err != nil {
			return err
		}
		hasGarbage := map[uint64]bool{}
		for _, usage := range usages {
			hasGarbage[usage.Number] = !usage.isUnindexed && usage.isSparse(anyGarbagePercent)
		}
		chunks.mayHaveGarbage.Store(true)
		if err := chunks.compactPacks(ctx, anyGarbagePercent); err != nil {
			return err
		}
		for _, pack := range chunks.packs.ListSegments() {
			if hasGarbage[pack.Number] {
				return fmt.Errorf("pack %d still has garbage, since it is in use or damaged, or the disk is nearly full", pack.Number)
			}
		}
		return nil
	})
}

// relocateUncommittedBatches lets reclaimBelow remove the old batches of an idle cluster. Its bundle floor never passes a batch whose
// snapshot is the newest version. That batch may still commit, so it is copied from each closed segment, whose file may have older bytes too.
func (s *batchStore) relocateUncommittedBatches(ctx context.Context) error {
	marks := s.env.View.GetState().Watermarks
	floor := marks.BundleFloor
	if floor < marks.Version {
		return nil
	}
	segments := s.log.ListSegments()
	indexedBelow := s.tracker.observeSegment(segments[len(segments)-1].Number)
	for _, segment := range segments {
		s.mutex.Lock()
		isNeeded := s.newestSnapshots[segment.Number] >= max(floor, 1)
		s.mutex.Unlock()
		if !isNeeded || segment.Number >= indexedBelow || slices.Contains(s.unindexed.listRetainedSegments(), segment.Number) {
			continue
		}
		if err := s.relocateSegmentBatches(ctx, segment.Number, floor); err != nil {
			return err
		}
	}
	return nil
}

// relocateSegmentBatches appends the batches of a closed segment whose newest snapshot is at least floor to the log again, and then
// marks the segment as garbage at floor.
func (s *batchStore) relocateSegmentBatches(ctx context.Context, segment, floor uint64) error {
	s.mutex.Lock()
	refs := s.listSegmentBatches(segment, floor)
	s.mutex.Unlock()
	for _, ref := range refs {
		item, err := s.readItem(ref.GroupID, itemID{sequence: ref.BatchID})
		if item != nil {
			err = s.storeItems(ref.GroupID, []*blobpb.Item{item})
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count := len(s.listSegmentBatches(segment, floor)); count > 0 {
		return fmt.Errorf("segment %d of the bundle log has %d unreadable batches at or above the bundle floor %d", segment, count, floor)
	}
	if _, exists := s.newestSnapshots[segment]; exists {
		s.newestSnapshots[segment] = floor - 1
	}
	return nil
}

// listSegmentBatches returns the intact and damaged batches in segment whose newest snapshot is at least floor. It needs s.mutex.
func (s *batchStore) listSegmentBatches(segment, floor uint64) (refs []object.BatchRef) {
	for _, entries := range []map[object.BatchRef]batchEntry{s.entries, s.damaged} {
		for ref, entry := range entries {
			if entry.position.Segment == segment && entry.newestSnapshot >= floor {
				refs = append(refs, ref)
			}
		}
	}
	return refs
}
