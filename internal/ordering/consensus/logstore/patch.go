package logstore

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// Hole is a run of damaged records that an intact entry, the anchor, follows. Any log that has the anchor has
// the entries that preceded it here. Those below FirstIndex were committed, so no damaged record replaced them.
type Hole struct{ FirstIndex, AnchorIndex, AnchorTerm uint64 }

// Patches is what other voters have supplied for a damaged log.
type Patches struct {
	// Entries has those from FirstIndex up to AnchorIndex for some holes.
	Entries map[Hole][]*raftpb.Entry
	// Base is nil, or that of another log. It replaces the entries through its index, which the intact records
	// must show as committed: both logs then had the same entries up to there.
	Base *consensuspb.Base
	// IsExhausted is set if a majority of the voters had nothing more to supply.
	IsExhausted bool
}

// holeTracker is the part of a replayer that follows the records that the wal skips.
type holeTracker struct {
	patches Patches
	// isRebased is set if the log starts at patches.Base.
	isRebased bool
	// holes have no patch.
	holes []Hole
	// recordDamage is the damage of the first segment with skipped records, and skippedSegment is the last such segment.
	recordDamage   error
	skippedSegment uint64
	// firstIndex is that of a hole whose anchor has not been replayed yet, or 0.
	firstIndex uint64
	// commitIndex is the highest one in any intact record.
	commitIndex uint64
	// patchedData has the data of the entries that have no record, by index.
	patchedData map[uint64][]byte
}

// isInterrupted reports whether the replayed log ends at a hole.
func (h *holeTracker) isInterrupted() bool { return h.firstIndex != 0 || len(h.holes) > 0 }

// chooseBase returns the base of the replayed log, which checkpointIndex covers.
func (r *replayer) chooseBase(stored *consensuspb.Base, checkpointIndex uint64) *consensuspb.Base {
	patch := r.patches.Base
	hasPatch := patch != nil && patch.Index <= checkpointIndex
	if stored.Index > checkpointIndex {
		err := fmt.Errorf("the log starts after index %d, but the checkpoint is at index %d", stored.Index, checkpointIndex)
		if !hasPatch {
			r.noteDamage(err)
			r.isCheckpointMissing = true
			return r.metadata.Base
		}
		// The entries between the two bases are a hole.
		r.firstIndex, r.recordDamage = patch.Index+1, err
	} else if !hasPatch || patch.Index <= stored.Index {
		return stored
	}
	r.isRebased = true
	return patch
}

func (r *replayer) noteSkippedRecord(skipped wal.SkippedRecord) {
	position := skipped.Position
	isCompacted := position.Segment == r.metadata.StartSegment && position.Offset+wal.RecordOverheadBytes+position.Length <= r.metadata.StartOffset
	if r.skippedSegment = position.Segment; !isCompacted && r.unusedCopySegment == 0 {
		r.openHole()
	}
}

// openHole starts a hole above the commit index, since the lost records may have replaced any later entry.
func (r *replayer) openHole() {
	r.firstIndex, r.lastPosition = cmp.Or(r.firstIndex, max(r.commitIndex, r.log.base.Index)+1), nil
}

// noteMissingRecords opens a hole if next does not continue the log, as after the loss of a segment file.
func (r *replayer) noteMissingRecords(next record) {
	requiredIndex := next.state.Commit
	if next.hasEntry() {
		requiredIndex = next.index - 1
	}
	if r.damage == nil && !r.isInterrupted() && requiredIndex > r.log.lastIndex {
		r.recordDamage = cmp.Or(r.recordDamage, fmt.Errorf("the records of the entries %d to %d are missing", r.log.lastIndex+1, requiredIndex))
		r.openHole()
	}
}

func (r *replayer) noteSegmentDamage(segment uint64, err error) {
	switch {
	case r.unusedCopySegment != 0:
	case segment != r.skippedSegment:
		r.noteDamage(err)
		r.lastPosition = nil
	case r.recordDamage == nil:
		r.recordDamage = err
	}
}

// closeHole appends the patch of the open hole, which ends at anchor, or records that there is none.
func (r *replayer) closeHole(anchor record) error {
	hole := Hole{FirstIndex: r.firstIndex, AnchorIndex: anchor.index, AnchorTerm: anchor.term}
	entries, hasPatch := r.patches.Entries[hole]
	if r.firstIndex = 0; !hasPatch && (!r.isRebased || anchor.index > r.log.base.Index) {
		r.holes = append(r.holes, hole)
	}
	if hole.FirstIndex > r.log.lastIndex+1 {
		r.noteDamage(fmt.Errorf("commit index %d follows last index %d", hole.FirstIndex-1, r.log.lastIndex))
	}
	if r.damage != nil || r.isInterrupted() {
		return nil
	}
	for _, entry := range entries {
		if err := r.log.appendSlot(entry); err != nil {
			return err
		}
		r.patchedData[entry.GetIndex()] = entry.Data
	}
	return nil
}
