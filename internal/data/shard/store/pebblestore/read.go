package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// maxStepsBeforeSeek is the number of versions of one key that a scan steps over before it seeks.
const maxStepsBeforeSeek = 6

// reader is an iterator over the version table with its scratch space.
type reader struct {
	iterator *pebble.Iterator
	options  pebble.IterOptions
	arena    arena
	// target is the key of the last seek, and keyPrefix that of the current object key.
	target, keyPrefix []byte
}

var readerPool = sync.Pool{New: func() any { return new(reader) }}

// newReader returns a reader of keyRange. The caller keeps the database open until it closes the reader.
func (s *Store) newReader(keyRange keyspace.Range) (*reader, error) {
	if s.database == nil {
		return nil, errClosed
	}
	r := readerPool.Get().(*reader)
	r.options.LowerBound = appendBound(r.options.LowerBound[:0], keyRange.Start)
	r.options.UpperBound = appendBound(r.options.UpperBound[:0], keyRange.End)
	var err error
	r.iterator, err = s.database.NewIter(&r.options)
	return r, err
}

// close returns the first error of the iterator.
func (r *reader) close() error {
	err := r.iterator.Close()
	r.iterator = nil
	readerPool.Put(r)
	return classifyError(err)
}

// readRange calls read with a reader of keyRange.
func (s *Store) readRange(keyRange keyspace.Range, read func(r *reader) error) error {
	s.databaseMutex.RLock()
	defer s.databaseMutex.RUnlock()
	r, err := s.newReader(keyRange)
	if err != nil {
		return err
	}
	return errors.Join(classifyError(read(r)), r.close())
}

// seekVersion moves to the newest version of key at or below version, and reports whether there is
// one. A seek clears the iterator's error, so callers check it after each miss.
func (r *reader) seekVersion(key string, version keyspace.Version) bool {
	r.target = appendVersionKey(r.target[:0], key, version)
	return r.iterator.SeekGE(r.target) && r.isAtTargetKey()
}

// isAtTargetKey reports whether the iterator is at a version of the last seekVersion's key.
func (r *reader) isAtTargetKey() bool {
	keyPrefix, _ := splitVersionKey(r.target)
	return bytes.HasPrefix(r.iterator.Key(), keyPrefix)
}

func (r *reader) seekBound(bound string) bool {
	r.target = appendBound(r.target[:0], bound)
	return r.iterator.SeekGE(r.target)
}

// skipVersionsAbove moves past the versions of the current key that are above limit.
func (r *reader) skipVersionsAbove(limit keyspace.Version) bool {
	keyPrefix, _ := splitVersionKey(r.iterator.Key())
	r.keyPrefix = append(r.keyPrefix[:0], keyPrefix...)
	for range maxStepsBeforeSeek {
		if !r.iterator.Next() {
			return false
		}
		if keyPrefix, version := splitVersionKey(r.iterator.Key()); version <= limit || !bytes.Equal(keyPrefix, r.keyPrefix) {
			return true
		}
	}
	r.target = binary.BigEndian.AppendUint64(append(r.target[:0], r.keyPrefix...), ^limit)
	return r.iterator.SeekGE(r.target)
}

// findLiveEntry advances to the first key from the current position that exists at version.
func (r *reader) findLiveEntry(isValid bool, version keyspace.Version) (entry object.Entry, isFound bool, err error) {
	for isValid {
		_, entryVersion := splitVersionKey(r.iterator.Key())
		if entryVersion > version {
			isValid = r.skipVersionsAbove(version)
			continue
		}
		descriptor, err := r.iterator.ValueAndErr()
		if err != nil {
			return object.Entry{}, false, err
		}
		if len(descriptor) > 0 {
			key := r.arena.copyObjectKey(r.iterator.Key())
			return object.Entry{Key: key, Version: entryVersion, Descriptor: r.arena.copyBytes(descriptor)}, true, nil
		}
		isValid = r.skipVersionsAbove(0)
	}
	return object.Entry{}, false, r.iterator.Error()
}

// Get implements store.Reader.
func (s *Store) Get(version keyspace.Version, entries []object.Entry) error {
	return s.readRange(keyspace.FullRange, func(r *reader) error {
		for index := range entries {
			entry := &entries[index]
			entry.Version, entry.Descriptor = 0, nil
			if r.seekVersion(entry.Key, version) {
				descriptor, err := r.iterator.ValueAndErr()
				if err != nil {
					return err
				}
				if len(descriptor) > 0 {
					_, entry.Version = splitVersionKey(r.iterator.Key())
					entry.Descriptor = r.arena.copyBytes(descriptor)
				}
			} else if err := r.iterator.Error(); err != nil {
				return err
			}
		}
		return nil
	})
}

// Scan implements store.Reader.
func (s *Store) Scan(version keyspace.Version, keyRange keyspace.Range, visit store.Visitor) error {
	if keyRange.IsEmpty() {
		return nil
	}
	return s.readRange(keyRange, func(r *reader) error {
		for isValid := r.iterator.First(); ; {
			entry, isFound, err := r.findLiveEntry(isValid, version)
			if !isFound {
				return err
			}
			switch resumeAt := visit(entry); {
			case resumeAt == "":
				isValid = r.skipVersionsAbove(0)
			case resumeAt < keyRange.End:
				isValid = r.seekBound(resumeAt)
			default:
				return nil
			}
		}
	})
}

// Export implements store.Reader.
func (s *Store) Export(keyRange keyspace.Range, through keyspace.Version, after store.Cursor, maxBytes int) (entries []object.Entry, isDone bool, err error) {
	err = s.readRange(keyRange, func(r *reader) error {
		r.target = appendBound(r.target[:0], keyRange.Start)
		if after.Key != "" {
			r.target = appendVersionKey(r.target[:0], after.Key, after.Version-1)
		}
		byteCount := 0
		for isValid := r.iterator.SeekGE(r.target); isValid; {
			_, version := splitVersionKey(r.iterator.Key())
			if version > through {
				isValid = r.skipVersionsAbove(through)
				continue
			}
			descriptor, err := r.iterator.ValueAndErr()
			if err != nil {
				return err
			}
			entry := object.Entry{Key: r.arena.copyObjectKey(r.iterator.Key()), Version: version, Descriptor: r.arena.copyBytes(descriptor)}
			entries = append(entries, entry)
			if byteCount += store.GetEntryBytes(entry); byteCount >= maxBytes {
				return nil
			}
			isValid = r.iterator.Next()
		}
		isDone = true
		return r.iterator.Error()
	})
	return entries, isDone, err
}
