package blob

import (
	"slices"
	"sync"
)

// A sweep lists every live chunk of a group below its lease floor. If that floor is above the epochs in the unindexed
// packs, and the node has all listed chunks of each of its groups, those packs hide no chunk that it needs.

// sweepProof is the progress of that proof. A chunkStore finds all its unindexed packs when it opens.
type sweepProof struct {
	mutex sync.Mutex
	// minLeaseFloor is 0, or above the lease epoch of every chunk that was written before the store opened.
	minLeaseFloor uint64
	// completeBelow maps a group to the id below which the node has every live chunk.
	completeBelow map[uint64]itemID
}

// BeginSweepProof calls getEpochBound if the node has unindexed packs and no earlier call has succeeded. That
// function returns a value above the lease epoch of every existing chunk, and schedules a sweep at that lease floor.
func (h *Holder) BeginSweepProof(getEpochBound func() (uint64, error)) error {
	return h.useChunks(func(chunks *chunkStore) error {
		proof := &chunks.sweepProof
		if len(chunks.unindexed.listRetainedSegments()) == 0 || proof.getMinLeaseFloor() != 0 {
			return nil
		}
		epochBound, err := getEpochBound()
		if err == nil {
			proof.mutex.Lock()
			defer proof.mutex.Unlock()
			proof.minLeaseFloor, proof.completeBelow = epochBound, map[uint64]itemID{}
		}
		return err
	})
}

func (p *sweepProof) getMinLeaseFloor() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.minLeaseFloor
}

// extendSweepProof takes the ascending ids of all live chunks of the group in [start, end) below leaseFloor.
func (s *chunkStore) extendSweepProof(groupID, leaseFloor uint64, start, end itemID, liveIDs []itemID) error {
	proof := &s.sweepProof
	if minLeaseFloor := proof.getMinLeaseFloor(); minLeaseFloor == 0 || leaseFloor < minLeaseFloor || len(s.unindexed.listRetainedSegments()) == 0 {
		return nil
	}
	missing, err := s.findMissing(groupID, liveIDs)
	proof.mutex.Lock()
	defer proof.mutex.Unlock()
	if bound := proof.completeBelow[groupID]; err == nil && len(missing) == 0 && compareItemIDs(start, bound) <= 0 && compareItemIDs(bound, end) < 0 {
		proof.completeBelow[groupID] = end
	}
	return err
}

// applySweepProof permits the removal of the unindexed packs if the proof covers each group that the node holds
// or has to hand off.
func (h *Holder) applySweepProof() {
	groups := h.env.View.GetState().Map.BlobGroups
	// A store that is unavailable begins a new proof when it opens.
	_ = h.useChunks(func(chunks *chunkStore) error {
		proof := &chunks.sweepProof
		proof.mutex.Lock()
		defer proof.mutex.Unlock()
		for _, group := range groups {
			if (h.isAssigned(group) || slices.Contains(group.PendingHandoffs, h.env.NodeID)) && proof.completeBelow[group.Id] != maxItemID {
				return nil
			}
		}
		if len(proof.completeBelow) > 0 {
			chunks.unindexed.removeAllSegments()
			chunks.noteUnknownGarbage()
		}
		return nil
	})
}
