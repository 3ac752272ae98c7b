package outcomestore

import (
	"encoding/binary"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// Entry is the decision of a chosen id.
type Entry struct {
	Hash [16]byte
	Value
}

// ListChosen returns the first limit visible decisions of chosen ids that follow the id with the hash after,
// in a fixed order that starts after the zero hash. It is safe for concurrent use with every method.
func (s *Store) ListChosen(after [16]byte, limit int) ([]Entry, error) {
	return s.ListChosenSince(0, after, limit)
}

// ListChosenSince is ListChosen for the decisions at or above minVersion. It reads no run if they are all in memory.
func (s *Store) ListChosenSince(minVersion keyspace.Version, after [16]byte, limit int) ([]Entry, error) {
	start, floors := NewKey(0, after), s.GetFloors()
	isSelected := func(it item) bool {
		return it.key.isChosen() && it.value.Version >= minVersion && compareKeys(it.key, start) > 0 && floors.isVisible(it)
	}
	// A concurrent flush moves decisions from the tables to the runs, so the tables are read first.
	items, isComplete := s.selectFromTables(minVersion, isSelected)
	if !isComplete {
		stored, err := s.selectFromRuns(minVersion, start, isSelected, limit)
		if err != nil {
			return nil, err
		}
		items = append(items, stored...)
	}
	slices.SortFunc(items, func(a, b item) int { return compareKeys(a.key, b.key) })
	items = slices.Compact(items)
	entries := make([]Entry, min(len(items), limit))
	for index := range entries {
		entry, it := &entries[index], items[index]
		binary.LittleEndian.PutUint64(entry.Hash[:], it.key.high)
		binary.LittleEndian.PutUint64(entry.Hash[8:], it.key.low)
		entry.Value = it.value
	}
	return entries, nil
}

// selectFromTables reads the unflushed tables with chosen ids, and the flushed ones too if that completes the decisions
// from minVersion on. It blocks Put for one page at a time.
func (s *Store) selectFromTables(minVersion keyspace.Version, isSelected func(item) bool) (items []item, isComplete bool) {
	var pages [][]item
	s.tableMutex.Lock()
	isComplete = minVersion >= s.memoryFloor
	for _, table := range s.tables {
		if table.isFlushed && !isComplete || table.chosenIDCount == 0 || table.maxVersion < minVersion {
			continue
		}
		for index, page := range table.pages {
			pages = append(pages, page[:min(itemsPerPage, int(table.itemCount)-index*itemsPerPage)])
		}
	}
	s.tableMutex.Unlock()
	for _, page := range pages {
		s.tableMutex.Lock()
		for _, it := range page {
			if isSelected(it) {
				items = append(items, it)
			}
		}
		s.tableMutex.Unlock()
	}
	return items, isComplete
}

// selectFromRuns returns the first limit selected items of chosen ids, none of which precedes start.
func (s *Store) selectFromRuns(minVersion keyspace.Version, start Key, isSelected func(item) bool, limit int) (items []item, err error) {
	s.runMutex.RLock()
	defer s.runMutex.RUnlock()
	if s.isClosed {
		return nil, ErrClosed
	}
	var cursors []*runCursor
	for _, r := range s.runs {
		if cursor := r.seekBlock(start); r.info.ChosenIdCount > 0 && r.info.MaxVersion >= minVersion && cursor.advance() {
			cursors = append(cursors, cursor)
		} else if cursor.err != nil {
			return nil, cursor.err
		}
	}
	for len(cursors) > 0 && len(items) < limit {
		index := findSmallestCursor(cursors)
		cursor := cursors[index]
		if isSelected(cursor.item) {
			items = append(items, cursor.item)
		}
		if !cursor.item.key.isChosen() || !cursor.advance() {
			if cursor.err != nil {
				return nil, cursor.err
			}
			cursors = slices.Delete(cursors, index, index+1)
		}
	}
	return items, nil
}
