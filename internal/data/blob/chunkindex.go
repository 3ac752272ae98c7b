package blob

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// A chunk's key is chunkKeyPrefix, its group id and its item id. The prefix is the format version.
const (
	chunkKeyPrefix  = 1
	chunkKeyBytes   = 1 + 8 + itemIDBytes
	indexCacheBytes = 32 << 20
	// checkpointKey has the number below which every pack is indexed.
	checkpointKey = "\x00checkpoint"
)

var errIndexDamaged = errcode.New(errcode.Unavailable, "the chunk index is being rebuilt")

// chunkEntry is a row of the index: the position of a chunk, or a tombstone.
type chunkEntry struct {
	groupID  uint64
	id       itemID
	position wal.Position
	// sweptAt is the lease floor of the sweep that left a tombstone.
	sweptAt uint64
	// isDamaged says that the last read of position failed. It is stored as a trailing byte.
	isDamaged bool
	// stub is zero unless the record is a stub. It is stored after that byte.
	stub stubSummary
	// isStale says that the coding of the stub has ended, so that it stands for nothing. It is derived from the map.
	isStale bool
}

func newChunkEntry(groupID uint64, item *blobpb.Item, position wal.Position) chunkEntry {
	return chunkEntry{groupID: groupID, id: getItemID(item), position: position, stub: summarizeStub(item)}
}

func (e chunkEntry) isStub() bool { return e.stub.generation != 0 }

func (e chunkEntry) isTombstone() bool { return e.position.Segment == 0 }

// isPresent reports whether the chunk is part of the inventory.
func (e chunkEntry) isPresent() bool { return !e.isTombstone() && !e.isDamaged && !e.isStale }

func (e chunkEntry) appendValue(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, e.position.Segment)
	if e.isTombstone() {
		return binary.AppendUvarint(buffer, e.sweptAt)
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(e.position.Offset)), uint64(e.position.Length))
	if e.isDamaged {
		buffer = append(buffer, 1)
	} else if e.isStub() {
		buffer = append(buffer, 0)
	}
	if e.isStub() {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(e.stub.generation)), uint64(e.stub.chunkBytes))
	}
	return buffer
}

func appendChunkKey(buffer []byte, groupID uint64, id itemID) []byte {
	return appendItemIDs(binary.BigEndian.AppendUint64(append(buffer, chunkKeyPrefix), groupID), id)
}

// decodeEntry is decodeChunkEntry, and sets isStale.
func (x *chunkIndex) decodeEntry(key, value []byte) (chunkEntry, error) {
	entry, err := decodeChunkEntry(key, value)
	entry.isStale = entry.isStub() && entry.stub.generation <= x.getDecodedCount(entry.groupID)
	return entry, err
}

func decodeChunkEntry(key, value []byte) (chunkEntry, error) {
	if len(key) != chunkKeyBytes {
		return chunkEntry{}, fmt.Errorf("chunk index key has %d bytes, expected %d: %w", len(key), chunkKeyBytes, codec.ErrMalformed)
	}
	reader := codec.NewReader(value)
	entry := chunkEntry{groupID: binary.BigEndian.Uint64(key[1:]), id: decodeItemID(key[9:])}
	if entry.position.Segment = reader.ReadUvarint(); entry.isTombstone() {
		entry.sweptAt = reader.ReadUvarint()
	} else {
		entry.position.Offset, entry.position.Length = uint32(reader.ReadUvarint()), uint32(reader.ReadUvarint())
		entry.isDamaged = len(reader.GetRemaining()) > 0 && reader.ReadUint8() != 0
		if len(reader.GetRemaining()) > 0 {
			if entry.stub = (stubSummary{uint32(reader.ReadUvarint()), uint32(reader.ReadUvarint())}); !entry.isStub() {
				return chunkEntry{}, fmt.Errorf("a stub in the chunk index has generation 0: %w", codec.ErrMalformed)
			}
		}
	}
	return entry, reader.Finish()
}

// chunkIndex maps chunks to pack positions. It has no write-ahead log: a crash returns it to an
// earlier state, whose checkpoint names the packs to replay.
type chunkIndex struct {
	database *pebble.DB
	view     *topology.View
	// writeLock is a semaphore that makes replaceEntries atomic.
	writeLock chan struct{}
	// failure is errIndexDamaged or a fatal error, whichever came first. failed is closed once it is set.
	failure  atomic.Pointer[error]
	failed   chan struct{}
	onDamage func(error)
}

