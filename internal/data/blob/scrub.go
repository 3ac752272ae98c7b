package blob

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	firstScrubDelay = 15 * time.Minute
	scrubInterval   = 24 * time.Hour
	// scrubTargetDuration bounds one pass over all chunks.
	scrubTargetDuration = 7 * 24 * time.Hour
	// minScrubItemBytes is the cost of reading a small item.
	minScrubItemBytes = 4096
	// scrubCursorInterval is the time between writes of the cursor, from which a restarted node resumes.
	scrubCursorInterval      = 10 * time.Minute
	scrubCursorFormatVersion = 1
)

// scrubCursor is the group and the chunk bucket at which a scrub starts.
type scrubCursor struct {
	groupID uint64
	bucket  uint64
}

// scrubPeriodically keeps its cursor in directory. Each pass begins with batches, unless that is nil.
func (k *storeKeeper) scrubPeriodically(ctx context.Context, directory string, batches inventory) {
	path := k.env.FS.PathJoin(directory, "scrub-cursor")
	// Without a readable cursor, the scrub starts from the beginning.
	var cursor scrubCursor
	if encoded, err := durable.ReadFile(k.env.FS, path, scrubCursorFormatVersion); err == nil && len(encoded) == 16 {
		cursor = scrubCursor{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:])}
	}
	savedCursor, savedTime := cursor, time.Now()
	saveCursor := func() {
		if cursor == savedCursor {
			return
		}
		encoded := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, cursor.groupID), cursor.bucket)
		if err := durable.WriteFile(k.env.FS, path, scrubCursorFormatVersion, encoded); err != nil {
			k.env.Logger.Warn("saving the scrub cursor failed", "error", err)
		}
		savedCursor, savedTime = cursor, time.Now()
	}
	for delay := firstScrubDelay; ; {
		limiter := k.env.Background.Scrub
		select {
		case <-ctx.Done():
			return
		case <-k.scrubRequested:
			cursor, limiter = scrubCursor{}, k.env.Background.Maintenance
		case <-time.After(delay):
		}
		if !k.waitForVerification(ctx) {
			return
		}
		savedTime = time.Now()
		err := k.scrubFrom(ctx, batches, cursor, limiter, func(next scrubCursor) {
			if cursor = next; time.Since(savedTime) >= scrubCursorInterval {
				saveCursor()
			}
		})
		if delay = firstScrubDelay; err == nil {
			cursor, delay = scrubCursor{}, scrubInterval
			saveCursor()
		} else if ctx.Err() == nil {
			k.env.Logger.Warn("scrub was interrupted", "error", err)
		}
	}
}

// scrubInventory reads the items of store from cursor onward. It calls onProgress before each bucket.
func (k *storeKeeper) scrubInventory(ctx context.Context, store inventory, cursor scrubCursor, limiter *throttle.Limiter, onProgress func(scrubCursor)) error {
	groupIDs := slices.Sorted(slices.Values(store.listGroups()))
	defer limiter.RaiseFloor(estimateScrubBytes(store, groupIDs), scrubTargetDuration)()
	for _, groupID := range groupIDs {
		digests, err := store.getDigests(groupID)
		if err != nil {
			return err
		}
		for _, digest := range digests {
			if groupID < cursor.groupID || (groupID == cursor.groupID && digest.Bucket < cursor.bucket) {
				continue
			}
			onProgress(scrubCursor{groupID, digest.Bucket})
			if err := k.scrubBucket(ctx, store, groupID, digest.Bucket, limiter); err != nil {
				return err
			}
		}
	}
	return nil
}

// scrubFrom reads all batches, unless that is nil, and the chunks from cursor onward. It calls onProgress before each bucket of chunks.
func (k *storeKeeper) scrubFrom(ctx context.Context, batches inventory, cursor scrubCursor, limiter *throttle.Limiter, onProgress func(scrubCursor)) error {
	ctx, cancel := k.limitToLifetime(ctx)
	defer cancel()
	if batches != nil {
		if err := k.scrubInventory(ctx, batches, scrubCursor{}, limiter, func(scrubCursor) {}); err != nil {
			return err
		}
	}
	return k.useChunks(func(chunks *chunkStore) error { return k.scrubInventory(ctx, chunks, cursor, limiter, onProgress) })
}

// estimateScrubBytes returns an upper bound of the cost of reading the groups. It omits those whose digests are unavailable.
func estimateScrubBytes(store inventory, groupIDs []uint64) (byteCount uint64) {
	for _, groupID := range groupIDs {
		digests, _ := store.getDigests(groupID)
		for _, digest := range digests {
			byteCount += digest.ByteCount + digest.ItemCount*minScrubItemBytes
		}
	}
	return byteCount
}

func (k *storeKeeper) scrubBucket(ctx context.Context, store inventory, groupID, bucket uint64, limiter *throttle.Limiter) error {
	return visitBucketPages(bucket, func(start itemID) ([]itemID, error) { return store.listItems(groupID, start) }, func(ids []itemID) error {
		for _, id := range ids {
			if err := k.scrubItem(ctx, store, groupID, id, limiter); err != nil {
				return err
			}
		}
		return nil
	})
}

func (k *storeKeeper) scrubItem(ctx context.Context, store inventory, groupID uint64, id itemID, limiter *throttle.Limiter) error {
	item, err := store.readItem(groupID, id)
	if err != nil {
		return err
	}
	return limiter.WaitForBytes(ctx, max(len(item.GetData()), minScrubItemBytes))
}
