package blob

import "github.com/palisade-docs/quire/internal/cluster/topology"

// A sweep lists every live chunk of a group below its lease floor. Once that floor has passed the writes of a former
// member, a member that has all listed chunks needs no handoff from it. The audit floor serves as well: a chunk below it
// is committed later only if a member has it.

// groupAudit says that the node had every live chunk below completeBelow, in sweeps at one epoch of the group.
type groupAudit struct {
	epoch         uint64
	completeBelow itemID
}

// extendAudit takes the ascending ids of all live chunks of the group in [start, end) below leaseFloor.
func (h *Holder) extendAudit(chunks *chunkStore, groupID, leaseFloor uint64, start, end itemID, liveIDs []itemID) error {
	group := h.findGroup(groupID)
	if !topology.CanAuditHandoffs(group, leaseFloor) {
		return nil
	}
	missing, err := chunks.findMissing(groupID, liveIDs)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := h.groups[groupID]
	if state == nil {
		return err
	}
	audit := &state.audit
	if audit.epoch != group.Epoch || start == (itemID{}) {
		*audit = groupAudit{epoch: group.Epoch}
	}
	if err == nil && len(missing) == 0 && start == audit.completeBelow {
		audit.completeBelow = end
	}
	return err
}
