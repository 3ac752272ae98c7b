package certifier

import (
	"context"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// minPreparedEntryBytes is about 48 folder transactions. A gateway sends such entries above
	// 50,000 commits/s; smaller ones are not worth the wakeup of a thread. See journal/conflict-history.md.
	minPreparedEntryBytes = 16 << 10
	maxPreparedEntryCount = 32
	// A preparation ends after maxPreparedRecordCount records or maxPreparedKeyBytes of keys.
	maxPreparedRecordCount = 512
	maxPreparedKeyBytes    = 1 << 20
	// maxPreparedEntryBytes excludes the entries of one large record.
	maxPreparedEntryBytes = 256 << 10
)

// preparedEntry is the leading records of a log entry, decoded.
type preparedEntry struct {
	index uint64
	entry []byte
	// decoding is done once the following fields are set.
	decoding sync.WaitGroup
	// batch aliases plainEntry, the decompressed entry. err is set if that is malformed.
	plainEntry []byte
	batch      Batch
	err        error
	records    []decodedRecord
}

var preparedEntryPool = sync.Pool{New: func() any { return new(preparedEntry) }}

// preparer decodes and hashes entries on other threads while they are being replicated. Decoding is a
// pure function of the entry, so it changes no Result.
type preparer struct {
	tasks *lifetime.Group

	mutex sync.Mutex
	// entries are in the order of Prepare.
	entries []*preparedEntry
}

// Prepare announces that entry may be applied at index. It never blocks.
func (m *Machine) Prepare(index uint64, entry []byte) {
	if len(entry) < minPreparedEntryBytes || len(entry) > maxPreparedEntryBytes {
		return
	}
	p := &m.preparer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.entries) >= maxPreparedEntryCount {
		return
	}
	prepared := preparedEntryPool.Get().(*preparedEntry)
	prepared.index, prepared.entry = index, entry
	prepared.decoding.Add(1)
	if p.tasks.Start(func(context.Context) { prepared.decodeRecords() }) {
		p.entries = append(p.entries, prepared)
	}
}

func (e *preparedEntry) splitRecords(entry []byte) {
	if e.plainEntry, e.err = decompressEntry(entry); e.err == nil {
		e.batch, e.err = DecodeEntry(e.plainEntry)
	}
}

func (e *preparedEntry) decodeRecords() {
	defer e.decoding.Done()
	e.splitRecords(e.entry)
	recordCount := min(len(e.batch.Records), maxPreparedRecordCount)
	e.records = decodeRecords(slices.Grow(e.records[:0], recordCount)[:recordCount], e.batch.Records, maxPreparedKeyBytes)
}

// takeEntry returns the preparation of entry, which has no records unless Prepare began it. It drops those of earlier
// and replaced entries.
func (p *preparer) takeEntry(index uint64, entry []byte) *preparedEntry {
	var taken *preparedEntry
	p.mutex.Lock()
	for taken == nil && len(p.entries) > 0 && p.entries[0].index <= index {
		if head := p.entries[0]; len(head.entry) == len(entry) && &head.entry[0] == &entry[0] {
			taken = head
		}
		p.entries[0], p.entries = nil, p.entries[1:]
	}
	p.mutex.Unlock()
	if taken == nil {
		taken = preparedEntryPool.Get().(*preparedEntry)
		taken.splitRecords(entry)
	}
	taken.decoding.Wait()
	return taken
}

func (e *preparedEntry) release() {
	e.entry, e.plainEntry, e.batch, e.records = nil, nil, Batch{}, e.records[:0]
	preparedEntryPool.Put(e)
}
