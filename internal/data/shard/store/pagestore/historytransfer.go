package pagestore

import (
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// Export follows the chain of each page, and so decodes a stored block once for every page that has a record in it. A transfer
// instead reads each segment once. It may then meet the records of a range that was dropped and imported again, which repeat true values.

// maxScanFactor bounds the bytes that one ExportHistory reads, as a multiple of maxBytes.
const maxScanFactor = 16

// ExportHistory implements store.HistoryStore. Both fields of the cursor are addresses of records.
func (s *Store) ExportHistory(ranges keyspace.RangeSet, through keyspace.Version, cursor store.HistoryCursor, maxBytes int) (store.HistoryPage, error) {
	if cursor.End == 0 {
		s.writeLock.acquire()
		s.history.sealSegment()
		cursor = store.HistoryCursor{Position: 1 << segmentOffsetBits, End: (s.history.sealedNumber.Load() + 1) << segmentOffsetBits}
		s.writeLock.release()
	}
	e := historyExporter{ranges: ranges, through: through, remainingBytes: max(maxBytes, 1), page: store.HistoryPage{Next: cursor}}
	for !e.page.IsDone && e.remainingBytes > 0 && e.page.ScannedBytes <= maxScanFactor*maxBytes {
		if err := e.exportSegment(s); err != nil {
			return store.HistoryPage{}, err
		}
	}
	slices.SortFunc(e.page.Values, func(a, b store.OldValue) int { return strings.Compare(a.Key, b.Key) })
	return e.page, nil
}

type historyExporter struct {
	ranges         keyspace.RangeSet
	through        keyspace.Version
	remainingBytes int
	page           store.HistoryPage
	arena          arena
	chain          chainReader
}

// exportSegment adds the values of the next segment that still exists, until the page is full. Like a read, it does not
// take ioLock, which a write holds for as long as the disk is stalled or full.
func (e *historyExporter) exportSegment(s *Store) error {
	next, floors := &e.page.Next, s.GetFloors()
	segments := s.history.listSegments(next.Position>>segmentOffsetBits-1, next.End>>segmentOffsetBits-1)
	if e.page.IsDone = len(segments) == 0; e.page.IsDone {
		return nil
	}
	source := segments[0]
	start, stored := source.number<<segmentOffsetBits, source.getStored()
	records, err := s.readSegment(source)
	offset := int(max(next.Position, start) - start)
	for ; err == nil && offset < len(records) && e.remainingBytes > 0; offset += len(getRecord(records[offset:])) {
		isNeeded := func(value oldValue) bool {
			return value.start < value.end && value.end <= e.through && e.ranges.Contains(value.key) && value.end > floors.Get(value.key)
		}
		if err = e.exportRecord(s, records[offset:], isNeeded); err != nil {
			break
		}
	}
	// The segment or a source of its values may have moved or expired. The cursor stays, so the next call repeats it.
	if err != nil && (source.getStored() != stored || s.history.findSegment(source.number) == nil) {
		return nil
	} else if err != nil {
		return err
	}
	e.page.ScannedBytes += len(records)
	if next.Position = start + uint64(offset); offset >= len(records) {
		next.Position = start + 1<<segmentOffsetBits
	}
	return nil
}

// exportRecord adds the needed values of the first of records.
func (e *historyExporter) exportRecord(s *Store, records []byte, isNeeded func(oldValue) bool) error {
	if getRecord(records) == nil {
		return errMalformedSegment
	}
	addValue := func(value oldValue) {
		if isNeeded(value) {
			e.page.Values = append(e.page.Values, store.OldValue{Entry: e.arena.copyEntry(value.key, value.start, value.descriptor), End: value.end})
			e.remainingBytes -= len(value.key) + len(value.descriptor)
		}
	}
	_, err := e.chain.visitValues(records, addValue)
	references := slices.DeleteFunc(e.chain.references, func(value oldValue) bool { return !isNeeded(value) })
	if e.chain.references = nil; err != nil || len(references) == 0 {
		return err
	}
	return e.chain.visitReferences(s, references, addValue)
}

// ImportHistory implements store.HistoryStore.
func (s *Store) ImportHistory(values []store.OldValue) error {
	s.writeLock.acquire()
	defer s.writeLock.release()
	w := &s.workers[0]
	for len(values) > 0 {
		p := s.directory.findPage(values[0].Key)
		count, byteCount, maxEnd := 0, 0, keyspace.Version(0)
		for ; count < len(values) && values[count].Key < p.keyRange.End && byteCount < blockBytes; count++ {
			byteCount, maxEnd = byteCount+store.GetEntryBytes(values[count].Entry), max(maxEnd, values[count].End)
		}
		w.records.beginRecord(p, maxEnd)
		for _, value := range values[:count] {
			w.records.addValue(oldValue{key: value.Key, start: value.Version, end: value.End, descriptor: value.Descriptor})
		}
		if err := w.publishRecord(p); err != nil {
			return err
		}
		values = values[count:]
	}
	return s.limitMemory()
}

// publishRecord adds the record that is being built to the chain of p. It neither loads p nor makes it dirty, unless a checkpoint needs its state.
func (w *worker) publishRecord(p *page) error {
	p.mutex.Lock()
	needsCapture := p.epoch < w.epoch
	p.mutex.Unlock()
	if needsCapture {
		result, err := w.editPage(p, func(changes editor) editor { return changes })
		if err != nil {
			return err
		}
		return w.publishEdit(p, result, true)
	}
	head := w.appendRecord(p)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.head, p.usage = head, nil
	return nil
}
