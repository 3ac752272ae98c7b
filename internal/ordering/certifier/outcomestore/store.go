package outcomestore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	runFileSuffix = ".outcomes"
	// maxCachedTableCount bounds the flushed tables that stay in memory.
	maxCachedTableCount = 12
)

// ErrClosed reports a read of the runs after Close.
var ErrClosed = errors.New("outcome store is closed")

// Store is the set of decisions. Get and OpenRuns are safe for concurrent use with every method.
// One goroutine calls Put, Freeze and Advance. Flush, Restore and Close exclude each other.
type Store struct {
	fileSystem     vfs.FS
	directory      string
	lastFileNumber uint64

	generatedFloor, chosenFloor atomic.Uint64

	tableMutex sync.Mutex
	// tables are in decision order. The last one takes new decisions.
	tables []*Table
	// Every decision at or above memoryFloor is in tables.
	memoryFloor keyspace.Version
	// prefetchSink keeps the compiler from removing the loads of Prefetch.
	prefetchSink uint64

	// runMutex is held for reading while a run file is read.
	runMutex sync.RWMutex
	// runs are in decision order.
	runs     []*run
	isClosed bool
	pages    pageCache
}

// HasRunFiles reports whether directory holds a run.
func HasRunFiles(fileSystem vfs.FS, directory string) (bool, error) {
	names, err := fileSystem.List(directory)
	return slices.ContainsFunc(names, isRunFile), err
}

func isRunFile(name string) bool { return strings.HasSuffix(name, runFileSuffix) }

