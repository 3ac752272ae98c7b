package quirebackend

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/tools/workload"
)

var counterKindsByMetric = map[string]workload.CounterKind{
	"process_cpu_seconds_total":     workload.CounterCPUSeconds,
	"quire_rpc_sent_messages_total": workload.CounterMessages,
	"quire_rpc_sent_bytes_total":    workload.CounterMessageBytes,
	"quire_rpc_socket_writes_total": workload.CounterSocketWrites,
}

// MonitoredBackend is a Backend that also reads the /metrics of the nodes, over TCP.
type MonitoredBackend struct {
	*Backend
	config        quire.Config
	neighborSize  neighborSize
	scheme        string
	httpTransport *http.Transport
}

var _ interface {
	workload.AddressSource
	workload.CounterProvider
	workload.NeighborSource
} = (*MonitoredBackend)(nil)

// NewMonitored returns a backend on client, which was connected with config.
func NewMonitored(client *quire.Client, config quire.Config) (backend *MonitoredBackend, err error) {
	backend = &MonitoredBackend{Backend: New(client), scheme: "http", config: config, httpTransport: &http.Transport{DisableKeepAlives: true}}
	backend.neighborSize = neighborSize{noteCount: 20_000, mediaBytes: 50_000_000}
	if config.CACertificate != nil {
		backend.scheme = "https"
		backend.httpTransport.TLSClientConfig, err = auth.NewClientTLS(config.CACertificate)
	}
	return backend, err
}

// ListServerAddresses implements workload.AddressSource.
func (b *MonitoredBackend) ListServerAddresses(ctx context.Context) (addresses []string, err error) {
	sources, err := b.ListCounterSources(ctx)
	for _, source := range sources {
		addresses = append(addresses, source.Address)
	}
	return addresses, err
}

// ListCounterSources implements workload.CounterProvider.
func (b *MonitoredBackend) ListCounterSources(ctx context.Context) ([]workload.CounterSource, error) {
	cluster, err := b.client.GetClusterStatus(ctx)
	if err != nil {
		return nil, err
	}
	var sources []workload.CounterSource
	for _, node := range cluster.Nodes {
		role := "storage"
		switch {
		case node.ID == cluster.Leader:
			role = "leader"
		case slices.Contains(node.Roles, "voter"):
			role = "follower"
		case slices.Contains(node.Roles, "gateway"):
			role = "gateway"
		}
		sources = append(sources, workload.CounterSource{
			Role: role, Address: node.Endpoint,
			ReadCounters: func(ctx context.Context) (map[workload.CounterID]float64, error) {
				return b.scrapeNode(ctx, node.Endpoint)
			},
		})
	}
	return sources, nil
}

// ReadClientCounters implements workload.CounterProvider.
func (*MonitoredBackend) ReadClientCounters() map[workload.CounterID]float64 {
	traffic, counters := transport.GetTraffic(), map[workload.CounterID]float64{}
	for _, sent := range traffic.Messages {
		name := sent.Method + " " + sent.Kind
		counters[workload.CounterID{Kind: workload.CounterMessages, Name: name}] = float64(sent.MessageCount)
		counters[workload.CounterID{Kind: workload.CounterMessageBytes, Name: name}] = float64(sent.ByteCount)
	}
	for lane, writeCount := range traffic.SocketWriteCounts {
		counters[workload.CounterID{Kind: workload.CounterSocketWrites, Name: lane}] = float64(writeCount)
	}
	return counters
}

func (b *MonitoredBackend) scrapeNode(ctx context.Context, address string) (map[workload.CounterID]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, b.scheme+"://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	if b.config.Token != "" {
		request.Header.Set("Authorization", "Bearer "+b.config.Token)
	}
	response, err := b.httpTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	return convertMetrics(families), err
}

// convertMetrics makes a stage of every histogram whose name matches quire_*_seconds.
func convertMetrics(families map[string]*dto.MetricFamily) map[workload.CounterID]float64 {
	counters := map[workload.CounterID]float64{}
	for familyName, family := range families {
		stageName, hasPrefix := strings.CutPrefix(familyName, "quire_")
		stageName, hasSuffix := strings.CutSuffix(stageName, "_seconds")
		for _, metric := range family.GetMetric() {
			// Labels are sorted by name, so the reverse order puts "method" before "kind".
			var labelValues []string
			for _, label := range slices.Backward(metric.GetLabel()) {
				labelValues = append(labelValues, label.GetValue())
			}
			name := strings.Join(labelValues, " ")
			if kind, isCounter := counterKindsByMetric[familyName]; isCounter {
				counters[workload.CounterID{Kind: kind, Name: name}] = metric.GetCounter().GetValue()
			} else if histogram := metric.GetHistogram(); histogram != nil && hasPrefix && hasSuffix {
				name = strings.TrimSpace(stageName + " " + name)
				counters[workload.CounterID{Kind: workload.CounterStageSeconds, Name: name}] = histogram.GetSampleSum()
				counters[workload.CounterID{Kind: workload.CounterStageCalls, Name: name}] = float64(histogram.GetSampleCount())
			}
		}
	}
	return counters
}
