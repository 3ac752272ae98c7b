package blob

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/data/blob/erasure"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

// auditInterval is the mean time between audits that nothing requested. A stub needs all nine fragments, so no holder misses a write.
const auditInterval = 5 * comparisonInterval

// maintainSet keeps the fragments of set complete while the node is assigned to it, and then hands them off and deletes them.
func (f *fragmentHolder) maintainSet(ctx context.Context, set fragmentSet, state *fragmentState) {
	for retryDelay := minComparisonDelay; f.waitForVerification(ctx); {
		passContext, cancel := context.WithCancel(ctx)
		f.mutex.Lock()
		state.cancelPass = cancel
		f.mutex.Unlock()
		group, startTime := f.holder.findGroup(set.getGroupID()), time.Now()
		var err error
		isAssigned := f.isAssigned(group, set)
		if isAssigned {
			audit := &fragmentAudit{fragmentHolder: f, group: group, set: set, state: state}
			err = errors.Join(audit.replaceSuspects(passContext), audit.auditSet(passContext))
		} else {
			err = f.releaseSet(passContext, set, state)
		}
		if cancel(); err == nil && !isAssigned {
			return
		}
		delay := auditInterval/2 + rand.N(auditInterval)
		if err != nil {
			f.env.Logger.Debug("fragments are not reconciled yet", "group", set.getGroupID(), "index", set.getIndex(), "error", err)
			delay, retryDelay = retryDelay, min(2*retryDelay, maxComparisonDelay)
		} else {
			retryDelay = minComparisonDelay
		}
		if lifetime.Sleep(ctx, min(max(minComparisonDelay, time.Since(startTime)/2), maxComparisonDelay)) {
			f.waitForNextAudit(ctx, set, state, delay)
		}
	}
}

// waitForNextAudit returns after delay, on request, or when the members have finished a decoding that waits for this node.
func (f *fragmentHolder) waitForNextAudit(ctx context.Context, set fragmentSet, state *fragmentState, delay time.Duration) {
	for ; delay > 0; delay -= maxComparisonDelay {
		group, step := f.holder.findGroup(set.getGroupID()), min(delay, maxComparisonDelay)
		f.mutex.Lock()
		isAwaited := group.GetCoding().GetIsDecoding() && state.releasedEpoch != group.Epoch
		f.mutex.Unlock()
		if !isAwaited {
			step = delay
		}
		select {
		case <-time.After(step):
		case <-state.wake:
			return
		case <-ctx.Done():
			return
		}
		if !isAwaited || f.checkFragmentsUnneeded(ctx, group) == nil {
			return
		}
	}
}

// fragmentAudit is one comparison of an assigned set with the stubs of the members.
type fragmentAudit struct {
	*fragmentHolder
	group *topologypb.BlobGroup
	set   fragmentSet
	state *fragmentState
	// failedIDs could not be repaired in this audit. firstErr is the cause for the first that is not lost.
	failedIDs map[itemID]bool
	firstErr  error
	// extraBuckets are those in which this node may have a fragment without a stub on the last compared member.
	extraBuckets []uint64
}

// auditSet repairs the fragment of each stub on a reachable member. The set is complete once verified members that intersect every write
// quorum have been covered: one of them has each acknowledged chunk, either as a stub or as a replica.
func (a *fragmentAudit) auditSet(ctx context.Context) error {
	a.mutex.Lock()
	damageCount := a.state.damageCount
	a.mutex.Unlock()
	a.failedIDs = map[itemID]bool{}
	var verifiedIDs []topology.NodeID
	var errs []error
	for _, member := range a.group.Members {
		isVerified, err := a.compareWithMember(ctx, member)
		if err != nil {
			errs = append(errs, fmt.Errorf("node %d: %w", member, err))
		} else if isVerified {
			verifiedIDs = append(verifiedIDs, member)
		}
	}
	// Members that have lost a stub may stay unverified until they have it again. The end of a move starts another audit.
	mayRestore := len(errs) == 0 && a.group.MoveEpoch == 0
	if !intersectsEveryQuorum(a.group, verifiedIDs) || a.firstErr != nil {
		errs = append(errs, cmp.Or(a.firstErr, fmt.Errorf("only the members %v are verified", verifiedIDs)))
	} else {
		a.mutex.Lock()
		if a.state.damageCount == damageCount {
			a.state.auditedEpoch = a.group.Coding.Epoch
		}
		a.mutex.Unlock()
	}
	if mayRestore {
		errs = append(errs, a.restoreStubs(ctx, a.extraBuckets))
	}
	if err := errors.Join(errs...); err != nil || !mayRestore {
		return err
	}
	if (a.group.Coding.IsDecoding || a.group.IsSealed) && a.checkFragmentsUnneeded(ctx, a.group) == nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.state.releasedEpoch = a.group.Epoch
	}
	return nil
}

