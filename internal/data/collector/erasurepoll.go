package collector

import (
	"context"
	"sync"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var (
	pollErasureMethod = transport.NewMethod[collectorpb.ErasureRequest, collectorpb.ErasureResponse]("collector.PollErasure", transport.LaneBulk)
	getErasureMethod  = transport.NewMethod[collectorpb.Empty, collectorpb.ErasureStatus]("collector.GetErasure", transport.LaneBulk)
)

// pollErasures drives the erasureTracker of a leader.
func (c *Collector) pollErasures(ctx context.Context) {
	if !c.config.IsLeader() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, erasurePollInterval)
	defer cancel()
	table, err := c.config.Shards.ListRetentions(ctx, &retentionpb.RulesRequest{})
	state, requests := c.config.View.GetState(), map[topology.NodeID]*collectorpb.ErasureRequest{}
	c.mutex.Lock()
	current := c.schedule
	if current != nil && err == nil && table.LastPurgeTimeMs > 0 {
		current.erasures.lastPurgeTimeMs = max(current.erasures.lastPurgeTimeMs, table.LastPurgeTimeMs)
		for _, node := range state.Map.Nodes {
			requests[node.Id] = current.erasures.buildRequest(node.Id)
		}
	}
	c.mutex.Unlock()
	if len(requests) == 0 {
		return
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	responses := map[topology.NodeID]*collectorpb.ErasureResponse{}
	for id, request := range requests {
		calls.Go(func() {
			response, err := pollErasureMethod.Call(ctx, c.config.Peers.GetPeer(id), request)
			mutex.Lock()
			defer mutex.Unlock()
			if responses[id] = nil; err == nil {
				responses[id] = response
			}
		})
	}
	calls.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current.erasures.addResponses(responses, state.Watermarks)
}

func (c *Collector) handleGetErasure(context.Context, *collectorpb.Empty) (*collectorpb.ErasureStatus, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.schedule == nil {
		return nil, errcode.New(errcode.NotLeader, "node %d does not track erasures", c.config.NodeID)
	}
	tracker := &c.schedule.erasures
	return &collectorpb.ErasureStatus{ErasedTimeMs: tracker.erasedTimeMs, Obstacle: tracker.describeObstacle(c.config.View.GetState())}, nil
}

// GetErasureStatus implements that method of HistoryService.
func (c *Collector) GetErasureStatus(ctx context.Context, _ *quirev1.GetErasureStatusRequest) (*quirev1.GetErasureStatusResponse, error) {
	version, err := c.config.Sequencer.ReadVersion(ctx)
	if err != nil {
		return nil, err
	}
	table, err := c.config.Shards.ListRetentions(ctx, &retentionpb.RulesRequest{Through: version})
	if err != nil {
		return nil, err
	}
	status, err := sequencer.CallLeader(ctx, c.config.Sequencer, false, func(ctx context.Context, peer *transport.Peer) (*collectorpb.ErasureStatus, error) {
		return getErasureMethod.Call(ctx, peer, &collectorpb.Empty{})
	})
	if err != nil {
		return nil, err
	}
	response := &quirev1.GetErasureStatusResponse{LastPurgeTimeMs: table.LastPurgeTimeMs, ErasedTimeMs: status.ErasedTimeMs}
	if response.ErasedTimeMs < response.LastPurgeTimeMs {
		response.WaitingFor = status.Obstacle
	}
	return response, nil
}
