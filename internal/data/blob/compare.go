package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	// repairCallTimeout bounds each RPC of a comparison.
	repairCallTimeout = 30 * time.Second
	// inFlightDelay lets writes in flight arrive, so that they do not make a group look incomplete.
	inFlightDelay = 100 * time.Millisecond
	// targetFetchBytes is the size of one copy step. It bounds the time for which the step occupies a
	// core and the disk, on both nodes.
	targetFetchBytes = 512 << 10
)

// compareGroup copies what the node lacks from every reachable member, and not only from the required
// number, since a member may have lost copies itself. It returns the members that it could not reach,
// and the errors of copying from the others.
func (h *Holder) compareGroup(ctx context.Context, group *topologypb.BlobGroup, state *groupState) (unreachable []topology.NodeID, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.mutex.Lock()
	state.cancelComparison = cancel
	damageCount, wasVerified := state.damageCount, h.getSourceVerificationID(group.Id) != 0
	hasNewDamage := damageCount != state.repairedCount
	h.mutex.Unlock()
	var sources comparisonSources
	if slices.Contains(group.Members, h.env.NodeID) {
		hasUnreadableData := h.hasUnreadableData(group.Id)
		sources.addMember(h.env.NodeID, wasVerified, hasUnreadableData)
		state.mayHaveUnsentItems.CompareAndSwap(false, hasUnreadableData || hasNewDamage)
	}

	// A stalled member counts as unreachable, but only a retry can tell when it has returned.
	var errs, stallErrs []error
	// An unverified joining node gives the leaving members a pending handoff, even if their own reports predate the damage.
	needsHandoff := false
	for _, index := range rand.Perm(len(group.Members)) {
		member := group.Members[index]
		if member == h.env.NodeID {
			continue
		}
		if h.isRemoved(member) {
			sources.removedCount++
			continue
		}
		if !h.env.Peers.IsHealthy(member) {
			unreachable = append(unreachable, member)
			continue
		}
		switch isVerified, hasUnreadableData, err := h.copyFromMember(ctx, group, member, state); {
		case err == nil:
			sources.addMember(member, isVerified, hasUnreadableData)
			needsHandoff = needsHandoff || hasUnreadableData && slices.Contains(group.Leaving, member) && slices.Contains(group.Joining, h.env.NodeID)
		case errors.Is(err, disk.ErrStalled):
			stallErrs = append(stallErrs, fmt.Errorf("copy from node %d: %w", member, err))
		case h.env.Peers.IsHealthy(member):
			errs = append(errs, fmt.Errorf("copy from node %d: %w", member, err))
		default:
			unreachable = append(unreachable, member)
		}
	}
	if sources.unreadableCount > 0 {
		sources.unreadableFormerCount = h.countUnreadableHolders(ctx, group.Id, listFormerHolders(group))
	}
	unreadable, err := h.countUnreadable(group.Id)
	if err != nil {
		return unreachable, err
	}
	sendErr := h.sendRereadItems(ctx, group, state, unreadable)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state.unreadableItemCount = unreadable.itemCount
	if sources.isSufficient(group) && len(errs) == 0 {
		state.isCompared, state.comparedEpoch, state.isCopying, state.repairedCount = true, group.Epoch, false, damageCount
		if sources.isProof(group) && !needsHandoff && state.damageCount == damageCount && unreadable.itemCount == 0 && sendErr == nil {
			state.verificationID = cmp.Or(h.getSourceVerificationID(group.Id), generateVerificationID())
		} else {
			state.verificationID = 0
		}
	}
	if state.mayHaveUnsentItems.Load() || state.verificationID == 0 && sources.unreadableCount+unreadable.itemCount > 0 {
		errs = append(errs, fmt.Errorf("%d members have unreadable data, and this node has %d unreadable items", sources.unreadableCount, unreadable.itemCount))
	}
	return unreachable, errors.Join(append(errs, stallErrs...)...)
}

