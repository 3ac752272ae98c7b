package heartbeat

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
)

func TestReferenceIsTheHeaviestRecentLoad(t *testing.T) {
	var reference referenceLoad
	now := time.Now()
	for index, step := range []struct {
		nodeID                 uint64
		weight, expectedWeight uint32
		delay                  time.Duration
	}{
		{nodeID: 1, weight: 100}, {nodeID: 2, expectedWeight: 100}, {nodeID: 2, weight: 120, expectedWeight: 100},
		{nodeID: 2, weight: 130}, {nodeID: 1, weight: 100, expectedWeight: 130},
		{nodeID: 1, weight: 100, delay: silenceLimit}, {nodeID: 3, expectedWeight: 100}, {nodeID: 1}, {nodeID: 3},
	} {
		now = now.Add(step.delay)
		if weight := reference.exchangeLoad(step.nodeID, &heartbeatpb.ProtectedLoad{Weight: step.weight}, now).GetWeight(); weight != step.expectedWeight {
			t.Errorf("step %d returned weight %d, expected %d", index, weight, step.expectedWeight)
		}
	}
}
