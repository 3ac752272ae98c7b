package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// After a power loss, the wal cannot tell damage to its last records from a torn write. So no entry is reported as synced
// before a tail marker in another file names it. A marker that is synced concurrently with its batch has a copy
// of that batch, from which Open completes the log. Any other is synced afterward, so a log that ends before it is damaged.

// maxCopiedBytes bounds the records in a marker. Larger batches come from a rate at which disk bandwidth is scarcer than
// the time of a second sync. See journal/disk-bytes.md.
const maxCopiedBytes = 64 << 10

// buildTailMarker returns the marker after the appended writes, or nil if they change only the hard state. It copies
// their entries if those are small, and only extend a log that ended at previous, which may be nil.
func buildTailMarker(previous *consensuspb.Position, writes []Write) *consensuspb.TailMarker {
	marker := &consensuspb.TailMarker{PreviousEntry: previous, LastEntry: &consensuspb.Position{Index: previous.GetIndex()}}
	last, isCopied, copiedBytes := marker.LastEntry, previous != nil, 0
	for _, write := range writes {
		if write.Base != nil {
			last.Term, last.Index, isCopied = write.Base.Term, write.Base.Index, false
		}
		for i, entry := range write.Entries {
			copiedBytes += len(entry.Data) + wal.RecordOverheadBytes
			isCopied = isCopied && entry.GetIndex() == last.Index+1 && copiedBytes <= maxCopiedBytes
			last.Term, last.Index, marker.Segment, marker.Offset = entry.GetTerm(), entry.GetIndex(), write.positions[i].Segment, write.positions[i].Offset
		}
	}
	if last.Term == 0 {
		return nil
	}
	if !isCopied {
		marker.PreviousEntry = nil
		return marker
	}
	for _, write := range writes {
		for _, entry := range write.Entries {
			marker.Records = append(marker.Records, append(appendRecordHeader(nil, newEntryRecord(entry, write.State)), entry.Data...))
		}
	}
	return marker
}

// syncWrites makes the appended writes and their marker durable.
func (f *Files) syncWrites(writes []Write) error {
	marker := buildTailMarker(f.tail.lastEntry, writes)
	f.endsWithState.Store(len(writes[len(writes)-1].Entries) == 0)
	if len(marker.GetRecords()) > 0 {
		markerErr := make(chan error, 1)
		go func() { markerErr <- f.tail.writeMarker(marker) }()
		return errors.Join(f.wal.Sync(), <-markerErr)
	}
	if err := f.wal.Sync(); err != nil || marker == nil {
		return err
	}
	return f.tail.writeMarker(marker)
}

func (l *Log) getLastPosition() *consensuspb.Position {
	return &consensuspb.Position{Term: l.GetTerm(l.lastIndex), Index: l.lastIndex}
}

// listMissingRecords returns the records of marker that follow last, or nil if marker does not continue a log that ends there.
func listMissingRecords(marker *consensuspb.TailMarker, last *consensuspb.Position) [][]byte {
	if marker.PreviousEntry != nil && comparePositions(marker.PreviousEntry, last) == 0 {
		return marker.Records
	}
	index := slices.IndexFunc(marker.Records, func(payload []byte) bool {
		decoded, err := decodeRecord(payload)
		return err == nil && decoded.term == last.Term && decoded.index == last.Index
	})
	if index < 0 {
		return nil
	}
	return marker.Records[index+1:]
}

// applyTailMarker completes the replayed log from the stored marker, or else notes the damage if it lacks the marker's entry.
func (r *replayer) applyTailMarker(files *Files) error {
	marker, last := r.tailMarker, r.log.getLastPosition()
	if marker == nil {
		return nil
	}
	r.mergeVote(HardState{Term: marker.LastEntry.Term})
	if r.damage != nil || r.isInterrupted() {
		return nil
	}
	payloads := listMissingRecords(marker, last)
	if len(payloads) == 0 {
		// A later record may have replaced the marker's entry.
		isRecordMissing := cmp.Or(cmp.Compare(r.lastRecord.Segment, marker.Segment), cmp.Compare(r.lastRecord.Offset, marker.Offset)) < 0
		if isRecordMissing && comparePositions(last, marker.LastEntry) < 0 {
			r.noteDamage(fmt.Errorf("the log ends at index %d, but was synced through index %d: %w", last.Index, marker.LastEntry.Index, wal.ErrCorrupt))
		}
		return nil
	}
	for _, payload := range payloads {
		position, err := files.wal.Append(payload)
		if err == nil {
			err = r.replayRecord(position, payload)
		}
		if err != nil {
			return err
		}
	}
	// copyLog needs an empty segment.
	_, err := files.wal.Rotate()
	return err
}

// noteMarkerDamage counts an unreadable marker as damage to the log, which may have lost the batch that the marker named.
// The wal of a sole voter syncs its own length, and so needs no marker for that.
func (r *replayer) noteMarkerDamage(isSoleVoter bool) {
	if r.repairedDamage = errors.Join(r.repairedDamage, r.markerDamage); !r.metadata.HasTailSectors && (r.isMetadataIntact || r.damage == nil) {
		// The log is new, or an earlier release wrote it.
		r.markerLoss = nil
	}
	if isSoleVoter {
		r.repairedDamage = errors.Join(r.repairedDamage, r.markerLoss)
	} else if r.markerLoss != nil {
		r.damage = errors.Join(r.damage, r.markerLoss)
	}
}

// updateTailMarker makes a marker cover the replayed entries, since the node may acknowledge them without another write.
func (r *replayer) updateTailMarker(files *Files) error {
	marker := &consensuspb.TailMarker{LastEntry: r.log.getLastPosition(), Segment: r.lastRecord.Segment, Offset: r.lastRecord.Offset}
	switch {
	case r.damage == nil:
		if err := files.tail.writeBothFiles(marker); err != nil || r.metadata.HasTailSectors {
			return err
		}
		return files.updateMetadata(func(metadata *consensuspb.LogMetadata) { metadata.HasTailSectors = true })
	case r.markerLoss != nil:
		files.pendingMarker = marker
	case r.tailMarker != nil && comparePositions(marker.LastEntry, r.tailMarker.LastEntry) > 0:
		return files.tail.writeMarker(marker)
	}
	return nil
}
