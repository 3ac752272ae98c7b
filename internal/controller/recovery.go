package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/consensus"
	"github.com/palisade-docs/quire/internal/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/errcode"
	"github.com/palisade-docs/quire/internal/heartbeat"
	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/lifetime"
	"github.com/palisade-docs/quire/internal/membership"
	"github.com/palisade-docs/quire/internal/sequencer"
	"github.com/palisade-docs/quire/internal/topology"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// describeTimeout is short, since the voters that matter here are those that do not answer.
	describeTimeout   = time.Second
	replayPollDelay   = 10 * time.Millisecond
	fenceWaitDuration = sequencer.ConfirmationLifetime + sequencer.ConfirmationLifetime/10
)

func (c *Controller) describeVoter(ctx context.Context, request *controllerpb.DescribeVoterRequest) (*controllerpb.DescribeVoterResponse, error) {
	log := c.config.Log
	if retained := request.Retained; retained != nil {
		if err := log.ForceRecovery(consensus.LogPosition{Term: retained.Term, Index: retained.LogIndex}); err != nil {
			return nil, err
		}
	}
	for _, commitIndex := log.GetCommitPosition(); log.GetStatus().AppliedIndex < commitIndex; {
		if !lifetime.Sleep(ctx, replayPollDelay) {
			return nil, errcode.New(errcode.Unavailable, "voter %d is still replaying its log", c.config.NodeID)
		}
	}
	status, report := log.GetStatus(), log.GetRecoveryReport()
	response := &controllerpb.DescribeVoterResponse{
		LeaderId: status.LeaderID, Voters: status.Voters, WaitReason: status.WaitReason, Applied: heartbeat.GetAppliedPosition(c.config.Machine, log).Encode(),
		MissingVoters: report.MissingVoters, RetainedLogIndex: report.RetainedPosition.Index,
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
func (c *Client) ServeRecoveries(fence *membership.Fence, getAppliedVersion func() keyspace.Version, hasHeardLeader func() bool) {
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
	describeMemberMethod.Handle(c.env.Server, func(ctx context.Context, _ *controllerpb.DescribeMemberRequest) (*controllerpb.DescribeMemberResponse, error) {
		seen, err := getSeenState(ctx)
		return &controllerpb.DescribeMemberResponse{Version: seen.Version, MapEpoch: seen.MapEpoch, LogIndex: seen.WatermarkIndex, Position: seen.Position.Encode()}, err
	})
	fence.Start(membership.Observer{GetSeenState: getSeenState, HasHeardLeader: hasHeardLeader, ConfirmLeader: func(ctx context.Context) error {
		_, err := c.leader.BeginReadVersion().WaitForVersion(ctx)
		return err
	}})
}

// recoveryPlan is what the answers of the members say about a forced recovery.
type recoveryPlan struct {
	*quirev1.RecoverClusterResponse
	// retained has the end of the most recent reachable log, and what that log is known to produce.
	retained topology.CommitPosition
	// memberIDs and voterIDs have answered.
	memberIDs, voterIDs []topology.NodeID
}

// RecoverCluster describes the voters, and forces their recovery if request abandons every voter that
// they wait for.
func (c *Client) RecoverCluster(ctx context.Context, request *quirev1.RecoverClusterRequest) (*quirev1.RecoverClusterResponse, error) {
	plan := c.planRecovery(ctx)
	if len(request.AbandonedVoters) == 0 || plan.Leader != 0 {
		return plan.RecoverClusterResponse, nil
	}
	if plan.Obstacle != "" {
		return nil, errcode.New(errcode.InvalidArgument, "cannot force a recovery: %s", plan.Obstacle)
	}
	if slices.ContainsFunc(plan.MissingVoters, func(id uint64) bool { return !slices.Contains(request.AbandonedVoters, id) }) {
		return nil, errcode.New(errcode.InvalidArgument, "voters %v are missing now, but the request abandons only %v", plan.MissingVoters, request.AbandonedVoters)
	}
	if err := c.forceRecovery(ctx, plan); err != nil {
		return nil, errcode.New(errcode.OutcomeUnknown, "the forced recovery was interrupted: %s", errcode.From(err).Message)
	}
	return plan.RecoverClusterResponse, nil
}

// forceRecovery fences off the nodes that did not answer, waits until they no longer serve the versions
// that they know, and only then lets the voters elect a leader.
func (c *Client) forceRecovery(ctx context.Context, plan *recoveryPlan) error {
	recoveryID, err := c.fence.AddRecovery(ctx, plan.retained)
	if err != nil {
		return err
	}
	shareRecovery := func(ctx context.Context, id topology.NodeID) error { return c.fence.ShareRecovery(ctx, recoveryID, id) }
	if err := callEach(ctx, plan.memberIDs, shareRecovery); err != nil {
		return err
	}
	if !lifetime.Sleep(ctx, fenceWaitDuration) {
		return ctx.Err()
	}
	// A voter discards the recovery if a leader without it was elected meanwhile.
	if err := callEach(ctx, plan.voterIDs, shareRecovery); err != nil {
		return err
	}
	return callEach(ctx, plan.voterIDs, func(ctx context.Context, id topology.NodeID) error {
		_, err := describeVoterMethod.Call(ctx, c.env.Peers.GetPeer(id), &controllerpb.DescribeVoterRequest{Retained: plan.retained.Encode()})
		return err
	})
}

func callEach(ctx context.Context, ids []topology.NodeID, call func(context.Context, topology.NodeID) error) error {
	var group errgroup.Group
	for _, id := range ids {
		group.Go(func() error { return call(ctx, id) })
	}
	return group.Wait()
}

// describeMembers returns the answers of the voters and of the members, by node id.
func (c *Client) describeMembers(ctx context.Context, clusterMap *topology.Map) (map[topology.NodeID]*controllerpb.DescribeVoterResponse, map[topology.NodeID]membership.SeenState) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	voters, members := map[topology.NodeID]*controllerpb.DescribeVoterResponse{}, map[topology.NodeID]membership.SeenState{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, member := range clusterMap.Nodes {
		calls.Go(func() {
			peer := c.env.Peers.GetPeer(member.Id)
			state, err := describeMemberMethod.Call(ctx, peer, &controllerpb.DescribeMemberRequest{})
			var voter *controllerpb.DescribeVoterResponse
			if err == nil && member.IsVoter {
				voter, _ = describeVoterMethod.Call(ctx, peer, &controllerpb.DescribeVoterRequest{})
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				voters[member.Id] = voter
				members[member.Id] = membership.SeenState{
					Version: state.Version, MapEpoch: state.MapEpoch, WatermarkIndex: state.LogIndex, Position: topology.DecodeCommitPosition(state.Position),
				}
			}
		})
	}
	calls.Wait()
	return voters, members
}

func getLastPosition(answer *controllerpb.DescribeVoterResponse) consensus.LogPosition {
	return consensus.LogPosition{Term: answer.GetLastLogTerm(), Index: answer.GetLastLogIndex()}
}

func (c *Client) planRecovery(ctx context.Context) *recoveryPlan {
	clusterMap := c.env.View.GetState().Map
	voters, members := c.describeMembers(ctx, clusterMap)
	plan := &recoveryPlan{RecoverClusterResponse: &quirev1.RecoverClusterResponse{}, memberIDs: slices.Sorted(maps.Keys(members))}
	configuration := clusterMap.GetVoterIDs()
	var newest *controllerpb.DescribeVoterResponse
	for _, id := range configuration {
		answer := voters[id]
		plan.Voters = append(plan.Voters, &quirev1.VoterStatus{
			Id: id, Endpoint: clusterMap.FindNode(id).Address, IsReachable: answer != nil, WaitReason: answer.GetWaitReason(), LastLogIndex: answer.GetLastLogIndex(),
		})
		if answer == nil {
			continue
		}
		plan.voterIDs = append(plan.voterIDs, id)
		if answer.LeaderId == id {
			plan.Leader = id
		}
		if newest == nil || getLastPosition(newest).IsBefore(getLastPosition(answer)) {
			newest = answer
		}
		if answer.WaitReason != "" {
			plan.MissingVoters = append(plan.MissingVoters, answer.MissingVoters...)
			plan.RetainedLogIndex = max(plan.RetainedLogIndex, answer.RetainedLogIndex)
		}
	}
	slices.Sort(plan.MissingVoters)
	plan.MissingVoters = slices.Compact(plan.MissingVoters)
	if newest != nil {
		configuration = newest.Voters
	}
	if plan.Obstacle = findRecoveryObstacle(plan.RecoverClusterResponse, configuration, slices.Clone(plan.voterIDs)); plan.Obstacle != "" {
		return plan
	}
	// A learner cannot be elected, so its log is not retained.
	var last consensus.LogPosition
	for _, id := range configuration {
		if position := getLastPosition(voters[id]); last.IsBefore(position) {
			last = position
		}
	}
	plan.retained = describeRetainedLog(last, voters, members)
	// A member that has seen a dropped entry holds the only trace of it, and would have to be emptied.
	divergentIDs := slices.DeleteFunc(slices.Clone(plan.memberIDs), func(id topology.NodeID) bool { return members[id].IsRetainedBy(plan.retained) })
	if len(divergentIDs) > 0 {
		plan.Obstacle = fmt.Sprintf("nodes %v have seen committed entries that no reachable voter has, and would give wrong answers; "+
			"start the voters %v, or restore a backup into a new cluster", divergentIDs, plan.MissingVoters)
	}
	return plan
}

// describeRetainedLog returns the highest version and map epoch that the log which ends at last is known
// to produce. Its unapplied entries count only as far as a member has seen them committed.
func describeRetainedLog(last consensus.LogPosition, voters map[topology.NodeID]*controllerpb.DescribeVoterResponse, members map[topology.NodeID]membership.SeenState) topology.CommitPosition {
	retained := topology.CommitPosition{Term: last.Term, LogIndex: last.Index}
	include := func(position topology.CommitPosition) {
		retained.Version, retained.MapEpoch = max(retained.Version, position.Version), max(retained.MapEpoch, position.MapEpoch)
	}
	for id, seen := range members {
		if seen.Position.IsInLog(last.Term, last.Index) {
			include(seen.Position)
		}
		// A log that ends in the same term is a prefix.
		if voter := voters[id]; voter.GetLastLogTerm() == last.Term && voter.GetApplied().GetLogIndex() <= last.Index {
			include(topology.DecodeCommitPosition(voter.GetApplied()))
		}
	}
	return retained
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
