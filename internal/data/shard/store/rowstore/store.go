package rowstore

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	// A buffer is full at 1/buffersPerFlush of Options.FlushBytes, which bounds the sort that a read may wait for.
	buffersPerFlush = 32
	// Above maxBacklogFactor times Options.FlushBytes in memory, AddRows waits for a flush.
	maxBacklogFactor = 3
)

var errClosed = errors.New("row store is closed")

// Options are the settings of a Store. A zero field selects its default.
type Options struct {
	// FlushBytes is the size at which the rows in memory become a file.
	FlushBytes        int64
	BlockBytes        int
	SectionBlockCount int
}

// Store implements store.Rows. It is safe for concurrent use.
type Store struct {
	config  store.Config
	options Options
	// memoryBytes counts buffer and the runs in memory.
	memoryBytes atomic.Int64
	lastNumber  atomic.Uint64
	// addedBytes counts all rows since Open.
	addedBytes atomic.Int64
	// lastFlushTime is when the rows in memory last reached Options.FlushBytes, or nil.
	lastFlushTime atomic.Pointer[time.Time]
	// hasChanged is set if an erasure or a merge of files has followed the start of the last checkpoint.
	hasChanged atomic.Bool
	// spareBuffer is empty or nil.
	spareBuffer atomic.Pointer[rowBuffer]

	// mutex guards the fields in this block.
	mutex sync.Mutex
	// buffer may be nil.
	buffer *rowBuffer
	// runs are in the order of their rows' arrival. Each has a reference, as has each of durableRuns.
	runs, durableRuns []maskedRun
	// files has every open file.
	files     map[*run]bool
	snapshots map[*snapshot]bool
	isClosed  bool

	// flushLock covers each merge of runs in memory, so that AddRows and checkpoints repeat no flush in progress.
	flushLock                             *semaphore.Weighted
	sortSignal, memorySignal, filesSignal lifetime.Signal
	tasks                                 *lifetime.Group
}

// Open opens the runs of a result of Checkpoint.WriteRuns, or none if that is empty, in the existing config.Directory.
func Open(config store.Config, options Options, encodedRuns []byte) (*Store, error) {
	options.FlushBytes = cmp.Or(options.FlushBytes, min(heapsize.GetMemoryLimit()/128, 128<<20))
	options.BlockBytes, options.SectionBlockCount = cmp.Or(options.BlockBytes, 8<<10), cmp.Or(options.SectionBlockCount, 64)
	if config.GetRowWeight == nil {
		config.GetRowWeight = func(object.Entry) uint64 { return 0 }
	}
	config.FS = disk.DisableSpaceWaits(config.FS)
	s := &Store{
		config: config, options: options, files: map[*run]bool{}, snapshots: map[*snapshot]bool{}, flushLock: semaphore.NewWeighted(1),
		sortSignal: lifetime.NewSignal(), memorySignal: lifetime.NewSignal(), filesSignal: lifetime.NewSignal(), tasks: lifetime.NewGroup(),
	}
	if err := s.loadRuns(encodedRuns); err != nil {
		s.Close()
		return nil, err
	}
	s.tasks.Start(s.runSorts)
	s.tasks.Start(s.runMemoryMerges)
	s.tasks.Start(s.runFileMerges)
	s.tasks.Start(s.runScrubs)
	return s, nil
}

// Close releases the files. Later reads fail.
func (s *Store) Close() {
	s.tasks.Stop()
	s.mutex.Lock()
	files := s.files
	s.files, s.isClosed = nil, true
	s.addMemoryBytes(-s.memoryBytes.Load())
	s.mutex.Unlock()
	for opened := range files {
		_ = opened.file.Close() // It was synced at its creation.
	}
}

