package blob

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/erasure"
)

// The store of fragments uses a fragmentSet as its group id: the group, then the generation and the index in these low bits.
const (
	generationBits    = 20
	fragmentIndexBits = 4
)

// fragmentSet is a topologypb.FragmentSet.
type fragmentSet uint64

func newFragmentSet(groupID uint64, generation uint32, index int) fragmentSet {
	return fragmentSet((groupID<<generationBits|uint64(generation))<<fragmentIndexBits | uint64(index))
}

// getCurrentSet returns the set with index of the coding that group has, or will have next.
func getCurrentSet(group *topologypb.BlobGroup, index int) fragmentSet {
	return newFragmentSet(group.Id, group.DecodedCount+1, index)
}

func (s fragmentSet) getGroupID() uint64 { return uint64(s) >> (generationBits + fragmentIndexBits) }

func (s fragmentSet) getGeneration() uint32 {
	return uint32(s) >> fragmentIndexBits & (1<<generationBits - 1)
}

func (s fragmentSet) getIndex() int { return int(s & (1<<fragmentIndexBits - 1)) }

func (s fragmentSet) encodeSet() *topologypb.FragmentSet {
	return &topologypb.FragmentSet{GroupId: s.getGroupID(), Generation: s.getGeneration(), Index: uint32(s.getIndex())}
}

// decodeFragmentSet returns 0, which names no stored set, for an invalid message.
func decodeFragmentSet(message *topologypb.FragmentSet) fragmentSet {
	if message.GetIndex() >= erasure.FragmentCount || message.GetGeneration() >= 1<<generationBits {
		return 0
	}
	return newFragmentSet(message.GetGroupId(), message.GetGeneration(), int(message.GetIndex()))
}

// fragmentState is the node's progress in one set. fragmentHolder.mutex guards the fields that storeLock does not.
type fragmentState struct {
	wake lifetime.Signal
	// groupEpoch is that of the last map. cancelPass ends the work at an earlier one.
	groupEpoch uint64
	cancelPass context.CancelFunc
	// auditedEpoch is the epoch of the coding at which the node had the fragment of every stub. It is 0 from the start, from
	// any damage and from the discovery of a missing fragment.
	auditedEpoch, damageCount uint64
	// releasedEpoch is 0, or the epoch of the group at which no chunk needed the fragments.
	releasedEpoch uint64
	// suspectIDs are fragments that a reader has found wrong.
	suspectIDs []itemID

	// storeLock is a semaphore for the writes of the set and for its removal.
	storeLock chan struct{}
	// sweepToken changes at the start of each sweep, under storeLock. A writer reads it, then checks that a member still has the
	// chunk, and stores only under the same token. Members are swept first, so no purged chunk returns as a fragment.
	sweepToken atomic.Uint64
}

// fragmentHolder stores one node's fragments, and keeps them complete. It opens its store only once the node has been given a set.
type fragmentHolder struct {
	*storeKeeper
	holder     *Holder
	isOpened   atomic.Bool
	mapChanged lifetime.Signal
	// sets has those that are assigned to the node or stored on it.
	sets map[fragmentSet]*fragmentState
}

func newFragmentHolder(h *Holder) *fragmentHolder {
	f := &fragmentHolder{
		storeKeeper: newStoreKeeper(h.env, h.env.FS.PathJoin(h.directory, fragmentDirectory), h.tasks),
		holder:      h, mapChanged: lifetime.NewSignal(), sets: map[fragmentSet]*fragmentState{},
	}
	f.onItemDamage = func(set uint64, id itemID, err error) {
		h.logItemDamage(fragmentSet(set).getGroupID(), id, fmt.Errorf("fragment %d: %w", fragmentSet(set).getIndex(), err))
		f.noteDamage(func(other fragmentSet) bool { return other == fragmentSet(set) })
	}
	f.onUnknownLoss = func() { f.noteDamage(func(fragmentSet) bool { return true }) }
	return f
}

