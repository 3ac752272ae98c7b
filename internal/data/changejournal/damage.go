package changejournal

import (
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// rereadInterval is the shortest time between the reads of a damaged block by Trim.
const rereadInterval = 2 * time.Second

// damagedBlock is the block past which a read error has raised Journal.oldest.
type damagedBlock struct {
	storedBlock
	// previousOldest is Journal.oldest without any damaged block.
	previousOldest keyspace.Version
	readTime       time.Time
}

// handleReadError hides the commits through a damaged block, and returns the error for the reader.
func (j *Journal) handleReadError(err error, block storedBlock, keyRange keyspace.Range, after keyspace.Version) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if errors.Is(err, wal.ErrCorrupt) && block.through > j.oldest {
		j.config.Logger.Error("change journal block is damaged; the journal starts after it until it is readable", "through", block.through, "error", err)
		damaged := &damagedBlock{storedBlock: block, previousOldest: j.oldest}
		if j.damaged != nil {
			damaged.previousOldest = j.damaged.previousOldest
		}
		j.damaged, j.oldest, j.retainedThrough = damaged, block.through, max(j.retainedThrough, block.through)
		j.damageCount++
	}
	if coverageErr := j.checkCoverage(keyRange, after); coverageErr != nil {
		return coverageErr
	}
	return errcode.New(errcode.Unavailable, "read change journal: %v", err)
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
	_, err := j.log.Read(damaged.position)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if err == nil && j.damaged == damaged {
		j.damaged, j.oldest = nil, damaged.previousOldest
	}
}

// GetSegmentDamage returns the last damage that Open or IndexOlderSegments has found, or nil.
func (j *Journal) GetSegmentDamage() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.segmentDamage
}
