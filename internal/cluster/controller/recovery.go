package controller

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat"
	"github.com/palisade-docs/quire/internal/cluster/membership"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry"
	"github.com/palisade-docs/quire/internal/ordering/consensus"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	replayPollDelay   = 10 * time.Millisecond
	fenceWaitDuration = sequencer.ConfirmationLifetime + sequencer.ConfirmationLifetime/10
)

func (c *Controller) describeVoter(ctx context.Context, request *controllerpb.DescribeVoterRequest) (*controllerpb.DescribeVoterResponse, error) {
	log := c.config.Log
	if retained := request.Retained; retained != nil {
		if err := log.ForceRecovery(consensus.LogPosition{Term: retained.Term, Index: retained.LogIndex}); err != nil {
			return nil, err
		}
		log.ExcludeLostVoters(request.LostVoters)
	} else if len(request.LostVoters) > 0 {
		fenced := request.FencedPosition
		if fenced == nil {
			return nil, errcode.New(errcode.InvalidArgument, "lost_voters needs fenced_position or retained")
		}
		log.ConfirmLostVoters(request.LostVoters, consensus.LogPosition{Term: fenced.Term, Index: fenced.LogIndex}, request.DormancyEndIndex)
	}
	for _, commitIndex := log.GetCommitPosition(); log.GetStatus().AppliedIndex < commitIndex; {
		if !lifetime.Sleep(ctx, replayPollDelay) {
			return nil, errcode.New(errcode.Unavailable, "voter %d is still replaying its log", c.config.NodeID)
		}
	}
	status, report := log.GetStatus(), log.GetRecoveryReport()
	response := &controllerpb.DescribeVoterResponse{
		LeaderId: status.LeaderID, Voters: status.Voters, WaitReason: status.WaitReason, Applied: heartbeat.GetAppliedPosition(c.config.Machine, log).Encode(),
		MissingVoters: report.MissingVoters, DormantVoters: report.DormantVoters, RetainedLogIndex: report.RetainedPosition.Index,
		IsLastEntryOfOwnTerm: report.IsLastEntryOfOwnTerm, AheadNodeIds: report.AheadIDs, MaxClusterVersion: uint32(c.config.MaxClusterVersion),
		RevertedVoters: report.RevertedIDs, DamagedVoters: report.DamagedVoters, StoredCommit: topology.CommitPosition{Term: report.StoredCommit.Term, LogIndex: report.StoredCommit.Index}.Encode(),
	}
	for _, start := range report.TermStarts {
		response.TermStarts = append(response.TermStarts, topology.CommitPosition{Term: start.Term, LogIndex: start.Index}.Encode())
	}
	for _, replica := range report.Replicas {
		if replica.NodeID == c.config.NodeID {
			response.LastLogTerm, response.LastLogIndex = replica.LastPosition.Term, replica.LastPosition.Index
		}
	}
	return response, nil
}

// ServeRecoveries makes the node report the newest committed state that it has seen, which a forced
// recovery must retain, and starts fence. getAppliedVersion returns the version of the node's shard replica.
func (c *Client) ServeRecoveries(fence *membership.Fence, revocations *tokenregistry.RevocationLog, getAppliedVersion func() keyspace.Version, hasHeardLeader func() bool, listSilentSeeds func() []string, hasSeveralKeys func() bool) {
	c.fence = fence
	getSeenState := func(ctx context.Context) (membership.SeenState, error) {
		view := c.env.View
		voter, err := describeVoterMethod.Call(ctx, c.env.Peers.GetPeer(c.env.NodeID), &controllerpb.DescribeVoterRequest{})
		if err != nil && !errcode.Has(err, errcode.UnknownEndpoint) {
			return membership.SeenState{}, err
		}
		view.Observed.Observe(topology.DecodeCommitPosition(voter.GetApplied()))
		state, appliedVersion, position := view.GetState(), getAppliedVersion(), view.Observed.GetPosition()
		return membership.SeenState{
			Version: max(appliedVersion, position.Version), MapEpoch: max(state.Map.Epoch, position.MapEpoch),
			WatermarkIndex: state.Watermarks.LogIndex, Position: position,
		}, nil
	}
	describeMemberMethod.Handle(c.env.Server, func(ctx context.Context, request *controllerpb.DescribeMemberRequest) (*controllerpb.DescribeMemberResponse, error) {
		seen, err := getSeenState(ctx)
		response := &controllerpb.DescribeMemberResponse{
			Version: seen.Version, MapEpoch: seen.MapEpoch, LogIndex: seen.WatermarkIndex, Position: seen.Position.Encode(), OtherAddresses: listSilentSeeds(),
			HasSeveralKeys: hasSeveralKeys(),
		}
		if clusterMap := c.env.View.GetState().Map; clusterMap.Epoch > request.KnownMapEpoch {
			response.OtherAddresses = append(response.OtherAddresses, listAddresses(clusterMap)...)
		}
		return response, err
	})
	revokeTokens := func(ctx context.Context, accessKeyIDs []string) error {
		return tokenregistry.RevokeTokens(ctx, c.leader, accessKeyIDs)
	}
	listMigratedTokens := func(ctx context.Context) ([]*topologypb.AccessToken, error) {
		return tokenregistry.ListMigratedTokens(ctx, c.leader)
	}
	fence.Start(membership.Observer{ListRevocations: revocations.ListRevocations, ListMigratedTokens: listMigratedTokens,
		GetSeenState: getSeenState, RevokeTokens: revokeTokens, RetireKeys: c.retireKeys, HasHeardLeader: hasHeardLeader, ConfirmLeader: func(ctx context.Context) error {
			_, err := c.leader.BeginReadVersion().WaitForVersion(ctx)
			return err
		}})
}

