package pagestore

import (
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// rowBuffer collects the rows that one worker derives.
type rowBuffer struct {
	// encoder may be nil.
	encoder store.RowEncoder
	// commits has the rows of each page edit. They alias rows, which alias data.
	commits []object.Commit
	rows    []object.Mutation
	data    []byte
	// finishedCount is the number of rows that commits has.
	finishedCount int
}

func (b *rowBuffer) isEnabled() bool { return b.encoder != nil && b.encoder.IsEnabled() }

// addRow derives the row of a mutation of commit. removed is nil if the key was absent.
func (b *rowBuffer) addRow(commit *object.Commit, mutation object.Mutation, removed entry) {
	var previous object.Entry
	if removed != nil {
		previous = object.Entry{Version: removed.getVersion(), Descriptor: removed.getDescriptor()}
	}
	extended, keyBytes := b.encoder.AppendRow(b.data, commit, mutation, previous)
	if row := extended[len(b.data):]; len(row) > 0 {
		b.rows = append(b.rows, object.Mutation{Key: viewAsString(row[:keyBytes]), Descriptor: row[keyBytes:]})
	}
	b.data = extended
}

func (b *rowBuffer) finishEdit(version keyspace.Version) {
	if len(b.rows) > b.finishedCount {
		b.commits, b.finishedCount = append(b.commits, object.Commit{Version: version, Mutations: b.rows[b.finishedCount:]}), len(b.rows)
	}
}

func (b *rowBuffer) clearRows() {
	if cap(b.data) > maxPooledBytes {
		*b = rowBuffer{encoder: b.encoder}
	}
	b.commits, b.rows, b.data, b.finishedCount = b.commits[:0], b.rows[:0], b.data[:0], 0
}

// writeRows stores the rows that workers have derived. Rows have distinct keys, so their order is irrelevant.
func (s *Store) writeRows(workers []worker) error {
	first := &workers[0].rows
	for index := range workers[1:] {
		first.commits = append(first.commits, workers[index+1].rows.commits...)
	}
	if len(first.commits) == 0 {
		return nil
	}
	err := s.applyCommits(first.commits, workers)
	for index := range workers {
		workers[index].rows.clearRows()
	}
	return err
}

// DeleteRows implements store.RowStore.
func (s *Store) DeleteRows(keys []string) error {
	mutations := make([]object.Mutation, len(keys))
	for index, key := range keys {
		mutations[index].Key = key
	}
	s.writeLock.acquire()
	defer s.writeLock.release()
	return s.editRows([]object.Commit{{Version: s.appliedVersion, Mutations: mutations}})
}

// ReplaceRows implements store.RowStore.
func (s *Store) ReplaceRows(rows []object.Entry) error {
	edits := make([]object.Commit, len(rows))
	for index, row := range rows {
		edits[index] = object.Commit{Version: row.Version, Mutations: []object.Mutation{{Key: row.Key, Descriptor: row.Descriptor}}}
	}
	s.writeLock.acquire()
	defer s.writeLock.release()
	return s.editRows(edits)
}

// editRows needs writeLock.
func (s *Store) editRows(edits []object.Commit) error {
	s.hasGarbage.Store(true)
	if err := s.applyCommits(edits, s.workers[:1]); err != nil {
		return s.files.fail(err)
	}
	return nil
}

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
