package builder

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
)

const (
	replacementPollInterval = 100 * time.Millisecond
	// defectRestartDelay is the time from a panic until the partition is built again.
	defectRestartDelay = 20 * time.Second
)

// partition builds one key range.
type partition struct {
	assignment
	host          *Host
	logger        *slog.Logger
	tasks         *lifetime.Group
	rebuildSignal lifetime.Signal
	startTime     time.Time
	// lostRanges lie in keyRange, and are not indexed.
	lostRanges keyspace.RangeSet

	summary        atomic.Pointer[partitionSummary]
	tokenizedCount atomic.Uint64
	standbyVersion atomic.Uint64
	// warmupDeadline is nil unless the partition waits for its first documents.
	warmupDeadline     atomic.Pointer[time.Time]
	growth, searchTime growthMeter
	// publishedCounts numbers the generations of each kind.
	publishedCounts [2]atomic.Uint64

	// hasPanicked is set from a panic until the lineages are closed.
	hasPanicked atomic.Bool
	// defectTimer runs from a panic until the partition has indexed its text again. The others run during waitForPageMemory.
	defectTimer, overheadTimer, suspensionTimer, pageWriteTimer conditionTimer
	// timedOutNodes are the sources that the current recovery skips. Like isBuiltFromStore, it belongs to the goroutine of runLineages.
	timedOutNodes    []topology.NodeID
	isBuiltFromStore bool

	mutex sync.Mutex
	// current is nil while the partition loads. replacement is nil except during a rebuild.
	current, replacement *lineage
	// cancelLineages ends the current call of runLineages. It is nil before the first.
	cancelLineages context.CancelCauseFunc
}

// startPartition starts building. copyHolders are the nodes that may have a generation of the range. entry is nil for a predecessor.
func startPartition(
	host *Host, assigned assignment, lostRanges keyspace.RangeSet, entry *topologypb.IndexPartition, copyHolders []topology.NodeID,
) *partition {
	p := &partition{
		assignment: assigned, host: host, logger: host.config.Logger.With("index_partition", assigned.id),
		tasks: lifetime.NewGroup(), rebuildSignal: lifetime.NewSignal(), startTime: time.Now(),
		lostRanges: lostRanges.Intersect(keyspace.NewRangeSet(assigned.keyRange)),
	}
	p.tasks.Start(func(ctx context.Context) {
		var retries backoff
		var sources []generationstore.Source
		if p.isBuiltFromStore = entry.GetIsBuiltFromStore(); !p.isBuiltFromStore {
			sources = p.requestHandovers(ctx, entry.GetPredecessors())
		}
		for ; ctx.Err() == nil; sources, p.isBuiltFromStore = nil, false {
			runContext, cancel := context.WithCancelCause(ctx)
			p.setCancellation(cancel)
			if p.runRecovering(func() { p.runLineages(runContext, sources, copyHolders) }); ctx.Err() == nil {
				p.unloadLineages(ctx)
				retries.sleep(ctx)
			}
			cancel(nil)
		}
	})
	return p
}

func (p *partition) setCancellation(cancel context.CancelCauseFunc) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancelLineages = cancel
}

// interruptLineages makes the partition close its lineages and load again.
func (p *partition) interruptLineages(cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cancelLineages != nil {
		p.cancelLineages(cause)
	}
}

// unloadLineages follows interruptLineages. After a defect, it also deletes the partition's files and waits.
func (p *partition) unloadLineages(ctx context.Context) {
	p.closeLineages(false)
	p.hasPanicked.Store(false)
	if summary := p.summary.Load(); summary != nil {
		p.summary.Store(&partitionSummary{objectCount: summary.objectCount})
	}
	if _, hasDefect := p.defectTimer.measureDuration(); hasDefect {
		p.host.store.RemoveDirectories(func(location generationstore.Location) bool { return location.PartitionID == p.id })
		lifetime.Sleep(ctx, defectRestartDelay)
	}
}

// runLineages loads and serves the partition until ctx ends. The caller closes the lineages.
func (p *partition) runLineages(ctx context.Context, handedOver []generationstore.Source, copyHolders []topology.NodeID) {
	p.timedOutNodes = nil
	var current *lineage
	if _, hasDefect := p.defectTimer.measureDuration(); hasDefect {
		current = newLineage(p, p.getDirectory(0)) // Any copy of the files may cause the panic again.
	} else if p.isBuiltFromStore {
		current = newLineage(p, p.getDirectory(0))
		current.recovery = recoveryComparison // Unlike a rebuild, it must keep up with a load, and so is not paced.
	} else if current = p.loadBestSource(ctx, handedOver, true); current == nil {
		current = p.recoverLineage(ctx, copyHolders)
	}
	p.setLineages(current, nil)
	if current.loadFallbacks(ctx, handedOver); ctx.Err() != nil {
		return
	}
	current.startServing()
	current.start()
	for ctx.Err() == nil {
		if p.getCurrent().needsReplacement() {
			p.replaceLineage(ctx)
		} else {
			p.rebuildSignal.Wait(ctx)
		}
	}
}

func (p *partition) stop(shouldPersist bool) {
	p.tasks.Stop()
	p.closeLineages(shouldPersist)
}

func (p *partition) closeLineages(shouldPersist bool) {
	current, replacement := p.getLineages()
	defer p.setLineages(nil, nil)
	defer p.host.config.Catalog.Withdraw(p.id)
	for _, running := range []*lineage{current, replacement} {
		if running != nil {
			p.runRecovering(func() { running.close(shouldPersist && !p.hasPanicked.Load()) })
		}
	}
}

func (p *partition) getDirectory(lineageNumber uint64) *generationstore.Directory {
	return p.host.store.GetDirectory(generationstore.Location{DropID: p.dropID, PartitionID: p.id, Lineage: lineageNumber})
}

func (p *partition) getLineages() (current, replacement *lineage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current, p.replacement
}

// getCurrent returns the serving lineage, or nil. p may be nil.
func (p *partition) getCurrent() *lineage {
	if p == nil {
		return nil
	}
	current, _ := p.getLineages()
	return current
}

func (p *partition) setLineages(current, replacement *lineage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current, p.replacement = current, replacement
}

// replaceLineage builds a new lineage while the current one serves, and switches when it has caught up.
func (p *partition) replaceLineage(ctx context.Context) {
	current := p.getCurrent()
	replacement := p.openReplacement(ctx, current)
	p.setLineages(current, replacement)
	replacement.start()
	// The first wait is for the bulk of the work, and the second for the commits that arrived meanwhile.
	for range 2 {
		if !replacement.waitForText(ctx, current.getThrough()) {
			return
		}
	}
	current.tasks.Stop()
	replacement.inheritGenerations(current.getThrough())
	current.close(false)
	replacement.takeOver(current)
	p.setLineages(replacement, nil)
}
