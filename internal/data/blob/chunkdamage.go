package blob

import (
	"context"
	"maps"
	"slices"

	"github.com/palisade-docs/quire/internal/storage/wal"
)

// markDamaged sets isDamaged in the row of entry. It does nothing if the row has changed since entry was read.
func (s *chunkStore) markDamaged(entry chunkEntry, damage error) error {
	if entry.isDamaged {
		return nil
	}
	damaged := entry
	damaged.isDamaged = true
	isChanged, err := s.replaceEntry(entry, damaged)
	if isChanged {
		s.addDamageCandidate(entry)
		s.onDamage(entry.groupID, entry.id, damage)
	}
	return err
}

func (s *chunkStore) replaceEntry(entry, replacement chunkEntry) (isChanged bool, err error) {
	expected := []chunkEntry{entry}
	changedCount, err := s.index.replaceEntries(expected, func(int) (chunkEntry, bool) { return replacement, true })
	s.invalidateDigests(expected)
	return err == nil && changedCount > 0, err
}

func (s *chunkStore) addDamageCandidate(entry chunkEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.damageCandidates[entry.groupID] == nil {
		s.damageCandidates[entry.groupID] = map[itemID]uint64{}
	}
	s.damageCount++
	s.damageCandidates[entry.groupID][entry.id] = s.damageCount
}

func (s *chunkStore) listDamagedItems(groupID uint64) (ids []itemID, err error) {
	s.mutex.Lock()
	candidates := maps.Clone(s.damageCandidates[groupID])
	s.mutex.Unlock()
	for id, damageCount := range candidates {
		entry, err := s.index.findEntry(groupID, id)
		if err != nil {
			return nil, err
		}
		if entry.isDamaged {
			ids = append(ids, id)
			continue
		}
		s.noteUnknownGarbage()
		s.mutex.Lock()
		if s.damageCandidates[groupID][id] == damageCount {
			delete(s.damageCandidates[groupID], id)
		}
		s.mutex.Unlock()
	}
	slices.SortFunc(ids, compareItemIDs)
	return ids, nil
}

func (s *chunkStore) getUnindexedSegments() *unindexedSegments { return &s.unindexed }

func (s *chunkStore) resolveUnindexedSegments(ctx context.Context, isReplaced bool) {
	defer s.noteUnknownGarbage()
	s.unindexed.rescanSegments(ctx, s.packs, func(position wal.Position, record []byte) error {
		groupID, item, err := decodeRecord(record)
		if err != nil {
			return err
		}
		entry := newChunkEntry(groupID, item, position)
		defer s.invalidateDigests([]chunkEntry{entry})
		return s.index.addEntryIfAbsent(entry)
	})
	if isReplaced {
		s.unindexed.markReplaced()
	}
}

// writeCheckpoint stores indexedBelow, or less so that the next start replays every unindexed pack. It
// returns the stored value.
func (s *chunkStore) writeCheckpoint(indexedBelow uint64) (uint64, error) {
	indexedBelow = slices.Min(append(s.unindexed.listRetainedSegments(), indexedBelow))
	return indexedBelow, s.index.writeCheckpoint(indexedBelow)
}
