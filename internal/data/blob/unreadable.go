package blob

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// A read error may be transient, and may hit every copy at once. Unreadable data therefore stays on the
// disk until it is readable again, replaced or garbage. There are two kinds:
//
//   - A damaged item keeps its index entry. Inventories omit it, so a comparison fetches a replacement.
//   - An unindexed segment had damage when it was replayed that hides the ids of some items. See unindexed.go.

// Unreadable data is read again with exponential backoff between these bounds.
const (
	minRereadDelay = 250 * time.Millisecond
	maxRereadDelay = 30 * time.Second
)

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

// hasDamagedItems omits the damage that a running verification has yet to find.
func (h *Holder) hasDamagedItems() (isFound bool) {
	for _, kind := range itemKinds {
		err := h.useUnverifiedInventory(kind, func(store inventory) error {
			isFound = isFound || slices.ContainsFunc(store.listGroups(), func(groupID uint64) bool {
				ids, err := store.listDamagedItems(groupID)
				return len(ids) > 0 || err != nil
			})
			return nil
		})
		// A rebuild of the index turns damaged items into unindexed segments.
		isFound = isFound || err != nil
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
	for h.rereadRequested.Wait(ctx) && h.waitForVerification(ctx) {
		for delay, hasMore := minRereadDelay, true; hasMore && lifetime.Sleep(ctx, delay); delay = min(2*delay, maxRereadDelay) {
			hasMore = false
			h.applySweepProof()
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
	if isFound = len(store.getUnindexedSegments().listRetainedSegments()) > 0; isFound {
		store.resolveUnindexedSegments(ctx, h.areUnindexedItemsReplaced(ctx))
		if store.getUnindexedSegments().hasRereadReplacedSegment.Swap(false) {
			// The other members may lack its items after all.
			for _, groupID := range store.listGroups() {
				h.requestComparison(groupID, true)
			}
		}
		// The newly indexed items may belong to groups that the node has left.
		h.startGroups(h.env.View.GetState().Map)
	}
	for _, groupID := range store.listGroups() {
		ids, err := store.listDamagedItems(groupID)
		for index := 0; index < len(ids) && err == nil; index++ {
			isFound, err = true, h.scrubItem(ctx, store, groupID, ids[index], h.env.Background.Maintenance)
		}
		if err != nil {
			return isFound, err
		}
	}
	return isFound, nil
}
