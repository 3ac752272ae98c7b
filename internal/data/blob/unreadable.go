package blob

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// A read error may be transient, and may hit every copy at once. Unreadable data therefore stays on the
// disk until it is readable again, replaced or garbage. There are two kinds:
//
//   - A damaged item keeps its index entry. Inventories omit it, so a comparison fetches a replacement.
//   - An unindexed segment had damage when it was replayed that hides the ids of some items. See replacement.go.

// Unreadable data is read again with exponential backoff between these bounds.
const (
	minRereadDelay = 250 * time.Millisecond
	maxRereadDelay = 30 * time.Second
)

// unindexedSegments is the set of the unindexed segments of one log. The zero value is empty.
type unindexedSegments struct {
	mutex sync.Mutex
	// causes maps the number of a segment to its damage.
	causes map[uint64]error
}

func (u *unindexedSegments) addSegment(segment uint64, cause error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.causes == nil {
		u.causes = map[uint64]error{}
	}
	u.causes[segment] = cause
}

func (u *unindexedSegments) removeSegment(segment uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.causes, segment)
}

// listSegments returns the numbers in ascending order.
func (u *unindexedSegments) listSegments() []uint64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Sorted(maps.Keys(u.causes))
}

// hasReadErrors reports whether a segment returned EIO, and so may become readable again.
func (u *unindexedSegments) hasReadErrors() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(u.causes)), func(cause error) bool { return errors.Is(cause, syscall.EIO) })
}

// rescanSegments passes the records of each segment that returned EIO to indexRecord, and removes the
// segments that are intact now. Calls must not be concurrent with removeSegment.
func (u *unindexedSegments) rescanSegments(ctx context.Context, log *wal.Log, indexRecord func(wal.Position, []byte) error) {
	u.mutex.Lock()
	causes := maps.Clone(u.causes)
	u.mutex.Unlock()
	for segment, cause := range causes {
		if !errors.Is(cause, syscall.EIO) || ctx.Err() != nil {
			continue
		}
		if err := log.ScanSegment(segment, indexRecord); err == nil {
			u.removeSegment(segment)
		} else if errors.Is(err, wal.ErrCorrupt) {
			u.addSegment(segment, err)
		}
	}
}

// unreadableCounts describes the data of one group that a node may have and cannot read.
type unreadableCounts struct{ itemCount, segmentCount int }

func (h *Holder) countUnreadable(groupID uint64) (counts unreadableCounts, err error) {
	for _, kind := range itemKinds {
		err = errors.Join(err, h.useInventory(kind, func(store inventory) error {
			ids, err := store.listDamagedItems(groupID)
			counts.itemCount += len(ids)
			counts.segmentCount += len(store.getUnindexedSegments().listSegments())
			return err
		}))
	}
	return counts, err
}

// hasUnreadableData is also true if the inventories of the group are unavailable.
func (h *Holder) hasUnreadableData(groupID uint64) bool {
	counts, err := h.countUnreadable(groupID)
	return err != nil || counts != unreadableCounts{}
}

func (h *Holder) hasDamagedItems() (isFound bool) {
	for _, kind := range itemKinds {
		// An inventory that is unavailable is being rebuilt or closed.
		_ = h.useInventory(kind, func(store inventory) error {
			isFound = isFound || slices.ContainsFunc(store.listGroups(), func(groupID uint64) bool {
				ids, err := store.listDamagedItems(groupID)
				return len(ids) > 0 || err != nil
			})
			return nil
		})
	}
	return isFound
}

// countUnindexedSegments does no I/O. The caller holds h.mutex.
func (h *Holder) countUnindexedSegments() int {
	segmentCount := len(h.batches.unindexed.listSegments())
	if h.chunks != nil {
		segmentCount += len(h.chunks.unindexed.listSegments())
	}
	return segmentCount
}

// runRereads calls rereadInventory for as long as the node has unreadable data.
func (h *Holder) runRereads(ctx context.Context) {
	for h.rereadRequested.Wait(ctx) {
		for delay, hasMore := minRereadDelay, true; hasMore && lifetime.Sleep(ctx, delay); delay = min(2*delay, maxRereadDelay) {
			hasMore = false
			for _, kind := range itemKinds {
				err := h.useInventory(kind, func(store inventory) error {
					isFound, err := h.rereadInventory(ctx, store)
					hasMore = hasMore || isFound
					return err
				})
				hasMore = hasMore || err != nil
			}
			h.updateUnindexedQuorumOrStop(ctx)
		}
		h.compactionRequested.Send()
	}
}

// rereadInventory reads the unreadable data of store once more, and reports whether there was any.
func (h *Holder) rereadInventory(ctx context.Context, store inventory) (isFound bool, err error) {
	if isFound = len(store.getUnindexedSegments().listSegments()) > 0; isFound {
		store.resolveUnindexedSegments(ctx, h.areUnindexedItemsReplaced(ctx))
		// The newly indexed items may belong to groups that the node has left.
		h.startGroups(h.env.View.GetState().Map)
	}
	for _, groupID := range store.listGroups() {
		ids, err := store.listDamagedItems(groupID)
		for index := 0; index < len(ids) && err == nil; index++ {
			isFound, err = true, h.scrubItem(ctx, store, groupID, ids[index], nil)
		}
		if err != nil {
			return isFound, err
		}
	}
	return isFound, nil
}
