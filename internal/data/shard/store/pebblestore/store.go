package pebblestore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// Pebble allocates both lazily.
const (
	blockCacheBytes = 512 << 20
	memtableBytes   = 64 << 20
)

// formatVersion is the first byte of the floors and metadata values. It versions all tables.
const formatVersion = 1

// removedSuffix names the directory of a store that Reset has not finished removing.
const removedSuffix = ".removed"

var errClosed = errors.New("shard store is closed")

// Store is a store.Store on Pebble.
type Store struct {
	config store.Config
	// databaseMutex is held exclusively to replace database, and shared by the Reader methods.
	databaseMutex sync.RWMutex
	database      *pebble.DB
	floors        atomic.Pointer[versionmap.Map]
	reclaimer     reclaimer
	// keyBuffer and queueBuffer are scratch space of the Writer methods.
	keyBuffer, queueBuffer []byte
}

// Open is a store.OpenFunc.
func Open(config store.Config) (store.Store, error) {
	s := &Store{config: config}
	if err := s.openDatabase(); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Store) openDatabase() error {
	config := s.config
	if err := config.FS.RemoveAll(config.Directory + removedSuffix); err != nil {
		return err
	}
	if err := durable.MakeDirectory(config.FS, config.Directory); err != nil {
		return err
	}
	options := durable.NewPebbleOptions(config.FS, config.Logger, config.OnFatal)
	options.DisableWAL = true
	options.CacheSize = blockCacheBytes
	options.MemTableSize = memtableBytes
	options.MemTableStopWritesThreshold = 4
	options.L0StopWritesThreshold = 32
	options.LBaseMaxBytes = 512 << 20
	options.MaxOpenFiles = 4096
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 4 }
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		config.OnCorruption(fmt.Errorf("%w: %s: %w", store.ErrCorrupt, info.Path, info.Details))
	}
	database, err := pebble.Open(config.Directory, options)
	if err != nil {
		// Pebble does not mark every malformed or missing file as corruption.
		if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError || errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: open %s: %w", store.ErrCorrupt, config.Directory, err)
		}
		return err
	}
	s.database = database
	floors, err := s.readFloors()
	if err != nil {
		s.database = nil
		return errors.Join(err, database.Close())
	}
	s.floors.Store(&floors)
	return nil
}

func (s *Store) readFloors() (versionmap.Map, error) {
	encoded, err := s.readSingleton(floorsTable)
	if err != nil || encoded == nil {
		return versionmap.Map{}, err
	}
	floors, err := versionmap.Decode(encoded)
	return floors, classifyError(err)
}

// readSingleton returns the value of a table that has one key, or nil if it was never written.
func (s *Store) readSingleton(table byte) ([]byte, error) {
	value, closer, err := s.database.Get([]byte{table})
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, classifyError(err)
	}
	defer closer.Close()
	if len(value) == 0 || value[0] != formatVersion {
		return nil, fmt.Errorf("store %s does not have format version %d", s.config.Directory, formatVersion)
	}
	return bytes.Clone(value[1:]), nil
}

// classifyError wraps store.ErrCorrupt around an error that damaged data caused.
func classifyError(err error) error {
	if err != nil && (pebble.IsCorruptionError(err) || errors.Is(err, codec.ErrMalformed) || errors.Is(err, fs.ErrNotExist)) {
		return fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	}
	return err
}

// writeBatch commits what fill adds. The methods of an unindexed pebble.Batch return no errors.
func (s *Store) writeBatch(fill func(batch *pebble.Batch)) error {
	if s.database == nil {
		return errClosed
	}
	batch := s.database.NewBatch()
	fill(batch)
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}

func (s *Store) addVersion(batch *pebble.Batch, key string, version keyspace.Version, descriptor []byte) {
	s.keyBuffer = appendVersionKey(s.keyBuffer[:0], key, version)
	_ = batch.Set(s.keyBuffer, descriptor, nil)
}

// addQueueRecord includes the hash of record in its key, so that it replaces no other record of version.
func addQueueRecord(batch *pebble.Batch, version keyspace.Version, record []byte) {
	hash := sha256.Sum256(record)
	_ = batch.Set(append(appendQueueKey(nil, version), hash[:]...), record, nil)
}

