package blob

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// markDamaged moves a batch from s.entries to s.damaged if it is still at position.
func (s *batchStore) markDamaged(groupID uint64, id itemID, position wal.Position) (isMarked bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ref := object.BatchRef{GroupID: groupID, BatchID: id.sequence}
	if s.entries[ref].position != position {
		return false
	}
	s.damaged[ref] = s.entries[ref]
	delete(s.entries, ref)
	if bucket := s.buckets[bucketKey{groupID, id.getBucket()}]; bucket != nil {
		bucket.removeItem(id)
		bucket.ids = slices.DeleteFunc(bucket.ids, func(other itemID) bool { return other == id })
	}
	return true
}

// indexDamagedRecord is wal.Options.AcceptDamagedRecord.
func (s *batchStore) indexDamagedRecord(position wal.Position, record []byte, expectedChecksum uint32) bool {
	groupID, id, isIdentified := identifyDamagedRecord(record, expectedChecksum)
	if _, exists := s.entries[object.BatchRef{GroupID: groupID, BatchID: id.sequence}]; isIdentified && !exists {
		s.addEntry(groupID, id, position, nil)
		s.markDamaged(groupID, id, position)
		s.onDamage(groupID, id, fmt.Errorf("the record at %+v of the bundle log fails its checksum: %w", position, wal.ErrCorrupt))
	}
	return isIdentified
}

func (s *batchStore) listDamagedItems(groupID uint64) (ids []itemID, err error) {
	floor := s.getFloor()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ref, entry := range s.damaged {
		if ref.GroupID == groupID && entry.newestSnapshot >= floor {
			ids = append(ids, itemID{entry.newestSnapshot, ref.BatchID})
		}
	}
	slices.SortFunc(ids, compareItemIDs)
	return ids, nil
}

func (s *batchStore) getUnindexedSegments() *unindexedSegments { return &s.unindexed }

// resolveUnindexedSegments also releases the segments once the floor has passed every snapshot from before
// the start of this process.
func (s *batchStore) resolveUnindexedSegments(ctx context.Context, isReplaced bool) {
	s.unindexed.rescanSegments(ctx, s.log, s.indexRecord)
	// The first watermarks may come from a voter that is still replaying its log.
	if s.startVersion == 0 && time.Since(s.openTime) >= maxRereadDelay {
		s.startVersion = s.env.View.GetState().Watermarks.Version
	}
	if s.startVersion > 0 && s.getFloor() > s.startVersion {
		s.unindexed.removeAllSegments()
	} else if isReplaced {
		s.unindexed.markReplaced()
	}
}
