package pebblestore

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

const (
	// queueRecordBytes is the size at which Apply ends a queue record.
	queueRecordBytes = 32 << 10
	// reclaimStepKeyCount is the number of keys after which one Reclaim call stops collecting.
	reclaimStepKeyCount = 4096
)

type reclaimer struct {
	// mutex excludes DropRange, Import and Reset from a reclamation step.
	mutex sync.Mutex
	progress
}

// progress spares Reclaim from passing the Pebble tombstones of its own earlier work. The zero
// value is always safe.
type progress struct {
	// nextQueued is at or below the version of every queue record.
	nextQueued keyspace.Version
	// sweptFloors are the floors at the start of the current or last sweep of the deferred table.
	sweptFloors versionmap.Map
	// unswept is what remains of that sweep.
	unswept keyspace.RangeSet
}

// Reclaim implements store.Store. It processes the queue through the highest floor. A key under a
// lower floor moves to the deferred table, which is swept wherever a floor has risen.
func (s *Store) Reclaim(appliedVersion keyspace.Version) (hasMore bool, err error) {
	s.reclaimer.mutex.Lock()
	defer s.reclaimer.mutex.Unlock()
	if s.database == nil {
		return false, errClosed
	}
	floors := s.GetFloors().Combine(versionmap.Map{}, func(floor, _ keyspace.Version) keyspace.Version {
		return min(floor, appliedVersion)
	})
	batch := s.database.NewBatch()
	defer batch.Close()
	next := s.reclaimer.progress
	// The sweep comes first, so that its deletes cannot cancel a key that this batch defers again.
	deferredKeys, deferredErr := s.collectDeferredKeys(batch, floors, &next)
	queuedKeys, queueErr := s.collectQueuedKeys(batch, floors, &next)
	keys := slices.Concat(queuedKeys, deferredKeys)
	if err := errors.Join(queueErr, deferredErr, s.deleteDeadVersions(batch, floors, keys)); err != nil {
		return false, classifyError(err)
	}
	hasMore = !batch.Empty() || len(next.unswept) > 0 || !next.sweptFloors.Equal(floors)
	if err := batch.Commit(pebble.NoSync); err != nil {
		return false, err
	}
	s.reclaimer.progress = next
	return hasMore, nil
}

// collectQueuedKeys returns the keys of the next due queue records, and adds their removal to batch.
func (s *Store) collectQueuedKeys(batch *pebble.Batch, floors versionmap.Map, next *progress) (keys []string, err error) {
	highestFloor := floors.GetMax(keyspace.FullRange)
	if next.nextQueued > highestFloor {
		return nil, nil
	}
	iterator, err := s.database.NewIter(&pebble.IterOptions{
		LowerBound: appendQueueKey(nil, next.nextQueued), UpperBound: appendQueueKey(nil, highestFloor+1),
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	next.nextQueued = highestFloor + 1
	keyCount := 0
	var keyBuffer []byte
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		version := binary.BigEndian.Uint64(iterator.Key()[1:])
		if keyCount >= reclaimStepKeyCount {
			next.nextQueued = version
			break
		}
		record, err := iterator.ValueAndErr()
		if err != nil {
			return nil, err
		}
		recordReader := codec.NewReader(record)
		for ; len(recordReader.GetRemaining()) > 0; keyCount++ {
			keyBuffer = recordReader.ReadKey(keyBuffer)
			if key := string(keyBuffer); floors.Get(key) >= version {
				keys = append(keys, key)
			} else if floors.Get(key) > 0 || s.hasVersions(key) {
				// An import queues a key below the version of a commit that is deferred already.
				deferredVersion, err := s.readDeferredVersion(key)
				if err != nil {
					return nil, err
				}
				_ = batch.Set(getDeferredKey(key), binary.AppendUvarint(nil, max(version, deferredVersion)), nil)
			}
		}
		if err := recordReader.Err(); err != nil {
			return nil, err
		}
		_ = batch.Delete(iterator.Key(), nil)
	}
	return keys, nil
}

// readDeferredVersion returns 0 for a key that is not in the deferred table.
func (s *Store) readDeferredVersion(key string) (keyspace.Version, error) {
	value, closer, err := s.database.Get(getDeferredKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	version, _ := binary.Uvarint(value)
	return version, closer.Close()
}

// hasVersions reports false if key certainly has no version, as in a dropped range.
func (s *Store) hasVersions(key string) bool {
	r, err := s.newReader(keyspace.Range{Start: key, End: keyspace.GetSuccessor(key)})
	if err != nil {
		return true
	}
	isFound := r.iterator.First()
	return r.close() != nil || isFound
}

// collectDeferredKeys continues the sweep of the deferred table and returns the keys that it passed.
// It adds to batch the removal of those whose floor has reached their deferred version.
func (s *Store) collectDeferredKeys(batch *pebble.Batch, floors versionmap.Map, next *progress) (keys []string, err error) {
	if len(next.unswept) == 0 {
		changed := floors.Combine(next.sweptFloors, func(floor, swept keyspace.Version) keyspace.Version { return floor ^ swept })
		next.sweptFloors, next.unswept = floors, changed.GetNonzeroRanges()
	}
	if len(next.unswept) == 0 {
		return nil, nil
	}
	keyRange := next.unswept[0]
	iterator, err := s.database.NewIter(&pebble.IterOptions{
		LowerBound: getDeferredKey(keyRange.Start), UpperBound: getDeferredKey(keyRange.End),
	})
	if err != nil {
		return nil, err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		key := string(iterator.Key()[1:])
		if len(keys) == reclaimStepKeyCount {
			keyRange.End = key
			break
		}
		keys = append(keys, key)
		if version, _ := binary.Uvarint(iterator.Value()); version <= floors.Get(key) {
			_ = batch.Delete(iterator.Key(), nil)
		}
	}
	next.unswept = next.unswept.Subtract(keyspace.RangeSet{keyRange})
	return keys, iterator.Close()
}

// deleteDeadVersions adds to batch the removal of the versions of keys that no read at or above the
// floor can see.
func (s *Store) deleteDeadVersions(batch *pebble.Batch, floors versionmap.Map, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	r, err := s.newReader(keyspace.FullRange)
	if err != nil {
		return err
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		isFound := r.seekVersion(key, floors.Get(key))
		for isNewest := true; isFound; isNewest = false {
			value := r.iterator.LazyValue()
			if !isNewest || value.Len() == 0 {
				_ = batch.Delete(r.iterator.Key(), nil)
			}
			isFound = r.iterator.Next() && r.isAtTargetKey()
		}
		if r.iterator.Error() != nil {
			break
		}
	}
	return r.close()
}
