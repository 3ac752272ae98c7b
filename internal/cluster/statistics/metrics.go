package statistics

import (
	"context"
	"fmt"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var loadGauges = []struct {
	name, help string
	getValue   func(*quirev1.RequestLoad) float32
}{
	{"commits_per_second", "Commit requests", (*quirev1.RequestLoad).GetCommitsPerSecond},
	{"reads_per_second", "Reads and searches", (*quirev1.RequestLoad).GetReadsPerSecond},
	{"failures_per_second", "Failed requests", (*quirev1.RequestLoad).GetFailuresPerSecond},
	{"latency_seconds", "Mean time of a request", func(load *quirev1.RequestLoad) float32 { return load.MeanLatencyMs / 1000 }},
	{"turn_wait_seconds", "Mean wait for a turn", func(load *quirev1.RequestLoad) float32 { return load.MeanTurnWaitMs / 1000 }},
}

// BuildLoadMetrics returns this voter's sum of the load, without the prefixes that the caller in ctx may not read.
func (a *Aggregator) BuildLoadMetrics(ctx context.Context) prometheus.Gatherer {
	registry, response := prometheus.NewRegistry(), a.buildResponse()
	a.hideNames(ctx, response)
	for _, gauge := range loadGauges {
		values := promauto.With(registry).NewGaugeVec(prometheus.GaugeOpts{
			Name: "quire_load_" + gauge.name, Help: gauge.help + " in the last 10 s, for each node and the busiest tenants and folders.",
		}, []string{"scope", "name"})
		for scope, entries := range map[string][]*quirev1.PrefixLoad{"tenant": response.Tenants, "folder": response.Folders} {
			for index, entry := range entries {
				name := fmt.Sprint("hidden-", index+1)
				if entry.Prefix != nil {
					name = *entry.Prefix
				}
				values.WithLabelValues(scope, name).Set(float64(gauge.getValue(entry.Load)))
			}
		}
		for _, entry := range response.Nodes {
			values.WithLabelValues("node", strconv.FormatUint(entry.NodeId, 10)).Set(float64(gauge.getValue(entry.Load)))
		}
	}
	return registry
}
