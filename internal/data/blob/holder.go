package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

var errHolderClosed = errcode.New(errcode.Unavailable, "the blob holder is closed or is rebuilding its index")

// Holder stores one node's copies of chunks and bundle batches, and keeps them complete.
type Holder struct {
	env       environment.Environment
	directory string
	metrics   holderMetrics
	tasks     *lifetime.Group
	cache     *batchCache
	opened    openedBatches
	batches   *batchStore

	chunkAdmission, batchAdmission *diskQueues
	servedBatches, fetchedBatches  largeBatchBudget
	copySlots                      *admission.Queue

	indexDamaged, scrubRequested, compactionRequested, groupReleased, rereadRequested lifetime.Signal
	// damagedItemCount limits logging when a whole pack is lost.
	damagedItemCount atomic.Uint64

	// unindexedQuorum is 0, or the lowest write quorum since the node has had unreadable data.
	// unindexedQuorumLock is a semaphore that serializes its updates, and is acquired before mutex.
	unindexedQuorum     atomic.Uint32
	unindexedQuorumLock chan struct{}
	// startQuorum is the lowest write quorum at the holder's start, which applies to the damage that its verification finds.
	// Afterward it is math.MaxUint32.
	startQuorum atomic.Uint32
	// hadUnindexedSegments means that the previous process ended with such data. It is constant after OpenHolder.
	hadUnindexedSegments bool

	mutex sync.Mutex
	// chunks is nil during a rebuild of its index, and after Close.
	chunks *chunkStore
	// groups has the groups in which the node is a member or joining, or has data to delete.
	groups    map[uint64]*groupState
	newGroups newGroupTracker
}

// OpenHolder recovers the data in directory, registers the holder's RPCs and starts its maintenance.
func OpenHolder(env environment.Environment, directory string) (*Holder, error) {
	h := &Holder{
		env: env, directory: directory, metrics: newHolderMetrics(env.Metrics), tasks: lifetime.NewGroup(), cache: newBatchCache(), copySlots: newCopySlots(),
		indexDamaged: lifetime.NewSignal(), scrubRequested: lifetime.NewSignal(), newGroups: newGroupTracker{invalidated: lifetime.NewSignal()},
		compactionRequested: lifetime.NewSignal(),
		groupReleased:       lifetime.NewSignal(),
		rereadRequested:     lifetime.NewSignal(), unindexedQuorumLock: make(chan struct{}, 1), groups: map[uint64]*groupState{},
		chunkAdmission: newDiskQueues(env.GetMemoryBytes(), chunkWriteMemoryDivisor), batchAdmission: newDiskQueues(env.GetMemoryBytes(), batchWriteMemoryDivisor),
		servedBatches: newLargeBatchBudget(env.GetMemoryBytes()), fetchedBatches: newLargeBatchBudget(env.GetMemoryBytes()),
	}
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
	if err := h.loadUnindexedQuorum(); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	h.registerHandlers()
	h.startGroups(env.View.GetState().Map)
	h.tasks.Start(h.followView)
	h.tasks.Start(h.detectSuspends)
	h.tasks.Start(h.maintainChunks)
	h.tasks.Start(h.scrubPeriodically)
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
	return errors.Join(h.closeChunks(), h.batches.log.Close())
}

func (h *Holder) openChunks(discardIndex bool) error {
	chunks, err := openChunkStore(h.env, h.env.FS.PathJoin(h.directory, chunkDirectory), chunkListener{
		onItemDamage: h.handleItemDamage,
		onSegmentDamage: func(segment uint64, err error) {
			h.env.Logger.Error("chunk pack is damaged; copying its chunks from other members", "pack", segment, "error", err)
			h.scrubRequested.Send()
			h.compactionRequested.Send()
		},
		onIndexDamage: func(err error) {
			if h.env.Disk.HasFailedSync() {
				// err may be that of another file, and the node is stopping.
				return
			}
			h.env.Logger.Error("chunk index is damaged", "error", err.Error())
			h.indexDamaged.Send()
		},
	}, discardIndex)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.chunks = chunks
	h.rereadRequested.Send()
	return err
}

