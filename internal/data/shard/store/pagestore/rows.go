package pagestore

import (
	"cmp"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// maxBufferedRowBytes is the size from which a worker stores its rows after the edit of a page. A row has the whole replaced
// descriptor, so no limit on the size of a commit bounds its rows.
const maxBufferedRowBytes = 256 << 10

// rowBuffer collects the rows that one worker derives.
type rowBuffer struct {
	// encoder may be nil.
	encoder store.RowEncoder
	// rows alias the keys of the mutations, and data.
	rows []object.Entry
	data []byte
}

func (b *rowBuffer) isEnabled() bool { return b.encoder != nil && b.encoder.IsEnabled() }

// addRow derives the row of a mutation of commit. removed is nil if the key was absent.
func (b *rowBuffer) addRow(commit *object.Commit, mutation object.Mutation, removed entry) {
	var previous object.Entry
	if removed != nil {
		previous = object.Entry{Version: removed.getVersion(), Descriptor: removed.getDescriptor()}
	}
	offset := len(b.data)
	if b.data = b.encoder.AppendRow(b.data, commit, mutation, previous); len(b.data) > offset {
		b.rows = append(b.rows, object.Entry{Key: mutation.Key, Version: commit.Version, Descriptor: b.data[offset:]})
	}
}

func (b *rowBuffer) clearRows() {
	if clear(b.rows); cap(b.data) > maxPooledBytes {
		*b = rowBuffer{encoder: b.encoder}
	}
	b.rows, b.data = b.rows[:0], b.data[:0]
}

// writeRows stores the rows that workers have derived.
func (s *Store) writeRows(workers []worker) (err error) {
	for index := range workers {
		err = cmp.Or(err, workers[index].flushRows())
	}
	return err
}

func (w *worker) flushRows() error {
	defer w.rows.clearRows()
	return w.rowStore.AddRows(w.rows.rows)
}

// GetRows implements store.RowStore.
func (s *Store) GetRows() store.Rows { return s.rowStore }

// HasSkippedWrites implements store.RowStore.
func (s *Store) HasSkippedWrites(keyRange keyspace.Range) bool {
	s.skipped.mutex.Lock()
	defer s.skipped.mutex.Unlock()
	for p := range s.skipped.pages {
		if p.keyRange.Overlaps(keyRange) {
			return true
		}
	}
	repaired := s.skipped.repairedRange.Load()
	return repaired != nil && repaired.Overlaps(keyRange)
}
