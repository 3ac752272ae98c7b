package logstore

import (
	"cmp"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

func comparePositions(a, b *consensuspb.Position) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// computeRepairBound returns LogMetadata.RepairBound for the damage that the replay has found, and for any earlier unrepaired one.
func (r *replayer) computeRepairBound() *consensuspb.Position {
	bound := r.tailMarker.GetLastEntry()
	if r.markerLoss != nil || bound == nil && (!r.isMetadataIntact || r.lastPosition == nil || r.commitIndex > r.lastPosition.Index) {
		return nil
	}
	if bound == nil || r.lastPosition != nil && comparePositions(r.lastPosition, bound) > 0 {
		bound = r.lastPosition
	}
	if stored := r.metadata.RepairBound; len(r.metadata.RepairPeers) > 0 && (stored == nil || comparePositions(stored, bound) > 0) {
		return stored
	}
	return bound
}

// findCommitPosition returns Store.Commit. An entry that was replaced counts too, since only a later term can have committed its index.
func (r *replayer) findCommitPosition(checkpointIndex uint64) *consensuspb.Position {
	commit := &consensuspb.Position{Term: r.log.base.Term, Index: max(r.commitIndex, checkpointIndex)}
	for _, start := range r.termStarts {
		if start.Index <= commit.Index {
			commit.Term = max(commit.Term, start.Term)
		}
	}
	return commit
}

// GetRepairBound returns LogMetadata.RepairBound, which may be nil.
func (f *Files) GetRepairBound() *consensuspb.Position { return f.repairBound.Load() }

// LimitRepairBound records that a log which reaches bound repairs this one. It does no I/O: the next WriteBatch
// stores it first. Calls must not be concurrent.
func (f *Files) LimitRepairBound(bound *consensuspb.Position) {
	if known := f.repairBound.Load(); known == nil || comparePositions(bound, known) < 0 {
		f.repairBound.Store(bound)
		f.isRepairBoundPending.Store(true)
	}
}