// compareWithMember reports whether the inventory of member was verified throughout.
func (a *fragmentAudit) compareWithMember(ctx context.Context, member topology.NodeID) (isVerified bool, err error) {
	if a.holder.isRemoved(member) || !a.env.Peers.IsHealthy(member) {
		return false, errors.New("it is unreachable")
	}
	peer, verificationRequest := a.env.Peers.GetPeer(member), &blobpb.GetVerificationRequest{GroupId: a.group.Id}
	before, err := callWithTimeout(ctx, getVerificationMethod.Call, peer, verificationRequest)
	if err != nil {
		return false, err
	}
	remote, err := callWithTimeout(ctx, getDigestsMethod.Call, peer, &blobpb.GetDigestsRequest{GroupId: a.group.Id, GroupEpoch: a.group.Epoch, Kind: blobpb.Kind_KIND_STUB})
	if err != nil {
		return false, err
	}
	local, err := a.getDigests(a.set)
	if err != nil {
		return false, err
	}
	a.extraBuckets = findDifferingBuckets(remote.Digests, local)
	for _, digest := range local {
		digest.ByteCount *= erasure.DataCount
	}
	defer a.getShare().RaiseFloor(estimateMissingBytes(local, remote.Digests), copyTargetDuration)()
	for _, bucket := range findDifferingBuckets(local, remote.Digests) {
		// After a sweep, the listing is outdated.
		for err = errSwept; errors.Is(err, errSwept); {
			sweepToken := a.state.sweepToken.Load()
			err = visitRemoteBucket(ctx, peer, a.group, blobpb.Kind_KIND_STUB, bucket, a.getShare(), func(ids []itemID) error { return a.repairFragments(ctx, ids, sweepToken) })
			if err != nil && ctx.Err() == nil && sweepToken != a.state.sweepToken.Load() {
				err = errSwept
			}
		}
		if err != nil {
			return false, err
		}
	}
	after, err := callWithTimeout(ctx, getVerificationMethod.Call, peer, verificationRequest)
	return before.VerificationId != 0 && before.VerificationId == after.GetVerificationId(), err
}

var errSwept = errors.New("the fragments have been swept since their listing")

// findPredecessor returns the reachable holder that this node is about to replace, or 0.
func (a *fragmentAudit) findPredecessor() topology.NodeID {
	if id := a.group.Coding.Holders[a.set.getIndex()]; id != a.env.NodeID && !a.holder.isRemoved(id) && a.env.Peers.IsHealthy(id) {
		return id
	}
	return 0
}

// getShare is Holder.getCopyShare for the set.
func (a *fragmentAudit) getShare() *throttle.Limiter {
	if node := a.env.View.GetState().Map.FindNode(a.findPredecessor()); node != nil && !node.IsDraining {
		return a.env.Background.Maintenance
	}
	return a.env.Background.Repair
}

