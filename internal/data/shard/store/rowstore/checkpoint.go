package rowstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

// formatVersion is the first byte of a list of runs, and also covers their files.
const formatVersion = 3

// Checkpoint is the state of a Store at one instant. One goroutine uses it at a time, and ends with Release.
type Checkpoint struct {
	store    *Store
	snapshot *snapshot
}

// OpenCheckpoint does no I/O.
func (s *Store) OpenCheckpoint() *Checkpoint {
	s.hasChanged.Store(false)
	opened := &Checkpoint{store: s, snapshot: s.acquireAllRows()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	opened.snapshot.isCheckpoint = true
	return opened
}

// NeedsCheckpoint reports whether a checkpoint could free space although no row was added.
func (s *Store) NeedsCheckpoint() bool { return s.hasChanged.Load() }

// WriteRuns syncs the rows to files, and returns the argument of Open that restores them. The caller syncs the
// directory. The call may be repeated, also after ENOSPC.
func (c *Checkpoint) WriteRuns(ctx context.Context) (encodedRuns []byte, err error) {
	if err := c.store.flushLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.store.flushLock.Release(1)
	if err := c.store.mergeRuns(ctx, c.snapshot, filterRuns(c.snapshot.runs, isInMemory), true); err != nil || len(c.snapshot.runs) == 0 {
		return nil, err
	}
	encodedRuns = []byte{formatVersion}
	for _, next := range c.snapshot.runs {
		encodedRuns = codec.AppendBytes(appendExtent(binary.AppendUvarint(encodedRuns, next.number), next.root), next.erased.Append(nil))
	}
	return encodedRuns, nil
}

// MarkDurable keeps the files of c instead of those of the previous checkpoint.
func (c *Checkpoint) MarkDurable() {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	c.store.durableRuns, c.snapshot.runs = c.snapshot.runs, c.store.durableRuns
}

// Release may be repeated.
func (c *Checkpoint) Release() { c.store.releaseSnapshot(c.snapshot) }

// RemoveAllRuns also removes the files of the durable checkpoint, unless a read or a merge still uses them.
func (s *Store) RemoveAllRuns() error {
	s.mutex.Lock()
	s.releaseRunsLocked(slices.Concat(s.runs, s.durableRuns))
	s.buffer, s.runs, s.durableRuns = nil, nil, nil
	s.addMemoryBytes(-s.memoryBytes.Load())
	s.mutex.Unlock()
	return s.removeUnusedFiles()
}

// loadRuns also removes the files that encodedRuns does not name.
func (s *Store) loadRuns(encodedRuns []byte) error {
	unlisted, err := s.listFileNumbers()
	if err != nil {
		return err
	}
	reader := codec.NewReader(encodedRuns)
	if len(encodedRuns) > 0 && reader.ReadUint8() != formatVersion {
		return fmt.Errorf("the history rows have format version %d, expected %d", encodedRuns[0], formatVersion)
	}
	for len(reader.GetRemaining()) > 0 {
		next := &run{number: reader.ReadUvarint(), root: readExtent(&reader), referenceCount: 2}
		erased, err := versionmap.Decode(reader.ReadBytes())
		index := slices.Index(unlisted, next.number)
		if err != nil || index < 0 {
			return fmt.Errorf("%w: %s is missing, or its entry in the manifest is malformed", store.ErrCorrupt, s.getPath(next.number))
		}
		if next.file, err = s.config.FS.Open(s.getPath(next.number)); err != nil {
			return err
		}
		s.files[next], next.byteCount, unlisted = true, int64(next.root.offset+next.root.length), slices.Delete(unlisted, index, index+1)
		if err := next.loadSections(); err != nil {
			return err
		}
		s.runs = append(s.runs, maskedRun{next, erased})
		s.lastNumber.Store(max(s.lastNumber.Load(), next.number))
	}
	s.durableRuns = slices.Clone(s.runs)
	for _, number := range unlisted {
		err = errors.Join(err, s.config.FS.Remove(s.getPath(number)))
	}
	return err
}