// AddRows implements store.Rows. On a full disk, the memory budget is exceeded.
func (s *Store) AddRows(rows []object.Entry) error {
	for len(rows) > 0 {
		if rows = s.fillBuffer(rows); s.GetMemoryBytes() > s.getMaxMemoryBytes() {
			if err := s.mergeMemoryRuns(s.tasks.GetContext(), s.getMaxMemoryBytes()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) getMaxMemoryBytes() int64 { return maxBacklogFactor * s.options.FlushBytes }

// fillBuffer returns the rows that did not fit.
func (s *Store) fillBuffer(rows []object.Entry) []object.Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.buffer == nil {
		s.buffer = cmp.Or(s.spareBuffer.Swap(nil), &rowBuffer{store: s})
	}
	initialBytes, maxBytes := len(s.buffer.data), int(min(s.options.FlushBytes/buffersPerFlush, maxBufferBytes))
	for ; len(rows) > 0 && len(s.buffer.data) <= maxBytes; rows = rows[1:] {
		s.buffer.addRow(rows[0])
	}
	s.addedBytes.Add(int64(len(s.buffer.data) - initialBytes))
	if s.addMemoryBytes(int64(len(s.buffer.data) - initialBytes)); len(s.buffer.data) > maxBytes {
		s.sealBufferLocked()
	}
	return rows
}

func (s *Store) sealBufferLocked() {
	if s.buffer != nil {
		s.runs, s.buffer = append(s.runs, maskedRun{run: &run{unsorted: s.buffer, byteCount: int64(len(s.buffer.data)), referenceCount: 1}}), nil
		s.sortSignal.Send()
	}
}

func (s *Store) addMemoryBytes(difference int64) {
	s.memoryBytes.Add(difference)
	s.config.Disk.AddPendingBytes(int(difference))
}

// GetMemoryBytes returns the size of the rows that are only in memory.
func (s *Store) GetMemoryBytes() int64 { return s.memoryBytes.Load() }

// MeasureUsage implements store.Rows.
func (s *Store) MeasureUsage() (memoryBytes, diskBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for opened := range s.files {
		memoryBytes += int64(opened.root.length) + int64(len(opened.sections))*int64(unsafe.Sizeof(section{}))
		diskBytes += opened.byteCount
	}
	return memoryBytes + s.GetMemoryBytes(), diskBytes
}

// EraseRows implements store.Rows.
func (s *Store) EraseRows(through versionmap.Map) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sealBufferLocked()
	for index, previous := range s.runs {
		if s.runs[index] = previous.addErasure(through); !s.runs[index].erased.Equal(previous.erased) {
			s.hasChanged.Store(true)
		}
	}
	for open := range s.snapshots {
		open.laterErasures = open.laterErasures.Raise(through)
	}
	s.memorySignal.Send()
	s.filesSignal.Send()
}

// RetireFiles has each file with erased rows rewritten in the background, and returns their size.
func (s *Store) RetireFiles() (byteCount int64, areRemoved func() bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A file without a run has been replaced, and awaits a checkpoint.
	retired := maps.Clone(s.files)
	for _, next := range filterRuns(s.runs, isInFile) {
		if !next.hasErasures() {
			delete(retired, next.run)
			continue
		}
		next.isRetired.Store(true)
		byteCount += next.byteCount
	}
	s.filesSignal.Send()
	return byteCount, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		maps.DeleteFunc(retired, func(opened *run, _ bool) bool { return !s.files[opened] })
		return len(retired) == 0
	}
}

func isInFile(r maskedRun) bool   { return r.file != nil }
func isInMemory(r maskedRun) bool { return r.file == nil }

func filterRuns(runs []maskedRun, isSelected func(maskedRun) bool) []maskedRun {
	return slices.DeleteFunc(slices.Clone(runs), func(next maskedRun) bool { return !isSelected(next) })
}

// listRuns takes no reference, so the caller reads no file.
func (s *Store) listRuns(isSelected func(maskedRun) bool) []maskedRun {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return filterRuns(s.runs, isSelected)
}
