package controller

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const maxRestoreSourceBytes = 256

var setRestoreFenceMethod = transport.NewMethod[quirev1.SetRestoreFenceRequest, quirev1.SetRestoreFenceResponse]("controller.SetRestoreFence", transport.LaneRead)

func (c *Controller) setRestoreFence(ctx context.Context, request *quirev1.SetRestoreFenceRequest) (*quirev1.SetRestoreFenceResponse, error) {
	response := &quirev1.SetRestoreFenceResponse{}
	_, err := c.changeMap(ctx, func(input placement.Input) (next *topologypb.ClusterMap, err error) {
		if request.IsEnded {
			next = topology.EndRestoreFence(input.Map, request.Prefix, request.Source, input.Watermarks.Version)
		} else {
			next, err = topology.BeginRestoreFence(input.Map, request.Prefix, request.Source, input.Watermarks.Version)
		}
		response.WasActive = request.IsEnded == (next != input.Map)
		return next, err
	})
	return response, err
}

// SetRestoreFence serves the public method.
func (c *Client) SetRestoreFence(ctx context.Context, request *quirev1.SetRestoreFenceRequest) (*quirev1.SetRestoreFenceResponse, error) {
	if err := keyspace.ValidatePrefix(request.Prefix); err != nil {
		return nil, err
	}
	if len(request.Source) > maxRestoreSourceBytes {
		return nil, errcode.New(errcode.InvalidArgument, "source has %d bytes; the limit is %d", len(request.Source), maxRestoreSourceBytes)
	}
	return callLeader(ctx, c, true, setRestoreFenceMethod.Call, request)
}

// reportRestoreFences adds the unfinished restores to status. Only one of all keys makes the cluster unhealthy.
func reportRestoreFences(status *quirev1.GetClusterStatusResponse, clusterMap *topologypb.ClusterMap) {
	for _, fence := range topology.ListActiveRestoreFences(clusterMap) {
		if description := topology.DescribeRestoreFence(fence); fence.Prefix == "" {
			status.Healthy, status.Problems = false, append(status.Problems, description)
		} else {
			status.Notices = append(status.Notices, description)
		}
	}
}