// RecoverCluster describes the voters, and forces their recovery if request abandons every voter that
// they wait for and names every silent node as stopped.
func (c *Client) RecoverCluster(ctx context.Context, request *quirev1.RecoverClusterRequest) (*quirev1.RecoverClusterResponse, error) {
	plan := c.planRecovery(ctx)
	if err := c.env.Peers.CheckReleases(c.env.View.GetState().Map.GetVoterIDs()); err != nil && plan.Leader == 0 {
		plan.Obstacle, plan.ResumeObstacle, plan.HasReleaseMismatch = err.Error(), err.Error(), true
	}
	if plan.Leader == 0 && plan.Obstacle != "" {
		// A fenced node reaches only its own side.
		silentIDs := slices.DeleteFunc(slices.Clone(c.env.View.GetState().Map.GetVoterIDs()), func(id topology.NodeID) bool { return slices.Contains(plan.voterIDs, id) })
		if err := callEach(ctx, silentIDs, c.fence.CheckNotFencedBy); err != nil {
			return nil, err
		}
	}
	if len(request.AbandonedVoters) == 0 || plan.Leader != 0 {
		return plan.RecoverClusterResponse, nil
	}
	if plan.Obstacle != "" {
		return nil, errcode.New(errcode.InvalidArgument, "cannot force a recovery: %s", plan.Obstacle)
	}
	if err := plan.checkConfirmation(request.AbandonedVoters, request.StoppedEndpoints); err != nil {
		return nil, err
	}
	if err := c.forceRecovery(ctx, plan); err != nil {
		return nil, errcode.New(errcode.OutcomeUnknown, "the forced recovery was interrupted: %s", errcode.From(err).Message)
	}
	return plan.RecoverClusterResponse, nil
}

// forceRecovery lets the voters elect a leader once the recovery of plan is in force.
func (c *Client) forceRecovery(ctx context.Context, plan *recoveryPlan) error {
	recoveryID, err := c.fence.AddRecovery(ctx, plan.newRecovery(plan.retained))
	if err == nil {
		err = c.enforceRecovery(ctx, plan, recoveryID, fenceWaitDuration)
	}
	if err != nil {
		return err
	}
	return callEach(ctx, plan.voterIDs, func(ctx context.Context, id topology.NodeID) error {
		_, err := describeVoterMethod.Call(ctx, c.env.Peers.GetPeer(id), &controllerpb.DescribeVoterRequest{Retained: plan.retained.Encode(), LostVoters: plan.lostIDs})
		return err
	})
}

// enforceRecovery fences off the nodes that did not answer, waits for waitDuration until they no longer serve the versions
// that they know, and commits the voters to the recovery recoveryID.
func (c *Client) enforceRecovery(ctx context.Context, plan *recoveryPlan, recoveryID uint64, waitDuration time.Duration) error {
	shareRecovery := func(ctx context.Context, id topology.NodeID) error {
		if !plan.isResumption || slices.Contains(plan.voterIDs, id) {
			return c.fence.ShareRecovery(ctx, recoveryID, id)
		}
		// A member with a stalled disk must not prevent the return. It stays fenced like a silent one.
		ctx, cancel := context.WithTimeout(ctx, describeTimeout)
		defer cancel()
		if err := c.fence.ShareRecovery(ctx, recoveryID, id); ctx.Err() == nil {
			return err
		}
		return nil
	}
	if err := callEach(ctx, plan.memberIDs, shareRecovery); err != nil {
		return err
	}
	if !lifetime.Sleep(ctx, waitDuration) {
		return ctx.Err()
	}
	// A voter refuses if a leader without the recovery was elected meanwhile, or a node with a dropped commit has returned.
	return callEach(ctx, plan.voterIDs, func(ctx context.Context, id topology.NodeID) error {
		return c.fence.CommitRecovery(ctx, recoveryID, id)
	})
}

func callEach(ctx context.Context, ids []topology.NodeID, call func(context.Context, topology.NodeID) error) error {
	var group errgroup.Group
	for _, id := range ids {
		group.Go(func() error { return call(ctx, id) })
	}
	return group.Wait()
}
