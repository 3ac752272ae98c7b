package blob

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

const (
	chunkDirectory    = "chunks"
	fragmentDirectory = "fragments"
	packDirectory     = "packs"
	packBytes         = 64 << 20
	// packsPerIndexFlush bounds the replay after a crash when chunks are too large to fill a memtable.
	packsPerIndexFlush = 8
	// indexBatchEntries bounds the rows that one index write changes.
	indexBatchEntries = 512
	closeFlushTimeout = 5 * time.Second
	// closedCheckpointFileName holds the index's checkpoint at the last clean close. Pebble takes damage
	// to the end of its manifest for a torn write, and would silently return to an earlier state.
	closedCheckpointFileName      = "closed-checkpoint"
	closedCheckpointFormatVersion = 1
)

// IsPackFile reports whether path, in the directory of a closed Holder, is a pack. Packs are not recycled, and each
// start begins a new one, so two directories may share such a file.
func IsPackFile(fileSystem vfs.FS, path string) bool {
	return fileSystem.PathBase(fileSystem.PathDir(path)) == packDirectory && wal.IsSegmentFile(path)
}

// NewSealedPackFilter returns IsPackFile for the directory of an open Holder whose writes are paused. It excludes the two
// newest packs of each store, since the Holder appends to one and may still have to seal the other.
func NewSealedPackFilter(fileSystem vfs.FS, directory string) (func(path string) bool, error) {
	var openPaths []string
	for _, store := range []string{chunkDirectory, fragmentDirectory} {
		names, err := fileSystem.List(fileSystem.PathJoin(directory, store, packDirectory))
		if err != nil && (store == chunkDirectory || !errors.Is(err, fs.ErrNotExist)) {
			return nil, err
		}
		names = slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return !wal.IsSegmentFile(name) })
		for _, name := range names[max(0, len(names)-2):] {
			openPaths = append(openPaths, fileSystem.PathJoin(store, packDirectory, name))
		}
	}
	return func(path string) bool {
		return IsPackFile(fileSystem, path) && !slices.ContainsFunc(openPaths, func(suffix string) bool { return strings.HasSuffix(path, suffix) })
	}, nil
}

// chunkListener receives the damage that a chunkStore finds. None of its functions may block.
type chunkListener struct {
	onItemDamage    func(groupID uint64, id itemID, err error)
	onSegmentDamage func(segment uint64, err error)
	onIndexDamage   func(err error)
}

// openChunkStore recovers the store. It rebuilds the index from the packs if it is unusable or if
// discardIndex is set.
func openChunkStore(env environment.Environment, directory string, listener chunkListener, discardIndex bool) (*chunkStore, error) {
	if err := durable.MakeDirectory(env.FS, directory); err != nil {
		return nil, err
	}
	indexDirectory := env.FS.PathJoin(directory, "index")
	if !discardIndex {
		store, err := recoverChunkStore(env, directory, indexDirectory, listener)
		if err == nil {
			return store, nil
		}
		env.Logger.Error("the chunk index is damaged or unreadable; rebuilding it from the packs", "error", err.Error())
	}
	if err := errors.Join(env.FS.RemoveAll(env.FS.PathJoin(directory, closedCheckpointFileName)), env.FS.RemoveAll(indexDirectory)); err != nil {
		return nil, err
	}
	if err := durable.SyncDirectory(env.FS, directory); err != nil {
		return nil, err
	}
	return recoverChunkStore(env, directory, indexDirectory, listener)
}

func recoverChunkStore(env environment.Environment, directory, indexDirectory string, listener chunkListener) (*chunkStore, error) {
	index, err := openChunkIndex(env, indexDirectory, listener.onIndexDamage)
	if err != nil {
		return nil, fmt.Errorf("open chunk index %s: %w", indexDirectory, err)
	}
	s := &chunkStore{
		env: env, directory: directory, index: index, onDamage: listener.onItemDamage, tasks: lifetime.NewGroup(), verificationEnded: make(chan struct{}),
		compactionLock: make(chan struct{}, 1), groupBytes: map[uint64]uint64{}, codedGroupBytes: map[uint64]uint64{},
		buckets: map[uint64]map[uint64]*chunkBucket{}, damageCandidates: map[uint64]map[itemID]uint64{},
	}
	s.mayHaveGarbage.Store(true)
	if err = s.replayPacks(listener.onSegmentDamage); err == nil {
		err = s.index.visitGroups(func(groupID uint64) { s.buckets[groupID] = map[uint64]*chunkBucket{} })
	}
	if err == nil {
		err = s.startVerification(listener.onSegmentDamage)
	}
	if err != nil {
		s.tasks.Stop()
		if s.packs != nil {
			err = errors.Join(err, s.packs.Close())
		}
		return nil, errors.Join(err, index.database.Close())
	}
	return s, nil
}

