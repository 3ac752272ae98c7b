package blob

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

const batchSegmentBytes = 64 << 20

type batchEntry struct {
	position          wal.Position
	newestSnapshot    uint64
	decompressedBytes uint32
}

type bucketKey struct {
	groupID uint64
	bucket  uint64
}

type batchBucket struct {
	digest
	ids []itemID
}

// batchStore is the inventory of bundle batches: one recycled log for all groups, and an index in memory.
type batchStore struct {
	env       environment.Environment
	log       *wal.Log
	tracker   *appendTracker
	onDamage  func(groupID uint64, id itemID, err error)
	unindexed unindexedSegments
	openTime  time.Time
	// startVersion is 0, or a version from after openTime. It belongs to resolveUnindexedSegments.
	startVersion uint64

	mutex   sync.Mutex
	entries map[object.BatchRef]batchEntry
	buckets map[bucketKey]*batchBucket
	// damaged has the batches whose last read failed. They are in neither entries nor buckets.
	damaged map[object.BatchRef]batchEntry
	// newestSnapshots has the maximum for each segment with a batch.
	newestSnapshots map[uint64]uint64
	// deferred is the write that still accepts batches, or nil.
	deferred *deferredWrite
}

func openBatchStore(env environment.Environment, directory string, onDamage func(uint64, itemID, error), onSegmentDamage func(uint64, error)) (*batchStore, error) {
	s := &batchStore{
		env: env, onDamage: onDamage, openTime: time.Now(), damaged: map[object.BatchRef]batchEntry{},
		entries: map[object.BatchRef]batchEntry{}, buckets: map[bucketKey]*batchBucket{}, newestSnapshots: map[uint64]uint64{},
	}
	// With one size, the members of a group would rotate at the same batch.
	segmentBytes := batchSegmentBytes - topology.GetNodePhase(env.NodeID, batchSegmentBytes/16)
	options := wal.Options{
		FS: env.FS, Directory: directory, SegmentBytes: segmentBytes, Recycle: true, Salvage: true,
		IsSoleCopy: func() bool { return mayHoldSoleCopy(env) },
		OnDamage: func(segment uint64, err error) {
			s.unindexed.addSegment(segment, err)
			onSegmentDamage(segment, err)
		},
	}
	options.AcceptDamagedRecord, options.OnSkippedRecord = s.indexDamagedRecord, s.unindexed.addSkippedRecord
	var err error
	if s.log, err = wal.Open(options, s.indexRecord); err != nil {
		return nil, err
	}
	s.tracker = newAppendTracker(s.log)
	return s, nil
}

func (s *batchStore) indexRecord(position wal.Position, record []byte) error {
	groupID, item, err := decodeRecord(record)
	if err == nil {
		s.addEntry(groupID, getItemID(item), position, item.Data)
		s.unindexed.matchSkippedRecords(groupID, item, position)
	}
	return err
}

func (s *batchStore) getFloor() uint64 { return s.env.View.GetState().Watermarks.BundleFloor }

// addEntry indexes a record. batch is nil if it is damaged.
func (s *batchStore) addEntry(groupID uint64, id itemID, position wal.Position, batch []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ref := object.BatchRef{GroupID: groupID, BatchID: id.sequence}
	if _, exists := s.entries[ref]; !exists {
		key := bucketKey{groupID, id.getBucket()}
		bucket := s.buckets[key]
		if bucket == nil {
			bucket = &batchBucket{}
			s.buckets[key] = bucket
		}
		bucket.addItem(id)
		bucket.ids = append(bucket.ids, id)
	}
	s.entries[ref] = batchEntry{position, id.epoch, getDecompressedBytes(batch)}
	delete(s.damaged, ref)
	s.newestSnapshots[position.Segment] = max(s.newestSnapshots[position.Segment], id.epoch)
}

func (s *batchStore) storeItems(groupID uint64, items []*blobpb.Item) error {
	if !s.hasSpaceForItems(items) {
		return s.newNoSpaceError()
	}
	return s.storeItemsOfGroups(func(int) uint64 { return groupID }, items)
}

// hasItems reports whether all items are durable, and not known to be damaged.
func (s *batchStore) hasItems(groupID uint64, items []*blobpb.Item) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !slices.ContainsFunc(items, func(item *blobpb.Item) bool {
		id := getItemID(item)
		entry, exists := s.entries[object.BatchRef{GroupID: groupID, BatchID: id.sequence}]
		return !exists || entry.newestSnapshot != id.epoch
	})
}

// hasSpaceForItems also measures a full disk, since a repair can copy more than its free space between two polls.
func (s *batchStore) hasSpaceForItems(items []*blobpb.Item) bool {
	if level := disk.GetSpaceLevel(s.env.Disk.GetUsage()); level != disk.SpaceReserved {
		return level == disk.SpaceAvailable
	}
	var byteCount int64
	for _, item := range items {
		byteCount += int64(len(item.Data))
	}
	return s.env.Disk.HasRoomForCopy(2 * byteCount)
}

func (s *batchStore) newNoSpaceError() error {
	return errcode.New(errcode.NoSpace, "node %d has %d free bytes", s.env.NodeID, s.env.Disk.GetUsage().AvailBytes)
}

