package pagestore

import (
	"math"
	"sort"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// noEnd is the end of a value that is still current.
const noEnd keyspace.Version = math.MaxUint64

// Import implements store.Writer.
func (s *Store) Import(through keyspace.Version, entries []object.Entry) error {
	s.writeLock.acquire()
	defer s.writeLock.release()
	for len(entries) > 0 {
		p := s.directory.findPage(entries[0].Key)
		count := sort.Search(len(entries), func(index int) bool { return entries[index].Key >= p.keyRange.End })
		values, err := s.workers[0].findIntervals(p, through, entries[:count])
		for err == nil && len(values) > 0 {
			values, err = s.workers[0].importValues(values)
		}
		if err != nil {
			return err
		}
		last := entries[count-1]
		s.lastImported, entries = store.Cursor{Key: strings.Clone(last.Key), Version: last.Version}, entries[count:]
	}
	return nil
}

// findIntervals returns entries, which lie in p, with the version of the next write of each. For
// the newest entry of a key, that is the first commit above through that the store has applied.
func (w *worker) findIntervals(p *page, through keyspace.Version, entries []object.Entry) ([]oldValue, error) {
	values, hasNewKey := make([]oldValue, len(entries)), false
	err := w.useContent(p, func(data []byte) {
		position, previous := cursor{data: data}, w.lastImported
		for index, imported := range entries {
			values[index] = oldValue{key: imported.Key, start: imported.Version, end: noEnd, descriptor: imported.Descriptor}
			if imported.Key == previous.Key {
				values[index].end = previous.Version
			} else if hasNewKey = true; position.seek(imported.Key) {
				values[index].end = position.getEntry().getVersion()
			}
			previous = store.Cursor{Key: imported.Key, Version: imported.Version}
		}
	})
	var chain chainReader
	for current := p.head; hasNewKey && err == nil && current.version > through; {
		current, err = chain.visitRecord(w.Store, current, func(later oldValue) {
			index := sort.Search(len(values), func(index int) bool { return values[index].key >= later.key })
			if index < len(values) && values[index].key == later.key && later.start > through {
				values[index].end = min(values[index].end, later.start)
			}
		})
	}
	if err != nil {
		return nil, err
	}
	return values, nil
}

// importValues writes about one page of values, and returns the rest.
func (w *worker) importValues(values []oldValue) (rest []oldValue, err error) {
	pageEnd := w.directory.findPage(values[0].key).keyRange.End
	count, currentBytes, maxEnd := 0, 0, keyspace.Version(0)
	for ; count < len(values) && values[count].key < pageEnd; count++ {
		value := values[count]
		if maxEnd > 0 && currentBytes >= w.options.PageBytes*3/4 && value.key != values[count-1].key {
			break
		}
		if value.end == noEnd {
			currentBytes += len(value.key) + len(value.descriptor)
		} else if len(value.descriptor) > 0 {
			maxEnd = max(maxEnd, value.end)
		}
	}
	values, rest = values[:count], values[count:]
	// Without this split, each page of an ascending import would inherit all earlier records.
	if maxEnd > 0 {
		if err := w.splitAt(keyspace.GetSuccessor(values[count-1].key)); err != nil {
			return nil, err
		}
	}
	p := w.directory.findPage(values[0].key)
	w.records.beginRecord(p, maxEnd)
	result, err := w.editPage(p, func(changes editor) editor {
		for _, value := range values {
			switch {
			case len(value.descriptor) == 0:
			case value.end == noEnd:
				changes.removeKey(value.key)
				changes.putEntry(value.start, value.descriptor)
			default:
				w.records.addValue(value)
			}
		}
		return changes
	})
	if err != nil {
		return rest, err
	}
	return rest, w.publishEdit(p, result, maxEnd > 0)
}
