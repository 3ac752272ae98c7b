package blob

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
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

func (h *Holder) scrubPeriodically(ctx context.Context) {
	path := h.env.FS.PathJoin(h.directory, "scrub-cursor")
	// Without a readable cursor, the scrub starts from the beginning.
	var cursor scrubCursor
	if encoded, err := durable.ReadFile(h.env.FS, path, scrubCursorFormatVersion); err == nil && len(encoded) == 16 {
		cursor = scrubCursor{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint64(encoded[8:])}
	}
	savedCursor, savedTime := cursor, time.Now()
	saveCursor := func() {
		if cursor == savedCursor {
			return
		}
		encoded := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, cursor.groupID), cursor.bucket)
		if err := durable.WriteFile(h.env.FS, path, scrubCursorFormatVersion, encoded); err != nil {
			h.env.Logger.Warn("saving the scrub cursor failed", "error", err)
		}
		savedCursor, savedTime = cursor, time.Now()
	}
	for delay := firstScrubDelay; ; {
		limiter := h.env.Background.Scrub
		select {
		case <-ctx.Done():
			return
		case <-h.scrubRequested:
			cursor, limiter = scrubCursor{}, h.env.Background.Maintenance
		case <-time.After(delay):
		}
		if !h.waitForVerification(ctx) {
			return
		}
		savedTime = time.Now()
		err := h.scrubFrom(ctx, cursor, limiter, func(next scrubCursor) {
			if cursor = next; time.Since(savedTime) >= scrubCursorInterval {
				saveCursor()
			}
		})
		if delay = firstScrubDelay; err == nil {
			cursor, delay = scrubCursor{}, scrubInterval
			saveCursor()
		} else if ctx.Err() == nil {
			h.env.Logger.Warn("scrub was interrupted", "error", err)
		}
	}
}

// scrubFrom reads all batches, and the chunks from cursor onward. It calls onProgress before each
// bucket of chunks.
func (h *Holder) scrubFrom(ctx context.Context, cursor scrubCursor, limiter *throttle.Limiter, onProgress func(scrubCursor)) error {
	for _, kind := range itemKinds {
		err := h.useInventory(kind, func(store inventory) error {
			ctx, cancel := h.limitToLifetime(ctx)
			defer cancel()
			groupIDs := slices.Sorted(slices.Values(store.listGroups()))
			defer limiter.RaiseFloor(estimateScrubBytes(store, groupIDs), scrubTargetDuration)()
			for _, groupID := range groupIDs {
				digests, err := store.getDigests(groupID)
				if err != nil {
					return err
				}
				for _, digest := range digests {
					if kind == blobpb.Kind_KIND_CHUNK {
						if groupID < cursor.groupID || (groupID == cursor.groupID && digest.Bucket < cursor.bucket) {
							continue
						}
						onProgress(scrubCursor{groupID, digest.Bucket})
					}
					if err := h.scrubBucket(ctx, store, groupID, digest.Bucket, limiter); err != nil {
						return err
					}
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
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

func (h *Holder) scrubBucket(ctx context.Context, store inventory, groupID, bucket uint64, limiter *throttle.Limiter) error {
	for start, _ := getBucketBounds(bucket); start.getBucket() == bucket; {
		ids, err := store.listItems(groupID, start)
		if err != nil {
			return err
		}
		for _, id := range ids {
			if err := h.scrubItem(ctx, store, groupID, id, limiter); err != nil {
				return err
			}
		}
		if len(ids) < listPageItems {
			break
		}
		start = ids[len(ids)-1].getSuccessor()
	}
	return nil
}

func (h *Holder) scrubItem(ctx context.Context, store inventory, groupID uint64, id itemID, limiter *throttle.Limiter) error {
	item, err := store.readItem(groupID, id)
	if err != nil {
		return err
	}
	return limiter.WaitForBytes(ctx, max(len(item.GetData()), minScrubItemBytes))
}

// limitToLifetime returns a context that also ends when the holder closes.
func (h *Holder) limitToLifetime(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(h.tasks.GetContext(), cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
