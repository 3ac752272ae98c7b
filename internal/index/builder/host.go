package builder

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	weighted "golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
	"github.com/palisade-docs/quire/internal/index/extraction/subprocess"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/paging"
	"github.com/palisade-docs/quire/internal/ordering/feed"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
)

const (
	// unassignedRetention is how long the files of a partition that has left this node stay, so that
	// the builders of its keys can start from them.
	unassignedRetention = 10 * time.Minute
	// coresPerTokenizer leaves most cores to commits during a rebuild.
	coresPerTokenizer = 4
	maxTokenizerCount = 8
	// coresPerExtractor is higher, since any tenant can start an import. See journal/document-extraction.md.
	coresPerExtractor = 8
)

// Config holds what a Host needs from its node.
type Config struct {
	environment.Environment
	Directory string
	Catalog   *generation.Catalog
	Shards    *shard.Router
	Blobs     *blob.Client
	Sequencer *sequencer.Client
	Extractor *subprocess.Extractor
	// Feed may be nil. Builders then read all commits from the change journals.
	Feed *feed.Client
}

// assignment is this node's part in one partition. Any change of it restarts the worker.
type assignment struct {
	id       uint64
	keyRange keyspace.Range
	dropID   uint64
	// lostRangesText describes the lost ranges of the whole cluster.
	lostRangesText string
	// builder is another node if this node is the standby.
	builder topology.NodeID
}

func newAssignment(clusterMap *topology.Map, entry *topologypb.IndexPartition) assignment {
	return assignment{
		id: entry.Id, keyRange: topology.DecodeRange(entry.Range), dropID: clusterMap.GetIndexDropID(), builder: entry.Builder,
		lostRangesText: formatRanges(listLostRanges(clusterMap)),
	}
}

// worker is a partition or a standby.
type worker interface {
	// stop ends the worker's goroutines. If shouldPersist, it saves recent work when that is cheap.
	stop(shouldPersist bool)
}

// Host runs the partitions whose builder or standby is this node.
type Host struct {
	config   Config
	store    *generationstore.Store
	metrics  metrics
	timeline versionTimeline
	tasks    *lifetime.Group
	// backfillSlots bounds the batches that all partitions tokenize in bulk at a time.
	backfillSlots semaphore
	// deferredSlots does the same for the batches of deferred documents.
	deferredSlots  *tenantSlots
	rebuildLimiter *rate.Limiter
	writers        writerCache
	discardSignal  lifetime.Signal
	probeSignal    lifetime.Signal
	// writeFailureTime is nil unless a write of index files has failed.
	writeFailureTime atomic.Pointer[time.Time]
	// lastPurgeTimeMs is the time of the newest purge that pollPurges has seen.
	lastPurgeTimeMs atomic.Uint64
	pages           *paging.Cache
	// lastFreeBytes is the measurement on which adjustPageLimit has acted last.
	lastFreeBytes atomic.Int64
	// scratchBytes is the budget of reserveScratchMemory.
	scratchBytes *weighted.Weighted
	// collections spaces the garbage collections that waitForPageMemory starts.
	collections rate.Sometimes

	// workers, unassignedSince and retireTimes belong to the goroutine of followView.
	workers         map[assignment]worker
	unassignedSince map[uint64]time.Time
	// retireTimes holds the end of each predecessor that still runs although the map has dropped it.
	retireTimes map[assignment]time.Time

	mutex      sync.Mutex
	partitions map[uint64]*partition
	// reconciledMap is the last map that the workers match. mapReconciled is closed when it changes.
	reconciledMap *topology.Map
	mapReconciled chan struct{}
}

