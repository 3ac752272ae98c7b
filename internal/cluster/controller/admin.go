package controller

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// An operator's changes need only a quorum of voters, since they may be what restores a majority.

func (c *Controller) admitNode(ctx context.Context, request *controllerpb.AdmitRequest) (*controllerpb.AdmitResponse, error) {
	// The request may name the address of another node, or come from a process that has since ended.
	nextNodeID := c.config.Machine.GetMap().NextNodeId
	if err := c.config.VerifyAddress(ctx, request.Node); err != nil {
		return nil, err
	}
	clusterMap, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		for _, node := range input.Map.Nodes {
			if node.Id >= nextNodeID && node.Address == request.Node.Address {
				return nil, errcode.New(errcode.Unavailable, "node %d joined at %s during the verification of that address", node.Id, node.Address)
			}
		}
		return placement.AdmitNode(input.Map, placement.InferJoiningHost(input, request.Node))
	})
	return &controllerpb.AdmitResponse{Map: clusterMap, Position: heartbeat.GetAppliedPosition(c.config.Machine, c.config.Log).Encode()}, err
}

// sequenceCommand returns the map to propose for an operator's request that turns current into next, and
// whose caller had seen mapEpoch, or 0. It records even a request that changes nothing, because that one
// too must invalidate the delayed copies of earlier requests.
func sequenceCommand(current, next *topologypb.ClusterMap, mapEpoch uint64) (*topologypb.ClusterMap, error) {
	isOutdated := mapEpoch != 0 && mapEpoch < current.LastCommandEpoch
	switch {
	case isOutdated && next == current:
		return current, nil
	case isOutdated || mapEpoch > current.Epoch:
		return nil, errcode.New(errcode.PreconditionFailed, "map_epoch is %d; expected %d, the epoch of the latest cluster command, to %d",
			mapEpoch, current.LastCommandEpoch, current.Epoch)
	case next == current:
		next = current.CloneVT()
		next.Epoch++
	}
	next.LastCommandEpoch = next.Epoch
	return next, nil
}

func (c *Controller) configureCluster(ctx context.Context, request *quirev1.ConfigureClusterRequest) (*quirev1.ConfigureClusterResponse, error) {
	clusterMap, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		next, err := placement.ConfigureCluster(input.Map, request)
		if err != nil || !hasChanges(request) {
			return next, err
		}
		return sequenceCommand(input.Map, next, request.MapEpoch)
	})
	if err != nil {
		return nil, err
	}
	_, targetTolerance := placement.DescribeTolerance(clusterMap)
	return &quirev1.ConfigureClusterResponse{
		TargetFaultTolerance: targetTolerance, Settings: placement.DescribeSettings(clusterMap), MapEpoch: clusterMap.Epoch, CodingDelayMs: clusterMap.CodingDelayMs,
	}, nil
}

// hasChanges is false for a request that only reads the configuration.
func hasChanges(request *quirev1.ConfigureClusterRequest) bool {
	return request.FaultTolerance != nil || request.UseDefaultFaultTolerance || request.Settings.SizeVT() > 0 || request.CodingDelayMs != nil
}

func (c *Controller) drainNode(ctx context.Context, request *quirev1.DrainNodeRequest) (*quirev1.DrainNodeResponse, error) {
	_, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		next, err := placement.SetDraining(input.Map, request.NodeId, !request.Cancel)
		if err != nil {
			return nil, err
		}
		return sequenceCommand(input.Map, next, request.MapEpoch)
	})
	return &quirev1.DrainNodeResponse{}, err
}

func (c *Controller) removeNode(ctx context.Context, request *quirev1.RemoveNodeRequest) (*quirev1.RemoveNodeResponse, error) {
	input, err := c.readInput(ctx)
	if err != nil {
		return nil, err
	}
	overrides := placement.Overrides{AcceptsLowerTolerance: request.Force, AcceptsDataLoss: request.AcceptDataLoss}
	unreadyIDs, outdatedIDs := c.probeMembers(ctx, input, nil)
	isRetired := false
	clusterMap, err := c.forceMapChange(ctx, overrides, func(input placement.Input) (*topologypb.ClusterMap, error) {
		for id, health := range input.Health {
			// The removal must not rely on a node that has stopped or restarted since its last heartbeat.
			health.IsUp = health.IsUp && !slices.Contains(outdatedIDs, id) && !slices.Contains(unreadyIDs, id)
			input.Health[id] = health
		}
		next, err := placement.RemoveNode(input, request.NodeId, overrides)
		if err != nil {
			return nil, err
		}
		if isRetired = topology.NewMap(next).FindNode(request.NodeId) == nil; !isRetired {
			return next, nil
		}
		return sequenceCommand(input.Map, next, request.MapEpoch)
	})
	if err != nil {
		return nil, err
	}
	if !isRetired {
		// The caller repeats the request, at the next leader if this one is the node.
		return nil, errcode.New(errcode.Unavailable, "node %d is still handing over its vote", request.NodeId)
	}
	// After a power loss the voters would wait for the removed node, unless one of them has stored this map.
	for state := c.config.View.GetState(); state.Map.Epoch < clusterMap.Epoch && request.NodeId != c.config.NodeID; state = c.config.View.GetState() {
		select {
		case <-state.Superseded:
		case <-ctx.Done():
			return nil, errcode.New(errcode.OutcomeUnknown, "node %d is removed, but the leader has not stored the map of epoch %d", request.NodeId, clusterMap.Epoch)
		}
	}
	return &quirev1.RemoveNodeResponse{}, nil
}
