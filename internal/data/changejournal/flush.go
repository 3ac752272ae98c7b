package changejournal

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

const (
	// defaultMinSharingBytes is reached at about 1,400 folder transactions per second. A pinned segment is recycled
	// later, which makes the syncs of a new bundle log cost more than a lower rate saves.
	defaultMinSharingBytes = 512 << 10
	// maxPostponedBytes bounds the commits that Flush leaves pending until the bundle log has synced their batches.
	maxPostponedBytes = 4 << 20
)

// Flush writes the blocks appended so far, without a sync. It may leave the last maxPostponedBytes to a later call.
// It may be called again after an error.
func (j *Journal) Flush() error { return j.writePending(maxPostponedBytes) }

// Sync makes every earlier Append durable, and returns the version through which the journal is.
func (j *Journal) Sync() (keyspace.Version, error) {
	if err := j.writePending(0); err != nil {
		return 0, err
	}
	j.unsyncedBytes = 0
	j.mutex.Lock()
	through := j.writtenThrough
	j.mutex.Unlock()
	return through, j.log.Sync()
}

// writePending writes the pending blocks, except for up to postponableBytes that may yet become shareable.
func (j *Journal) writePending(postponableBytes int) error {
	j.mutex.Lock()
	blocks, recent, details, pendingBytes := slices.Clone(j.pending), j.recent, j.details, j.pendingBytes
	j.mutex.Unlock()
	bundleLog := j.shared.getBundleLog()
	isShareable, isBusy := bundleLog != nil && bundleLog.IsShareable(), j.unsyncedBytes+pendingBytes >= j.config.MinSharingBytes
	var bundles [][]byte
	for _, block := range blocks {
		_, recent = SplitCommits(recent, block.After)
		details = details[len(details)-len(recent):]
		block.Commits, recent = SplitCommits(recent, block.Through)
		blockDetails, byteCount := details[:len(block.Commits)], 0
		for _, detail := range blockDetails {
			bundles, byteCount = append(bundles, detail.bundle), byteCount+detail.byteCount
		}
		block.Bundles, bundles = bundles, bundles[:0]
		// With fewer keys, the pinned segments would be larger than the blocks.
		if isShareable && block.Ranges.Covers(keyspace.FullRange) {
			if pendingBytes < postponableBytes && (!isBusy || !j.shared.hasAllBatches(blockDetails)) {
				break
			}
			if isBusy {
				block.references = j.shared.omitBundles(blockDetails, block.Bundles)
			}
		}
		block.Position = j.config.Observed.GetPosition()
		position, err := j.writeBlock(block)
		if j.shared.endReservations(); err != nil {
			return err
		}
		block.filter = j.encoder.filter
		j.markWritten(block, position, byteCount)
		j.unsyncedBytes, pendingBytes = j.unsyncedBytes+byteCount, pendingBytes-byteCount
	}
	if cap(j.encoder.plain) > 4*blockBytes {
		j.encoder = blockEncoder{}
	}
	return nil
}

// writeBlock states the ranges of block only if they have changed, or it is the first of its segment.
func (j *Journal) writeBlock(block Block) (wal.Position, error) {
	if err := ValidateBlock(block); err != nil {
		return wal.Position{}, err
	}
	batches := block.references.batches
	// Trim removes whole journal segments, so each pins few segments of the bundle log.
	if j.shared.hasNewSegment(batches) {
		if _, err := j.log.Rotate(); err != nil {
			return wal.Position{}, err
		}
	}
	block.omitsRanges = block.Ranges.IsEqual(j.lastWrittenRanges)
	header, body := j.encoder.encode(block)
	if block.omitsRanges && !j.log.WouldAppendTo(j.lastWrittenSegment, len(header)+len(body)) {
		block.omitsRanges = false
		header, body = j.encoder.encode(block)
	}
	position, err := j.log.Append(header, body)
	if j.lastWrittenSegment = 0; err == nil {
		j.lastWrittenRanges, j.lastWrittenSegment = block.Ranges, position.Segment
	}
	// Open may find the block even after an error.
	if len(batches) > 0 {
		j.shared.addReferences(batches, getActiveSegment(j.log.ListSegments()))
	}
	return position, err
}
