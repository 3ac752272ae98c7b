package blob

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// Not even an old image can have lost an item of a group that was created after the holder's start and its last damage.
// The first members of such a group verify each other, although one of them has died. See journal/bugs/bug-new-group-on-a-dead-node.md.

const newGroupsRetryDelay = time.Second

// newGroupTracker knows which groups are newer than any loss of the holder. Holder.mutex guards the ids.
type newGroupTracker struct {
	// firstGroupID is the least id of those groups, or 0 while that is unknown.
	firstGroupID uint64
	// verificationID is chosen before firstGroupID is read. Damage sets both to 0.
	verificationID uint64
	invalidated    lifetime.Signal
}

func (t *newGroupTracker) invalidateIDs() {
	t.firstGroupID, t.verificationID = 0, 0
	t.invalidated.Send()
}

// TrackNewGroups must be called at most once. readNextGroupID returns an id above those of all groups that were created before its call.
func (h *Holder) TrackNewGroups(readNextGroupID func(context.Context) (uint64, error)) {
	h.tasks.Start(func(ctx context.Context) {
		for {
			if h.refreshNewGroups(ctx, readNextGroupID) {
				select {
				case <-h.newGroups.invalidated:
				case <-ctx.Done():
				}
			}
			if !lifetime.Sleep(ctx, newGroupsRetryDelay) {
				return
			}
		}
	})
}

func (h *Holder) refreshNewGroups(ctx context.Context, readNextGroupID func(context.Context) (uint64, error)) (isRefreshed bool) {
	verificationID := generateVerificationID()
	h.mutex.Lock()
	h.newGroups.verificationID = verificationID
	h.mutex.Unlock()
	firstGroupID, err := readNextGroupID(ctx)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isRefreshed = err == nil && h.newGroups.verificationID == verificationID; isRefreshed {
		h.newGroups.firstGroupID = firstGroupID
	}
	return isRefreshed
}

// getNewGroupVerificationID returns 0 unless the group is newer than any loss, and is either unchanged since its creation on
// this node or newer than the node's map. The caller holds h.mutex.
func (h *Holder) getNewGroupVerificationID(groupID uint64) uint64 {
	clusterMap := h.env.View.GetState().Map
	group := clusterMap.FindBlobGroup(groupID)
	isUnchanged := groupID >= clusterMap.NextBlobGroupId || group.GetEpoch() == 1 && slices.Contains(group.Members, h.env.NodeID)
	if h.newGroups.firstGroupID == 0 || groupID < h.newGroups.firstGroupID || !isUnchanged {
		return 0
	}
	return h.newGroups.verificationID
}
