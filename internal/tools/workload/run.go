package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

// defaultQueueLength is the number of arrivals that may wait for a worker.
const defaultQueueLength = 1 << 17

// Labels of a run's independent random sequences.
const (
	labelFolderRanks = iota
	labelHotTenants
	labelReadRanks
	labelArrivals
	labelHotArrivals
	labelWorkers
	labelIndexProbes
	labelSharedMoves
)

// scenario is a variation of the standard workload. Its constructor adjusts the runner.
type scenario interface {
	// prepare runs after the survey and before the first arrival.
	prepare(ctx context.Context) error
	// runBackground runs beside the arrivals and returns by the end of the run.
	runBackground(ctx context.Context)
	fillReport(report *Report)
}

// emptyScenario provides the methods that a scenario does not need.
type emptyScenario struct{}

func (emptyScenario) prepare(context.Context) error { return nil }
func (emptyScenario) runBackground(context.Context) {}
func (emptyScenario) fillReport(*Report)            {}

// runner is the state of one part of one run.
type runner struct {
	backend Backend
	options RunOptions
	layout  *layout
	// scenario is nil for the standard workload.
	scenario scenario
	// redirectArrival, if set, may replace each arrival of an open loop.
	redirectArrival func(next arrival, offset time.Duration, random *rand.Rand) arrival

	// start is the beginning of the warmup, and end the offset at which arrivals stop.
	start time.Time
	end   time.Duration
	// getRate returns the open loop's folder transactions per second at offset.
	getRate       func(offset time.Duration) float64
	queueLength   int
	operations    []*operation
	sampler       *arrivalSampler
	skew          *skewModel
	sourceFolders atomic.Pointer[distribution.AliasTable]
	// sharing is nil unless the parts share their folders.
	sharing *sharedFolders
	// getFileCount returns the size of a folder, as far as the choice of sources and destinations knows it.
	getFileCount func(folder int) int
	// activeFolders are the folders that this part's ordinary transactions use.
	activeFolders []int
	balancer      *balancer
	uploads       uploadPool
	// fileLocations holds folder+1 for each owned file. It is nil unless the mix reads files.
	fileLocations []atomic.Uint32

	ledger   *ledger
	problems problemLog

	recorder        *recorder
	otherStatistics map[string]*statistics
	costs           costMonitor
	indexLag        indexLagMonitor
	textLags        map[int]*Spread
	usage           usageMonitor
	roundTrip       *Milliseconds
	// commitCount counts the acknowledged folder transactions of every kind.
	commitCount      atomic.Int64
	substitutedCount atomic.Int64
	workerCount      atomic.Uint64
}

// Run surveys the store, runs one part of the workload and audits the result. Failed operations,
// a failed audit and an interruption by ctx are in the report; an error means that the run did not start.
func Run(ctx context.Context, backend Backend, options RunOptions) (*Report, error) {
	r, err := newRunner(ctx, backend, options)
	if err != nil {
		return nil, err
	}
	r.measureRoundTrip(ctx)
	r.findCounterSources(ctx)
	if options.ReadStartTime != nil {
		if options.StartAt, err = options.ReadStartTime(ctx); err != nil {
			return nil, fmt.Errorf("read the start time: %w", err)
		}
	}
	if r.options.StartAt = options.StartAt; options.SharesFolders {
		exchangeCtx, cancel := context.WithDeadline(ctx, options.StartAt)
		defer cancel()
		if err := r.prepareSharing(exchangeCtx); err != nil {
			return nil, fmt.Errorf("exchange the surveys before the start time %s: %w", options.StartAt.Format(time.RFC3339), err)
		}
	}
	if !options.StartAt.IsZero() {
		remaining := time.Until(options.StartAt)
		if remaining < 0 {
			return nil, fmt.Errorf("the survey ended %v after the start time %s; choose a later one", -remaining, options.StartAt.Format(time.RFC3339))
		}
		// The surveys of other parts may have loaded the network during the first measurement.
		if remaining > roundTripTotalTimeout && lifetime.Sleep(ctx, remaining-roundTripTotalTimeout) {
			r.measureRoundTrip(ctx)
		}
		lifetime.Sleep(ctx, time.Until(options.StartAt))
	}
	r.start = time.Now()
	var background sync.WaitGroup
	background.Go(func() { r.monitorCosts(ctx) })
	background.Go(func() { r.monitorUsage(ctx) })
	background.Go(func() { r.textLags = r.monitorPartitions(ctx) })
	stoppedAt := r.end
	background.Go(func() {
		if !lifetime.Sleep(ctx, r.end-r.getElapsed()) {
			stoppedAt = min(r.end, max(options.Warmup, r.getElapsed()))
		}
	})
	if searcher, hasIndexes := backend.(Searcher); hasIndexes {
		background.Go(func() { r.monitorIndexLag(ctx, searcher) })
	}
	if r.scenario != nil {
		background.Go(func() { r.scenario.runBackground(ctx) })
	}
	if options.ClientCount > 0 {
		r.runClosedLoop(ctx)
	} else {
		r.runOpenLoop(ctx)
	}
	background.Wait()
	auditCtx, cancel := context.WithTimeout(ctx, options.AuditTimeout)
	defer cancel()
	audit := r.auditFolders(auditCtx)
	return r.buildReport(audit, stoppedAt, ctx.Err() != nil)
}

