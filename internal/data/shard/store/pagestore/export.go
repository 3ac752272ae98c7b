package pagestore

import (
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// exporter collects one page of an export.
type exporter struct {
	*reader
	through keyspace.Version
	after   store.Cursor
	// remainingBytes is the space left in the page, and addedBytes the growth of pending since
	// truncatePending.
	remainingBytes, addedBytes int
}

// Export implements store.Reader. It does not add pages to the cache.
func (s *Store) Export(keyRange keyspace.Range, through keyspace.Version, after store.Cursor, maxBytes int) (entries []object.Entry, isDone bool, err error) {
	e := exporter{reader: acquireReader(), through: through, after: after, remainingBytes: max(maxBytes, 1)}
	defer e.release()
	floors, previousFloor := s.GetFloors(), keyspace.Version(0)
	if after.Version > 0 && keyRange.Contains(after.Key) {
		if entries, err = e.exportCursorKey(s, floors.Get(after.Key)); entries != nil || err != nil {
			return entries, false, err
		}
		e.pending, e.addedBytes = nil, 0
	}
	for keyRange = keyRange.Intersect(keyspace.Range{Start: after.Key, End: keyspace.MaxBound}); !keyRange.IsEmpty(); {
		if err := s.copyPage(&e.copy, keyRange.Start, false); err != nil {
			return nil, false, err
		}
		part := keyRange.Intersect(e.copy.page.keyRange)
		if floor := floors.GetMin(part); floor != previousFloor {
			previousFloor = floor
			e.forgetHistory()
		}
		err := e.readHistory(s, previousFloor, through, keyRange, func(value oldValue) {
			if value.end > floors.Get(value.key) {
				e.addValue(value)
			}
		})
		if err != nil {
			return nil, false, err
		}
		visitEntries(e.copy.data, func(_ int, key []byte, current entry) {
			if part.Contains(viewAsString(key)) {
				e.addEntry(viewAsString(key), current.getVersion(), current.getDescriptor())
			}
		})
		for e.sortPending(); len(e.pending) > 0 && e.pending[0].Key < part.End; e.pending = e.pending[1:] {
			entries = append(entries, e.pending[0])
			if e.remainingBytes -= store.GetEntryBytes(e.pending[0]); e.remainingBytes <= 0 {
				return entries, false, nil
			}
		}
		keyRange.Start = part.End
	}
	return entries, true, nil
}

// exportCursorKey returns the page if the remaining versions of the cursor's key fill it, and otherwise nil.
// It reads only the part of the chain with those versions, so the export of a hot key takes linear time.
func (e *exporter) exportCursorKey(s *Store, floor keyspace.Version) ([]object.Entry, error) {
	key := e.after.Key
	if err := s.copyPage(&e.copy, key, false); err != nil {
		return nil, err
	}
	if position := (cursor{data: e.copy.data}); position.seek(key) {
		e.addEntry(key, position.getEntry().getVersion(), position.getEntry().getDescriptor())
	}
	chain := descendingCursor{chainCursor: chainCursor{current: e.copy.head, maxStart: min(e.through, e.after.Version-1)}, floor: floor}
	for uncheckedBytes := 0; chain.getMaxEnd() > floor; {
		err := e.chain.advanceDescending(s, &chain, func(value oldValue) {
			if value.key == key && value.start < value.end && value.start <= chain.maxStart && value.end > floor {
				e.addValue(value)
				uncheckedBytes += len(key) + len(value.descriptor)
			}
		})
		if err != nil {
			return nil, err
		}
		if uncheckedBytes <= e.remainingBytes/4 {
			continue
		}
		uncheckedBytes = 0
		if isFull := e.truncatePending(); isFull && e.pending[len(e.pending)-1].Version > chain.getMaxEnd() {
			return e.pending, nil
		}
	}
	return nil, nil
}

func (e *exporter) addValue(value oldValue) {
	// The delete stands unless the put that ended the value is found too.
	e.addEntry(value.key, value.end, nil)
	e.addEntry(value.key, value.start, value.descriptor)
}

func (e *exporter) addEntry(key string, version keyspace.Version, descriptor []byte) {
	if version > e.through || key == e.after.Key && version >= e.after.Version {
		return
	}
	e.pending = append(e.pending, e.arena.copyEntry(key, version, descriptor))
	if e.addedBytes += len(key) + len(descriptor); e.addedBytes/4 > max(e.remainingBytes, arenaBlockBytes) {
		e.truncatePending()
	}
}

// truncatePending drops the entries that cannot be part of this page, and copies the others so that
// they do not retain the arena blocks of those. It reports whether they fill the page.
func (e *exporter) truncatePending() (isFull bool) {
	e.sortPending()
	count, byteCount := 0, 0
	for ; count < len(e.pending) && byteCount < e.remainingBytes; count++ {
		kept := e.pending[count]
		e.pending[count] = e.arena.copyEntry(kept.Key, kept.Version, kept.Descriptor)
		byteCount += store.GetEntryBytes(kept)
	}
	clear(e.pending[count:])
	e.pending, e.addedBytes = e.pending[:count], 0
	return byteCount >= e.remainingBytes
}

// EstimateRange implements store.Reader. It measures the latest state, without history.
func (s *Store) EstimateRange(keyRange keyspace.Range) (byteCount uint64, splitKey string, err error) {
	keyRange = keyRange.Intersect(keyspace.FullRange)
	if byteCount, _, err = s.measureRange(keyRange, 0); err != nil || byteCount == 0 {
		return 0, "", err
	}
	_, splitKey, err = s.measureRange(keyRange, max(byteCount/2, 1))
	return byteCount, splitKey, err
}

// measureRange returns the size of keyRange. If targetBytes is not 0, it stops at the first key
// that has at least that size before it, and returns it or else the last key but the first.
func (s *Store) measureRange(keyRange keyspace.Range, targetBytes uint64) (byteCount uint64, splitKey string, err error) {
	r := acquireReader()
	defer r.release()
	var pages []*page
	for isReached := false; !keyRange.IsEmpty() && !isReached; {
		if len(pages) == 0 {
			pages = s.directory.findPages(keyRange.Start)
		}
		p := pages[0]
		p.mutex.Lock()
		size, isRetired := uint64(p.size), p.isRetired
		p.mutex.Unlock()
		if !isRetired && keyRange.Covers(p.keyRange) && (targetBytes == 0 || byteCount+size < targetBytes) {
			byteCount, keyRange.Start, pages = byteCount+size, p.keyRange.End, pages[1:]
			continue
		}
		if err := s.copyPage(&r.copy, keyRange.Start, false); err != nil {
			return 0, "", err
		}
		visitEntries(r.copy.data, func(_ int, key []byte, current entry) {
			if isReached || !keyRange.Contains(viewAsString(key)) {
				return
			}
			if targetBytes > 0 && byteCount > 0 {
				splitKey, isReached = string(key), byteCount >= targetBytes
			}
			byteCount += uint64(current.getSize())
		})
		keyRange.Start, pages = r.copy.page.keyRange.End, nil
	}
	return byteCount, splitKey, nil
}
