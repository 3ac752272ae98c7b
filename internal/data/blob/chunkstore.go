package blob

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// chunkBucket caches a digest. It is current if computedAt equals changeCount.
type chunkBucket struct {
	// byteCount is exact when the digest is computed, and rises with each stored chunk.
	byteCount uint64
	digest
	// stubs covers those of the items that are stubs, which stand for codedBytes. codableBytes are in replicas that could be coded.
	stubs                    digest
	codedBytes, codableBytes uint64
	changeCount, computedAt  uint64
	// decodedCount is that of the group at the computation. A later one makes the stubs stale.
	decodedCount uint32
}

// chunkStore is the inventory of chunks: a log of packs, and an index in Pebble. A chunk enters the
// index only after its pack is synced.
type chunkStore struct {
	env        environment.Environment
	directory  string
	packs      *wal.Log
	index      *chunkIndex
	tracker    *appendTracker
	onDamage   func(groupID uint64, id itemID, err error)
	unindexed  unindexedSegments
	sweepProof sweepProof
	// tasks runs the verification. verificationEnded is closed once isVerified is set, the index has failed or the store closes.
	tasks             *lifetime.Group
	verificationEnded chan struct{}
	isVerified        atomic.Bool
	garbage           garbageEstimates
	// checkpoint is the last argument of writeCheckpoint.
	checkpoint atomic.Uint64
	// mayHaveGarbage is set when an index row stops pointing to a pack record.
	mayHaveGarbage atomic.Bool
	// compactionLock is a semaphore that admits one compaction.
	compactionLock chan struct{}
	// compactedPercent is the density of the last compaction. compactionLock guards it.
	compactedPercent int64
	// users counts the operations that Holder has admitted.
	users sync.WaitGroup

	mutex sync.Mutex
	// buckets is keyed by group id, then by bucket.
	buckets map[uint64]map[uint64]*chunkBucket
	// groupBytes has the sum of byteCount over the buckets of each group, and codedGroupBytes that of codedBytes.
	groupBytes, codedGroupBytes map[uint64]uint64
	// damageCandidates is keyed by group id, and includes every row with isDamaged. Each value is
	// damageCount at the time of that damage.
	damageCandidates map[uint64]map[itemID]uint64
	damageCount      uint64
}

// getBucket creates the bucket if needed. The caller holds s.mutex.
func (s *chunkStore) getBucket(groupID uint64, id itemID) *chunkBucket {
	if s.buckets[groupID] == nil {
		s.buckets[groupID] = map[uint64]*chunkBucket{}
	}
	bucket := s.buckets[groupID][id.getBucket()]
	if bucket == nil {
		bucket = &chunkBucket{}
		s.buckets[groupID][id.getBucket()] = bucket
	}
	return bucket
}

// invalidateDigests follows every change to the index rows of entries.
func (s *chunkStore) invalidateDigests(entries []chunkEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		s.getBucket(entry.groupID, entry.id).changeCount++
	}
}

func (s *chunkStore) checkFreeSpace(items []*blobpb.Item) error {
	usage, err := s.env.FS.GetDiskUsage(s.directory)
	if err != nil {
		return nil // The write itself reports a full disk.
	}
	neededBytes := disk.GetReservedBytes(usage)
	for _, item := range items {
		neededBytes += uint64(len(item.Data))
	}
	if usage.AvailBytes < neededBytes {
		return errcode.New(errcode.NoSpace, "node %d has %d free bytes, and needs %d with its reserve", s.env.NodeID, usage.AvailBytes, neededBytes)
	}
	return nil
}

func (s *chunkStore) storeItems(groupID uint64, items []*blobpb.Item) error {
	if err := s.checkFreeSpace(items); err != nil {
		return err
	}
	return s.writeChunks(func(int) uint64 { return groupID }, items, func(entries []chunkEntry) error {
		defer s.invalidateDigests(entries)
		s.countStoredBytes(entries)
		return s.index.setEntries(entries)
	})
}

