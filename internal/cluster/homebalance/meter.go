package homebalance

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// maxSampleDuration keeps one stall from dominating a mean.
const maxSampleDuration = 200 * time.Millisecond

// Meter sums the durations of a gateway's calls to each home. The zero value is empty.
type Meter struct {
	mutex     sync.Mutex
	latencies map[uint64]*topologypb.HomeLatency
}

// RecordCall adds one call to the home nodeID.
func (m *Meter) RecordCall(nodeID uint64, duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.latencies == nil {
		m.latencies = map[uint64]*topologypb.HomeLatency{}
	}
	latency := m.latencies[nodeID]
	if latency == nil {
		latency = &topologypb.HomeLatency{NodeId: nodeID}
		m.latencies[nodeID] = latency
	}
	latency.CallCount++
	latency.TotalUs += uint64(min(duration, maxSampleDuration).Microseconds())
}

// TakeLatencies returns the sums since its previous call.
func (m *Meter) TakeLatencies() []*topologypb.HomeLatency {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	defer clear(m.latencies)
	return slices.Collect(maps.Values(m.latencies))
}
