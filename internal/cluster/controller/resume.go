package controller

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ResumeCluster confirms to the voters that those of request are lost. It does not wait for the election, and changes
// nothing in a cluster with a leader. Each voter repeats the comparison with the members before it proceeds.
func (c *Client) ResumeCluster(ctx context.Context, request *quirev1.ResumeClusterRequest) (*quirev1.ResumeClusterResponse, error) {
	plan := c.planRecovery(ctx)
	switch {
	case plan.Leader != 0:
		return &quirev1.ResumeClusterResponse{}, nil
	case plan.ResumeObstacle != "":
		return nil, errcode.New(errcode.InvalidArgument, "cannot resume: %s", plan.ResumeObstacle)
	}
	if err := plan.checkConfirmation(request.LostVoters, request.StoppedEndpoints); err != nil {
		return nil, err
	}
	confirmation := &controllerpb.DescribeVoterRequest{LostVoters: plan.MissingVoters}
	if plan.needsDormantVoter {
		confirmation.DormancyEndIndex = plan.retained.LogIndex
	}
	return &quirev1.ResumeClusterResponse{}, callEach(ctx, plan.voterIDs, func(ctx context.Context, id topology.NodeID) error {
		_, err := describeVoterMethod.Call(ctx, c.env.Peers.GetPeer(id), confirmation)
		return err
	})
}
