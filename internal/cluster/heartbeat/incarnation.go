package heartbeat

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const incarnationTimeout = time.Second

var getIncarnationMethod = transport.NewMethod[heartbeatpb.GetIncarnationRequest, heartbeatpb.GetIncarnationResponse]("heartbeat.GetIncarnation", transport.LaneCommit)

// ListOutdatedReports returns the senders of those reports that may overstate what a node holds, in ascending
// order: the node made the report under an old map, has restarted since, or does not answer.
func ListOutdatedReports(ctx context.Context, peers *topology.Peers, reports []*topologypb.NodeReport) (ids []topology.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, incarnationTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, report := range reports {
		calls.Go(func() {
			response, err := getIncarnationMethod.Call(ctx, peers.GetPeer(report.NodeId), &heartbeatpb.GetIncarnationRequest{})
			if err != nil || report.Incarnation == 0 || response.Incarnation != report.Incarnation {
				mutex.Lock()
				defer mutex.Unlock()
				ids = append(ids, report.NodeId)
			}
		})
	}
	calls.Wait()
	slices.Sort(ids)
	return ids
}
