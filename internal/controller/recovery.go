package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/errcode"
	"github.com/palisade-docs/quire/internal/topology"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// describeTimeout is short, since the voters that matter here are those that do not answer.
const describeTimeout = time.Second

func (c *Controller) describeVoter(_ context.Context, request *controllerpb.DescribeVoterRequest) (*controllerpb.DescribeVoterResponse, error) {
	if request.ShouldForceRecovery {
		c.config.Log.ForceRecovery()
	}
	status, report := c.config.Log.GetStatus(), c.config.Log.GetRecoveryReport()
	response := &controllerpb.DescribeVoterResponse{
		LeaderId: status.LeaderID, Voters: status.Voters, WaitReason: status.WaitReason,
		MissingVoters: report.MissingVoters, RetainedLogIndex: report.RetainedPosition.Index,
	}
	for _, replica := range report.Replicas {
		if replica.NodeID == c.config.NodeID {
			response.LastLogIndex = replica.LastPosition.Index
		}
	}
	return response, nil
}

// RecoverCluster describes the voters, and forces their recovery if request abandons every voter that
// they wait for.
func (c *Client) RecoverCluster(ctx context.Context, request *quirev1.RecoverClusterRequest) (*quirev1.RecoverClusterResponse, error) {
	response := c.describeVoters(ctx, false)
	if len(request.AbandonedVoters) == 0 || response.Leader != 0 {
		return response, nil
	}
	if response.Obstacle != "" {
		return nil, errcode.New(errcode.InvalidArgument, "cannot force a recovery: %s", response.Obstacle)
	}
	if slices.ContainsFunc(response.MissingVoters, func(id uint64) bool { return !slices.Contains(request.AbandonedVoters, id) }) {
		return nil, errcode.New(errcode.InvalidArgument, "voters %v are missing now, but the request abandons only %v", response.MissingVoters, request.AbandonedVoters)
	}
	c.describeVoters(ctx, true)
	return response, nil
}

func (c *Client) describeVoters(ctx context.Context, shouldForceRecovery bool) *quirev1.RecoverClusterResponse {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	clusterMap := c.env.View.GetState().Map
	ids := clusterMap.GetVoterIDs()
	answers := make([]*controllerpb.DescribeVoterResponse, len(ids))
	var calls sync.WaitGroup
	for index, id := range ids {
		calls.Go(func() {
			if answer, err := describeVoterMethod.Call(ctx, c.env.Peers.GetPeer(id), &controllerpb.DescribeVoterRequest{ShouldForceRecovery: shouldForceRecovery}); err == nil {
				answers[index] = answer
			}
		})
	}
	calls.Wait()

	response := &quirev1.RecoverClusterResponse{}
	var newest *controllerpb.DescribeVoterResponse
	var reachableIDs []topology.NodeID
	for index, id := range ids {
		answer := answers[index]
		response.Voters = append(response.Voters, &quirev1.VoterStatus{
			Id: id, Endpoint: clusterMap.FindNode(id).Address, IsReachable: answer != nil, WaitReason: answer.GetWaitReason(), LastLogIndex: answer.GetLastLogIndex(),
		})
		if answer == nil {
			continue
		}
		reachableIDs = append(reachableIDs, id)
		if answer.LeaderId == id {
			response.Leader = id
		}
		if newest == nil || answer.LastLogIndex > newest.LastLogIndex {
			newest = answer
		}
		if answer.WaitReason != "" {
			response.MissingVoters = append(response.MissingVoters, answer.MissingVoters...)
			response.RetainedLogIndex = max(response.RetainedLogIndex, answer.RetainedLogIndex)
		}
	}
	slices.Sort(response.MissingVoters)
	response.MissingVoters = slices.Compact(response.MissingVoters)
	if newest != nil {
		ids = newest.Voters
	}
	response.Obstacle = findRecoveryObstacle(response, ids, reachableIDs)
	return response
}

// findRecoveryObstacle returns "" if a forced recovery would give the Raft configuration voters a leader.
func findRecoveryObstacle(response *quirev1.RecoverClusterResponse, voters, reachableIDs []topology.NodeID) string {
	reachableIDs = slices.DeleteFunc(reachableIDs, func(id topology.NodeID) bool { return !slices.Contains(voters, id) })
	switch {
	case response.Leader != 0:
		return fmt.Sprintf("node %d is the leader, so there is nothing to recover", response.Leader)
	case 2*len(reachableIDs) <= len(voters):
		return fmt.Sprintf("only %d of the voters %v answer, and a leader needs %d; start or reconnect the others", len(reachableIDs), voters, len(voters)/2+1)
	case len(response.MissingVoters) == 0:
		return "no voter waits for a missing one; if no election succeeds within seconds, check the network between the voters"
	}
	return ""
}