func (h *Holder) closeChunks() error {
	h.mutex.Lock()
	chunks := h.chunks
	h.chunks = nil
	h.mutex.Unlock()
	if chunks == nil {
		return nil
	}
	return chunks.close()
}

// useChunks runs operation with the chunk store, if that is verified.
func (h *Holder) useChunks(operation func(*chunkStore) error) error {
	return h.useUnverifiedChunks(func(chunks *chunkStore) error {
		if !chunks.isVerified.Load() {
			return errIndexUnverified
		}
		return operation(chunks)
	})
}

// useUnverifiedChunks runs operation with the chunk store, which stays open meanwhile. operation may read and store chunks,
// and list the groups. It must not take a row for a readable chunk, nor the absence of known damage for an intact store.
func (h *Holder) useUnverifiedChunks(operation func(*chunkStore) error) error {
	h.mutex.Lock()
	chunks := h.chunks
	if chunks == nil {
		h.mutex.Unlock()
		return errHolderClosed
	}
	chunks.users.Add(1)
	h.mutex.Unlock()
	defer chunks.users.Done()
	return operation(chunks)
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

// maintainChunks rebuilds a damaged index, and frees the space of swept chunks and dropped groups.
func (h *Holder) maintainChunks(ctx context.Context) {
	// quiet fires once no garbage has appeared, and no compaction has failed, for two read windows.
	// settled fires as long after the last release of a group, however many deletes follow.
	var quiet, settled <-chan time.Time
	startTimer := func() <-chan time.Time {
		readWindowMs := cmp.Or(h.env.View.GetState().Map.Settings.GetReadWindowMs(), topology.NewDefaultSettings().ReadWindowMs)
		return time.After(2 * time.Duration(readWindowMs) * time.Millisecond)
	}
	compactPacks := func(livePercent int64) {
		err := h.useChunks(func(chunks *chunkStore) error { return chunks.compactPacks(ctx, livePercent) })
		if err != nil && ctx.Err() == nil {
			h.env.Logger.Warn("compaction of chunk packs failed", "error", err)
		}
		if err != nil || livePercent != quietMaxLivePercent {
			quiet = startTimer()
		}
	}
	for h.waitForVerification(ctx) {
		select {
		case <-ctx.Done():
			return
		case <-h.compactionRequested:
			compactPacks(maxLivePercent)
		case <-h.groupReleased:
			compactPacks(maxLivePercent)
			settled = startTimer()
		case <-settled:
			compactPacks(quietMaxLivePercent)
		case <-quiet:
			compactPacks(quietMaxLivePercent)
		case <-h.indexDamaged:
			if !errors.Is(h.useUnverifiedChunks(func(chunks *chunkStore) error { return chunks.index.checkError(nil) }), errIndexDamaged) {
				continue // The damaged index has been replaced already, or the node is stopping.
			}
			if err := h.closeChunks(); err != nil {
				h.env.Logger.Warn("closing the damaged chunk index failed", "error", err)
			}
			// The rebuild omits the chunks in damaged packs without naming their groups.
			for _, group := range h.env.View.GetState().Map.BlobGroups {
				h.requestComparison(group.Id, true)
			}
			if err := h.openChunks(true); err != nil {
				h.env.OnFatal(fmt.Errorf("rebuild chunk index: %w", err))
				return
			}
		}
	}
}

func (h *Holder) handleItemDamage(groupID uint64, id itemID, err error) {
	h.metrics.damagedItems.Inc()
	if count := h.damagedItemCount.Add(1); count <= 100 || count%1000 == 0 {
		h.env.Logger.Error("a copy is damaged or unreadable; keeping it until another member has replaced it",
			"group", groupID, "epoch", id.epoch, "sequence", id.sequence, "damaged_count", count, "error", err)
	}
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
