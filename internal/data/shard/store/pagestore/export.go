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
				// The delete stands unless the put that ended the value is found too.
				e.addEntry(value.key, value.end, nil)
				e.addEntry(value.key, value.start, value.descriptor)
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
// they do not retain the arena blocks of those.
func (e *exporter) truncatePending() {
	e.sortPending()
	count := 0
	for byteCount := 0; count < len(e.pending) && byteCount < e.remainingBytes; count++ {
		kept := e.pending[count]
		e.pending[count] = e.arena.copyEntry(kept.Key, kept.Version, kept.Descriptor)
		byteCount += store.GetEntryBytes(kept)
	}
	clear(e.pending[count:])
	e.pending, e.addedBytes = e.pending[:count], 0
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
