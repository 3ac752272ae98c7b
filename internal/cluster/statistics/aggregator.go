package statistics

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/statistics/statisticspb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	reportInterval = time.Second
	callTimeout    = 2 * time.Second
	// maxNameAge bounds the time from a request to the last response with its name.
	maxNameAge = reportInterval + callTimeout + sampleInterval + contentionWindow
)

var (
	reportMethod     = transport.NewMethod[statisticspb.Report, statisticspb.ReportResponse]("statistics.Report", transport.LaneRead)
	getHistoryMethod = transport.NewMethod[quirev1.GetStatisticsRequest, quirev1.GetStatisticsResponse]("statistics.GetHistory", transport.LaneRead)
)

// PurgeLister is Gateway.ListRecentPurges.
type PurgeLister func(ctx context.Context, maxAge time.Duration) (*retention.PurgeSet, error)

// Aggregator runs on every node. It sends the node's reports, and sums those that the node receives.
type Aggregator struct {
	env        environment.Environment
	tasks      *lifetime.Group
	startTime  time.Time
	listPurges PurgeLister

	mutex   sync.Mutex
	history history
}

// Start registers the calls of other nodes and starts reporting the counts of recorder.
func Start(env environment.Environment, recorder *Recorder, listPurges PurgeLister) *Aggregator {
	a := &Aggregator{env: env, tasks: lifetime.NewGroup(), startTime: time.Now(), listPurges: listPurges}
	reportMethod.HandleInline(env.Server, a.receiveReport)
	getHistoryMethod.Handle(env.Server, a.getHistory)
	promauto.With(env.Metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "quire_gateway_failed_reads_total", Help: "Reads and searches that this node could not serve.",
	}, func() float64 { return float64(recorder.failedReadTotal.Load()) })
	previousTime := a.startTime
	a.tasks.StartPeriodic(reportInterval, func(context.Context) {
		now := time.Now()
		if report := recorder.takeReport(now.Sub(previousTime)); report != nil {
			report.NodeId = env.NodeID
			a.sendReport(report)
		}
		previousTime = now
	})
	return a
}

// Close stops reporting.
func (a *Aggregator) Close() { a.tasks.Stop() }

// chooseRecipients returns all voters for a report that adds to the history of rates. Loads alone are kept for
// seconds and come from every storage node, so a node that is no voter sends them only to the leader.
func (a *Aggregator) chooseRecipients(report *statisticspb.Report) []topology.NodeID {
	state := a.env.View.GetState()
	voters := state.Map.GetVoterIDs()
	if hasOutcomes(report) || slices.Contains(voters, a.env.NodeID) || !slices.Contains(voters, state.LeaderID) {
		return voters
	}
	return []topology.NodeID{state.LeaderID}
}

func (a *Aggregator) sendReport(report *statisticspb.Report) {
	for _, voter := range a.chooseRecipients(report) {
		a.tasks.Start(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			// If the call fails, GetStatistics prefers another voter.
			_, _ = reportMethod.Call(ctx, a.env.Peers.GetPeer(voter), report)
		})
	}
}

func (a *Aggregator) receiveReport(_ context.Context, report *statisticspb.Report) (*statisticspb.ReportResponse, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.history.addReport(report, time.Since(a.startTime))
	return &statisticspb.ReportResponse{}, nil
}

func (a *Aggregator) getHistory(context.Context, *quirev1.GetStatisticsRequest) (*quirev1.GetStatisticsResponse, error) {
	return a.buildResponse(), nil
}

func (a *Aggregator) buildResponse() *quirev1.GetStatisticsResponse {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.history.buildResponse(a.startTime, time.Since(a.startTime))
}

// GetStatistics returns the history of the reachable voter that has counted the most requests, and the
// leader's loads, without the names that the caller may not read.
func (a *Aggregator) GetStatistics(ctx context.Context, request *quirev1.GetStatisticsRequest) (*quirev1.GetStatisticsResponse, error) {
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	state := a.env.View.GetState()
	voters := state.Map.GetVoterIDs()
	responses := make([]*quirev1.GetStatisticsResponse, len(voters))
	var calls sync.WaitGroup
	for index, voter := range voters {
		if !state.IsDown(voter) {
			calls.Go(func() {
				if response, err := getHistoryMethod.Call(callContext, a.env.Peers.GetPeer(voter), request); err == nil {
					responses[index] = response
				}
			})
		}
	}
	calls.Wait()
	var best *quirev1.GetStatisticsResponse
	for _, response := range responses {
		if response != nil && (best == nil || sumRequestRates(response) > sumRequestRates(best)) {
			best = response
		}
	}
	if best == nil {
		return nil, errcode.New(errcode.Unavailable, "none of the voters %v answered within %v", voters, callTimeout)
	}
	if index := slices.Index(voters, state.LeaderID); index >= 0 && responses[index] != nil {
		leader := responses[index]
		best.LoadWindowMs, best.Tenants, best.Folders, best.Nodes = leader.LoadWindowMs, leader.Tenants, leader.Folders, leader.Nodes
	}
	a.hideNames(ctx, best)
	return best, nil
}

// hideNames removes the names that the caller in ctx may not read, and those under a recent purge. It removes all if
// no replica states the purges.
func (a *Aggregator) hideNames(ctx context.Context, response *quirev1.GetStatisticsResponse) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	principal, _ := auth.GetPrincipal(ctx)
	getPurges := sync.OnceValues(func() (*retention.PurgeSet, error) { return a.listPurges(ctx, maxNameAge) })
	filterName := func(name *string) *string {
		if name == nil || !principal.Rights.Has(auth.RightRead) || !strings.HasPrefix(*name, principal.Prefix) || keyspace.IsHidden(*name) {
			return nil
		}
		if purges, err := getPurges(); err != nil || purges.ContainsName(*name) {
			return nil
		}
		return name
	}
	for _, contended := range response.ContendedNames {
		contended.Name = filterName(contended.Name)
	}
	for _, entry := range slices.Concat(response.Tenants, response.Folders) {
		entry.Prefix = filterName(entry.Prefix)
	}
}

func sumRequestRates(response *quirev1.GetStatisticsResponse) (sum float32) {
	for _, sample := range response.Samples {
		sum += sample.CommitsPerSecond + sample.AbortsPerSecond + sample.ErrorsPerSecond + sample.FailedReadsPerSecond
	}
	return sum
}
