package blob

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	// comparisonInterval is the mean time between comparisons that nothing requested. It bounds how
	// long a missed write stays unnoticed if its writer has died.
	comparisonInterval = 2 * time.Minute
	// Failed comparisons are repeated with exponential backoff between these bounds.
	minComparisonDelay = 250 * time.Millisecond
	maxComparisonDelay = 4 * time.Second
	healthPollInterval = 500 * time.Millisecond
)

var itemKinds = []blobpb.Kind{blobpb.Kind_KIND_BATCH, blobpb.Kind_KIND_CHUNK}

// groupState is the holder's progress in one group. One goroutine copies and deletes the group's
// data, so those two never overlap. Holder.mutex guards the fields.
type groupState struct {
	wake lifetime.Signal
	// epoch is the group's epoch in the last map that startGroups saw.
	epoch uint64
	// cancelComparison ends the running comparison, if any.
	cancelComparison context.CancelFunc
	// comparedEpoch is the epoch of the last comparison with enough members, if isCompared.
	comparedEpoch uint64
	isCompared    bool
	// emptyEpoch is the last epoch at which the group was sealed and had no item on this node, or 0.
	emptyEpoch uint64
	// isCopying is set from the discovery of a missing item to the end of a successful comparison.
	isCopying bool
	// A damaged copy raises damageCount; a successful comparison raises repairedCount to match.
	damageCount, repairedCount uint64
	// unreadableItemCount is the number of damaged items that the last comparison did not replace, or that a
	// former member still has.
	unreadableItemCount int
	// mayHaveUnsentItems is set from unreadable data, which other members cannot copy, to the next sendRereadItems
	// that succeeds. Only the group's goroutine changes it.
	mayHaveUnsentItems atomic.Bool
	// verificationID is 0 while the node's inventory is unverified.
	verificationID uint64
	// handoffEpoch is the last epoch at which write_quorum members had every local item, or 0.
	handoffEpoch uint64
	audit        groupAudit
	// decodedEpoch is 0, or the epoch at which the verified inventory with decodedVerificationID had no stub left to decode.
	decodedEpoch, decodedVerificationID uint64
	// stubReceiptCount rises with each arrival of stubs, which voids a running search for them.
	stubReceiptCount uint64
}

// isCompleteAt reports whether the last comparison had the given epoch, and nothing is known to be missing. s may be nil.
func (s *groupState) isCompleteAt(epoch uint64) bool {
	return s != nil && s.isCompared && s.comparedEpoch == epoch && !s.isCopying && s.damageCount == s.repairedCount
}

// isDecodedAt reports whether the node has a replica of each chunk that the group had at epoch, unless that is lost. s may be nil.
func (s *groupState) isDecodedAt(epoch uint64) bool {
	return s.isCompleteAt(epoch) && s.decodedEpoch == epoch && s.verificationID == s.decodedVerificationID
}

// FillReport sets the fields that list groups. A member's group counts as incomplete from
// the holder's start, and from a change of the group's epoch, until a comparison has succeeded.
func (h *Holder) FillReport(report *topologypb.NodeReport) {
	clusterMap := h.env.View.GetState().Map
	coding := h.fragments.buildReport(clusterMap)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	report.CopiedGroups, report.EmptyGroups, report.IncompleteGroups, report.UnverifiedGroups, report.HandedOffGroups = nil, nil, nil, nil, nil
	report.UnreadableItemCount, report.UnindexedSegmentCount = 0, uint64(h.countUnindexedSegments())
	report.UnindexedQuorum, report.SurplusGroups, report.AuditedGroups = h.unindexedQuorum.Load(), nil, nil
	isVerified := h.chunks != nil && !h.isVerifying()
	if report.GroupBytes, report.IsVerifyingChunks = nil, !isVerified; isVerified {
		report.GroupBytes, coding.CodedGroupBytes = h.chunks.getGroupBytes(), h.chunks.getCodedGroupBytes()
	}
	for _, state := range h.groups {
		report.UnreadableItemCount += uint64(state.unreadableItemCount)
	}
	for _, group := range clusterMap.BlobGroups {
		state := h.groups[group.Id]
		isComplete := state.isCompleteAt(group.Epoch)
		if state.isDecodedAt(group.Epoch) {
			coding.DecodedGroups = append(coding.DecodedGroups, &topologypb.GroupEpoch{GroupId: group.Id, Epoch: group.Epoch})
		}
		if isComplete && slices.Contains(group.Joining, h.env.NodeID) {
			report.CopiedGroups = append(report.CopiedGroups, &topologypb.GroupEpoch{GroupId: group.Id, Epoch: group.Epoch})
		}
		if isComplete && group.IsSealed && state.emptyEpoch == group.Epoch {
			report.EmptyGroups = append(report.EmptyGroups, &topologypb.GroupEpoch{GroupId: group.Id, Epoch: group.Epoch})
		}
		if isComplete && state.audit == (groupAudit{group.Epoch, maxItemID}) {
			report.AuditedGroups = append(report.AuditedGroups, &topologypb.GroupEpoch{GroupId: group.Id, Epoch: group.Epoch})
		}
		if state != nil && !h.isAssigned(group) {
			report.SurplusGroups = append(report.SurplusGroups, group.Id)
		}
		if !isComplete && slices.Contains(group.Members, h.env.NodeID) {
			report.IncompleteGroups = append(report.IncompleteGroups, group.Id)
		}
		if (state == nil || state.verificationID == 0) && h.isAssigned(group) {
			report.UnverifiedGroups = append(report.UnverifiedGroups, group.Id)
		}
		if (state == nil && isVerified && report.UnindexedSegmentCount == 0 || state != nil && state.handoffEpoch == group.Epoch) && slices.Contains(group.PendingHandoffs, h.env.NodeID) {
			report.HandedOffGroups = append(report.HandedOffGroups, &topologypb.GroupEpoch{GroupId: group.Id, Epoch: group.Epoch})
		}
	}
	if report.Coding = nil; coding.SizeVT() > 0 {
		report.Coding = coding
	}
}