// openChunkIndex calls onDamage, once, when it finds corruption or an I/O error. Every later operation fails.
func openChunkIndex(env environment.Environment, directory string, onDamage func(error)) (*chunkIndex, error) {
	index := &chunkIndex{view: env.View, writeLock: make(chan struct{}, 1), failed: make(chan struct{}), onDamage: onDamage}
	options := durable.NewPebbleOptions(env.FS, env.Logger, func(err error) {
		if err = fmt.Errorf("chunk index %s: %w", directory, err); index.setFailure(err) {
			env.OnFatal(err)
		}
	})
	options.DisableWAL = true
	options.DisableTableStats = true
	options.Experimental.CompactionScheduler = newIndexScheduler(index)
	options.CacheSize = indexCacheBytes
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) { index.markDamaged(info.Details) }
	// Pebble would repeat the failed flush or compaction without end.
	options.AddEventListener(pebble.EventListener{BackgroundError: func(err error) { _ = index.checkError(err) }})
	err := removeEmptyLogs(env.FS, directory)
	if err == nil {
		index.database, err = pebble.Open(directory, options)
	}
	return index, err
}

func (x *chunkIndex) getDecodedCount(groupID uint64) uint32 {
	return x.view.GetState().Map.FindBlobGroup(groupID).GetDecodedCount()
}

// removeEmptyLogs removes the write-ahead logs that Pebble creates even though they are disabled. Open
// would flush a memtable for them, and never return if that flush kept failing.
func removeEmptyLogs(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if strings.HasSuffix(name, ".log") {
			err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(directory, name)))
		}
	}
	return err
}

func (x *chunkIndex) setFailure(err error) (isFirst bool) {
	if isFirst = x.failure.CompareAndSwap(nil, &err); isFirst {
		close(x.failed)
	}
	return isFirst
}

func (x *chunkIndex) markDamaged(err error) {
	if x.setFailure(errIndexDamaged) {
		x.onDamage(err)
	}
}

// checkError turns damage, whether err reports it or it was found earlier, into errIndexDamaged. Every
// result of the database must pass through it.
func (x *chunkIndex) checkError(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, codec.ErrMalformed) || errors.Is(err, syscall.EIO) {
		x.markDamaged(err)
	}
	if failure := x.failure.Load(); failure != nil {
		return *failure
	}
	return err
}

func (x *chunkIndex) readCheckpoint() (uint64, error) {
	value, closer, err := x.database.Get([]byte(checkpointKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, x.checkError(nil)
	}
	if err != nil {
		return 0, x.checkError(err)
	}
	defer closer.Close()
	reader := codec.NewReader(value)
	checkpoint := reader.ReadUvarint()
	return checkpoint, x.checkError(reader.Finish())
}

func (x *chunkIndex) writeCheckpoint(indexedBelow uint64) error {
	return x.checkError(x.database.Set([]byte(checkpointKey), binary.AppendUvarint(nil, indexedBelow), pebble.NoSync))
}

// findEntry returns the zero entry, which is a tombstone, if the chunk has no row.
func (x *chunkIndex) findEntry(groupID uint64, id itemID) (chunkEntry, error) {
	key := appendChunkKey(make([]byte, 0, chunkKeyBytes), groupID, id)
	value, closer, err := x.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return chunkEntry{}, x.checkError(nil)
	}
	if err != nil {
		return chunkEntry{}, x.checkError(err)
	}
	defer closer.Close()
	entry, err := x.decodeEntry(key, value)
	return entry, x.checkError(err)
}

// findEntries is findEntry for many chunks. One iterator seeks them in key order, so they share its open tables
// and blocks. It calls beginStep before each seek.
func (x *chunkIndex) findEntries(groupIDs []uint64, ids []itemID, beginStep func()) ([]chunkEntry, error) {
	entries, order := make([]chunkEntry, len(ids)), make([]int, len(ids))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(groupIDs[a], groupIDs[b]), compareItemIDs(ids[a], ids[b]))
	})
	iterator, err := x.database.NewIter(nil)
	if err != nil {
		return nil, x.checkError(err)
	}
	var key []byte
	for _, index := range order {
		beginStep()
		if key = appendChunkKey(key[:0], groupIDs[index], ids[index]); iterator.SeekPrefixGE(key) {
			entries[index], err = x.decodeEntry(key, iterator.Value())
		}
		// The next seek would clear the iterator's error.
		if err = cmp.Or(iterator.Error(), err); err != nil {
			break
		}
	}
	return entries, x.checkError(errors.Join(err, iterator.Close()))
}

