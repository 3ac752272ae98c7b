package controller

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// An operator's changes need only a quorum of voters, since they may be what restores a majority.

func (c *Controller) admitNode(ctx context.Context, request *controllerpb.AdmitRequest) (*controllerpb.AdmitResponse, error) {
	clusterMap, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		return placement.AdmitNode(input.Map, request.Node)
	})
	return &controllerpb.AdmitResponse{Map: clusterMap}, err
}

func (c *Controller) configureCluster(ctx context.Context, request *quirev1.ConfigureClusterRequest) (*quirev1.ConfigureClusterResponse, error) {
	clusterMap, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		return placement.ConfigureCluster(input.Map, request)
	})
	if err != nil {
		return nil, err
	}
	return &quirev1.ConfigureClusterResponse{TargetFaultTolerance: placement.GetTargetTolerance(clusterMap), Settings: placement.DescribeSettings(clusterMap)}, nil
}

func (c *Controller) drainNode(ctx context.Context, request *quirev1.DrainNodeRequest) (*quirev1.DrainNodeResponse, error) {
	_, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		return placement.SetDraining(input.Map, request.NodeId, !request.Cancel)
	})
	return &quirev1.DrainNodeResponse{}, err
}

func (c *Controller) removeNode(ctx context.Context, request *quirev1.RemoveNodeRequest) (*quirev1.RemoveNodeResponse, error) {
	clusterMap, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		return placement.RemoveNode(input, request.NodeId, request.Force)
	})
	if err != nil {
		return nil, err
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
