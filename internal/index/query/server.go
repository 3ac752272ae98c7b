package query

import (
	"context"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/processor"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/admission/admissionmetrics"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// maxPendingRequests bounds the requests that wait for a version, wait for a worker or run.
	maxPendingRequests = 4096
	// Evaluations use at most one in coresPerWorker cores, and at least minWorkerCount.
	coresPerWorker    = 4
	minWorkerCount    = 2
	queueTimeout      = time.Second
	evaluationTimeout = 3 * time.Second
	restoreTimeout    = 5 * time.Second
	// Text queries share the memory divided by matchMemoryDivisor. Those that need over half of it run one at a time.
	matchMemoryDivisor = 4
)

var partitionMethod = transport.NewMethod[querypb.PartitionRequest, querypb.PartitionResponse]("query.Partition", transport.LaneRead).AsRepeatable()

// lane bounds the evaluations of one cost class. They wait neither for the other class nor for index builders.
type lane struct {
	workers    *admission.Queue
	processors *processor.Pool
}

type server struct {
	catalog *generation.Catalog
	objects ObjectSource
	pending *admission.Queue
	// Requests that scan at least minKeysPerWorker keys run in scanLane, and the others in shortLane.
	scanLane, shortLane lane
	// matchBytes bounds the memory of the running text queries.
	matchBytes        admission.OrderedQueue
	evaluationSeconds *prometheus.HistogramVec
	matches           matchCache
	tables            tableCache
	// These bound the workers of one evaluation.
	minKeysPerWorker        uint64
	maxWorkersPerEvaluation int64
}

// Serve registers the handler that answers coordinators from catalog. objects has the metadata that is too large for it.
// stop ends the background work.
func Serve(env environment.Environment, catalog *generation.Catalog, objects ObjectSource) (stop func()) {
	s := newServer(env.Metrics, catalog)
	s.objects, s.scanLane.processors, s.shortLane.processors = objects, env.Processors.NewSibling(), env.Processors.NewSibling()
	s.tables.tasks, s.tables.processors = lifetime.NewGroup(), env.Processors
	partitionMethod.Handle(env.Server, s.handleRequest)
	return s.tables.tasks.Stop
}

func newServer(registerer prometheus.Registerer, catalog *generation.Catalog) *server {
	matchBytes := &admission.Queue{Name: "search bytes", Capacity: heapsize.GetMemoryLimit() / matchMemoryDivisor, MaxDelay: queueTimeout}
	admissionmetrics.RegisterQueues(registerer, matchBytes)
	return &server{
		catalog: catalog, matchBytes: admission.NewOrderedQueue(matchBytes),
		tables:           tableCache{scansPerTable: defaultScansPerTable, scopes: map[scopeKey]*tableScope{}},
		pending:          newSlotQueue(registerer, "pending searches", maxPendingRequests, 0),
		scanLane:         lane{workers: newSlotQueue(registerer, "search workers", getWorkerCount(), queueTimeout)},
		shortLane:        lane{workers: newSlotQueue(registerer, "short search workers", getWorkerCount(), queueTimeout)},
		minKeysPerWorker: defaultMinKeysPerWorker, maxWorkersPerEvaluation: min(maxWorkersPerEvaluation, getWorkerCount()/2),
		evaluationSeconds: promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
			Name: "quire_query_evaluation_seconds", Help: "Time to evaluate a query in one partition.", Buckets: latencyBuckets,
		}, []string{"index"}),
	}
}

func getWorkerCount() int64 { return int64(max(runtime.GOMAXPROCS(0)/coresPerWorker, minWorkerCount)) }

// getScanProcessorCount returns how many scans can run at once. A processor.Pool has half of the processors.
func getScanProcessorCount() int64 {
	return min(getWorkerCount(), int64(max(1, runtime.GOMAXPROCS(0)/2)))
}

