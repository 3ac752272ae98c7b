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
	"github.com/palisade-docs/quire/internal/rpc/pacing"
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
	round, index := t.incarnationRounds.AddItem(reports, 0)
	if index == 0 {
		t.incarnationRounds.RunRound(context.WithoutCancel(ctx), round, pacing.Spacing{}, t.fetchIncarnations)
	}
	var incarnations map[topology.NodeID]uint64
	if round.WaitUntilDone(ctx) {
		incarnations, _ = round.GetResult()
	}
	for _, report := range reports {
		if report.Incarnation == 0 || incarnations[report.NodeId] != report.Incarnation {
			ids = append(ids, report.NodeId)
		}
	}
	slices.Sort(ids)
	return ids
}

func (t *Tracker) fetchIncarnations(ctx context.Context, reports [][]*topologypb.NodeReport) (map[topology.NodeID]uint64, error) {
	var ids []topology.NodeID
	for _, report := range slices.Concat(reports...) {
		ids = append(ids, report.NodeId)
	}
	slices.Sort(ids)
	return t.callMembers(ctx, slices.Compact(ids), incarnationTimeout), nil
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
