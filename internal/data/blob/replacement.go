package blob

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// The items of an unindexed segment are unknown, so only counting proves that they have other copies: each
// is on write_quorum holders, and fewer holders have unreadable data. The quorum that counts is the one from
// before the damage, since no later move has copied those items.

const (
	// unindexedQuorumFileName holds Holder.unindexedQuorum while that is not 0.
	unindexedQuorumFileName      = "unindexed-quorum"
	unindexedQuorumFormatVersion = 1
)

func (h *Holder) loadUnindexedQuorum() error {
	encoded, err := durable.ReadFile(h.env.FS, h.env.FS.PathJoin(h.directory, unindexedQuorumFileName), unindexedQuorumFormatVersion)
	if !errors.Is(err, fs.ErrNotExist) {
		// An unreadable file gives the lowest quorum.
		quorum, _ := binary.Uvarint(encoded)
		h.unindexedQuorum = uint32(max(quorum, 1))
	}
	return h.updateUnindexedQuorum()
}

// updateUnindexedQuorum stores the current write quorum if the node has its first unindexed segment, and
// removes it with the last one.
func (h *Holder) updateUnindexedQuorum() error {
	h.mutex.Lock()
	hasSegments, isRebuilding := h.countUnindexedSegments() > 0, h.chunks == nil
	h.mutex.Unlock()
	if isRebuilding || hasSegments == (h.unindexedQuorum > 0) {
		return nil
	}
	path := h.env.FS.PathJoin(h.directory, unindexedQuorumFileName)
	if !hasSegments {
		h.unindexedQuorum = 0
		return h.env.FS.RemoveAll(path)
	}
	h.unindexedQuorum = math.MaxUint32
	for _, group := range h.env.View.GetState().Map.BlobGroups {
		h.unindexedQuorum = min(h.unindexedQuorum, group.WriteQuorum)
	}
	return durable.WriteFile(h.env.FS, path, unindexedQuorumFormatVersion, binary.AppendUvarint(nil, uint64(h.unindexedQuorum)))
}

// areUnindexedItemsReplaced reports whether each group of the node is verified or handed off, at a write quorum
// that has not risen.
func (h *Holder) areUnindexedItemsReplaced() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return !slices.ContainsFunc(h.env.View.GetState().Map.BlobGroups, func(group *topologypb.BlobGroup) bool {
		state := h.groups[group.Id]
		if state == nil {
			return h.isAssigned(group) || h.mayHandOffUnindexedItems(group)
		}
		needsHandoff := !h.isAssigned(group) || h.mayHandOffUnindexedItems(group)
		return group.WriteQuorum > h.unindexedQuorum || h.isAssigned(group) && state.verificationID == 0 || needsHandoff && state.handoffEpoch != group.Epoch
	})
}

// mayHandOffUnindexedItems reports whether group, which may be nil, awaits a handoff from a node that has
// unindexed segments. The caller holds h.mutex.
func (h *Holder) mayHandOffUnindexedItems(group *topologypb.BlobGroup) bool {
	return slices.Contains(group.GetPendingHandoffs(), h.env.NodeID) && h.countUnindexedSegments() > 0
}

// checkUnindexedItemsHaveCopies returns an error if an unindexed segment may have an item of group that no
// other holder can read.
func (h *Holder) checkUnindexedItemsHaveCopies(ctx context.Context, group *topologypb.BlobGroup) error {
	h.mutex.Lock()
	segmentCount := h.countUnindexedSegments()
	h.mutex.Unlock()
	if segmentCount == 0 {
		return nil
	}
	doubtfulCount := uint32(1)
	for _, id := range slices.Concat(group.Members, group.PendingHandoffs) {
		if id == h.env.NodeID {
			continue
		}
		response, err := callWithTimeout(ctx, getVerificationMethod.Call, h.env.Peers.GetPeer(id), &blobpb.GetVerificationRequest{GroupId: group.Id})
		if err != nil || response.HasUnreadableData {
			doubtfulCount++
		}
	}
	if doubtfulCount >= group.WriteQuorum {
		return fmt.Errorf("%d holders of blob group %d have unreadable data or do not answer, expected fewer than %d", doubtfulCount, group.Id, group.WriteQuorum)
	}
	return nil
}
