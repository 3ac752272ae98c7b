package heartbeat

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	incarnationTimeout = time.Second
	// Calls to all members leave in groups of callGroupSize, callGroupInterval apart. A burst of hundreds would
	// delay the leader's commits; see journal/full-cluster.md.
	callGroupSize     = 16
	callGroupInterval = 20 * time.Millisecond
)

var getIncarnationMethod = transport.NewMethod[heartbeatpb.GetIncarnationRequest, heartbeatpb.GetIncarnationResponse]("heartbeat.GetIncarnation", transport.LaneCommit)

// ListOutdatedReports returns the senders of those reports that may overstate what a node holds, in ascending
// order: the node made the report under an old map, has restarted since, or does not answer.
func (t *Tracker) ListOutdatedReports(ctx context.Context, reports []*topologypb.NodeReport) (ids []topology.NodeID) {
	var senderIDs []topology.NodeID
	for _, report := range reports {
		senderIDs = append(senderIDs, report.NodeId)
	}
	incarnations := t.callMembers(ctx, senderIDs, incarnationTimeout)
	for _, report := range reports {
		if report.Incarnation == 0 || incarnations[report.NodeId] != report.Incarnation {
			ids = append(ids, report.NodeId)
		}
	}
	slices.Sort(ids)
	return ids
}

// GetMaxEvidenceAge returns the age up to which a heartbeat replaces a call in a status. It is 0 unless the calls to all members
// would take long, and would load the leader.
func GetMaxEvidenceAge(memberCount int) time.Duration {
	if memberCount <= 2*callGroupSize {
		return 0
	}
	return GetInterval(memberCount) * 5 / 4
}

// callMembers returns the incarnation of each of ids that answers within timeout.
func (t *Tracker) callMembers(ctx context.Context, ids []topology.NodeID, timeout time.Duration) map[topology.NodeID]uint64 {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	incarnations := map[topology.NodeID]uint64{}
	for index, id := range ids {
		if index > 0 && index%callGroupSize == 0 {
			lifetime.Sleep(ctx, callGroupInterval)
		}
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if response, err := getIncarnationMethod.Call(ctx, t.env.Peers.GetPeer(id), &heartbeatpb.GetIncarnationRequest{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				incarnations[id] = response.Incarnation
			}
		})
	}
	calls.Wait()
	return incarnations
}
