package collector

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// pollInterval is the period at which a node sends its hints, and the leader consults its schedule.
const pollInterval = time.Second

var (
	hintMethod    = transport.NewMethod[collectorpb.HintRequest, collectorpb.Empty]("collector.Hint", transport.LaneCommit)
	markMethod    = transport.NewMethod[collectorpb.MarkRequest, collectorpb.MarkResponse]("collector.Mark", transport.LaneBulk)
	sweepMethod   = transport.NewMethod[collectorpb.SweepRequest, collectorpb.SweepResponse]("collector.Sweep", transport.LaneBulk)
	fetchMethod   = transport.NewMethod[collectorpb.FetchRequest, collectorpb.FetchResponse]("collector.Fetch.v2", transport.LaneBulk)
	reseedMethod  = transport.NewMethod[collectorpb.ReseedRequest, collectorpb.Empty]("collector.Reseed", transport.LaneBulk)
	releaseMethod = transport.NewMethod[collectorpb.ReleaseRequest, collectorpb.Empty]("collector.Release", transport.LaneBulk)

	recordDifferenceMethod = transport.NewMethod[collectorpb.RecordDifferenceRequest, collectorpb.Empty]("collector.RecordDifference", transport.LaneBulk)
)

// Config holds the collaborators of a Collector.
type Config struct {
	environment.Environment
	Replica   *shard.Replica
	Shards    *shard.Router
	Holder    *blob.Holder
	Blobs     *blob.Client
	Sequencer *sequencer.Client
	// IsLeader reports whether this node leads. A cycle sweeps only if that has held throughout its scan.
	IsLeader func() bool
	// EraseCopies begins to remove the node's other files that may have purged bytes. isErased reports the end.
	EraseCopies func() (isErased func() bool, err error)
	// AreIndexesErased is builder.Host.IsErased.
	AreIndexesErased func(purgeTimeMs uint64) bool
	// ErasurePath is the file with the last purge that the node has erased.
	ErasurePath string
	// SpillPath is the name under which the file of a large set of marks is created.
	SpillPath string
	// IsFirstStart means that the node has started on an empty disk.
	IsFirstStart bool
	// DropIndexes deletes the indexes of the cluster, which then rebuild.
	DropIndexes func(context.Context) error
}

// Collector is one node's part in the collection of chunks.
type Collector struct {
	config Config
	tasks  *lifetime.Group
	marks  markStore
	// replacements holds the writes whose previous values checkReplacements has not read yet.
	replacements chan replacement

	cycleCount, failureCount, scannedCount prometheus.Counter

	mutex sync.Mutex
	// hints are those that the leader has not received.
	hints garbageHints
	// skippedCount counts the replacements that have found the queue full since the last one that entered it.
	skippedCount int64
	// uncheckedVersion is 0, or the newest replacement that has found the queue full since uncheckedSince.
	uncheckedVersion uint64
	uncheckedSince   time.Time
	// schedule is nil unless the node leads.
	schedule *schedule
}

