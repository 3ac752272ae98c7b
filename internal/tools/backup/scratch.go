package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// The first byte of a key in a scratch database.
const (
	// scratchChange and a key map to its last change in the log: an encoded object, or nothing for a delete.
	scratchChange = "c"
	// scratchBody and a digest map to a small body, or to nothing while it is missing.
	scratchBody = "b"
	// scratchPack and the name of a derived pack map to the name of its origin and its table.
	scratchPack = "p"
	// scratchNeededBody and a digest mark a body that history needs. scratchLiveBody and a digest map to a key with that body.
	scratchNeededBody = "n"
	scratchLiveBody   = "l"
	// scratchOutcomePage and a digest map to a page of the log's outcomes.
	scratchOutcomePage = "o"
	// scratchSpooledPage and a number map to a page of history. For scratchEvent, see historyReplay.setEvent.
	scratchSpooledPage = "s"
	scratchEvent       = "e"
	// scratchSpooledJob and a number map to an item of a spool.
	scratchSpooledJob = "j"

	scratchMemTableBytes = 64 << 20
)

// scratch is a temporary database on the local disk, which keeps the memory of a replay independent of the log's size.
type scratch struct {
	db        *pebble.DB
	fs        *scratchFS
	directory string
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// openScratch returns a database that calls freeSpace, unless that is nil, before it repeats a failed write.
func openScratch(freeSpace func()) (*scratch, error) {
	return openScratchIn(vfs.Default, os.TempDir(), freeSpace)
}

func openScratchIn(inner vfs.FS, parent string, freeSpace func()) (*scratch, error) {
	removeAbandonedScratch(parent)
	fs, err := newScratchFS(inner, freeSpace)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(parent, scratchDirectoryPrefix)
	if err != nil {
		return nil, newScratchError(err)
	}
	db, err := pebble.Open(directory, &pebble.Options{
		FS: fs, DisableWAL: true, MemTableSize: scratchMemTableBytes, CacheSize: 3 * scratchMemTableBytes, Logger: quietLogger{pebble.DefaultLogger},
		// A write must not wait for a compaction, which may fail each time.
		L0StopWritesThreshold: math.MaxInt32,
		EventListener: &pebble.EventListener{
			BackgroundError: fs.recordFailure,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { fs.recordFailure(info.Details) },
		},
	})
	if err != nil {
		return nil, errors.Join(newScratchError(err), os.RemoveAll(directory))
	}
	return &scratch{db, fs, directory}, nil
}

// checkResult must be given the error of each call of db.
func (s *scratch) checkResult(err error) error { return cmp.Or(s.fs.getFailure(), err) }

// removeFiles accepts a nil scratch.
func (s *scratch) removeFiles(warn func(string)) {
	if s == nil {
		return
	}
	if err := errors.Join(s.db.Close(), os.RemoveAll(s.directory)); err != nil {
		warn(err.Error())
	}
}

func (s *scratch) setValue(kind string, name digest, value []byte) error {
	return s.setKey(append([]byte(kind), name[:]...), value)
}

func (s *scratch) setKey(key, value []byte) error {
	return s.checkResult(s.db.Set(key, value, pebble.NoSync))
}

func (s *scratch) deleteValue(kind string, name digest) error {
	return s.checkResult(s.db.Delete(append([]byte(kind), name[:]...), pebble.NoSync))
}

// scanValues visits the keys of kind, without that byte, in ascending order. The slices are valid only during the call.
func (s *scratch) scanValues(ctx context.Context, kind string, visit func(key, value []byte) error) error {
	keyRange := keyspace.NewPrefixRange(kind)
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte(keyRange.Start), UpperBound: []byte(keyRange.End)})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = cmp.Or(visit(iterator.Key()[len(kind):], iterator.Value()), ctx.Err())
	}
	return s.checkResult(cmp.Or(err, iterator.Close()))
}

func (s *scratch) getValue(kind string, name digest) (value []byte, isFound bool, err error) {
	value, closer, err := s.db.Get(append([]byte(kind), name[:]...))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, s.checkResult(nil)
	} else if err != nil {
		return nil, false, s.checkResult(err)
	}
	return bytes.Clone(value), true, s.checkResult(closer.Close())
}

// applyCommits records the last change of each selected key.
func (s *scratch) applyCommits(commits []quire.WatchEvent, isSelected func(key string) bool) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	var value []byte
	for _, commit := range commits {
		for _, change := range commit.Changes {
			if !isSelected(change.Key) {
				continue
			}
			if value = value[:0]; change.Object != nil {
				value = appendObject(value, change.Object)
			}
			if err := batch.Set([]byte(scratchChange+change.Key), value, nil); err != nil {
				return err
			}
		}
	}
	return s.checkResult(batch.Commit(pebble.NoSync))
}

var errScanStopped = errors.New("the scan was stopped")

// scanChanges yields the result of applyCommits in key order.
func (s *scratch) scanChanges(yield func(quire.Change, error) bool) {
	isStopped := false
	err := s.scanValues(context.Background(), scratchChange, func(key, value []byte) error {
		change, reader := quire.Change{Key: string(key)}, codec.NewReader(value)
		if len(value) > 0 {
			change.Object = &quire.ObjectInfo{Key: change.Key}
			readObject(&reader, formatVersion, change.Object)
		}
		if isStopped = !yield(change, reader.Finish()); isStopped {
			return errScanStopped
		}
		return nil
	})
	if err != nil && !isStopped {
		yield(quire.Change{}, err)
	}
}