// requestComparison schedules a comparison of the group. isDamaged says that a copy is unreadable.
func (h *Holder) requestComparison(groupID uint64, isDamaged bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isDamaged {
		h.newGroups.invalidateIDs()
	}
	if state := h.groups[groupID]; state != nil {
		if isDamaged {
			state.damageCount++
			state.verificationID = 0
			state.audit = groupAudit{}
		}
		state.wake.Send()
	}
}

// followView reacts to each new map and bundle floor, and to a full disk.
func (h *Holder) followView(ctx context.Context) {
	var lastMap *topology.Map
	var lastFloor uint64
	var wasFull bool
	for {
		state := h.env.View.GetState()
		if state.Map != lastMap {
			h.startGroups(state.Map)
			h.mapChanged.Send()
			h.fragments.mapChanged.Send()
			// The write may wait for the space that reclaimBelow frees.
			h.tasks.Start(h.updateUnindexedQuorumOrStop)
		}
		if floor := state.Watermarks.BundleFloor; floor != lastFloor || lastMap == nil {
			if err := h.batches.reclaimBelow(floor); err != nil {
				return // The node is stopping.
			}
		}
		isFull := state.FullNodes[h.env.NodeID] != disk.SpaceAvailable
		if isFull && !wasFull {
			// Packs that were too dense to compact may qualify now.
			h.compactionRequested.Send()
			h.fragments.compactionRequested.Send()
		}
		lastMap, lastFloor, wasFull = state.Map, state.Watermarks.BundleFloor, isFull
		select {
		case <-state.Superseded:
		case <-ctx.Done():
			return
		}
	}
}

func (h *Holder) isAssigned(group *topologypb.BlobGroup) bool {
	return slices.Contains(group.GetMembers(), h.env.NodeID) || slices.Contains(group.GetJoining(), h.env.NodeID)
}

