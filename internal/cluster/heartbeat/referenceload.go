package heartbeat

import (
	"time"

	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// referenceLoad is the report of the node that serves the most tenants. The leader passes it to all others.
type referenceLoad struct {
	nodeID      topology.NodeID
	load        *heartbeatpb.ProtectedLoad
	arrivalTime time.Time
}

// exchangeLoad records the load of nodeID, which may be nil, and returns the reference for that node.
// Another node must exceed the weight by a quarter, since each change shifts the receivers' latencies.
func (r *referenceLoad) exchangeLoad(nodeID topology.NodeID, load *heartbeatpb.ProtectedLoad, now time.Time) *heartbeatpb.ProtectedLoad {
	if nodeID == r.nodeID || 4*load.GetWeight() > 5*r.load.GetWeight() || now.Sub(r.arrivalTime) >= silenceLimit {
		*r = referenceLoad{nodeID: nodeID, load: load.CloneVT(), arrivalTime: now}
		return nil
	}
	return r.load
}

func (s *Sender) buildProtectedLoad() *heartbeatpb.ProtectedLoad {
	if s.env.Scheduler != nil {
		if weight, report := s.env.Scheduler.BuildReport(); weight > 0 {
			return &heartbeatpb.ProtectedLoad{Weight: weight, Report: report}
		}
	}
	return nil
}