func (s *chunkStore) countStoredBytes(entries []chunkEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		s.getBucket(entry.groupID, entry.id).byteCount += uint64(entry.position.Length)
		s.groupBytes[entry.groupID] += uint64(entry.position.Length)
	}
}

func (s *chunkStore) getCodedGroupBytes() map[uint64]uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.codedGroupBytes)
}

func (s *chunkStore) getGroupBytes() map[uint64]uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.groupBytes)
}

// writeChunks appends and syncs items, and passes their new entries to updateIndex.
func (s *chunkStore) writeChunks(getGroupID func(index int) uint64, items []*blobpb.Item, updateIndex func([]chunkEntry) error) error {
	defer s.tracker.endAppend(s.tracker.beginAppend())
	positions, err := appendItems(s.packs, getGroupID, items)
	if err == nil {
		err = s.packs.Sync()
	}
	if err != nil {
		return reportLogFailure(s.env, s.packs, err)
	}
	entries := make([]chunkEntry, len(items))
	for index, item := range items {
		entries[index] = newChunkEntry(getGroupID(index), item, positions[index])
	}
	if err := updateIndex(entries); err != nil {
		return err
	}
	for index, entry := range entries {
		s.unindexed.matchSkippedRecords(entry.groupID, items[index], entry.position)
	}
	// Writers may store checkpoints out of order. An older one only lengthens the replay.
	indexedBelow := s.tracker.observeSegment(positions[len(positions)-1].Segment)
	if s.checkpoint.Swap(indexedBelow) == indexedBelow {
		return nil
	}
	if _, err := s.writeCheckpoint(indexedBelow); err != nil || indexedBelow%packsPerIndexFlush != 0 {
		return err
	}
	_, err = s.index.database.AsyncFlush()
	return err
}

func (s *chunkStore) readItem(groupID uint64, id itemID) (*blobpb.Item, error) {
	entry, err := s.index.findEntry(groupID, id)
	if err != nil {
		return nil, err
	}
	return s.readEntry(entry)
}