func newRunner(ctx context.Context, backend Backend, options RunOptions) (*runner, error) {
	err := options.Validate()
	if err != nil {
		return nil, err
	}
	r := &runner{
		backend: backend, options: options, end: options.Warmup + options.Duration, operations: getMix(options.Mix),
		getRate: func(time.Duration) float64 { return options.Rate }, queueLength: defaultQueueLength,
		otherStatistics: map[string]*statistics{},
	}
	if _, hasIndexes := backend.(Searcher); hasIndexes && options.Mix == MixPeak {
		r.operations = append(r.operations, getSearchOperations()...)
	}
	if options.Tree != "" {
		r.layout, err = findTreeLayout(ctx, backend, options.Tree, options.Seed)
	} else {
		r.layout, err = findGeneratedLayout(ctx, backend, options.Part)
	}
	if err != nil {
		return nil, err
	}
	if options.SharesFolders {
		r.layout.generateAllPrefixes()
	}
	if options.Part.Index == 0 {
		if err := waitForIndexes(ctx, backend); err != nil {
			return nil, err
		}
	}
	if r.scenario, err = r.newScenario(); err != nil {
		return nil, err
	}
	r.activeFolders = r.layout.listOwnedFolders(func(folder *folderLayout) bool { return folder.isActive })
	if len(r.activeFolders) < 2 {
		return nil, fmt.Errorf("part %s has %d usable folders of at least %d files; a run needs 2", options.Part, len(r.activeFolders), movesPerTransaction)
	}

	r.recorder = newRecorder(options.Warmup, r.end)
	r.operations[0].statistics = r.recorder.headline
	for _, other := range r.operations[1:] {
		r.registerOperation(other)
	}
	r.sampler = newArrivalSampler(r.operations, r.layout, options.Seed)
	r.skew = newSkewModel(options.Skew, r.layout, options.Seed)
	r.sourceFolders.Store(new(r.skew.buildTable(0, r.getInitialRate())))

	r.ledger = newLedger(r.layout)
	r.getFileCount = r.ledger.getFileCount
	if hasTarget(r.operations, targetReadFile) {
		r.fileLocations = make([]atomic.Uint32, r.layout.generated.Parameters.ObjectCount)
	}
	if err := r.surveyFolders(ctx); err != nil {
		return nil, fmt.Errorf("survey the folders: %w", err)
	}
	r.balancer = newBalancer(r.layout, r.activeFolders, r.getFileCount)
	if r.scenario != nil {
		if err := r.scenario.prepare(ctx); err != nil {
			return nil, fmt.Errorf("prepare scenario %s: %w", options.Scenario, err)
		}
	}
	return r, nil
}

func (r *runner) newScenario() (scenario, error) {
	switch r.options.Scenario {
	case ScenarioLargeBodies:
		return newLargeBodies(r)
	case ScenarioOldSnapshots:
		return newOldSnapshots(r)
	case ScenarioHotFolder:
		return newHotFolder(r)
	case ScenarioHotTenant:
		return newHotTenant(r)
	case ScenarioNeighbor:
		return newNeighborScenario(r), nil
	case ScenarioOverload:
		return newOverload(r), nil
	}
	return nil, nil
}

// registerOperation gives added its own entry in Report.Operations.
func (r *runner) registerOperation(added *operation) *operation {
	added.statistics = newStatistics(3)
	r.otherStatistics[added.name] = added.statistics
	return added
}

func (r *runner) getInitialRate() float64 {
	return r.options.Rate + float64(r.options.ClientCount)*initialClientRate
}