// startGroups starts a goroutine for each group that is assigned to the node or stored on it, and
// wakes those whose epoch has changed.
func (h *Holder) startGroups(clusterMap *topology.Map) {
	var groupIDs []uint64
	for _, kind := range itemKinds {
		// The chunks are unavailable only during a rebuild; a later map finds their groups.
		_ = h.useUnverifiedInventory(kind, func(store inventory) error {
			groupIDs = append(groupIDs, store.listGroups()...)
			return nil
		})
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, group := range clusterMap.BlobGroups {
		if h.isAssigned(group) || h.mayHandOffUnindexedItems(group) {
			groupIDs = append(groupIDs, group.Id)
		}
	}
	for _, groupID := range groupIDs {
		if h.groups[groupID] == nil {
			state := &groupState{wake: lifetime.NewSignal(), epoch: clusterMap.FindBlobGroup(groupID).GetEpoch(), cancelComparison: func() {}}
			state.mayHaveUnsentItems.Store(h.hadUnindexedSegments && slices.Contains(clusterMap.FindBlobGroup(groupID).GetMembers(), h.env.NodeID))
			h.groups[groupID] = state
			h.tasks.Start(func(ctx context.Context) { h.maintainGroup(ctx, groupID, state) })
		}
	}
	for groupID, state := range h.groups {
		if group := clusterMap.FindBlobGroup(groupID); group.GetEpoch() != state.epoch || !h.isAssigned(group) {
			state.epoch = group.GetEpoch()
			state.cancelComparison()
			state.wake.Send()
		}
	}
}

// maintainGroup keeps the group's data complete while the node is assigned to it, and then hands it
// off and deletes it.
func (h *Holder) maintainGroup(ctx context.Context, groupID uint64, state *groupState) {
	retryDelay := minComparisonDelay
	for h.waitForVerification(ctx) {
		clusterMap := h.env.View.GetState().Map
		group := clusterMap.FindBlobGroup(groupID)
		startTime := time.Now()
		var unreachable []topology.NodeID
		var err error
		if h.isAssigned(group) {
			if unreachable, err = h.compareGroup(ctx, group, state); err == nil && group.IsSealed {
				err = h.checkSealedGroup(group, state)
			}
			// The comparison returns an error while a segment is unindexed, and that lasts until the handoff.
			if slices.Contains(group.PendingHandoffs, h.env.NodeID) {
				err = errors.Join(err, h.handOffGroup(ctx, group, state))
			}
		} else if group != nil || groupID < clusterMap.NextBlobGroupId { // A higher id is newer than the map.
			if err = h.releaseGroup(ctx, groupID, group, state); err == nil && h.forgetGroup(groupID) {
				h.updateUnindexedQuorumOrStop(ctx)
				return
			}
		}
		if h.unindexedQuorum.Load() != 0 {
			h.updateUnindexedQuorumOrStop(ctx)
		}
		delay := comparisonInterval/2 + rand.N(comparisonInterval)
		if err != nil {
			h.env.Logger.Debug("blob group is not reconciled yet", "group", groupID, "error", err)
			delay, retryDelay = retryDelay, min(2*retryDelay, maxComparisonDelay)
		} else {
			retryDelay = minComparisonDelay
		}
		// A member that keeps missing writes compares at most about half of the time.
		pause := min(max(minComparisonDelay, time.Since(startTime)), maxComparisonDelay)
		if !lifetime.Sleep(ctx, pause) || !h.waitForNextComparison(ctx, state, delay-pause, unreachable) {
			return
		}
	}
}

// checkSealedGroup sets state.emptyEpoch if the node has no item of group. A write that the node stores
// afterward is not acknowledged, because the seal has raised the epoch.
func (h *Holder) checkSealedGroup(group *topologypb.BlobGroup, state *groupState) error {
	h.mutex.Lock()
	stubReceiptCount := state.stubReceiptCount
	h.mutex.Unlock()
	for _, kind := range itemKinds {
		var hasItems bool
		err := h.useInventory(kind, func(store inventory) (err error) {
			hasItems, err = containsItems(store, group.Id)
			return err
		})
		if err != nil || hasItems {
			return err
		}
	}
	if h.hasUnreadableData(group.Id) {
		return fmt.Errorf("sealed blob group %d may have unreadable items", group.Id)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if state.stubReceiptCount == stubReceiptCount {
		state.emptyEpoch = group.Epoch
	}
	return nil
}

// waitForNextComparison returns after delay, on request, or when an unreachable member has returned or
// has been removed. It returns false if ctx has ended.
func (h *Holder) waitForNextComparison(ctx context.Context, state *groupState, delay time.Duration, unreachable []topology.NodeID) bool {
	step := delay
	if len(unreachable) > 0 {
		step = min(delay, healthPollInterval)
	}
	for ; delay > 0; delay -= step {
		select {
		case <-state.wake:
			return true
		case <-time.After(step):
		case <-ctx.Done():
			return false
		}
		if slices.ContainsFunc(unreachable, h.env.Peers.IsHealthy) || slices.ContainsFunc(unreachable, h.isRemoved) {
			break
		}
	}
	return true
}

// releaseGroup deletes the local items of a group once its members have them. group is nil if it has left
// the map, which it does only without any live item.
func (h *Holder) releaseGroup(ctx context.Context, groupID uint64, group *topologypb.BlobGroup, state *groupState) error {
	defer h.updateUnreadableItemCount(groupID, state)
	if group != nil {
		if err := h.handOffGroup(ctx, group, state); err != nil {
			return err
		}
	}
	defer h.groupReleased.Send()
	var errs []error
	for _, kind := range itemKinds {
		errs = append(errs, h.useInventory(kind, func(store inventory) error { return store.dropGroup(groupID) }))
	}
	return errors.Join(errs...)
}

func (h *Holder) updateUnreadableItemCount(groupID uint64, state *groupState) {
	if unreadable, err := h.countUnreadable(groupID); err == nil {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		state.unreadableItemCount = unreadable.itemCount
	}
}

// forgetGroup removes the group's state, unless the node has been assigned to the group again.
func (h *Holder) forgetGroup(groupID uint64) (isForgotten bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isAssigned(h.findGroup(groupID)) {
		h.groups[groupID].wake.Send()
		return false
	}
	if h.mayHandOffUnindexedItems(h.findGroup(groupID)) {
		return false
	}
	delete(h.groups, groupID)
	return true
}
