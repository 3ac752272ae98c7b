package blob

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// The items of an unindexed segment are unknown, but counting shows that they have other copies: each
// is on write_quorum holders, and fewer holders have unreadable data. The quorum that counts is the one from
// before the damage, since no later move has copied those items. For the same reason, the holders include
// the former members with a pending handoff.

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
		h.unindexedQuorum.Store(uint32(max(quorum, 1)))
		h.hadUnindexedSegments = true
	}
	h.startQuorum.Store(math.MaxUint32)
	for _, group := range h.env.View.GetState().Map.BlobGroups {
		h.startQuorum.Store(min(h.startQuorum.Load(), group.WriteQuorum))
	}
	return h.updateUnindexedQuorum(math.MaxUint32)
}

// expireStartQuorum stores h.startQuorum if the first successful verification has found damage.
func (h *Holder) expireStartQuorum(ctx context.Context) {
	for h.waitForVerification(ctx) {
		if h.useChunks(func(*chunkStore) error { return nil }) == nil {
			h.updateUnindexedQuorumOrStop(ctx)
			h.startQuorum.Store(math.MaxUint32)
			return
		}
		lifetime.Sleep(ctx, healthPollInterval) // The index is being rebuilt.
	}
}

// updateUnindexedQuorum stores the current write quorum, or maxQuorum if that is lower, while the node has unindexed segments, or damaged items,
// which a crash can turn into those. While a segment may become readable again, the copies on removed holders are subtracted,
// because the map forgets those holders after the repair.
func (h *Holder) updateUnindexedQuorum(maxQuorum uint32) error {
	h.unindexedQuorumLock <- struct{}{}
	defer func() { <-h.unindexedQuorumLock }()
	return h.updateUnindexedQuorumLocked(maxQuorum)
}

func (h *Holder) updateUnindexedQuorumLocked(maxQuorum uint32) error {
	h.mutex.Lock()
	hasSegments, chunks, isVerifying := h.countUnindexedSegments() > 0, h.chunks, h.isVerifying()
	maxQuorum = min(maxQuorum, h.startQuorum.Load())
	h.mutex.Unlock()
	storedQuorum, hasItems := h.unindexedQuorum.Load(), h.hasDamagedItems()
	if isRebuilding := chunks == nil; isRebuilding || !hasSegments && !hasItems && storedQuorum == 0 {
		return nil
	}
	path := h.env.FS.PathJoin(h.directory, unindexedQuorumFileName)
	if !hasSegments && !hasItems {
		if isVerifying || !h.areRereadItemsSent() {
			return nil
		}
		h.unindexedQuorum.Store(0)
		return h.env.FS.RemoveAll(path)
	}
	quorum, hasReadErrors := min(cmp.Or(storedQuorum, maxQuorum), maxQuorum), hasItems || chunks.unindexed.hasReadErrors() || h.batches.unindexed.hasReadErrors()
	clusterMap := h.env.View.GetState().Map
	for _, group := range clusterMap.BlobGroups {
		if storedQuorum == 0 {
			quorum = min(quorum, group.WriteQuorum)
		}
		if holders := listHolders(group); hasReadErrors && slices.Contains(holders, h.env.NodeID) {
			removedIDs := slices.DeleteFunc(holders, func(id topology.NodeID) bool { return clusterMap.FindNode(id) != nil })
			quorum = min(quorum, uint32(max(int(group.WriteQuorum)-len(removedIDs), 1)))
		}
	}
	if quorum == storedQuorum {
		return nil
	}
	h.unindexedQuorum.Store(quorum)
	return durable.WriteFile(h.env.FS, path, unindexedQuorumFormatVersion, binary.AppendUvarint(nil, uint64(quorum)))
}

// areRereadItemsSent reports whether the items that were unreadable have the current write quorum of copies. Until
// then, the next error must be counted against the earlier quorum.
func (h *Holder) areRereadItemsSent() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for groupID, state := range h.groups {
		if !h.isAssigned(h.findGroup(groupID)) || state.mayHaveUnsentItems.Load() || state.damageCount != state.repairedCount {
			return false
		}
	}
	// There are no groups before startGroups.
	return len(h.groups) > 0
}

