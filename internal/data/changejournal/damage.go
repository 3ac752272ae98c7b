package changejournal

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

const (
	// rereadInterval is the shortest time between the reads of a damaged block or segment.
	rereadInterval = 2 * time.Second
	// maxSegmentRereadDelay bounds the exponential backoff of RereadSegments.
	maxSegmentRereadDelay = 30 * time.Second
)

// unreadableSegment is a segment that returned EIO when it was indexed.
type unreadableSegment struct {
	number      uint64
	readTime    time.Time
	rereadDelay time.Duration
}

// damagedBlock is the block past which a read error has raised Journal.oldest.
type damagedBlock struct {
	storedBlock
	// previousOldest is Journal.oldest without any damaged block.
	previousOldest keyspace.Version
	readTime       time.Time
	// isUnreadable distinguishes EIO from a checksum mismatch.
	isUnreadable bool
}

// handleReadError hides the commits through a damaged block, and returns the error for the reader.
func (j *Journal) handleReadError(err error, block storedBlock, ranges keyspace.RangeSet, after keyspace.Version) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if errors.Is(err, wal.ErrCorrupt) && block.through > j.oldest {
		j.config.Logger.Error("change journal block is damaged; the journal starts after it until it is readable", "through", block.through, "error", err)
		damaged := &damagedBlock{storedBlock: block, previousOldest: j.oldest, isUnreadable: errors.Is(err, syscall.EIO)}
		if j.damaged != nil {
			damaged.previousOldest = j.damaged.previousOldest
		}
		j.damaged, j.oldest, j.retainedThrough = damaged, block.through, max(j.retainedThrough, block.through)
		j.damageCount++
	}
	if coverageErr := j.checkCoverage(ranges, after); coverageErr != nil {
		return coverageErr
	}
	return errcode.New(errcode.Unavailable, "read change journal: %v", err)
}

// HasUnreadableCommits reports whether EIO may hide stored commits above after. Read treats them as
// truncated, although they may become readable again.
func (j *Journal) HasUnreadableCommits(after keyspace.Version) bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return after < j.oldest && (j.unreadable != nil || j.damaged != nil && j.damaged.isUnreadable)
}

// rereadDamagedBlock undoes handleReadError if the error was transient. Only Trim calls it.
func (j *Journal) rereadDamagedBlock() {
	j.mutex.Lock()
	damaged := j.damaged
	j.mutex.Unlock()
	if damaged == nil || time.Since(damaged.readTime) < rereadInterval {
		return
	}
	damaged.readTime = time.Now()
	_, err := j.readBlock(&batchLoader{journal: j}, damaged.storedBlock, nil)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if err == nil && j.damaged == damaged {
		j.damaged, j.oldest = nil, damaged.previousOldest
	}
}

// RereadSegments restores the commits that EIO hid from Open or IndexOlderSegments, once they are readable. The
// caller serializes it with Trim and IndexOlderSegments.
func (j *Journal) RereadSegments(ctx context.Context) {
	j.mutex.Lock()
	unreadable, isNeeded := j.unreadable, j.oldest == j.olderThrough
	j.mutex.Unlock()
	if unreadable == nil || !isNeeded || time.Since(unreadable.readTime) < unreadable.rereadDelay {
		return
	}
	// EIO may have come from the bundle log.
	loader := batchLoader{journal: j}
	err := j.log.ScanSegment(unreadable.number, func(_ wal.Position, record []byte) error {
		_, body, err := decodeHeader(record)
		if err == nil {
			_, err = loader.loadBatches(body)
		}
		return cmp.Or(ctx.Err(), err)
	})
	unreadable.readTime, unreadable.rereadDelay = time.Now(), min(2*unreadable.rereadDelay, maxSegmentRereadDelay)
	if err == nil || errors.Is(err, wal.ErrCorrupt) && !errors.Is(err, syscall.EIO) {
		if err := j.prependOlderSegments(ctx); err != nil && ctx.Err() == nil {
			j.config.Logger.Warn("indexing the change journal failed and will be repeated", "error", err)
		}
	}
}

// GetSegmentDamage returns the last damage that Open or IndexOlderSegments has found, or nil.
func (j *Journal) GetSegmentDamage() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.segmentDamage
}
