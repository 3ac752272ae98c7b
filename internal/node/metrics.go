package node

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/palisade-docs/quire/internal/cluster/controller"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const statusScrapeTimeout = 2 * time.Second

// registerNodeMetrics also replaces config.Logger with one that counts errors.
func (n *Node) registerNodeMetrics() {
	factory := promauto.With(n.registry)
	n.config.Logger = slog.New(errorCountingHandler{n.config.Logger.Handler(), factory.NewCounter(prometheus.CounterOpts{
		Name: "quire_node_logged_errors_total", Help: "Log records of level ERROR. Each reports damaged data or a disk failure.",
	})})
	if getCount := n.config.GetDroppedLogCount; getCount != nil {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "quire_node_dropped_log_lines_total", Help: "Log lines that were dropped because standard error blocked or was closed.",
		}, func() float64 { return float64(getCount()) })
	}
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addGauge("quire_node_is_leader", "1 if this node is the Raft leader, and otherwise 0.", func() float64 {
		if n.isLeader() {
			return 1
		}
		return 0
	})
	addGauge("quire_disk_available_bytes", "Free space on the data directory's file system.", func() float64 { return float64(n.disk.GetUsage().AvailBytes) })
	addGauge("quire_disk_total_bytes", "Size of the data directory's file system.", func() float64 { return float64(n.disk.GetUsage().TotalBytes) })
}

// serveMetrics adds the cluster's load on the leader. Its labels depend on the caller's rights.
func (n *Node) serveMetrics(writer http.ResponseWriter, request *http.Request) {
	gatherers := prometheus.Gatherers{n.registry}
	if aggregator := n.aggregator.Load(); aggregator != nil && n.isLeader() {
		gatherers = append(gatherers, aggregator.BuildLoadMetrics(request.Context()))
	}
	promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
}

type errorCountingHandler struct {
	slog.Handler
	errorCount prometheus.Counter
}

func (h errorCountingHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelError {
		h.errorCount.Inc()
	}
	return h.Handler.Handle(ctx, record)
}

func (h errorCountingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return errorCountingHandler{h.Handler.WithAttrs(attributes), h.errorCount}
}

func (h errorCountingHandler) WithGroup(name string) slog.Handler {
	return errorCountingHandler{h.Handler.WithGroup(name), h.errorCount}
}

var (
	nodeCountDescription         = prometheus.NewDesc("quire_cluster_nodes", "Members by state.", []string{"state"}, nil)
	faultToleranceDescription    = prometheus.NewDesc("quire_cluster_fault_tolerance", "Node failures that the placement is meant to tolerate.", nil, nil)
	toleratedFailuresDescription = prometheus.NewDesc("quire_cluster_tolerated_failures", "Further node failures tolerated now. Negative if data is unavailable.", nil, nil)
	problemCountDescription      = prometheus.NewDesc("quire_cluster_problems", "Reasons that the cluster is not healthy.", nil, nil)
	lagDescription               = prometheus.NewDesc("quire_cluster_node_lag_commits", "Commits that a member's voter or shard replica has yet to apply.", []string{"node", "role"}, nil)
)

type memberGauge struct {
	description *prometheus.Desc
	getValue    func(*quirev1.NodeStatus) float32
}

func newMemberGauge(name, help string, getValue func(*quirev1.NodeStatus) float32) memberGauge {
	return memberGauge{prometheus.NewDesc("quire_cluster_node_"+name, help, []string{"node"}, nil), getValue}
}

var memberGauges = []memberGauge{
	newMemberGauge("is_slow", "1 if a member is marked as slow, and otherwise 0.", func(member *quirev1.NodeStatus) float32 {
		if member.SlowReason != "" {
			return 1
		}
		return 0
	}),
	newMemberGauge("round_trip_seconds", "A member's shortest round trip to another voter.", func(member *quirev1.NodeStatus) float32 { return member.RoundTripMs / 1000 }),
	newMemberGauge("sync_seconds", "Duration of a member's disk syncs.", func(member *quirev1.NodeStatus) float32 { return member.SyncLatencyMs / 1000 }),
	newMemberGauge("paused_ratio", "Fraction of the time in which a member's process does not run.", (*quirev1.NodeStatus).GetPausedFraction),
	newMemberGauge("cpu_ratio", "A member's CPU time as a fraction of its cores.", (*quirev1.NodeStatus).GetCpuUtilization),
}

// clusterCollector exports the cluster status on the leader, and nothing on other nodes.
type clusterCollector struct {
	isLeader   func() bool
	controller *controller.Client
}

func (clusterCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{nodeCountDescription, faultToleranceDescription, toleratedFailuresDescription, problemCountDescription, lagDescription} {
		descriptions <- description
	}
	for _, gauge := range memberGauges {
		descriptions <- gauge.description
	}
}

func (c clusterCollector) Collect(metrics chan<- prometheus.Metric) {
	if !c.isLeader() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), statusScrapeTimeout)
	defer cancel()
	status, err := c.controller.GetClusterStatus(ctx, &quirev1.GetClusterStatusRequest{})
	if err != nil {
		// An invalid metric would fail the whole scrape.
		return
	}
	nodeCounts := map[string]float64{"up": 0, "down": 0, "draining": 0, "drained": 0}
	for _, member := range status.Nodes {
		nodeCounts[member.State]++
		for _, gauge := range memberGauges {
			metrics <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, float64(gauge.getValue(member)), strconv.FormatUint(member.Id, 10))
		}
		for role, commitCount := range map[string]uint64{"voter": member.VoterLagCommits, "shard": member.ReplicaLagCommits} {
			if slices.Contains(member.Roles, role) {
				metrics <- prometheus.MustNewConstMetric(lagDescription, prometheus.GaugeValue, float64(commitCount), strconv.FormatUint(member.Id, 10), role)
			}
		}
	}
	for state, count := range nodeCounts {
		metrics <- prometheus.MustNewConstMetric(nodeCountDescription, prometheus.GaugeValue, count, state)
	}
	metrics <- prometheus.MustNewConstMetric(faultToleranceDescription, prometheus.GaugeValue, float64(status.FaultTolerance))
	metrics <- prometheus.MustNewConstMetric(toleratedFailuresDescription, prometheus.GaugeValue, float64(status.ToleratedFailures))
	metrics <- prometheus.MustNewConstMetric(problemCountDescription, prometheus.GaugeValue, float64(len(status.Problems)))
}
