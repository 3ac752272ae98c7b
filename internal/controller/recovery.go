package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/certifier"
	"github.com/palisade-docs/quire/internal/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/errcode"
	"github.com/palisade-docs/quire/internal/keyspace"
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
	watermarks := c.config.Machine.GetWatermarks()
	response.MaxVersion = watermarks.Version
	err := c.config.Log.VisitProposals(watermarks.LogIndex, func(entry []byte) {
		// An entry that is not a batch commits nothing.
		if batch, err := certifier.DecodeEntry(entry); err == nil {
			response.MaxVersion += uint64(len(batch.Records))
		}
	})
	return response, err
}

// ServeMemberState makes the node report the newest committed state that it has seen, which a forced
// recovery must retain. getAppliedVersion returns the version of the node's shard replica.
func (c *Client) ServeMemberState(getAppliedVersion func() keyspace.Version) {
	describeMemberMethod.Handle(c.env.Server, func(context.Context, *controllerpb.DescribeMemberRequest) (*controllerpb.DescribeMemberResponse, error) {
		return &controllerpb.DescribeMemberResponse{
			Version: max(getAppliedVersion(), c.leader.GetKnownVersion()), LogIndex: c.env.View.GetState().Watermarks.LogIndex,
		}, nil
	})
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
	memberStates := make([]*controllerpb.DescribeMemberResponse, len(clusterMap.Nodes))
	var calls sync.WaitGroup
	for index, member := range clusterMap.Nodes {
		calls.Go(func() {
			if state, err := describeMemberMethod.Call(ctx, c.env.Peers.GetPeer(member.Id), &controllerpb.DescribeMemberRequest{}); err == nil {
				memberStates[index] = state
			}
		})
	}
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
	var maxVersion keyspace.Version
	for index, id := range ids {
		answer := answers[index]
		response.Voters = append(response.Voters, &quirev1.VoterStatus{
			Id: id, Endpoint: clusterMap.FindNode(id).Address, IsReachable: answer != nil, WaitReason: answer.GetWaitReason(), LastLogIndex: answer.GetLastLogIndex(),
		})
		if answer == nil {
			continue
		}
		reachableIDs, maxVersion = append(reachableIDs, id), max(maxVersion, answer.MaxVersion)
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
	if response.Obstacle = findRecoveryObstacle(response, ids, reachableIDs); response.Obstacle != "" {
		return response
	}
	// A member that has seen a dropped entry would go on answering from it, at versions that the new
	// leader assigns to other commits.
	var divergentIDs []topology.NodeID
	for index, state := range memberStates {
		if state.GetVersion() > maxVersion || state.GetLogIndex() > newest.GetLastLogIndex() {
			divergentIDs = append(divergentIDs, clusterMap.Nodes[index].Id)
		}
	}
	if len(divergentIDs) > 0 {
		response.Obstacle = fmt.Sprintf("nodes %v have seen committed entries that no reachable voter has, and would give wrong answers; "+
			"start the voters %v, or restore a backup into a new cluster", divergentIDs, response.MissingVoters)
	}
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
