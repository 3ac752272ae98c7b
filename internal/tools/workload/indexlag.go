package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

const (
	// indexProbeInterval is the mean interval between samples. It is random, so that the samples do
	// not lock onto the period of the index builders.
	indexProbeInterval = 100 * time.Millisecond
	// indexCatchUpTimeout exceeds the time to rebuild the indexes of a large namespace.
	indexCatchUpTimeout = time.Hour
)

// acknowledgement is a folder transaction whose index lag is sampled.
type acknowledgement struct {
	offset  time.Duration
	version uint64
	folder  int
}

// indexLagMonitor samples the time from the acknowledgement of a commit until searches cover it.
type indexLagMonitor struct {
	// request, if set, has room for the next acknowledgement.
	request atomic.Pointer[chan acknowledgement]

	mutex sync.Mutex
	lags  []lagSample
}

// offerCommit never blocks, and costs one load unless a sample is due.
func (r *runner) offerCommit(version uint64, folder int) {
	if request := r.indexLag.request.Load(); request != nil && r.indexLag.request.CompareAndSwap(request, nil) {
		*request <- acknowledgement{offset: r.getElapsed(), version: version, folder: folder}
	}
}

// monitorIndexLag starts probes during the measured interval, and waits for them.
func (r *runner) monitorIndexLag(ctx context.Context, searcher Searcher) {
	var probes sync.WaitGroup
	defer probes.Wait()
	measuredCtx, cancel := context.WithDeadline(ctx, r.start.Add(r.end))
	defer cancel()
	random, request := distribution.NewRandom(r.options.Seed, labelIndexProbes), make(chan acknowledgement, 1)
	for delay := r.options.Warmup; lifetime.Sleep(measuredCtx, delay); delay = time.Duration(random.Int64N(int64(2 * indexProbeInterval))) {
		r.indexLag.request.Store(&request)
		select {
		case commit := <-request:
			probes.Go(func() { r.probeIndexes(ctx, searcher, commit) })
		case <-measuredCtx.Done():
			return
		}
	}
}

// probeIndexes searches only the commit's source folder, which costs about as much as a listing. A
// commit that is not covered within the operation timeout has an infinite lag.
func (r *runner) probeIndexes(ctx context.Context, searcher Searcher, commit acknowledgement) {
	ctx, cancel := context.WithTimeout(ctx, r.options.OperationTimeout)
	defer cancel()
	var searches errgroup.Group
	for kind, pattern := range map[SearchKind]string{SearchPath: "**", SearchText: "revision"} {
		searches.Go(func() error {
			search := Search{Kind: kind, Pattern: pattern, Scope: r.layout.folders[commit.folder].prefix, MinVersion: commit.version, Limit: 1}
			answer, err := searcher.Search(ctx, search)
			if err == nil && answer.Version < commit.version {
				r.problems.addProblem("a search with minimum version %d was answered at version %d", commit.version, answer.Version)
			}
			return err
		})
	}
	sample := lagSample{offset: commit.offset, lag: InfiniteLatency}
	if searches.Wait() == nil {
		sample.lag = toMilliseconds(r.getElapsed() - commit.offset)
	}
	r.indexLag.mutex.Lock()
	defer r.indexLag.mutex.Unlock()
	r.indexLag.lags = append(r.indexLag.lags, sample)
}

// fillReport must follow costMonitor.fillReport, whose IsLagGrowing it extends.
func (m *indexLagMonitor) fillReport(report *Report) {
	if len(m.lags) == 0 {
		return
	}
	slices.SortFunc(m.lags, func(a, b lagSample) int { return cmp.Compare(a.offset, b.offset) })
	report.IndexLagP50, report.IndexLagP99 = new(getLagPercentile(m.lags, 0.5)), new(getLagPercentile(m.lags, 0.99))
	report.IsLagGrowing = report.IsLagGrowing || isLagGrowing(m.lags)
}

// waitForIndexes returns once the indexes of backend, if it has any, cover every earlier commit.
func waitForIndexes(ctx context.Context, backend Backend) error {
	searcher, hasIndexes := backend.(Searcher)
	if !hasIndexes {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, indexCatchUpTimeout)
	defer cancel()
	if err := searcher.WaitForIndexes(ctx); err != nil {
		return fmt.Errorf("wait for the indexes to catch up: %w", err)
	}
	return nil
}

// waitForRebalancing returns once backend, if it rebalances its indexes, has finished doing so.
func waitForRebalancing(ctx context.Context, backend Backend) error {
	rebalancer, canRebalance := backend.(Rebalancer)
	if !canRebalance {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, indexCatchUpTimeout)
	defer cancel()
	if err := rebalancer.WaitForRebalancing(ctx); err != nil {
		return fmt.Errorf("wait for the rebalancing of the indexes: %w", err)
	}
	return nil
}
