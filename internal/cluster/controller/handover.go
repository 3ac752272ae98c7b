package controller

import (
	"context"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// handoverPassCount is the number of consecutive passes without a majority of the members after which a leader looks for a successor.
const handoverPassCount = 2

var findMajorityMethod = transport.NewMethod[controllerpb.FindMajorityRequest, controllerpb.FindMajorityResponse]("controller.FindMajority", transport.LaneCommit)

// runHandovers transfers the leadership toward a voter that hears and reaches a majority of the members, while this one
// leads without, and so refuses all commits or repairs nothing.
func (c *Controller) runHandovers(ctx context.Context) {
	for passCount := 0; lifetime.Sleep(ctx, passInterval); {
		if passCount++; !c.config.Log.IsLeader() || c.config.Heartbeats.HasDialableMajority() {
			passCount = 0
		} else if passCount == handoverPassCount {
			passCount = 0
			if id := c.findSuccessor(ctx, true); id != 0 && !c.config.Heartbeats.HasDialableMajority() {
				c.config.Logger.Warn("transferring the leadership, because this node hears no majority of the members", "successor", id)
				c.config.Log.TransferLeadershipTo(id)
			}
		}
	}
}

// findSuccessor returns another voter that can lead and hears a majority of the members, or else with shouldAskPeers one that reaches such a voter, or 0.
func (c *Controller) findSuccessor(ctx context.Context, shouldAskPeers bool) topology.NodeID {
	timeout := describeTimeout
	if shouldAskPeers {
		timeout *= 2
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ids := slices.DeleteFunc(slices.Clone(c.config.Log.GetStatus().Voters), func(id topology.NodeID) bool { return id == c.config.NodeID })
	answers := make([]*controllerpb.FindMajorityResponse, len(ids))
	var calls sync.WaitGroup
	for index, id := range ids {
		calls.Go(func() {
			answers[index], _ = findMajorityMethod.Call(ctx, c.config.Peers.GetPeer(id), &controllerpb.FindMajorityRequest{ShouldAskPeers: shouldAskPeers})
			if answers[index].GetHasMajority() {
				cancel()
			}
		})
	}
	calls.Wait()
	index := slices.IndexFunc(answers, (*controllerpb.FindMajorityResponse).GetHasMajority)
	if index < 0 {
		index = slices.IndexFunc(answers, (*controllerpb.FindMajorityResponse).GetHasPeerWithMajority)
	}
	if index < 0 {
		return 0
	}
	return ids[index]
}

func (c *Controller) findMajority(ctx context.Context, request *controllerpb.FindMajorityRequest) (*controllerpb.FindMajorityResponse, error) {
	if !c.config.Log.CanLead() {
		return &controllerpb.FindMajorityResponse{}, nil
	}
	hasMajority := c.config.Heartbeats.ProbeMajority(ctx)
	return &controllerpb.FindMajorityResponse{HasMajority: hasMajority, HasPeerWithMajority: !hasMajority && request.ShouldAskPeers && c.findSuccessor(ctx, false) != 0}, nil
}