func (h *Holder) updateUnindexedQuorumOrStop(ctx context.Context) {
	if err := h.updateUnindexedQuorum(math.MaxUint32); err != nil && ctx.Err() == nil {
		h.env.OnFatal(err)
	}
}

// awaitUnindexedQuorumUpdate is updateUnindexedQuorum for an RPC. It returns NoSpace if the update waits for a full or
// stalled disk, and the write then continues in the background.
func (h *Holder) awaitUnindexedQuorumUpdate(ctx context.Context) error {
	result := make(chan error, 1)
	runUpdate := func(ctx context.Context) {
		defer func() { <-h.unindexedQuorumLock }()
		err := h.updateUnindexedQuorumLocked(math.MaxUint32)
		if err != nil && ctx.Err() == nil {
			h.env.OnFatal(err)
		}
		result <- err
	}
	for lock := h.unindexedQuorumLock; ; {
		select {
		case lock <- struct{}{}:
			if !h.tasks.Start(runUpdate) {
				<-lock
				return errcode.New(errcode.Unavailable, "node %d is stopping", h.env.NodeID)
			}
			lock = nil
		case err := <-result:
			return err
		case <-time.After(healthPollInterval):
			if h.env.Disk.IsStalled() {
				return errcode.New(errcode.NoSpace, "node %d cannot write %s to its full or stalled disk", h.env.NodeID, unindexedQuorumFileName)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// areUnindexedItemsReplaced reports whether each group of the node is verified or handed off. Verification assumes
// the current write quorum, so the holders of a group with a higher one than h.unindexedQuorum are counted again.
func (h *Holder) areUnindexedItemsReplaced(ctx context.Context) bool {
	groups := h.env.View.GetState().Map.BlobGroups
	return h.areGroupsVerifiedOrHandedOff(groups) && !slices.ContainsFunc(groups, func(group *topologypb.BlobGroup) bool {
		return group.WriteQuorum > h.unindexedQuorum.Load() && h.checkUnindexedItemsHaveCopies(ctx, group) != nil
	})
}

func (h *Holder) areGroupsVerifiedOrHandedOff(groups []*topologypb.BlobGroup) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return !slices.ContainsFunc(groups, func(group *topologypb.BlobGroup) bool {
		state := h.groups[group.Id]
		if state == nil {
			return h.isAssigned(group) || h.mayHandOffUnindexedItems(group)
		}
		needsHandoff := !h.isAssigned(group) || h.mayHandOffUnindexedItems(group)
		return h.isAssigned(group) && state.verificationID == 0 || needsHandoff && state.handoffEpoch != group.Epoch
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
	otherHolders := slices.DeleteFunc(listHolders(group), func(id topology.NodeID) bool { return id == h.env.NodeID })
	unreadableCount := 1 + h.countUnreadableHolders(ctx, group.Id, otherHolders)
	if quorum := int(min(group.WriteQuorum, h.unindexedQuorum.Load())); unreadableCount >= quorum {
		return fmt.Errorf("%d holders of blob group %d have unreadable data or do not answer, expected fewer than %d", unreadableCount, group.Id, quorum)
	}
	return nil
}

// countUnreadableHolders returns how many of ids have unreadable data of the group or do not answer.
func (h *Holder) countUnreadableHolders(ctx context.Context, groupID uint64, ids []topology.NodeID) (holderCount int) {
	isReadable := func(id topology.NodeID) bool {
		if id == h.env.NodeID {
			return !h.hasUnreadableData(groupID)
		}
		if !h.env.Peers.IsHealthy(id) {
			return false
		}
		response, err := h.fetchVerification(ctx, id, groupID)
		return err == nil && !response.HasUnreadableData
	}
	for _, id := range ids {
		if !isReadable(id) {
			holderCount++
		}
	}
	return holderCount
}

func listHolders(group *topologypb.BlobGroup) []topology.NodeID {
	return slices.Concat(group.Members, listFormerHolders(group))
}

// listFormerHolders returns the nodes that have a pending handoff of group and are not its members.
func listFormerHolders(group *topologypb.BlobGroup) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(group.PendingHandoffs), func(id topology.NodeID) bool { return slices.Contains(group.Members, id) })
}