// scanGroup visits the rows of a group in [start, end), until visit returns false.
func (x *chunkIndex) scanGroup(groupID uint64, start, end itemID, visit func(chunkEntry) bool) error {
	if compareItemIDs(start, end) >= 0 {
		return nil
	}
	return x.scanKeys(appendChunkKey(nil, groupID, start), appendChunkKey(nil, groupID, end), visit)
}

// scanAll visits the rows of all groups, until visit returns false.
func (x *chunkIndex) scanAll(visit func(chunkEntry) bool) error {
	return x.scanKeys([]byte{chunkKeyPrefix}, appendChunkKey(nil, math.MaxUint64, maxItemID), visit)
}

// visitGroups visits each group that has a row, with one seek for each.
func (x *chunkIndex) visitGroups(visit func(groupID uint64)) (err error) {
	for start, isFound := uint64(0), true; isFound && err == nil; {
		isFound = false
		err = x.scanKeys(appendChunkKey(nil, start, itemID{}), appendChunkKey(nil, math.MaxUint64, itemID{}), func(entry chunkEntry) bool {
			visit(entry.groupID)
			start, isFound = entry.groupID+1, true
			return false
		})
	}
	return err
}

func (x *chunkIndex) scanKeys(start, end []byte, visit func(chunkEntry) bool) error {
	iterator, err := x.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return x.checkError(err)
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		var entry chunkEntry
		if entry, err = x.decodeEntry(iterator.Key(), iterator.Value()); err != nil || !visit(entry) {
			break
		}
	}
	return x.checkError(errors.Join(err, iterator.Close()))
}

func setEntry(batch *pebble.Batch, entry chunkEntry) {
	var key, value [chunkKeyBytes]byte
	_ = batch.Set(appendChunkKey(key[:0], entry.groupID, entry.id), entry.appendValue(value[:0]), nil) // Fails only in an indexed batch.
}

func (x *chunkIndex) commitBatch(fill func(*pebble.Batch) error) error {
	x.writeLock <- struct{}{}
	defer func() { <-x.writeLock }()
	batch := x.database.NewBatch()
	defer batch.Close()
	if err := errors.Join(x.checkError(nil), fill(batch)); err != nil {
		return err
	}
	return x.checkError(batch.Commit(pebble.NoSync))
}

func (x *chunkIndex) setEntries(entries []chunkEntry) error {
	return x.commitBatch(func(batch *pebble.Batch) error {
		for _, entry := range entries {
			setEntry(batch, entry)
		}
		return nil
	})
}

// addEntryIfAbsent also replaces, with an undamaged entry, a damaged row, and a stub unless entry is a stub of an earlier generation.
func (x *chunkIndex) addEntryIfAbsent(entry chunkEntry) error {
	return x.commitBatch(func(batch *pebble.Batch) error {
		current, err := x.findEntry(entry.groupID, entry.id)
		replacesStub := current.isStub() && (!entry.isStub() || entry.stub.generation >= current.stub.generation)
		if err == nil && (current == chunkEntry{} || (current.isDamaged || replacesStub) && !entry.isDamaged) {
			setEntry(batch, entry)
		}
		return err
	})
}

// replaceEntries changes each row that still equals its expected entry apart from isDamaged and isStale, and returns their number.
// replace returns the new entry, or false to delete the row.
func (x *chunkIndex) replaceEntries(expected []chunkEntry, replace func(index int) (chunkEntry, bool)) (replacedCount int, err error) {
	err = x.commitBatch(func(batch *pebble.Batch) error {
		for index, entry := range expected {
			current, err := x.findEntry(entry.groupID, entry.id)
			if err != nil {
				return err
			}
			if entry.isDamaged, entry.isStale = current.isDamaged, current.isStale; current != entry {
				continue
			}
			replacement, isKept := replace(index)
			if replacement != current {
				replacedCount++
			}
			if isKept {
				setEntry(batch, replacement)
			} else if err := batch.Delete(appendChunkKey(nil, entry.groupID, entry.id), nil); err != nil {
				return err
			}
		}
		return nil
	})
	return replacedCount, err
}

func (x *chunkIndex) deleteGroup(groupID uint64) error {
	return x.commitBatch(func(batch *pebble.Batch) error {
		return batch.DeleteRange(appendChunkKey(nil, groupID, itemID{}), appendChunkKey(nil, groupID, maxItemID), nil)
	})
}

// flush makes all earlier changes durable. Pebble retries a failed flush without end, hence ctx.
func (x *chunkIndex) flush(ctx context.Context) error {
	flushed, err := x.database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-x.failed:
	case <-ctx.Done():
		return ctx.Err()
	}
	return x.checkError(nil)
}
