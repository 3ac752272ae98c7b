package blob

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// listing is the ids of some items.
type listing interface {
	// getDigests returns the digest of each bucket that has items, in ascending order.
	getDigests(groupID uint64) ([]*blobpb.Digest, error)
	// listItems returns up to listPageItems ids from start to the end of its bucket, in ascending order.
	listItems(groupID uint64, start itemID) ([]itemID, error)
}

// inventory is a holder's items of one kind.
type inventory interface {
	listing
	// storeItems returns once the items are durable and visible to the other methods.
	storeItems(groupID uint64, items []*blobpb.Item) error
	// readItem returns nil if the item is absent or damaged. A damaged item that it can read is present again.
	readItem(groupID uint64, id itemID) (*blobpb.Item, error)
	// findMissing returns those of the ascending ids that are neither present nor known to be garbage.
	findMissing(groupID uint64, ids []itemID) ([]itemID, error)
	// listDamagedItems returns, in ascending order, the items whose last read failed. The methods above omit them.
	listDamagedItems(groupID uint64) ([]itemID, error)
	getUnindexedSegments() *unindexedSegments
	// resolveUnindexedSegments indexes what has become readable in those segments. With isReplaced, it
	// then permits their removal.
	resolveUnindexedSegments(ctx context.Context, isReplaced bool)
	listGroups() []uint64
	dropGroup(groupID uint64) error
}

// storeMissingItems stores items that a comparison of inventories has found missing.
func storeMissingItems(store inventory, groupID uint64, items []*blobpb.Item) error {
	err := store.storeItems(groupID, items)
	if err == nil {
		store.getUnindexedSegments().matchCopiedItems(groupID, items)
	}
	return err
}

// containsItems lists the buckets, because their digests also count batches below the bundle floor.
func containsItems(store inventory, groupID uint64) (bool, error) {
	digests, err := store.getDigests(groupID)
	for index := 0; index < len(digests) && err == nil; index++ {
		var ids []itemID
		start, _ := getBucketBounds(digests[index].Bucket)
		if ids, err = store.listItems(groupID, start); len(ids) > 0 {
			return true, err
		}
	}
	return false, err
}

// visitBucketPages calls visit with each nonempty page of a bucket. listPage is like inventory.listItems.
func visitBucketPages(bucket uint64, listPage func(start itemID) ([]itemID, error), visit func([]itemID) error) error {
	for start, _ := getBucketBounds(bucket); start.getBucket() == bucket; {
		ids, err := listPage(start)
		if err != nil || len(ids) == 0 {
			return err
		}
		start = ids[len(ids)-1].getSuccessor()
		if err := visit(ids); err != nil || len(ids) < listPageItems {
			return err
		}
	}
	return nil
}

// digest summarizes a set of ids, independently of their order.
type digest struct {
	itemCount uint64
	hash      uint64
}

func hashItemID(id itemID) uint64 {
	mix := func(value uint64) uint64 {
		high, low := bits.Mul64(value^0x2d358dccaa6c78a5, bits.RotateLeft64(value, 32)^0x8bb84b93962eacc9)
		return high ^ low
	}
	return mix(mix(id.epoch) + id.sequence)
}

func (d *digest) addItem(id itemID) { d.itemCount, d.hash = d.itemCount+1, d.hash+hashItemID(id) }

func (d *digest) removeItem(id itemID) { d.itemCount, d.hash = d.itemCount-1, d.hash-hashItemID(id) }

func (d *digest) encode(bucket uint64) *blobpb.Digest {
	return &blobpb.Digest{Bucket: bucket, ItemCount: d.itemCount, Hash: d.hash}
}

func sortDigests(digests []*blobpb.Digest) []*blobpb.Digest {
	slices.SortFunc(digests, func(a, b *blobpb.Digest) int { return cmp.Compare(a.Bucket, b.Bucket) })
	return digests
}

// findDifferingBuckets returns the buckets in which source may have items that target lacks.
func findDifferingBuckets(target, source []*blobpb.Digest) []uint64 {
	var buckets []uint64
	for _, expected := range source {
		for len(target) > 0 && target[0].Bucket < expected.Bucket {
			target = target[1:]
		}
		if len(target) == 0 || target[0].Bucket != expected.Bucket || target[0].ItemCount != expected.ItemCount || target[0].Hash != expected.Hash {
			buckets = append(buckets, expected.Bucket)
		}
	}
	return buckets
}

// appendTracker knows the segments that may have records which are not indexed yet. Such a segment
// looks emptier than it is, and must be neither removed nor skipped by recovery.
type appendTracker struct {
	mutex sync.Mutex
	// newestSegment is at or below the active segment.
	newestSegment uint64
	// pendingCounts counts the unfinished appends by the value of newestSegment at their start.
	pendingCounts map[uint64]int
}

func newAppendTracker(log *wal.Log) *appendTracker {
	segments := log.ListSegments()
	return &appendTracker{newestSegment: segments[len(segments)-1].Number, pendingCounts: map[uint64]int{}}
}

// beginAppend returns the token to pass to endAppend once the records are indexed.
func (t *appendTracker) beginAppend() (token uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pendingCounts[t.newestSegment]++
	return t.newestSegment
}

func (t *appendTracker) endAppend(token uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pendingCounts[token]--; t.pendingCounts[token] == 0 {
		delete(t.pendingCounts, token)
	}
}

// observeSegment notes that segment exists, and returns the number below which every record is indexed.
func (t *appendTracker) observeSegment(segment uint64) (indexedBelow uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.newestSegment = max(t.newestSegment, segment)
	indexedBelow = t.newestSegment
	for token := range t.pendingCounts {
		indexedBelow = min(indexedBelow, token)
	}
	return indexedBelow
}
