package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2"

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

	scratchMemTableBytes = 64 << 20
)

// scratch is a temporary database on the local disk, which keeps the memory of a replay independent of the log's size.
type scratch struct {
	*pebble.DB
	directory string
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func openScratch() (*scratch, error) {
	directory, err := os.MkdirTemp("", "quire-restore-")
	if err != nil {
		return nil, err
	}
	db, err := pebble.Open(directory, &pebble.Options{
		DisableWAL: true, MemTableSize: scratchMemTableBytes, CacheSize: 3 * scratchMemTableBytes, Logger: quietLogger{pebble.DefaultLogger},
	})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &scratch{db, directory}, nil
}

// removeFiles accepts a nil scratch.
func (s *scratch) removeFiles(warn func(string)) {
	if s == nil {
		return
	}
	if err := errors.Join(s.Close(), os.RemoveAll(s.directory)); err != nil {
		warn(err.Error())
	}
}

func (s *scratch) setValue(kind string, name digest, value []byte) error {
	return s.setKey(append([]byte(kind), name[:]...), value)
}

func (s *scratch) setKey(key, value []byte) error { return s.Set(key, value, pebble.NoSync) }

func (s *scratch) deleteValue(kind string, name digest) error {
	return s.Delete(append([]byte(kind), name[:]...), pebble.NoSync)
}

// scanValues visits the keys of kind, without that byte, in ascending order. The slices are valid only during the call.
func (s *scratch) scanValues(ctx context.Context, kind string, visit func(key, value []byte) error) error {
	keyRange := keyspace.NewPrefixRange(kind)
	iterator, err := s.NewIter(&pebble.IterOptions{LowerBound: []byte(keyRange.Start), UpperBound: []byte(keyRange.End)})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = cmp.Or(visit(iterator.Key()[len(kind):], iterator.Value()), ctx.Err())
	}
	return cmp.Or(err, iterator.Close())
}

func (s *scratch) getValue(kind string, name digest) (value []byte, isFound bool, err error) {
	value, closer, err := s.Get(append([]byte(kind), name[:]...))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	return bytes.Clone(value), true, closer.Close()
}

// applyCommits records the last change of each selected key.
func (s *scratch) applyCommits(commits []quire.WatchEvent, isSelected func(key string) bool) error {
	batch := s.NewBatch()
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
	return batch.Commit(pebble.NoSync)
}

var errScanStopped = errors.New("the scan was stopped")

// scanChanges yields the result of applyCommits in key order.
func (s *scratch) scanChanges(yield func(quire.Change, error) bool) {
	err := s.scanValues(context.Background(), scratchChange, func(key, value []byte) error {
		change, reader := quire.Change{Key: string(key)}, codec.NewReader(value)
		if len(value) > 0 {
			change.Object = &quire.ObjectInfo{Key: change.Key}
			readObject(&reader, formatVersion, change.Object)
		}
		if !yield(change, reader.Finish()) {
			return errScanStopped
		}
		return nil
	})
	if err != nil && !errors.Is(err, errScanStopped) {
		yield(quire.Change{}, err)
	}
}
