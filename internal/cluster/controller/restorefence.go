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
			next, err = endRestoreFence(input, request)
		} else {
			added := &topologypb.RestoreFence{Prefix: request.Prefix, Source: request.Source, StartVersion: input.Watermarks.Version}
			next, err = topology.BeginRestoreFence(input.Map, added, request.Snapshot)
		}
		response.WasActive = request.IsEnded == (next != input.Map)
		return next, err
	})
	return response, err
}

// endRestoreFence begins the successors in the same map, so that no version serves their keys.
func endRestoreFence(input placement.Input, request *quirev1.SetRestoreFenceRequest) (next *topologypb.ClusterMap, err error) {
	version := input.Watermarks.Version
	if next = topology.EndRestoreFence(input.Map, request.Prefix, request.Source, request.Snapshot, version); next == input.Map {
		return next, nil
	}
	for _, successor := range request.Successors {
		added := &topologypb.RestoreFence{Prefix: successor.Prefix, Source: successor.Source, StartVersion: min(successor.StartVersion, version)}
		if next, err = topology.BeginRestoreFence(next, added, 0); err != nil {
			return nil, err
		}
	}
	next.Epoch, next.RestoreFenceEpoch = input.Map.Epoch+1, input.Map.Epoch+1
	return next, nil
}

func validateFence(prefix, source string) error {
	if len(source) > maxRestoreSourceBytes {
		return errcode.New(errcode.InvalidArgument, "source has %d bytes; the limit is %d", len(source), maxRestoreSourceBytes)
	}
	return keyspace.ValidatePrefix(prefix)
}

// SetRestoreFence serves the public method.
func (c *Client) SetRestoreFence(ctx context.Context, request *quirev1.SetRestoreFenceRequest) (*quirev1.SetRestoreFenceResponse, error) {
	if err := validateFence(request.Prefix, request.Source); err != nil {
		return nil, err
	}
	for _, successor := range request.Successors {
		if err := validateFence(successor.GetPrefix(), successor.GetSource()); err != nil {
			return nil, err
		}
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