func (f *fragmentHolder) openExistingStore() error {
	_, err := f.env.FS.Stat(f.storeDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return f.openStore()
}

func (f *fragmentHolder) openStore() error {
	if err := f.openChunks(false); err != nil {
		return fmt.Errorf("open the fragment store: %w", err)
	}
	f.isOpened.Store(true)
	f.startSets()
	f.tasks.Start(f.maintainChunks)
	f.tasks.Start(f.resolveUnindexedPacks)
	f.tasks.Start(func(ctx context.Context) { f.scrubPeriodically(ctx, f.storeDirectory, nil) })
	return nil
}

func (f *fragmentHolder) followMaps(ctx context.Context) {
	for f.mapChanged.Wait(ctx) {
		if f.isOpened.Load() {
			f.startSets()
		} else if len(f.listAssignedSets(f.env.View.GetState().Map)) > 0 {
			if err := f.openStore(); err != nil && ctx.Err() == nil {
				f.env.OnFatal(err)
				return
			}
		}
	}
}

func (f *fragmentHolder) listAssignedSets(clusterMap *topology.Map) (sets []fragmentSet) {
	for _, group := range clusterMap.BlobGroups {
		if index := max(slices.Index(group.Coding.GetHolders(), f.env.NodeID), slices.Index(group.Coding.GetSuccessors(), f.env.NodeID)); index >= 0 {
			sets = append(sets, getCurrentSet(group, index))
		}
	}
	return sets
}

// isAssigned reports whether the node is the holder of set or its successor. group may be nil.
func (f *fragmentHolder) isAssigned(group *topologypb.BlobGroup, set fragmentSet) bool {
	index := set.getIndex()
	return group.GetCoding() != nil && set == getCurrentSet(group, index) &&
		(group.Coding.Holders[index] == f.env.NodeID || topology.GetFragmentSuccessor(group.Coding, index) == f.env.NodeID)
}

// startSets starts a goroutine for each set that is assigned to the node or stored on it, and wakes those whose group has changed.
func (f *fragmentHolder) startSets() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clusterMap := f.env.View.GetState().Map
	sets := f.listAssignedSets(clusterMap)
	if f.chunks != nil {
		for _, set := range f.chunks.listGroups() {
			sets = append(sets, fragmentSet(set))
		}
	}
	for _, set := range sets {
		if f.sets[set] == nil {
			state := &fragmentState{wake: lifetime.NewSignal(), cancelPass: func() {}, storeLock: make(chan struct{}, 1)}
			state.groupEpoch = clusterMap.FindBlobGroup(set.getGroupID()).GetEpoch()
			state.sweepToken.Store(rand.Uint64())
			f.sets[set] = state
			f.tasks.Start(func(ctx context.Context) { f.maintainSet(ctx, set, state) })
		}
	}
	for set, state := range f.sets {
		if epoch := clusterMap.FindBlobGroup(set.getGroupID()).GetEpoch(); epoch != state.groupEpoch {
			state.groupEpoch = epoch
			state.cancelPass()
			state.wake.Send()
		}
	}
}

func (f *fragmentHolder) noteDamage(isDamaged func(fragmentSet) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for set, state := range f.sets {
		if isDamaged(set) {
			state.auditedEpoch, state.damageCount = 0, state.damageCount+1
			state.wake.Send()
		}
	}
}

// buildReport sets the fields that concern fragments.
func (f *fragmentHolder) buildReport(clusterMap *topology.Map) *topologypb.CodingReport {
	report := &topologypb.CodingReport{}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, set := range f.listAssignedSets(clusterMap) {
		group, state := clusterMap.FindBlobGroup(set.getGroupID()), f.sets[set]
		if state != nil && state.releasedEpoch == group.Epoch {
			report.ReleasedGroups = append(report.ReleasedGroups, &topologypb.GroupEpoch{GroupId: group.Id, Epoch: group.Epoch})
		}
		coding := group.Coding
		switch isHolder := coding.Holders[set.getIndex()] == f.env.NodeID; {
		case isHolder && (state == nil || state.auditedEpoch == 0):
			report.IncompleteGroups = append(report.IncompleteGroups, set.getGroupID())
		case !isHolder && state != nil && state.auditedEpoch == coding.Epoch:
			report.CopiedGroups = append(report.CopiedGroups, &topologypb.GroupEpoch{GroupId: set.getGroupID(), Epoch: coding.Epoch})
		}
	}
	for set := range f.sets {
		if !f.isAssigned(clusterMap.FindBlobGroup(set.getGroupID()), set) {
			report.SurplusSets = append(report.SurplusSets, set.encodeSet())
		}
	}
	if f.chunks != nil {
		for _, byteCount := range f.chunks.getGroupBytes() {
			report.FragmentBytes += byteCount
		}
	}
	return report
}

// resolveUnindexedPacks reads the packs that hide the ids of some fragments again, until the audits of all sets have replaced those.
func (f *fragmentHolder) resolveUnindexedPacks(ctx context.Context) {
	for f.rereadRequested.Wait(ctx) && f.waitForVerification(ctx) {
		for delay, hasMore := minRereadDelay, true; hasMore && lifetime.Sleep(ctx, delay); delay = min(2*delay, maxRereadDelay) {
			// A rebuild of the index sends the signal again.
			hasMore = false
			_ = f.useChunks(func(chunks *chunkStore) error {
				if hasMore = len(chunks.unindexed.listRetainedSegments()) > 0; hasMore {
					chunks.resolveUnindexedSegments(ctx, len(f.buildReport(f.env.View.GetState().Map).IncompleteGroups) == 0)
				}
				return nil
			})
			f.startSets()
		}
		f.compactionRequested.Send()
	}
}