// storeItemsOfGroups is storeItems without a check of the free space.
func (s *batchStore) storeItemsOfGroups(getGroupID func(index int) uint64, items []*blobpb.Item) error {
	defer s.tracker.endAppend(s.tracker.beginAppend())
	positions, err := appendItems(s.log, getGroupID, items)
	if err == nil {
		err = s.log.Sync()
	}
	if err != nil {
		return reportLogFailure(s.env, s.log, err)
	}
	for index, item := range items {
		s.addEntry(getGroupID(index), getItemID(item), positions[index], item.Data)
		s.unindexed.matchSkippedRecords(getGroupID(index), item, positions[index])
	}
	s.tracker.observeSegment(positions[len(positions)-1].Segment)
	return nil
}

// readItem ignores id.epoch, since a batch id is unique by itself.
func (s *batchStore) readItem(groupID uint64, id itemID) (*blobpb.Item, error) {
	ref, wasDamaged := object.BatchRef{GroupID: groupID, BatchID: id.sequence}, false
	s.mutex.Lock()
	entry, exists := s.entries[ref]
	if !exists {
		entry, wasDamaged = s.damaged[ref]
	}
	s.mutex.Unlock()
	if !exists && !wasDamaged {
		return nil, nil
	}
	id.epoch = entry.newestSnapshot
	heapsize.PrepareAllocation(int(entry.position.Length))
	item, err := readItemAt(s.log, entry.position, groupID, id)
	if err == nil && wasDamaged {
		s.addEntry(groupID, id, entry.position, item.Data)
	}
	if !isDamage(err) {
		return item, err
	}
	if s.markDamaged(groupID, id, entry.position) && id.epoch >= s.getFloor() {
		s.onDamage(groupID, id, err)
	}
	return nil, nil
}

func (s *batchStore) getDigests(groupID uint64) ([]*blobpb.Digest, error) {
	var digests []*blobpb.Digest
	s.mutex.Lock()
	for key, bucket := range s.buckets {
		if key.groupID == groupID && bucket.itemCount > 0 {
			digests = append(digests, bucket.encode(key.bucket))
		}
	}
	s.mutex.Unlock()
	return sortDigests(digests), nil
}

func (s *batchStore) listItems(groupID uint64, start itemID) ([]itemID, error) {
	var ids []itemID
	s.mutex.Lock()
	if bucket := s.buckets[bucketKey{groupID, start.getBucket()}]; bucket != nil {
		ids = slices.Clone(bucket.ids)
	}
	s.mutex.Unlock()
	floor := s.getFloor()
	ids = slices.DeleteFunc(ids, func(id itemID) bool { return id.epoch < floor || compareItemIDs(id, start) < 0 })
	slices.SortFunc(ids, compareItemIDs)
	return ids[:min(len(ids), listPageItems)], nil
}

func (s *batchStore) findMissing(groupID uint64, ids []itemID) ([]itemID, error) {
	floor := s.getFloor()
	var missing []itemID
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		if _, exists := s.entries[object.BatchRef{GroupID: groupID, BatchID: id.sequence}]; !exists && id.epoch >= floor {
			missing = append(missing, id)
		}
	}
	return missing, nil
}

func (s *batchStore) listGroups() []uint64 {
	groupIDs := map[uint64]struct{}{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range s.buckets {
		groupIDs[key.groupID] = struct{}{}
	}
	return slices.Collect(maps.Keys(groupIDs))
}

// dropGroup forgets the group's batches. Their space returns when the floor passes their segments.
func (s *batchStore) dropGroup(groupID uint64) error {
	s.dropBuckets(func(key bucketKey) bool { return key.groupID == groupID })
	return nil
}

// dropBuckets takes the mutex once for each bucket, so that it does not stall writes.
func (s *batchStore) dropBuckets(isDropped func(bucketKey) bool) {
	s.mutex.Lock()
	keys := slices.Collect(maps.Keys(s.buckets))
	maps.DeleteFunc(s.damaged, func(ref object.BatchRef, entry batchEntry) bool {
		return isDropped(bucketKey{ref.GroupID, entry.newestSnapshot >> bucketShift})
	})
	s.mutex.Unlock()
	for _, key := range keys {
		if !isDropped(key) {
			continue
		}
		s.mutex.Lock()
		if bucket := s.buckets[key]; bucket != nil {
			for _, id := range bucket.ids {
				delete(s.entries, object.BatchRef{GroupID: key.groupID, BatchID: id.sequence})
			}
			delete(s.buckets, key)
		}
		s.mutex.Unlock()
	}
}

// reclaimBelow removes the segments in which every batch has a newest snapshot below floor.
func (s *batchStore) reclaimBelow(floor uint64) error {
	s.dropBuckets(func(key bucketKey) bool { return key.bucket < floor>>bucketShift })
	segments, unindexed := s.log.ListSegments(), s.unindexed.listRetainedSegments()
	indexedBelow := s.tracker.observeSegment(segments[len(segments)-1].Number)
	for _, segment := range segments {
		s.mutex.Lock()
		newestSnapshot, hasBatches := s.newestSnapshots[segment.Number]
		isGarbage := segment.Number < indexedBelow && (!hasBatches || newestSnapshot < floor) && !slices.Contains(unindexed, segment.Number)
		if isGarbage {
			delete(s.newestSnapshots, segment.Number)
		}
		s.mutex.Unlock()
		if isGarbage {
			if err := s.log.RemoveSegment(segment.Number); err != nil {
				return reportLogFailure(s.env, s.log, err)
			}
		}
	}
	return nil
}