// Open opens the given runs in directory and removes every other run file. The list must be durable.
// The error wraps durable.ErrCorrupt if a run is missing or its metadata is damaged.
func Open(fileSystem vfs.FS, directory string, infos []*certifierpb.OutcomeRun, floors Floors) (*Store, error) {
	s := &Store{fileSystem: fileSystem, directory: directory}
	for _, info := range infos {
		r, err := s.openRun(info)
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		s.runs = append(s.runs, r)
		s.lastFileNumber = max(s.lastFileNumber, info.FileNumber)
	}
	s.resetTables(s.runs, floors)
	if err := s.removeUnusedFiles(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Close closes the runs.
func (s *Store) Close() error {
	s.runMutex.Lock()
	defer s.runMutex.Unlock()
	err := closeRuns(s.runs)
	s.runs, s.isClosed = nil, true
	return err
}

func closeRuns(runs []*run) error {
	var err error
	for _, r := range runs {
		err = errors.Join(err, r.file.Close())
	}
	return err
}

func (s *Store) getPath(fileNumber uint64) string {
	return s.fileSystem.PathJoin(s.directory, fmt.Sprintf("%012d%s", fileNumber, runFileSuffix))
}

func (s *Store) allocateFileNumber() uint64 {
	s.lastFileNumber++
	return s.lastFileNumber
}

func (s *Store) resetTables(runs []*run, floors Floors) {
	s.tableMutex.Lock()
	defer s.tableMutex.Unlock()
	s.tables, s.memoryFloor = []*Table{newTable(0)}, keyspace.InitialVersion
	for _, r := range runs {
		s.memoryFloor = max(s.memoryFloor, r.info.MaxVersion+1)
	}
	s.setFloors(floors)
}

func (s *Store) removeUnusedFiles() error {
	names, err := s.fileSystem.List(s.directory)
	for _, name := range names {
		path := s.fileSystem.PathJoin(s.directory, name)
		if isRunFile(name) && !slices.ContainsFunc(s.runs, func(r *run) bool { return r.path == path }) {
			err = errors.Join(err, s.fileSystem.Remove(path))
		}
	}
	return err
}

// commitRuns has the owner make the list runs durable, and then switches to it. If it fails, the
// store keeps its previous list.
func (s *Store) commitRuns(runs []*run, commit func([]*certifierpb.OutcomeRun) error) error {
	infos := make([]*certifierpb.OutcomeRun, len(runs))
	for index, r := range runs {
		infos[index] = r.info
	}
	if len(subtractRuns(runs, s.runs)) > 0 {
		if err := durable.SyncDirectory(s.fileSystem, s.directory); err != nil {
			return err
		}
	}
	if err := commit(infos); err != nil {
		return err
	}
	s.runMutex.Lock()
	defer s.runMutex.Unlock()
	s.runs = runs
	return nil
}

// releaseRuns closes those of candidates that are not in the current list.
func (s *Store) releaseRuns(candidates []*run) error {
	return closeRuns(subtractRuns(candidates, s.runs))
}

func subtractRuns(runs, excluded []*run) []*run {
	return slices.DeleteFunc(slices.Clone(runs), func(r *run) bool { return slices.Contains(excluded, r) })
}

// Get returns the visible decision for key. The error wraps durable.ErrCorrupt for a damaged block.
func (s *Store) Get(key Key) (value Value, isFound bool, err error) {
	value, isFound, isFinal := s.findInTables(key)
	if !isFinal {
		value, isFound, err = s.findInRuns(key)
	}
	if !isFound || !s.GetFloors().isVisible(item{key: key, value: value}) {
		return Value{}, false, err
	}
	return value, true, nil
}

// findInTables sets isFinal if no run can hold a newer answer.
func (s *Store) findInTables(key Key) (value Value, isFound, isFinal bool) {
	s.tableMutex.Lock()
	defer s.tableMutex.Unlock()
	for _, table := range slices.Backward(s.tables) {
		if table.maxVersion < key.snapshot || key.isChosen() && (table.isFlushed || table.chosenIDCount == 0) {
			continue // For a chosen id, the filter of the table's run is the cheaper test.
		}
		if _, it := table.probe(key, table.hashKey(key)); it != nil {
			return it.value, true, true
		}
	}
	return Value{}, false, key.snapshot >= s.memoryFloor
}

func (s *Store) findInRuns(key Key) (Value, bool, error) {
	s.runMutex.RLock()
	defer s.runMutex.RUnlock()
	if s.isClosed {
		return Value{}, false, ErrClosed
	}
	for _, r := range slices.Backward(s.runs) {
		if value, isFound, err := r.findValue(key); isFound || err != nil {
			return value, isFound, err
		}
	}
	return Value{}, false, nil
}

// Prefetch loads the memory that Get and Put will need for keys into the CPU cache, so that the
// cache misses overlap. It changes no answer.
func (s *Store) Prefetch(keys []Key) {
	s.tableMutex.Lock()
	defer s.tableMutex.Unlock()
	active := s.tables[len(s.tables)-1]
	var buffer [32]uint32
	hashes := buffer[:0]
	for _, key := range keys {
		hashes = append(hashes, active.hashKey(key))
	}
	for _, hash := range hashes {
		s.prefetchSink += *active.getSlot(hash)
	}
}

// Put adds a decision for a key that has no visible one. Versions do not fall from call to call.
func (s *Store) Put(key Key, value Value) {
	s.tableMutex.Lock()
	defer s.tableMutex.Unlock()
	s.tables[len(s.tables)-1].put(key, value)
}

// GetUnfrozenCount returns the number of decisions since the last Freeze.
func (s *Store) GetUnfrozenCount() int {
	s.tableMutex.Lock()
	defer s.tableMutex.Unlock()
	return int(s.tables[len(s.tables)-1].itemCount)
}

// Freeze returns the decisions since the last Freeze for Flush, or nil if there are none.
func (s *Store) Freeze() *Table {
	s.tableMutex.Lock()
	defer s.tableMutex.Unlock()
	active := s.tables[len(s.tables)-1]
	if active.itemCount == 0 {
		return nil
	}
	s.tables = append(s.tables, newTable(active.itemCount))
	return active
}

// Advance raises the floors, and frees the flushed tables that end below cacheFloor. Generated ids
// with a snapshot at or above cacheFloor thus need no disk read.
func (s *Store) Advance(floors Floors, cacheFloor keyspace.Version) {
	s.tableMutex.Lock()
	defer s.tableMutex.Unlock()
	s.raiseFloors(floors)
	for s.tables[0].isFlushed && (s.tables[0].maxVersion < cacheFloor || len(s.tables) > maxCachedTableCount+1) {
		s.memoryFloor = s.tables[0].maxVersion + 1
		s.tables = slices.Delete(s.tables, 0, 1)
	}
}