// repairFragments stores the fragments of ids that the node lacks. It continues after one that it cannot obtain.
func (a *fragmentAudit) repairFragments(ctx context.Context, ids []itemID, sweepToken uint64) error {
	err := a.useChunks(func(chunks *chunkStore) (err error) {
		ids, err = chunks.findMissing(uint64(a.set), ids)
		return err
	})
	ids = slices.DeleteFunc(ids, func(id itemID) bool { return a.failedIDs[id] })
	for err == nil && len(ids) > 0 {
		var ticket admission.Ticket
		if ticket, err = a.holder.copySlots.WaitForAdmission(ctx, admission.NewClassFlow("fragments", ""), admission.SlotCost); err != nil {
			break
		}
		var items []*blobpb.Item
		fetchedBytes := 0
		for ; len(ids) > 0 && fetchedBytes < maxBulkResponseBytes && len(items) < indexBatchEntries && ctx.Err() == nil; ids = ids[1:] {
			fragment, byteCount, err := a.obtainFragment(ctx, ids[0])
			if fetchedBytes += byteCount; err == nil {
				items = append(items, newItem(ids[0], fragment))
			} else if a.failedIDs[ids[0]] = true; !errors.Is(err, errChunkLost) {
				a.firstErr = cmp.Or(a.firstErr, err)
			}
		}
		if len(items) > 0 || a.firstErr != nil && ctx.Err() == nil {
			a.mutex.Lock()
			a.state.auditedEpoch = 0
			a.mutex.Unlock()
		}
		err = a.storeFragments(ctx, a.set, a.state, sweepToken, items)
		if a.holder.copySlots.Release(ticket); err == nil {
			a.holder.metrics.repairedFragments.Add(float64(len(items)))
			err = errors.Join(a.getShare().WaitForBytes(ctx, fetchedBytes), ctx.Err())
		}
	}
	return err
}

// obtainFragment copies the fragment from the predecessor, or else reconstructs it. fetchedBytes is the cost.
func (a *fragmentAudit) obtainFragment(ctx context.Context, id itemID) (fragment []byte, fetchedBytes int, err error) {
	if usage := a.env.Disk.GetUsage(); disk.GetSpaceLevel(usage) != disk.SpaceAvailable {
		return nil, 0, errcode.New(errcode.NoSpace, "node %d has %d free bytes, and repairs no fragment", a.env.NodeID, usage.AvailBytes)
	}
	if predecessor := a.findPredecessor(); predecessor != 0 {
		read := fragmentRead{env: a.env, group: a.group, id: id}
		if reply := read.fetchFragment(ctx, fragmentSource{predecessor, a.set.getIndex()}); reply.err == nil {
			return reply.fragment, len(reply.fragment), nil
		}
	}
	return a.reconstructFragment(ctx, id)
}

func (a *fragmentAudit) reconstructFragment(ctx context.Context, id itemID) (fragment []byte, fetchedBytes int, err error) {
	chunk, err := a.holder.recoverStub(ctx, a.group, id)
	if err != nil {
		return nil, minScrubItemBytes, err
	}
	_, fragments, err := erasure.Encode(chunk.Data, chunk.Checksum)
	return fragments[a.set.getIndex()], len(chunk.Data), err
}

// replaceSuspects replaces the suspected fragments that differ from their reconstruction. auditSet repairs the missing ones.
func (a *fragmentAudit) replaceSuspects(ctx context.Context) (err error) {
	a.mutex.Lock()
	ids := a.state.suspectIDs
	a.state.suspectIDs = nil
	a.mutex.Unlock()
	for _, id := range ids {
		sweepToken := a.state.sweepToken.Load()
		err = errors.Join(err, a.useChunks(func(chunks *chunkStore) error {
			stored, err := chunks.readItem(uint64(a.set), id)
			if stored == nil {
				return err
			}
			fragment, fetchedBytes, err := a.reconstructFragment(ctx, id)
			if err == nil && !bytes.Equal(fragment, stored.Data) {
				a.holder.logItemDamage(a.group.Id, id, fmt.Errorf("fragment %d differs from its reconstruction", a.set.getIndex()))
				err = a.storeFragments(ctx, a.set, a.state, sweepToken, []*blobpb.Item{newItem(id, fragment)})
			}
			return errors.Join(err, a.env.Background.Repair.WaitForBytes(ctx, fetchedBytes))
		}))
	}
	return err
}