// sendRereadItems gives the other members the items that were unreadable during their comparisons. It returns an
// error if no write quorum has them.
func (h *Holder) sendRereadItems(ctx context.Context, group *topologypb.BlobGroup, state *groupState, unreadable unreadableCounts) error {
	if !state.mayHaveUnsentItems.Load() {
		return nil
	}
	hasItems := map[topology.NodeID]bool{}
	for _, member := range group.Members {
		if member == h.env.NodeID || h.env.Peers.IsHealthy(member) && h.sendToMember(ctx, group, member) == nil {
			hasItems[member] = true
		}
	}
	if !topology.HasWriteQuorum(group, func(id topology.NodeID) bool { return hasItems[id] }) {
		return fmt.Errorf("%d members have the items of this node, expected a write quorum", len(hasItems))
	}
	state.mayHaveUnsentItems.Store(unreadable != unreadableCounts{})
	return nil
}

// isRemoved reports whether the node with the given id has left the cluster.
func (h *Holder) isRemoved(id topology.NodeID) bool {
	return h.env.View.GetState().Map.FindNode(id) == nil
}

// inventoryCopier copies the items of one group and kind that the local node lacks from one member.
type inventoryCopier struct {
	holder   *Holder
	group    *topologypb.BlobGroup
	state    *groupState
	kind     blobpb.Kind
	source   *transport.Peer
	sourceID topology.NodeID
	// missingBytes estimates the size of the whole copy.
	missingBytes uint64
}

// copyFromMember reports whether the inventory of member was verified throughout the copy, and whether it
// omitted unreadable data.
func (h *Holder) copyFromMember(ctx context.Context, group *topologypb.BlobGroup, member topology.NodeID, state *groupState) (isVerified, hasUnreadableData bool, err error) {
	source := h.env.Peers.GetPeer(member)
	before, err := h.fetchVerification(ctx, member, group.Id)
	if err != nil {
		return false, false, err
	}
	for _, kind := range itemKinds {
		copier := inventoryCopier{holder: h, group: group, state: state, kind: kind, source: source, sourceID: member}
		if err := copier.copyInventory(ctx); err != nil && before.IsDiskStalled {
			return false, false, errors.Join(err, disk.ErrStalled)
		} else if err != nil {
			return false, false, err
		}
	}
	after, err := h.fetchVerification(ctx, member, group.Id)
	return before.VerificationId != 0 && before.VerificationId == after.GetVerificationId(), before.HasUnreadableData || after.GetHasUnreadableData(), err
}

func callWithTimeout[Request, Response any](ctx context.Context, call func(context.Context, *transport.Peer, *Request) (*Response, error), peer *transport.Peer, request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, repairCallTimeout)
	defer cancel()
	return call(ctx, peer, request)
}

// exchangeDigests returns the digests of this node and of member, which has the epoch of group.
func (h *Holder) exchangeDigests(ctx context.Context, group *topologypb.BlobGroup, kind blobpb.Kind, member *transport.Peer) (local, remote []*blobpb.Digest, err error) {
	response, err := callWithTimeout(ctx, getDigestsMethod.Call, member, &blobpb.GetDigestsRequest{GroupId: group.Id, GroupEpoch: group.Epoch, Kind: kind})
	if err != nil {
		return nil, nil, err
	}
	err = h.useInventory(kind, func(store inventory) (err error) {
		local, err = store.getDigests(group.Id)
		return err
	})
	return local, response.Digests, err
}

func (c inventoryCopier) copyInventory(ctx context.Context) error {
	local, remote, err := c.holder.exchangeDigests(ctx, c.group, c.kind, c.source)
	buckets := findDifferingBuckets(local, remote)
	c.missingBytes = estimateMissingBytes(local, remote)
	defer c.holder.getCopyShare(c.group).RaiseFloor(c.missingBytes, copyTargetDuration)()
	for index := 0; index < len(buckets) && err == nil; index++ {
		err = c.copyBucket(ctx, buckets[index])
	}
	return err
}

func (c inventoryCopier) copyBucket(ctx context.Context, bucket uint64) error {
	return visitRemoteBucket(ctx, c.source, c.group, c.kind, bucket, c.holder.getCopyShare(c.group), func(ids []itemID) error { return c.copyMissingItems(ctx, ids) })
}

// visitRemoteBucket is visitBucketPages for the inventory of a member at the epoch of group.
func visitRemoteBucket(ctx context.Context, member *transport.Peer, group *topologypb.BlobGroup, kind blobpb.Kind, bucket uint64, share *throttle.Limiter, visit func([]itemID) error) error {
	return visitBucketPages(bucket, func(start itemID) ([]itemID, error) {
		page, err := callWithTimeout(ctx, listMethod.Call, member, &blobpb.ListRequest{
			GroupId: group.Id, GroupEpoch: group.Epoch, Kind: kind, StartEpoch: start.epoch, StartSequence: start.sequence,
		})
		if err == nil {
			err = share.WaitForBytes(ctx, len(page.Ids))
		}
		if err != nil {
			return nil, err
		}
		return decodeItemIDs(page.Ids)
	}, visit)
}

