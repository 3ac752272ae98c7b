package blob

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

var errHolderClosed = errcode.New(errcode.Unavailable, "the blob holder is closed or is rebuilding its index")

// Holder stores one node's copies of chunks and bundle batches, and keeps them complete.
type Holder struct {
	*storeKeeper
	directory string
	metrics   holderMetrics
	fragments *fragmentHolder
	cache     *batchCache
	opened    openedBatches
	batches   *batchStore

	chunkAdmission, batchAdmission *diskQueues
	servedBatches, fetchedBatches  largeBatchBudget
	copySlots                      *admission.Queue

	// stubLock is a semaphore. A conversion holds it from its last check of the group's epoch until its stubs are stored.
	stubLock   chan struct{}
	mapChanged lifetime.Signal
	// damagedItemCount limits logging when a whole pack is lost.
	damagedItemCount atomic.Uint64
	// hasStubWithoutSource is the next result of TakeCollectionHint.
	hasStubWithoutSource atomic.Bool

	// unindexedQuorum is 0, or the lowest write quorum since the node has had unreadable data.
	// unindexedQuorumLock is a semaphore that serializes its updates, and is acquired before mutex.
	unindexedQuorum     atomic.Uint32
	unindexedQuorumLock chan struct{}
	// startQuorum is the lowest write quorum at the holder's start, which applies to the damage that its verification finds.
	// Afterward it is math.MaxUint32.
	startQuorum atomic.Uint32
	// hadUnindexedSegments means that the previous process ended with such data. It is constant after OpenHolder.
	hadUnindexedSegments bool

	// mutex guards groups and newGroups. groups has the groups in which the node is a member or joining, or has data to delete.
	groups    map[uint64]*groupState
	newGroups newGroupTracker
}

// OpenHolder recovers the data in directory, registers the holder's RPCs and starts its maintenance.
func OpenHolder(env environment.Environment, directory string) (*Holder, error) {
	h := &Holder{
		storeKeeper: newStoreKeeper(env, env.FS.PathJoin(directory, chunkDirectory), lifetime.NewGroup()),
		directory:   directory, metrics: newHolderMetrics(env.Metrics), cache: newBatchCache(), copySlots: newCopySlots(),
		newGroups: newGroupTracker{invalidated: lifetime.NewSignal()}, unindexedQuorumLock: make(chan struct{}, 1), groups: map[uint64]*groupState{},
		stubLock: make(chan struct{}, 1), mapChanged: lifetime.NewSignal(),
		chunkAdmission: newDiskQueues(env.GetMemoryBytes(), chunkWriteMemoryDivisor), batchAdmission: newDiskQueues(env.GetMemoryBytes(), batchWriteMemoryDivisor),
		servedBatches: newLargeBatchBudget(env.GetMemoryBytes()), fetchedBatches: newLargeBatchBudget(env.GetMemoryBytes()),
	}
	h.onItemDamage, h.onUnknownLoss, h.fragments = h.handleItemDamage, h.compareAllGroups, newFragmentHolder(h)
	var err error
	h.batches, err = openBatchStore(env, GetBundleLogDirectory(env.FS, directory), h.handleItemDamage, func(segment uint64, err error) {
		env.Logger.Error("bundle log segment is damaged; copying its batches from other members", "segment", segment, "error", err)
	})
	if err != nil {
		return nil, err
	}
	if err := h.openChunks(false); err != nil {
		return nil, errors.Join(err, h.batches.log.Close())
	}
	if err := errors.Join(h.loadUnindexedQuorum(), h.fragments.openExistingStore()); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	h.registerHandlers()
	h.startGroups(env.View.GetState().Map)
	h.tasks.Start(h.followView)
	h.tasks.Start(h.detectSuspends)
	h.tasks.Start(h.maintainChunks)
	h.tasks.Start(func(ctx context.Context) { h.scrubPeriodically(ctx, directory, h.batches) })
	h.tasks.Start(h.fragments.followMaps)
	h.tasks.Start(h.runConversions)
	h.tasks.Start(h.runRereads)
	h.tasks.Start(h.expireStartQuorum)
	return h, nil
}

// cacheWholeBatch is called for a batch that is about to be stored.
func (h *Holder) cacheWholeBatch(batchID uint64, batch []byte) {
	h.cache.insertBatch(batchID, batch)
	h.opened.startOpening(h.tasks, batchID, batch)
}

// Close stops maintenance, waits for running operations and closes the files.
func (h *Holder) Close() error {
	h.tasks.Stop()
	return errors.Join(h.closeChunks(), h.fragments.closeChunks(), h.batches.log.Close())
}

// useInventory runs operation with the inventory of the given kind.
func (h *Holder) useInventory(kind blobpb.Kind, operation func(inventory) error) error {
	switch kind {
	case blobpb.Kind_KIND_BATCH:
		return operation(h.batches)
	case blobpb.Kind_KIND_CHUNK:
		return h.useChunks(func(chunks *chunkStore) error { return operation(chunks) })
	default:
		return errcode.New(errcode.InvalidArgument, "unknown item kind %d", kind)
	}
}

// useUnverifiedInventory is useInventory under the rules of useUnverifiedChunks.
func (h *Holder) useUnverifiedInventory(kind blobpb.Kind, operation func(inventory) error) error {
	if kind == blobpb.Kind_KIND_CHUNK {
		return h.useUnverifiedChunks(func(chunks *chunkStore) error { return operation(chunks) })
	}
	return h.useInventory(kind, operation)
}

// compareAllGroups treats every group as damaged.
func (h *Holder) compareAllGroups() {
	for _, group := range h.env.View.GetState().Map.BlobGroups {
		h.requestComparison(group.Id, true)
	}
}

func (h *Holder) logItemDamage(groupID uint64, id itemID, err error) {
	h.metrics.damagedItems.Inc()
	if count := h.damagedItemCount.Add(1); count <= 100 || count%1000 == 0 {
		h.env.Logger.Error("a copy is damaged or unreadable; keeping it until another member has replaced it",
			"group", groupID, "epoch", id.epoch, "sequence", id.sequence, "damaged_count", count, "error", err)
	}
}

func (h *Holder) handleItemDamage(groupID uint64, id itemID, err error) {
	h.logItemDamage(groupID, id, err)
	h.requestComparison(groupID, true)
	h.rereadRequested.Send()
}

// mayHoldSoleCopy reports whether a write may be acknowledged with no copy but this node's.
func mayHoldSoleCopy(env environment.Environment) bool {
	return slices.ContainsFunc(env.View.GetState().Map.BlobGroups, func(group *topologypb.BlobGroup) bool { return group.WriteQuorum == 1 })
}

// reportLogFailure stops the node if err has failed the log for good. It returns err.
func reportLogFailure(env environment.Environment, log *wal.Log, err error) error {
	if failure := log.Err(); failure != nil && !errors.Is(failure, wal.ErrClosed) {
		env.OnFatal(failure)
	}
	return err
}