// Start registers the collector's calls and starts its background work.
func Start(config Config) *Collector {
	factory := promauto.With(config.Metrics)
	c := &Collector{
		config: config, tasks: lifetime.NewGroup(), replacements: make(chan replacement, maxQueuedReplacements),
		cycleCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "quire_collector_cycles_total", Help: "Collection cycles that this node has led to their end.",
		}),
		failureCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "quire_collector_failed_cycles_total", Help: "Collection cycles that this node has led and abandoned.",
		}),
		scannedCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "quire_collector_scanned_descriptors_total", Help: "Descriptors that this node has scanned for chunk references.",
		}),
	}
	hintMethod.Handle(config.Server, c.handleHint)
	markMethod.Handle(config.Server, c.handleMark)
	sweepMethod.Handle(config.Server, c.handleSweep)
	reseedMethod.Handle(config.Server, c.handleReseed)
	recordDifferenceMethod.Handle(config.Server, c.handleRecordDifference)
	fetchMethod.Handle(config.Server, c.marks.handleFetch)
	releaseMethod.HandleInOrder(config.Server, func(request *collectorpb.ReleaseRequest) { c.marks.releaseCycle(request.CycleId) })
	c.tasks.Start(c.checkReplacements)
	eraser := newEraser(config)
	pollErasureMethod.Handle(config.Server, eraser.handlePoll)
	getErasureMethod.Handle(config.Server, c.handleGetErasure)
	c.tasks.Start(eraser.runPasses)
	c.tasks.StartPeriodic(erasurePollInterval, c.pollErasures)
	c.tasks.StartPeriodic(pollInterval, func(ctx context.Context) {
		c.marks.releaseExpired()
		c.requestSweepProof(ctx)
		if config.Replica.TakeErasureHint() {
			c.NoteRemoval(config.View.GetState().Watermarks.ReadFloor)
		}
		if config.Holder.TakeCollectionHint() {
			c.mergeHints(garbageHints{removalVersion: config.View.GetState().Watermarks.ReadFloor, isRequired: true})
		}
		c.sendHints(ctx)
	})
	c.tasks.StartPeriodic(pollInterval, c.runCycleIfDue)
	return c
}

// Close stops the background work.
func (c *Collector) Close() {
	c.tasks.Stop()
	c.marks.releaseResults(func(taskKey, markResult) bool { return true })
}

// DescribeStatus returns the sentences for the cluster's status. A nil Collector is allowed.
func (c *Collector) DescribeStatus() (problems, notices []string) {
	if c == nil {
		return nil, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.schedule == nil {
		return nil, nil
	}
	if c.schedule.difference != "" {
		problems = []string{c.schedule.difference}
	}
	state := c.config.View.GetState()
	return problems, slices.Concat(c.schedule.listNotices(), c.schedule.erasures.listNotices(state), listHoldNotices(state))
}

func (c *Collector) handleHint(_ context.Context, request *collectorpb.HintRequest) (*collectorpb.Empty, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.schedule == nil {
		return nil, errcode.New(errcode.NotLeader, "node %d does not schedule collections", c.config.NodeID)
	}
	c.schedule.addHints(decodeHints(request))
	return &collectorpb.Empty{}, nil
}

// runCycleIfDue is the only function that replaces c.schedule.
func (c *Collector) runCycleIfDue(ctx context.Context) {
	isLeader, state, now := c.config.IsLeader(), c.config.View.GetState(), time.Now()
	c.mutex.Lock()
	if !isLeader {
		c.schedule = nil
	} else if c.schedule == nil {
		c.schedule = newSchedule(state, now)
	}
	isDue := isLeader && c.schedule.isDue(state, now)
	var selected *barrier
	if isDue {
		c.schedule.beginCycle(state)
		selected = c.schedule.erasures.selectBarrier(state)
	}
	c.mutex.Unlock()
	if !isDue {
		return
	}
	result := c.runCycle(ctx, state, c.schedule.cycleTimeout)
	c.mutex.Lock()
	c.schedule.endCycle(state, result, time.Now())
	if endState := c.config.View.GetState(); hasSameFragmentHolders(state.Map, endState.Map) {
		c.schedule.erasures.endCycle(selected, result, endState)
	}
	c.mutex.Unlock()
	if result.err == nil {
		if c.cycleCount.Inc(); result.maxScannedBytes > maxCheapScanBytes {
			c.config.Logger.Info("collected chunks", "version", state.Watermarks.Version, "duration", time.Since(now).Round(time.Millisecond), "max_scanned_bytes", result.maxScannedBytes)
		}
	} else if ctx.Err() == nil {
		c.failureCount.Inc()
		c.config.Logger.Info("a collection of chunks did not finish and will be repeated", "version", state.Watermarks.Version, "error", result.err)
	}
}
