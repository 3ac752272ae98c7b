package blob

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

const (
	// maxLivePercent is the density up to which a pack is compacted. Packs then take at most about
	// 1.5 times the live bytes.
	maxLivePercent = 66
	// quietMaxLivePercent applies once deletes have stopped, when waiting would not thin a pack further.
	quietMaxLivePercent = 90
	// fullDiskMaxLivePercent applies on a full disk, where any delete should make room for puts.
	fullDiskMaxLivePercent = 97
	// maxCompactionEntries bounds the memory of one round.
	maxCompactionEntries = 1 << 19
)

// noteUnknownGarbage makes the next compaction scan the index.
func (s *chunkStore) noteUnknownGarbage() {
	s.garbage.discardEstimates()
	s.mayHaveGarbage.Store(true)
}

// compactPacks moves the live chunks out of the packs with at most livePercent, and removes those packs.
func (s *chunkStore) compactPacks(ctx context.Context, livePercent int64) error {
	select {
	case s.compactionLock <- struct{}{}:
		defer func() { <-s.compactionLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// The margin covers a disk that hovers around its reserve as logs grow and shrink.
	if usage := s.env.Disk.GetUsage(); usage.AvailBytes < 2*disk.GetReservedBytes(usage) {
		livePercent = fullDiskMaxLivePercent
	}
	// Each sweep requests such a compaction, and the quiet one that follows corrects the estimates.
	if livePercent == maxLivePercent && len(s.unindexed.listRetainedSegments()) == 0 && !s.garbage.mayHaveSparsePack(s.packs.ListSegments(), livePercent) {
		return nil
	}
	hasMore := s.mayHaveGarbage.Swap(false) || livePercent > s.compactedPercent
	for mayRotate := true; hasMore; mayRotate = false {
		var err error
		if hasMore, err = s.runCompactionRound(ctx, livePercent, mayRotate); err != nil {
			s.mayHaveGarbage.Store(true)
			return err
		}
		s.compactedPercent = livePercent
	}
	return nil
}

// runCompactionRound reports whether another round would find more to compact.
func (s *chunkStore) runCompactionRound(ctx context.Context, livePercent int64, mayRotate bool) (hasMore bool, err error) {
	packs := s.packs.ListSegments()
	// From here on, no index row starts to point to a pack below indexedBelow.
	indexedBelow := s.tracker.observeSegment(packs[len(packs)-1].Number)
	usagesByNumber, err := s.measurePacks(ctx, packs, livePercent)
	if err != nil {
		return false, err
	}
	active := usagesByNumber[packs[len(packs)-1].Number]
	usages := slices.SortedFunc(maps.Values(usagesByNumber), func(a, b *packUsage) int {
		return cmp.Or(cmp.Compare(a.liveBytes, b.liveBytes), cmp.Compare(a.Number, b.Number))
	})
	var victims []packUsage
	entryCount := 0
	for _, usage := range usages {
		switch {
		case !usage.isSparse(livePercent) || usage.Number == active.Number:
		case usage.Number >= indexedBelow:
			s.mayHaveGarbage.Store(true)
		case entryCount >= maxCompactionEntries:
			hasMore = true
		default:
			victims, entryCount = append(victims, *usage), entryCount+usage.entryCount
		}
	}
	if err := s.removePacks(ctx, victims); err != nil {
		return false, err
	}
	if mayRotate && active.Bytes > wal.SegmentOverheadBytes && active.isSparse(livePercent) {
		if _, err := s.packs.Rotate(); err != nil {
			return false, reportLogFailure(s.env, s.packs, err)
		}
		hasMore = true
	}
	return hasMore, nil
}

// measurePacks returns what packUsage.isSparse needs for livePercent.
func (s *chunkStore) measurePacks(ctx context.Context, packs []wal.SegmentInfo, livePercent int64) (packUsages, error) {
	usages := newPackUsages(packs)
	for index := 0; index < len(packs)-1 && livePercent == anyGarbagePercent; index++ {
		var err error
		// A torn record may be part of a chunk that was stored again, and then purged.
		if usages[packs[index].Number].hasTornTail, err = s.packs.HasTornTail(packs[index]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	for _, number := range s.unindexed.listRetainedSegments() {
		if usage := usages[number]; usage != nil {
			usage.isUnindexed = true
		}
	}
	// The scan may miss what becomes garbage meanwhile, so that is counted on top of its result.
	s.garbage.clearEstimates()
	if err := s.scanIndexPaced(ctx, func(entry chunkEntry) { usages.addEntry(entry) }); err != nil {
		s.garbage.discardEstimates()
		return nil, err
	}
	s.garbage.addMeasurements(usages)
	return usages, nil
}

// scanIndexPaced visits all rows, at the rate of maintenance.
func (s *chunkStore) scanIndexPaced(ctx context.Context, visit func(chunkEntry)) error {
	var waitErr error
	rowCount := 0
	err := s.index.scanAll(func(entry chunkEntry) bool {
		visit(entry)
		if rowCount++; rowCount%listPageItems == 0 {
			waitErr = s.env.Background.Maintenance.WaitForBytes(ctx, listPageItems*chunkKeyBytes)
		}
		return waitErr == nil
	})
	return cmp.Or(err, waitErr)
}

// removePacks handles the victims in order, so that the emptiest free the space for the others' copies.
// It keeps a pack that has an unreadable chunk.
func (s *chunkStore) removePacks(ctx context.Context, victims []packUsage) error {
	if len(victims) == 0 {
		return nil
	}
	entriesByPack := make(map[uint64][]chunkEntry, len(victims))
	for _, victim := range victims {
		entriesByPack[victim.Number] = make([]chunkEntry, 0, victim.entryCount)
	}
	err := s.scanIndexPaced(ctx, func(entry chunkEntry) {
		if entries, isVictim := entriesByPack[entry.position.Segment]; isVictim {
			entriesByPack[entry.position.Segment] = append(entries, entry)
		}
	})
	if err != nil {
		return err
	}
	for _, victim := range victims {
		// A copy that waits for space would block deletes, and so wait for ever.
		if !s.env.Disk.HasRoomForCopy(victim.liveBytes) {
			return errcode.New(errcode.NoSpace, "the disk has no room to copy the %d live bytes of pack %d", victim.liveBytes, victim.Number)
		}
		entries := entriesByPack[victim.Number]
		slices.SortFunc(entries, func(a, b chunkEntry) int { return cmp.Compare(a.position.Offset, b.position.Offset) })
		isRetained := victim.isUnindexed
		for len(entries) > 0 {
			count, byteCount := 0, 0
			for ; count < min(len(entries), indexBatchEntries) && byteCount < MaxChunkBytes; count++ {
				byteCount += int(entries[count].position.Length)
			}
			if err := s.env.Background.Maintenance.WaitForBytes(ctx, byteCount); err != nil {
				return err
			}
			isComplete, err := s.relocateChunks(entries[:count])
			if err != nil {
				return err
			}
			entries, isRetained = entries[count:], isRetained || !isComplete
		}
		// After a crash, no index row may point to the removed pack.
		if err := s.index.flush(ctx); err != nil {
			return err
		}
		if isRetained {
			continue
		}
		if err := s.packs.RemoveSegment(victim.Number); err != nil {
			return reportLogFailure(s.env, s.packs, err)
		}
	}
	return nil
}

// relocateChunks copies chunks to the active pack. A row that changes meanwhile keeps that change.
// isComplete is false if a chunk was unreadable.
func (s *chunkStore) relocateChunks(entries []chunkEntry) (isComplete bool, err error) {
	var sources []chunkEntry
	var items []*blobpb.Item
	for _, entry := range entries {
		item, err := readItemAt(s.packs, entry.position, entry.groupID, entry.id)
		if isDamage(err) {
			err = s.markDamaged(entry, err)
		} else if err == nil {
			sources, items = append(sources, entry), append(items, item)
		}
		if err != nil {
			return false, err
		}
	}
	if len(items) == 0 {
		return false, nil
	}
	return len(items) == len(entries), s.writeChunks(func(index int) uint64 { return sources[index].groupID }, items, func(copies []chunkEntry) error {
		_, err := s.index.replaceEntries(sources, func(index int) (chunkEntry, bool) { return copies[index], true })
		return err
	})
}