// Apply implements store.Writer.
func (s *Store) Apply(commits []object.Commit) error {
	if len(commits) == 0 {
		return nil
	}
	return s.writeBatch(func(batch *pebble.Batch) {
		queued, previousKey := s.queueBuffer[:0], ""
		for index, commit := range commits {
			for _, mutation := range commit.Mutations {
				s.addVersion(batch, mutation.Key, commit.Version, mutation.Descriptor)
				queued, previousKey = codec.AppendKey(queued, previousKey, mutation.Key), mutation.Key
			}
			if len(queued) >= queueRecordBytes || index == len(commits)-1 {
				addQueueRecord(batch, commit.Version, queued)
				queued, previousKey = queued[:0], ""
			}
		}
		s.queueBuffer = queued
	})
}

// Import implements store.Writer.
func (s *Store) Import(through keyspace.Version, entries []object.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	s.reclaimer.mutex.Lock()
	defer s.reclaimer.mutex.Unlock()
	s.reclaimer.nextQueued = min(s.reclaimer.nextQueued, through)
	return s.writeBatch(func(batch *pebble.Batch) {
		var queued []byte
		previousKey := ""
		for index, entry := range entries {
			s.addVersion(batch, entry.Key, entry.Version, entry.Descriptor)
			// The first entry may be an older version of the previous page's last key.
			isReclaimable := index == 0 || !entry.Exists() || entry.Key == entries[index-1].Key
			if isReclaimable && entry.Key != previousKey {
				queued, previousKey = codec.AppendKey(queued, previousKey, entry.Key), entry.Key
			}
		}
		addQueueRecord(batch, through, queued)
	})
}

// DropRange implements store.Writer.
func (s *Store) DropRange(keyRange keyspace.Range) error {
	s.reclaimer.mutex.Lock()
	defer s.reclaimer.mutex.Unlock()
	floors := s.GetFloors().Set(keyRange, 0)
	s.floors.Store(&floors)
	return s.writeBatch(func(batch *pebble.Batch) {
		_ = batch.DeleteRange(appendBound(nil, keyRange.Start), appendBound(nil, keyRange.End), nil)
		_ = batch.DeleteRange(getDeferredKey(keyRange.Start), getDeferredKey(keyRange.End), nil)
		addFloors(batch, floors)
	})
}

func addFloors(batch *pebble.Batch, floors versionmap.Map) {
	_ = batch.Set([]byte{floorsTable}, floors.Append([]byte{formatVersion}), nil)
}

// RaiseFloors implements store.Writer.
func (s *Store) RaiseFloors(floors versionmap.Map) error {
	raised := s.GetFloors().Raise(floors)
	if err := s.writeBatch(func(batch *pebble.Batch) { addFloors(batch, raised) }); err != nil {
		return err
	}
	s.floors.Store(&raised)
	return nil
}

// GetFloors implements store.Writer.
func (s *Store) GetFloors() versionmap.Map { return *s.floors.Load() }

// BeginCheckpoint implements store.Writer.
func (s *Store) BeginCheckpoint(metadata []byte) (func(context.Context) error, error) {
	err := s.writeBatch(func(batch *pebble.Batch) {
		_ = batch.Set([]byte{metadataTable}, append([]byte{formatVersion}, metadata...), nil)
	})
	if err != nil {
		return nil, err
	}
	flushed, err := s.database.AsyncFlush()
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context) error {
		select {
		case <-flushed:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}, nil
}

// GetCheckpointNeed implements store.Store. Pebble frees space without checkpoints.
func (s *Store) GetCheckpointNeed() store.CheckpointNeed { return store.CheckpointUnneeded }

// ReadMetadata implements store.Writer.
func (s *Store) ReadMetadata() ([]byte, error) { return s.readSingleton(metadataTable) }

// Reset implements store.Writer.
func (s *Store) Reset() error {
	s.reclaimer.mutex.Lock()
	defer s.reclaimer.mutex.Unlock()
	s.databaseMutex.Lock()
	defer s.databaseMutex.Unlock()
	s.reclaimer.progress = progress{}
	if err := s.closeDatabase(); err != nil {
		s.config.Logger.Warn("closing the shard store before a reset failed", "error", err)
	}
	// The rename makes the removal atomic.
	if err := store.RenameDirectory(s.config.FS, s.config.Directory, s.config.Directory+removedSuffix); err != nil {
		return err
	}
	return s.openDatabase()
}

func (s *Store) closeDatabase() error {
	database := s.database
	if s.database = nil; database == nil {
		return nil
	}
	return database.Close()
}

// Close implements store.Store.
func (s *Store) Close() error {
	s.databaseMutex.Lock()
	defer s.databaseMutex.Unlock()
	return s.closeDatabase()
}

// GetRows implements store.Store.
func (s *Store) GetRows() store.Rows { return nil }