func (s *server) handleRequest(ctx context.Context, request *querypb.PartitionRequest) (_ *querypb.PartitionResponse, err error) {
	defer recoverPanic(&err)
	flow := getRequestFlow(request)
	pendingTicket, err := s.pending.TryAdmit(flow, admission.SlotCost)
	if err != nil {
		return nil, err
	}
	defer s.pending.Release(pendingTicket)
	selector := generation.Selector{PartitionID: request.PartitionId, Range: topology.DecodeRange(request.Range)}
	if request.Text != "" {
		selector.Kind = generation.KindText
	} else if !isRanked(request) && request.After != nil && selector.Range.Contains(request.After.Key) {
		selector.Range.Start = request.After.Key
	}
	response := &querypb.PartitionResponse{Version: request.Version}
	if request.Version == 0 {
		coverage, err := s.waitForCoverage(ctx, selector, request)
		if err != nil {
			return nil, err
		}
		for _, interval := range coverage {
			response.Coverage = append(response.Coverage, &querypb.Interval{From: interval.From, Through: interval.Through})
		}
		if request.Step == querypb.Step_STEP_COVERAGE {
			return response, nil
		}
	}
	g, err := s.acquireGeneration(ctx, selector, request)
	if err != nil {
		return nil, err
	}
	defer g.Release()
	selected := s.selectLane(g, selector, request)
	workerTicket, err := selected.workers.WaitForAdmission(ctx, flow, admission.SlotCost)
	if err != nil {
		return nil, err
	}
	defer selected.workers.Release(workerTicket)
	if request.Version == 0 {
		if response.Version = g.Through; g.Through < request.MinVersion {
			return nil, newLagError(selector, g.Through, request)
		}
	}
	if err := s.evaluateRequest(ctx, selector, g, &evaluation{request: request, response: response, workerCount: 1, processors: selected.processors}); err != nil {
		return nil, err
	}
	if request.IsLaterPage {
		s.catalog.Lease(selector, g, generation.PriorityLaterPage)
	} else if request.HasOtherPartitions || response.Total > uint64(len(response.Hits)) {
		s.catalog.Lease(selector, g, generation.PriorityFirstPage)
	}
	return response, nil
}

func (s *server) selectLane(g *generation.Generation, selector generation.Selector, request *querypb.PartitionRequest) lane {
	if needsFullScan(request) && g.Bindings.CountKeysBelow(selector.Range.End)-g.Bindings.CountKeysBelow(selector.Range.Start) >= s.minKeysPerWorker {
		return s.scanLane
	}
	return s.shortLane
}

// acquireGeneration restores the version of a later page if the catalog has evicted it.
func (s *server) acquireGeneration(ctx context.Context, selector generation.Selector, request *querypb.PartitionRequest) (g *generation.Generation, err error) {
	if request.IsLaterPage {
		ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
		defer cancel()
		if g, err = s.catalog.AcquireOrRestore(ctx, selector, request.Version); err != nil && (ctx.Err() == nil || errcode.Has(err, errcode.Overloaded) || errcode.Has(err, errcode.IndexUnavailable)) {
			return nil, err
		}
	} else {
		g = s.catalog.Acquire(selector, request.Version)
	}
	if g == nil {
		return nil, errcode.New(errcode.SnapshotTooOld, "the %s index no longer has the version of the answer", selector.Kind)
	}
	return g, nil
}

func (s *server) waitForCoverage(ctx context.Context, selector generation.Selector, request *querypb.PartitionRequest) (generation.Coverage, error) {
	ctx, cancel := context.WithTimeout(ctx, getMaxWait(request.MaxWaitMs))
	defer cancel()
	coverage := s.catalog.WaitForCoverage(ctx, selector, request.MinVersion)
	switch newest := coverage.GetNewest(); {
	case newest == 0:
		return nil, errcode.New(errcode.IndexUnavailable, "no generation of the %s index covers %s; see `quire index status`", selector.Kind, selector.Range)
	case newest < request.MinVersion:
		return nil, newLagError(selector, newest, request)
	}
	return coverage, nil
}

func newLagError(selector generation.Selector, newest uint64, request *querypb.PartitionRequest) error {
	return errcode.New(errcode.IndexUnavailable, "the %s index is at version %d and did not reach version %d within %v",
		selector.Kind, newest, request.MinVersion, getMaxWait(request.MaxWaitMs))
}