// replayPacks opens the packs and indexes those from the checkpoint onward.
func (s *chunkStore) replayPacks(onDamage func(uint64, error)) error {
	checkpoint, err := s.index.readCheckpoint()
	if err != nil {
		return err
	}
	closed, err := durable.ReadFile(s.env.FS, s.env.FS.PathJoin(s.directory, closedCheckpointFileName), closedCheckpointFormatVersion)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if closedCheckpoint, _ := binary.Uvarint(closed); checkpoint < closedCheckpoint {
		return fmt.Errorf("the index is at pack %d, but was closed at pack %d", checkpoint, closedCheckpoint)
	}
	options := wal.Options{
		FS: s.env.FS, Directory: s.env.FS.PathJoin(s.directory, packDirectory), SegmentBytes: packBytes, DeferLoads: true,
		ReplayFrom: checkpoint, Salvage: true, ShouldPace: s.env.Background.IsServingCommits, IsSoleCopy: func() bool { return mayHoldSoleCopy(s.env) },
		OnSkippedRecord: s.unindexed.addSkippedRecord,
		OnDamage: func(pack uint64, err error) {
			s.unindexed.addSegment(pack, err)
			onDamage(pack, err)
		},
	}
	var entries, damaged []chunkEntry
	options.AcceptDamagedRecord = func(position wal.Position, record []byte, expectedChecksum uint32) bool {
		groupID, id, isIdentified := identifyDamagedRecord(record, expectedChecksum)
		if isIdentified {
			damaged = append(damaged, chunkEntry{groupID: groupID, id: id, position: position})
		}
		return isIdentified
	}
	s.packs, err = wal.Open(options, func(position wal.Position, record []byte) error {
		groupID, item, err := decodeRecord(record)
		if err != nil {
			return err
		}
		s.unindexed.matchSkippedRecords(groupID, item, position)
		if item.IsStub {
			// A compaction may have copied the stub after its chunk was decoded, so a replica wins in either order.
			err, entries = s.index.setEntries(entries), entries[:0]
			return errors.Join(err, s.index.addEntryIfAbsent(newChunkEntry(groupID, item, position)))
		}
		if entries = append(entries, newChunkEntry(groupID, item, position)); len(entries) == indexBatchEntries {
			err, entries = s.index.setEntries(entries), entries[:0]
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := s.index.setEntries(entries); err != nil {
		return err
	}
	for _, entry := range damaged {
		damage := fmt.Errorf("the record at %+v fails its checksum: %w", entry.position, wal.ErrCorrupt)
		// A damaged row at another position may be only unreadable for now.
		current, err := s.index.findEntry(entry.groupID, entry.id)
		if err == nil && !current.isDamaged {
			err = errors.Join(s.index.addEntryIfAbsent(entry), s.markDamaged(entry, damage))
		}
		if err != nil {
			return err
		}
	}
	s.tracker = newAppendTracker(s.packs)
	s.checkpoint.Store(s.tracker.observeSegment(0))
	nextCheckpoint, err := s.writeCheckpoint(s.checkpoint.Load())
	if err == nil && nextCheckpoint > checkpoint+packsPerIndexFlush {
		_, err = s.index.database.AsyncFlush()
	}
	return err
}

// close waits for the store's users. It checkpoints the index if it can, which spares the next
// start a replay.
func (s *chunkStore) close() error {
	s.tasks.Stop()
	s.users.Wait()
	packs := s.packs.ListSegments()
	err := s.packs.Close()
	if err == nil && s.index.checkError(nil) == nil {
		ctx, cancel := context.WithTimeout(context.Background(), closeFlushTimeout)
		defer cancel()
		var checkpoint uint64
		if checkpoint, err = s.writeCheckpoint(packs[len(packs)-1].Number + 1); err == nil {
			err = s.index.flush(ctx)
		}
		if err == nil {
			path := s.env.FS.PathJoin(s.directory, closedCheckpointFileName)
			err = durable.WriteFile(s.env.FS, path, closedCheckpointFormatVersion, binary.AppendUvarint(nil, checkpoint))
		}
	}
	return errors.Join(err, s.index.database.Close())
}
