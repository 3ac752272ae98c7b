package pagestore

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	weighted "golang.org/x/sync/semaphore"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/rowstore"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

var errClosed = errors.New("shard store is closed")

// semaphore is a mutex that may be held during I/O.
type semaphore chan struct{}

func (s semaphore) acquire() { s <- struct{}{} }
func (s semaphore) release() { <-s }

// Store is a store.DeferringStore on pages.
type Store struct {
	config    store.Config
	options   Options
	files     fileSet
	directory directory
	history   history
	rowStore  *rowstore.Store
	buffers   bufferPool
	skipped   skippedWrites
	floors    atomic.Pointer[versionmap.Map]
	// cachedBytes is the size of the buffers of all pages in the directory.
	cachedBytes atomic.Int64
	// patchBytes is the size of their patches. pendingPatchBytes approximates what the next checkpoint writes for those.
	patchBytes, pendingPatchBytes atomic.Int64
	// applyCount counts the calls of Apply that had commits.
	applyCount atomic.Uint64
	// isCheckpointFinishing is set while a checkpoint lists the history and replaces the manifest.
	isCheckpointFinishing atomic.Bool
	// hasGarbage is set if a checkpoint could free space although no commit was applied.
	hasGarbage atomic.Bool
	// garbageBytes approximates the stored data that has become garbage since the last checkpoint began.
	garbageBytes atomic.Int64
	// fileUsages describes the full files as of the last finished checkpoint, in the order of their compaction.
	fileUsages atomic.Pointer[[]fileUsage]
	// evictedBytes counts the pages that eviction wrote since the last checkpoint began, and
	// storedPageBytes those that the last checkpoint lists.
	evictedBytes, storedPageBytes atomic.Int64

	// writeLock makes its holder "the writer", and guards the fields in this block. It is taken
	// before ioLock.
	writeLock      semaphore
	appliedVersion keyspace.Version
	// epoch numbers the last checkpoint that began.
	epoch          uint64
	lastGeneration uint64
	workers        []worker
	runningWorkers sync.WaitGroup
	// openCheckpoints have begun, and are neither finished nor canceled.
	openCheckpoints []*checkpointWriter
	// lastImported is the position of the last entry of Import.
	lastImported store.Cursor

	// ioLock serializes the writes to files, and guards the fields in this block.
	ioLock   semaphore
	ioBuffer []byte
	// evictionKey is where the eviction scan continues.
	evictionKey string
	checkpoint  checkpointState
	reclaimer   reclaimer

	flushSignal lifetime.Signal
	tasks       *lifetime.Group
}

// Open is a store.OpenFunc with the default Options.
func Open(config store.Config) (store.Store, error) { return Options{}.Open(config) }

// Open is a store.OpenFunc.
func (o Options) Open(config store.Config) (store.Store, error) {
	o = o.applyDefaults()
	s := &Store{
		config: config, options: o, writeLock: make(semaphore, 1), ioLock: make(semaphore, 1),
		files:       fileSet{fs: disk.DisableSpaceWaits(config.FS), disk: config.Disk, directory: config.Directory, fileBytes: o.FileBytes, largeBlockBudget: weighted.NewWeighted(largeBlockBudgetBytes)},
		directory:   directory{groupPageCount: o.GroupPageCount},
		history:     history{buffers: newSegmentPool(o.SegmentBytes)},
		buffers:     bufferPool{bufferBytes: o.PageBytes},
		skipped:     skippedWrites{pages: map[*page]*skippedPage{}},
		flushSignal: lifetime.NewSignal(), tasks: lifetime.NewGroup(),
	}
	s.workers = slices.Repeat([]worker{{Store: s}}, max(o.WorkerCount, min(runtime.GOMAXPROCS(0), maxReplayWorkerCount)))
	for index := 0; index < len(s.workers) && config.NewRowEncoder != nil; index++ {
		s.workers[index].rows.encoder = config.NewRowEncoder()
	}
	if err := s.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open shard store %s: %w", config.Directory, err), s.Close())
	}
	s.tasks.Start(s.runFlusher)
	return s, nil
}

func (s *Store) recoverState() error {
	if err := durable.MakeDirectory(s.config.FS, s.config.Directory); err != nil {
		return err
	}
	// A process that crashed may have left a manifest that is visible but not durable.
	if err := durable.SyncDirectory(s.config.FS, s.config.Directory); err != nil {
		return err
	}
	if err := s.files.openFiles(); err != nil {
		return err
	}
	return s.loadCheckpoint()
}

// RaiseFloors implements store.Writer.
func (s *Store) RaiseFloors(floors versionmap.Map) error {
	raised := s.GetFloors().Raise(floors)
	s.floors.Store(&raised)
	return nil
}

// GetFloors implements store.Writer.
func (s *Store) GetFloors() versionmap.Map { return *s.floors.Load() }

// ReadMetadata implements store.Writer.
func (s *Store) ReadMetadata() ([]byte, error) {
	s.ioLock.acquire()
	defer s.ioLock.release()
	return s.checkpoint.metadata, nil
}

// Reset implements store.Writer.
func (s *Store) Reset() error {
	s.writeLock.acquire()
	defer s.writeLock.release()
	s.ioLock.acquire()
	defer s.ioLock.release()
	s.history.sealSegment()
	empty := manifest{lastSegment: s.history.sealedNumber.Load()}
	err := s.writeManifest(s.files.fs, empty)
	if errors.Is(err, syscall.ENOSPC) {
		// Only the removal frees the space. A crash in between leaves a damaged store, which is replaced from peers as well.
		if err = s.removeAllFiles(); err == nil {
			err = s.writeManifest(s.config.FS, empty)
		}
	}
	if err != nil {
		return err
	}
	s.replacePages(s.newEmptyPage(keyspace.FullRange))
	s.history.removeSegments(*s.history.segments.Load())
	s.floors.Store(&versionmap.Map{})
	s.fileUsages.Store(new([]fileUsage))
	s.appliedVersion, s.lastImported, s.checkpoint, s.reclaimer = 0, store.Cursor{}, checkpointState{}, reclaimer{}
	return s.removeAllFiles()
}

func (s *Store) removeAllFiles() error {
	return errors.Join(s.files.removeFiles(s.files.detachFiles(nil)), s.rowStore.RemoveAllRuns())
}

// Close implements store.Store. Later reads fail.
func (s *Store) Close() error {
	if s.tasks.Stop(); s.rowStore != nil {
		s.rowStore.Close()
	}
	for _, file := range s.files.detachFiles(errClosed) {
		s.files.dropReference(file)
	}
	if s.directory.root.Load() != nil {
		s.replacePages(s.newPage(keyspace.FullRange, 0, pageImage{size: 1, location: damagedLocation}))
		s.history.freeMemory()
	}
	s.clearPendingPatchBytes()
	for index := range s.workers {
		s.workers[index].spareBuffer = nil
	}
	s.buffers.freeSlabs()
	return nil
}
