package changejournal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// Most of a journal is older than the store's checkpoint, and only change streams need it. Open
// therefore reads just the segments of the replay. See journal/restart-time.md.

var errStopScan = errors.New("the scan was stopped")

// replaySegments indexes the segments that may have a block above replayAfter, and replays those blocks.
func (j *Journal) replaySegments(replayAfter keyspace.Version, replay func(Block) error) error {
	segments := j.log.ListSegments()
	for index, segment := range slices.Backward(segments) {
		if start, isKnown := j.readSegmentStart(segment.Number); isKnown && start <= replayAfter {
			j.hasOlderSegments, segments = index > 0, segments[index:]
			break
		}
	}
	queue := replayQueue{replay: replay, onDamage: func(err error) {
		if j.segmentDamage == nil {
			j.config.Logger.Error("change journal block is damaged", "error", err)
			j.segmentDamage = err
		}
	}}
	defer queue.waitForDecoders()
	var repairer boundsRepairer
	if !j.hasOlderSegments && replayAfter > keyspace.InitialVersion {
		// Trim has removed the predecessor of the oldest block only after a checkpoint that includes it.
		repairer.knownAfter = replayAfter
	}
	err := j.indexSegments(segments, repairer, func(block Block, body []byte) error {
		if block.Through <= replayAfter {
			return nil
		}
		return queue.addBlock(block, body)
	})
	if err == nil {
		err = queue.replayRemaining()
	}
	if j.segmentDamage != nil {
		j.retainedThrough = j.through
	}
	return err
}

// readSegmentStart returns After of the first block of a segment, unless the segment is empty or
// that block is unreadable or has After 0.
func (j *Journal) readSegmentStart(segment uint64) (start keyspace.Version, isKnown bool) {
	_ = j.log.ScanSegment(segment, func(_ wal.Position, record []byte) error {
		block, _, err := decodeHeader(record)
		start, isKnown = block.After, err == nil && !block.hasZeroAfter
		return errStopScan
	})
	return start, isKnown
}

// indexSegments adds the intact blocks of segments to a journal that is not in use, and visits each.
func (j *Journal) indexSegments(segments []wal.SegmentInfo, repairer boundsRepairer, visit func(block Block, body []byte) error) error {
	for _, segment := range segments {
		var ranges keyspace.RangeSet
		loader := batchLoader{journal: j}
		err := j.log.ScanSegment(segment.Number, func(position wal.Position, record []byte) error {
			block, body, err := decodeHeader(record)
			if err != nil {
				return err
			}
			if err := repairer.repairBounds(&block, hasCommits(body)); err != nil {
				return err
			}
			if !block.omitsRanges {
				ranges = block.Ranges
			}
			block.Ranges = ranges
			j.config.Observed.Observe(block.Position)
			batches, _ := splitReferences(body)
			j.shared.addReferences(batches, segment.Number)
			// Damage to a shared batch is damage to this segment.
			if block.batches, err = loader.loadBatches(body); err != nil {
				return err
			}
			if !j.truncateIndex(block.After) {
				j.resetIndex(block.After)
			}
			j.extendCoverage(block)
			j.indexBlock(block, position, hasCommits(body))
			j.recentAfter = block.Through
			return visit(block, body)
		})
		if errors.Is(err, wal.ErrCorrupt) {
			j.config.Logger.Error("change journal segment is damaged", "segment", segment.Number, "error", err)
			repairer = boundsRepairer{}
			if j.segmentDamage, j.unreadable = err, nil; errors.Is(err, syscall.EIO) {
				j.unreadable = &unreadableSegment{number: segment.Number, rereadDelay: rereadInterval, readTime: time.Now()}
			}
		} else if err != nil {
			return err
		}
	}
	return nil
}

// truncateIndex makes a journal that is not in use end at version, and returns false if it does not span that
// version. A start that could not read some blocks has written their commits again.
func (j *Journal) truncateIndex(version keyspace.Version) bool {
	if version < j.oldest || version >= j.through {
		return version == j.through
	}
	if index := j.findStoredAfter(version); index < len(j.stored) {
		j.stored = j.stored[:index+1]
		j.stored[index].through = version
	}
	j.through, j.writtenThrough, j.recentAfter = version, version, version
	j.coverage = j.coverage.Update(j.ranges, func(start keyspace.Version) keyspace.Version { return min(start, version) })
	return true
}

// IndexOlderSegments makes the blocks readable that Open has skipped. Until it returns, Read and
// GetStarts treat them as truncated, and the caller calls neither Trim nor Restart concurrently.
func (j *Journal) IndexOlderSegments(ctx context.Context) error {
	j.mutex.Lock()
	hasOlderSegments := j.hasOlderSegments
	j.mutex.Unlock()
	if !hasOlderSegments {
		return nil
	}
	return j.prependOlderSegments(ctx)
}

// prependOlderSegments indexes the segments before j.firstSegment, if they reach j.olderThrough.
func (j *Journal) prependOlderSegments(ctx context.Context) error {
	j.mutex.Lock()
	firstSegment, through := j.firstSegment, j.olderThrough
	j.mutex.Unlock()
	segments := slices.DeleteFunc(j.log.ListSegments(), func(segment wal.SegmentInfo) bool { return segment.Number >= firstSegment })
	older := &Journal{config: j.config, log: j.log, shared: j.shared}
	older.resetIndex(0)
	if err := older.indexSegments(segments, boundsRepairer{}, func(Block, []byte) error { return ctx.Err() }); err != nil {
		return fmt.Errorf("index change journal %s: %w", j.config.Directory, err)
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.hasOlderSegments, j.unreadable = false, older.unreadable
	if older.segmentDamage != nil {
		j.segmentDamage, j.retainedThrough = older.segmentDamage, max(j.retainedThrough, through)
	}
	if hasGap := !older.truncateIndex(through) || j.oldest != through; hasGap {
		return nil
	}
	j.oldest, j.stored = older.oldest, slices.Concat(older.stored, j.stored)
	j.firstSegment, j.olderThrough = older.firstSegment, older.olderThrough
	maps.Copy(j.segmentEnds, older.segmentEnds)
	j.coverage = j.coverage.Combine(older.coverage, func(start, olderStart keyspace.Version) keyspace.Version {
		if start > through {
			return start
		}
		return min(start, olderStart)
	})
	return nil
}
