package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-docs/quire/internal/rpc/transport"
)

var (
	sentMessagesDescription = prometheus.NewDesc("quire_rpc_sent_messages_total", "RPC requests and replies that this process sent.", []string{"method", "kind"}, nil)
	sentBytesDescription    = prometheus.NewDesc("quire_rpc_sent_bytes_total", "Bytes of the sent RPC messages, before TLS.", []string{"method", "kind"}, nil)
	socketWritesDescription = prometheus.NewDesc("quire_rpc_socket_writes_total", "Writes to RPC sockets by traffic class. A write may hold many messages.", []string{"lane"}, nil)
)

// trafficCollector exports transport.GetTraffic.
type trafficCollector struct{}

func (trafficCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{sentMessagesDescription, sentBytesDescription, socketWritesDescription} {
		descriptions <- description
	}
}

func (trafficCollector) Collect(metrics chan<- prometheus.Metric) {
	traffic := transport.GetTraffic()
	for _, sent := range traffic.Messages {
		metrics <- prometheus.MustNewConstMetric(sentMessagesDescription, prometheus.CounterValue, float64(sent.MessageCount), sent.Method, sent.Kind)
		metrics <- prometheus.MustNewConstMetric(sentBytesDescription, prometheus.CounterValue, float64(sent.ByteCount), sent.Method, sent.Kind)
	}
	for lane, writeCount := range traffic.SocketWriteCounts {
		metrics <- prometheus.MustNewConstMetric(socketWritesDescription, prometheus.CounterValue, float64(writeCount), lane)
	}
}