// Open starts the Host. Partitions load in the background, and damaged files are no error.
func Open(config Config) (*Host, error) {
	h := &Host{
		config: config, store: generationstore.NewStore(config.Environment, config.Directory), tasks: lifetime.NewGroup(),
		backfillSlots: make(semaphore, min(max(2, runtime.GOMAXPROCS(0)/coresPerTokenizer), maxTokenizerCount)),
		workers:       map[assignment]worker{}, unassignedSince: map[uint64]time.Time{}, retireTimes: map[assignment]time.Time{},
		partitions: map[uint64]*partition{}, mapReconciled: make(chan struct{}), discardSignal: lifetime.NewSignal(),
		probeSignal: lifetime.NewSignal(),
	}
	h.deferredSlots = newTenantSlots(1 + max(1, runtime.GOMAXPROCS(0)/coresPerExtractor))
	h.rebuildLimiter = newRebuildLimiter(runtime.GOMAXPROCS(0))
	h.openMemoryBudgets()
	h.metrics = newMetrics(config.Metrics, h)
	config.Catalog.SetOnCorruption(func(partitionID uint64, err error) {
		if current := h.findPartition(partitionID).getCurrent(); current != nil {
			current.reportCorruption(err)
		}
	})
	config.Catalog.SetRestoreFunc(h.restoreGeneration)
	getStatusMethod.Handle(config.Server, h.handleGetStatus)
	waitForMapMethod.Handle(config.Server, h.handleWaitForMap)
	pollMethod.Handle(config.Server, h.handlePoll)
	handoverMethod.Handle(config.Server, h.handleHandover)
	h.tasks.Start(h.followView)
	h.tasks.Start(h.probeDirectory)
	h.tasks.Start(h.pollPurges)
	h.tasks.Start(func(ctx context.Context) {
		for h.discardSignal.Wait(ctx) {
			h.store.FreeDiscardedFiles(ctx)
		}
	})
	return h, nil
}

// Close stops every partition, and persists those for which that is cheap.
func (h *Host) Close() error {
	h.tasks.Stop()
	h.stopWorkers(func(assignment) bool { return true }, h.config.View.GetState().Map.GetIndexDropID())
	h.pages.Close()
	return nil
}

func (h *Host) followView(ctx context.Context) {
	var reconciled *topology.Map
	for ctx.Err() == nil {
		state := h.config.View.GetState()
		h.timeline.recordVersion(state.Watermarks.Version, time.Now())
		if state.Map != reconciled {
			h.config.Catalog.SetReadWindow(time.Duration(state.Map.Settings.GetReadWindowMs()) * time.Millisecond)
			h.reconcileWorkers(reconciled, state.Map)
			h.discardDroppedFiles(state.Map)
			h.removeUnassignedFiles()
			reconciled = state.Map
			h.mutex.Lock()
			close(h.mapReconciled)
			h.reconciledMap, h.mapReconciled = reconciled, make(chan struct{})
			h.mutex.Unlock()
		} else if h.hasExpiredUnassignedFiles() {
			h.removeUnassignedFiles()
		}
		select {
		case <-h.retirePredecessors():
		case <-state.Superseded:
		case <-ctx.Done():
		}
	}
}

// reconcileWorkers makes the workers match next. previous is nil at the start.
func (h *Host) reconcileWorkers(previous, next *topology.Map) {
	assignments := h.listPredecessors(next)
	entries := map[uint64]*topologypb.IndexPartition{}
	for _, entry := range next.IndexPartitions {
		if entry.Builder == h.config.NodeID || entry.Standby == h.config.NodeID {
			assignments, entries[entry.Id] = append(assignments, newAssignment(next, entry)), entry
		}
	}
	for _, predecessor := range h.listPredecessors(previous) {
		if !slices.Contains(assignments, predecessor) {
			h.retireTimes[predecessor] = time.Now().Add(retireDelay)
		}
	}
	lostRanges := listLostRanges(next)
	h.stopWorkers(func(running assignment) bool {
		_, isRetiring := h.retireTimes[running]
		return !slices.Contains(assignments, running) && (!isRetiring || running.dropID != next.GetIndexDropID() || running.lostRangesText != formatRanges(lostRanges))
	}, next.GetIndexDropID())
	for _, assigned := range assignments {
		switch {
		case h.workers[assigned] != nil:
		case assigned.builder != h.config.NodeID:
			h.workers[assigned] = startStandby(h, assigned)
		default:
			started := startPartition(h, assigned, lostRanges, entries[assigned.id], h.listCopyHolders(assigned.keyRange, next, previous))
			h.workers[assigned] = started
			h.mutex.Lock()
			h.partitions[assigned.id] = started
			h.mutex.Unlock()
		}
	}
	for _, running := range h.listPartitions() {
		running.rebuildSignal.Send()
	}
}