// readEntry returns the chunk of a row that may be outdated, or nil.
func (s *chunkStore) readEntry(entry chunkEntry) (*blobpb.Item, error) {
	// A second read needs a concurrent relocation or rewrite of this chunk.
	for failedPosition := (wal.Position{}); !entry.isTombstone() && !entry.isStale && entry.position != failedPosition; {
		item, err := readItemAt(s.packs, entry.position, entry.groupID, entry.id)
		if err == nil && entry.isDamaged {
			// The replay may not have recognized a stub in the damaged record.
			_, err = s.replaceEntry(entry, newChunkEntry(entry.groupID, item, entry.position))
		}
		if !isDamage(err) {
			return item, err
		}
		if err := s.markDamaged(entry, err); err != nil {
			return nil, err
		}
		failedPosition = entry.position
		if entry, err = s.index.findEntry(entry.groupID, entry.id); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// visitBuckets calls visit with a current copy of each bucket of a group through maxNumber, in any order.
func (s *chunkStore) visitBuckets(groupID, maxNumber uint64, visit func(number uint64, bucket chunkBucket)) error {
	s.mutex.Lock()
	buckets := maps.Clone(s.buckets[groupID])
	s.mutex.Unlock()
	for number, bucket := range buckets {
		if number > maxNumber {
			continue
		}
		current, err := s.computeBucket(groupID, number, bucket, func(chunkEntry) {})
		if err != nil {
			return err
		}
		visit(number, current)
	}
	return s.index.checkError(nil)
}

// selectDigests returns the nonempty digests that selectDigest takes from the buckets of a group.
func (s *chunkStore) selectDigests(groupID uint64, selectDigest func(chunkBucket) (selected digest, byteCount uint64)) (digests []*blobpb.Digest, err error) {
	err = s.visitBuckets(groupID, math.MaxUint64, func(number uint64, bucket chunkBucket) {
		if selected, byteCount := selectDigest(bucket); selected.itemCount > 0 {
			encoded := selected.encode(number)
			encoded.ByteCount = byteCount
			digests = append(digests, encoded)
		}
	})
	return sortDigests(digests), err
}

func (s *chunkStore) getDigests(groupID uint64) ([]*blobpb.Digest, error) {
	return s.selectDigests(groupID, func(bucket chunkBucket) (digest, uint64) { return bucket.digest, bucket.byteCount })
}

// computeBucket returns a copy of bucket whose digest is current. If that needs a scan, it calls visit for each row.
func (s *chunkStore) computeBucket(groupID, number uint64, bucket *chunkBucket, visit func(chunkEntry)) (chunkBucket, error) {
	s.mutex.Lock()
	current := *bucket
	s.mutex.Unlock()
	decodedCount := s.index.getDecodedCount(groupID)
	if current.computedAt == current.changeCount && current.decodedCount == decodedCount {
		return current, nil
	}
	current = chunkBucket{changeCount: current.changeCount, computedAt: current.changeCount, decodedCount: decodedCount}
	start, end := getBucketBounds(number)
	err := s.index.scanGroup(groupID, start, end, func(entry chunkEntry) bool {
		if visit(entry); entry.isPresent() {
			current.addItem(entry.id)
			current.byteCount += uint64(entry.position.Length)
			if entry.isStub() {
				current.stubs.addItem(entry.id)
				current.codedBytes += uint64(entry.stub.chunkBytes)
			} else if entry.isCodable() {
				current.codableBytes += uint64(entry.position.Length)
			}
		}
		return true
	})
	if err != nil {
		return current, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.buckets[groupID][number] == bucket {
		s.groupBytes[groupID] += current.byteCount - bucket.byteCount
		if s.codedGroupBytes[groupID] += current.codedBytes - bucket.codedBytes; s.codedGroupBytes[groupID] == 0 {
			delete(s.codedGroupBytes, groupID)
		}
	}
	current.changeCount = bucket.changeCount
	*bucket = current
	return current, nil
}

// selectEntries returns up to listPageItems present rows that isSelected accepts, from start to the end of its bucket.
func (s *chunkStore) selectEntries(groupID uint64, start itemID, isSelected func(chunkEntry) bool) (entries []chunkEntry, err error) {
	_, end := getBucketBounds(start.getBucket())
	err = s.index.scanGroup(groupID, start, end, func(entry chunkEntry) bool {
		if entry.isPresent() && isSelected(entry) {
			entries = append(entries, entry)
		}
		return len(entries) < listPageItems
	})
	return entries, err
}

func listEntryIDs(entries []chunkEntry) []itemID {
	ids := make([]itemID, len(entries))
	for index, entry := range entries {
		ids[index] = entry.id
	}
	return ids
}

func (s *chunkStore) listItems(groupID uint64, start itemID) ([]itemID, error) {
	entries, err := s.selectEntries(groupID, start, chunkEntry.isPresent)
	return listEntryIDs(entries), err
}

func (s *chunkStore) findMissing(groupID uint64, ids []itemID) ([]itemID, error) {
	if len(ids) == 0 {
		return nil, nil
	}
	var missing []itemID
	err := s.index.scanGroup(groupID, ids[0], ids[len(ids)-1].getSuccessor(), func(entry chunkEntry) bool {
		for ; len(ids) > 0 && compareItemIDs(ids[0], entry.id) <= 0; ids = ids[1:] {
			if ids[0] != entry.id || entry.isDamaged || entry.isStale {
				missing = append(missing, ids[0])
			}
		}
		return true
	})
	return append(missing, ids...), err
}

func (s *chunkStore) listGroups() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.buckets))
}

// dropGroup deletes the group's index rows. The next compaction frees their space.
func (s *chunkStore) dropGroup(groupID uint64) error {
	s.mutex.Lock()
	_, exists := s.buckets[groupID]
	delete(s.buckets, groupID)
	delete(s.groupBytes, groupID)
	delete(s.codedGroupBytes, groupID)
	delete(s.damageCandidates, groupID)
	s.mutex.Unlock()
	if !exists {
		return nil
	}
	defer s.noteUnknownGarbage()
	return s.index.deleteGroup(groupID)
}