// copyMissingItems skips items that the source has dropped since it listed them.
func (c inventoryCopier) copyMissingItems(ctx context.Context, ids []itemID) error {
	h := c.holder
	// The sizes of the items are unknown, so each fetch is sized by the previous one.
	for hasWaited, fetchCount := false, 1; ; hasWaited = true {
		// Writes that were in flight may have arrived during the previous iteration.
		err := h.useInventory(c.kind, func(store inventory) (err error) {
			ids, err = store.findMissing(c.group.Id, ids)
			return err
		})
		if err != nil || len(ids) == 0 {
			return err
		}
		h.mutex.Lock()
		c.state.isCopying = c.state.isCopying || hasWaited
		isCopying := c.state.isCopying
		h.mutex.Unlock()
		if !isCopying {
			if !lifetime.Sleep(ctx, inFlightDelay) {
				return ctx.Err()
			}
			continue
		}
		if usage := h.env.Disk.GetUsage(); c.kind == blobpb.Kind_KIND_CHUNK && disk.GetSpaceLevel(usage) != disk.SpaceAvailable {
			return errcode.New(errcode.NoSpace, "node %d has %d free bytes, and copies no chunk", h.env.NodeID, usage.AvailBytes)
		}
		ticket, err := h.copySlots.WaitForAdmission(ctx, admission.NewClassFlow(strconv.FormatUint(c.sourceID, 10), ""), admission.SlotCost)
		if err != nil {
			return err
		}
		step, err := c.copyItems(ctx, ids[:min(len(ids), fetchCount)], maxUnreservedBatchBytes)
		if h.copySlots.Release(ticket); err == nil {
			err = paceCopy(ctx, h.getCopyShare(c.group), step, c.missingBytes)
		}
		if err != nil {
			return err
		}
		ids, fetchCount = ids[step.examinedCount:], max(1, step.examinedCount*targetFetchBytes/step.byteCount)
	}
}

// copyStep is the result of one fetch, which has covered examinedCount ids in a response of byteCount bytes.
type copyStep struct {
	examinedCount, byteCount int
	// sourceDelay is the delay that the budget of the source needs before the next fetch.
	sourceDelay time.Duration
}

// copyItems fetches and stores a prefix of ids. Unless maxBatchBytes is 0, it reserves the memory for a larger batch.
func (c inventoryCopier) copyItems(ctx context.Context, ids []itemID, maxBatchBytes uint64) (step copyStep, err error) {
	request := &blobpb.FetchRequest{GroupId: c.group.Id, Kind: c.kind, Ids: appendItemIDs(nil, ids...), MaxBatchBytes: maxBatchBytes, IsBackground: true}
	response, err := callWithTimeout(ctx, fetchMethod.Call, c.source, request)
	if err != nil {
		return step, err
	}
	if exceedsBatchLimit(response.OmittedBatchBytes, maxBatchBytes) {
		err = c.holder.fetchedBatches.runReserved(ctx, response.OmittedBatchBytes, func() (err error) {
			step, err = c.copyItems(ctx, ids[:1], 0)
			return err
		})
		return step, err
	}
	if response.ExaminedCount == 0 || int(response.ExaminedCount) > len(ids) {
		return step, fmt.Errorf("fetch of %d items examined %d", len(ids), response.ExaminedCount)
	}
	return copyStep{int(response.ExaminedCount), response.SizeVT(), time.Duration(response.DelayUs) * time.Microsecond}, c.storeCopies(response)
}

func (c inventoryCopier) storeCopies(response *blobpb.FetchResponse) error {
	h := c.holder
	if err := verifyItems(response.Items); err != nil || len(response.Items) == 0 {
		return err
	}
	if err := h.useInventory(c.kind, func(store inventory) error { return storeMissingItems(store, c.group.Id, response.Items) }); err != nil {
		return err
	}
	h.noteReceivedStubs(c.group.Id, response.Items)
	h.metrics.copiedItems.Add(float64(len(response.Items)))
	return nil
}