// stopWorkers stops the selected workers in parallel. Those with another dropID persist nothing.
func (h *Host) stopWorkers(isSelected func(assignment) bool, dropID uint64) {
	var stopping sync.WaitGroup
	for assigned, running := range h.workers {
		if isSelected(assigned) {
			delete(h.workers, assigned)
			h.mutex.Lock()
			delete(h.partitions, assigned.id)
			h.mutex.Unlock()
			stopping.Go(func() { running.stop(assigned.dropID == dropID) })
		}
	}
	stopping.Wait()
}

// listCopyHolders returns the other nodes that any of clusterMaps, which may be nil, assigns to keyRange.
func (h *Host) listCopyHolders(keyRange keyspace.Range, clusterMaps ...*topology.Map) []topology.NodeID {
	var nodes []topology.NodeID
	for _, clusterMap := range clusterMaps {
		if clusterMap == nil {
			continue
		}
		for _, entry := range clusterMap.IndexPartitions {
			if topology.DecodeRange(entry.Range).Overlaps(keyRange) {
				nodes = append(nodes, entry.Builder, entry.Standby)
			}
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(id topology.NodeID) bool { return id == 0 || id == h.config.NodeID })
}

func (h *Host) discardDroppedFiles(clusterMap *topology.Map) {
	h.store.DiscardDirectories(func(location generationstore.Location) bool {
		return location.DropID != clusterMap.GetIndexDropID()
	})
	h.discardSignal.Send()
}

func (h *Host) hasExpiredUnassignedFiles() bool {
	for _, since := range h.unassignedSince {
		if time.Since(since) >= unassignedRetention {
			return true
		}
	}
	return false
}

// removeUnassignedFiles deletes the generations of other nodes' partitions after unassignedRetention.
func (h *Host) removeUnassignedFiles() {
	isAssigned := map[uint64]bool{}
	for assigned := range h.workers {
		isAssigned[assigned.id] = true
	}
	previous := h.unassignedSince
	h.unassignedSince = map[uint64]time.Time{}
	h.store.RemoveDirectories(func(location generationstore.Location) bool {
		if isAssigned[location.PartitionID] {
			return false
		}
		since, isKnown := previous[location.PartitionID]
		if !isKnown {
			since = time.Now()
		}
		h.unassignedSince[location.PartitionID] = since
		return time.Since(since) >= unassignedRetention
	})
}

// findPartition returns nil unless this node builds the partition.
func (h *Host) findPartition(id uint64) *partition {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.partitions[id]
}

func (h *Host) listPartitions() []*partition {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var partitions []*partition
	for _, id := range slices.Sorted(maps.Keys(h.partitions)) {
		partitions = append(partitions, h.partitions[id])
	}
	return partitions
}

func (h *Host) handleWaitForMap(ctx context.Context, request *builderpb.WaitForMapRequest) (*builderpb.WaitForMapResponse, error) {
	for {
		h.mutex.Lock()
		reconciled, changed := h.reconciledMap, h.mapReconciled
		h.mutex.Unlock()
		if reconciled != nil && reconciled.Epoch >= request.Epoch {
			return &builderpb.WaitForMapResponse{}, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, errcode.New(errcode.Unavailable, "node %d has not processed map epoch %d", h.config.NodeID, request.Epoch)
		}
	}
}
