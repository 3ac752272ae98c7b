package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/membership"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/consensus"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// recoveryPlan is what the answers of the members say about a forced recovery.
type recoveryPlan struct {
	*quirev1.RecoverClusterResponse
	// retained has the end of the most recent reachable log, and what that log is known to produce.
	retained topology.CommitPosition
	// resumed is retained for a resumption, in which a dormant voter's log counts only with needsDormantVoter.
	resumed topology.CommitPosition
	// quorumPosition is the result of findQuorumPosition.
	quorumPosition consensus.LogPosition
	// memberIDs and voterIDs have answered.
	memberIDs, voterIDs []topology.NodeID
	// activeVoterIDs are the voters of the newest log that are not dormant.
	activeVoterIDs []topology.NodeID
	// lostIDs is the result of listLostHalf.
	lostIDs []topology.NodeID
	// needsDormantVoter is set if the answering voters are a quorum only with a dormant one.
	needsDormantVoter bool
	// isResumption is set by resumeVoters.
	isResumption bool
}

// checkConfirmation returns an error unless the operator has named every missing voter and every silent node.
func (p *recoveryPlan) checkConfirmation(voterIDs []topology.NodeID, stoppedEndpoints []string) error {
	if slices.ContainsFunc(p.MissingVoters, func(id uint64) bool { return !slices.Contains(voterIDs, id) }) {
		return errcode.New(errcode.InvalidArgument, "voters %v are missing now, but the request abandons only %v", p.MissingVoters, voterIDs)
	}
	if addresses := slices.DeleteFunc(slices.Clone(p.SilentEndpoints), func(address string) bool { return slices.Contains(stoppedEndpoints, address) }); len(addresses) > 0 {
		return errcode.New(errcode.InvalidArgument, "the nodes at %v do not answer, and may still commit behind a partition; "+
			"start or reconnect them, or stop them and name them as stopped", addresses)
	}
	return nil
}

// newRecovery returns a recovery without an id, which continues from retained.
func (p *recoveryPlan) newRecovery(retained topology.CommitPosition) *membershippb.Recovery {
	recovery := &membershippb.Recovery{Retained: retained.Encode(), VoterIds: p.voterIDs, IsResumption: p.isResumption, ExcludesRelease5: true}
	if p.quorumPosition.Term == retained.Term {
		recovery.QuorumLogIndex = p.quorumPosition.Index
	}
	return recovery
}

func getLastPosition(answer *controllerpb.DescribeVoterResponse) consensus.LogPosition {
	return consensus.LogPosition{Term: answer.GetLastLogTerm(), Index: answer.GetLastLogIndex()}
}

func (c *Client) planRecovery(ctx context.Context) *recoveryPlan {
	clusterMap := c.env.View.GetState().Map
	survey := c.surveyMembers(ctx, clusterMap, nil)
	voters, members := survey.voters, survey.members
	plan := &recoveryPlan{RecoverClusterResponse: &quirev1.RecoverClusterResponse{SilentEndpoints: survey.silentAddresses}, memberIDs: slices.Sorted(maps.Keys(members))}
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
		if newest == nil || getLastPosition(newest).IsBefore(getLastPosition(answer)) ||
			getLastPosition(newest) == getLastPosition(answer) && newest.Applied.GetLogIndex() < answer.Applied.GetLogIndex() {
			newest = answer
		}
		if len(answer.RevertedVoters) > 0 && plan.ResumeObstacle == "" {
			plan.ResumeObstacle = fmt.Sprintf("one of the voters %v runs on an old disk image, so only `quire cluster recover` continues, which may drop commits", answer.RevertedVoters)
		}
		if len(answer.AheadNodeIds) > 0 {
			// That voter would refuse to continue, and the recovery would keep out the voter with those commits.
			plan.ResumeObstacle = fmt.Sprintf("voter %d knows that nodes %v have seen committed entries that no reachable voter has; "+
				"start the voters on their current disks, or restore a backup into a new cluster", id, answer.AheadNodeIds)
		}
		if answer.WaitReason != "" {
			plan.MissingVoters = slices.Concat(plan.MissingVoters, answer.MissingVoters, answer.DamagedVoters)
			plan.RetainedLogIndex = max(plan.RetainedLogIndex, answer.RetainedLogIndex)
		}
	}
	if newest != nil {
		plan.lostIDs, plan.activeVoterIDs = c.listLostHalf(ctx, newest.Voters, plan.voterIDs), subtractIDs(newest.Voters, newest.DormantVoters)
		configuration = slices.DeleteFunc(slices.Clone(newest.Voters), func(id topology.NodeID) bool { return slices.Contains(plan.lostIDs, id) })
		if silentIDs := listIrreplaceableVoters(newest, plan.voterIDs); len(silentIDs) > 0 && plan.Leader == 0 {
			plan.MissingVoters, plan.RetainedLogIndex = append(plan.MissingVoters, silentIDs...), max(plan.RetainedLogIndex, newest.LastLogIndex)
			plan.needsDormantVoter = true
		}
	}
	plan.MissingVoters = slices.Compact(slices.Sorted(slices.Values(append(plan.MissingVoters, plan.lostIDs...))))
	if plan.Obstacle = findRecoveryObstacle(plan.RecoverClusterResponse, configuration, slices.Clone(plan.voterIDs)); plan.Obstacle == "" {
		// A learner cannot be elected, so its log is not retained.
		last, lastResumed := survey.findNewestLog(configuration), survey.findNewestLog(subtractIDs(configuration, newest.DormantVoters))
		if plan.needsDormantVoter {
			lastResumed = last
		}
		plan.retained, plan.Obstacle = describeRetainedLog(last, voters, members), survey.describeMembersAhead(last, plan.MissingVoters)
		plan.resumed, plan.ResumeObstacle = describeRetainedLog(lastResumed, voters, members), cmp.Or(survey.describeMembersAhead(lastResumed, plan.MissingVoters), plan.ResumeObstacle)
		plan.quorumPosition = survey.findQuorumPosition(newest)
	}
	missingIDs := slices.DeleteFunc(slices.Clone(newest.GetVoters()), func(id topology.NodeID) bool { return !slices.Contains(plan.MissingVoters, id) })
	if plan.ResumeObstacle = cmp.Or(plan.Obstacle, plan.ResumeObstacle); plan.Obstacle == "" && 2*len(missingIDs) >= len(newest.GetVoters()) {
		plan.ResumeObstacle = fmt.Sprintf("the lost or damaged voters %v are no minority, so only `quire cluster recover` continues, which may drop commits", missingIDs)
	}
	if plan.Obstacle == "" && len(survey.rotatingAddresses) > 0 {
		slices.Sort(survey.rotatingAddresses)
		plan.Obstacle = fmt.Sprintf("the nodes at %v accept several cluster keys, and the recovery may drop the retirement of one; "+
			"restart every node with only the newest key in its --cluster-key file", survey.rotatingAddresses)
	}
	return plan
}

func subtractIDs(ids, excludedIDs []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id topology.NodeID) bool { return slices.Contains(excludedIDs, id) })
}

// findNewestLog returns the end of the most recent log of the voters ids.
func (s memberSurvey) findNewestLog(ids []topology.NodeID) (last consensus.LogPosition) {
	for _, id := range ids {
		if position := getLastPosition(s.voters[id]); last.IsBefore(position) {
			last = position
		}
	}
	return last
}

// findQuorumPosition returns the last entry of the log of newest that a quorum has received from the leader that created it, or zero.
// No later leader has replaced that entry, even if those voters run on old images.
func (s memberSurvey) findQuorumPosition(newest *controllerpb.DescribeVoterResponse) consensus.LogPosition {
	var indexes []uint64
	for _, id := range subtractIDs(newest.Voters, newest.DormantVoters) {
		if voter := s.voters[id]; voter.GetIsLastEntryOfOwnTerm() && voter.LastLogTerm == newest.LastLogTerm && slices.Equal(voter.Voters, newest.Voters) {
			indexes = append(indexes, voter.LastLogIndex)
		}
	}
	quorumSize := len(newest.Voters)/2 + 1
	if len(indexes) < quorumSize {
		return consensus.LogPosition{}
	}
	slices.Sort(indexes)
	return consensus.LogPosition{Term: newest.LastLogTerm, Index: indexes[len(indexes)-quorumSize]}
}

// listMembersAhead returns the members that have seen a commit which a log that ends at last may lack.
func (s memberSurvey) listMembersAhead(last consensus.LogPosition) []topology.NodeID {
	retained := describeRetainedLog(last, s.voters, s.members)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.members)), func(id topology.NodeID) bool {
		return s.members[id].IsRetainedBy(retained) && topology.DecodeCommitPosition(s.voters[id].GetStoredCommit()).IsInLog(last.Term, last.Index)
	})
}

// describeMembersAhead returns the obstacle for listMembersAhead, or "". Such a member holds the only trace of its commits.
func (s memberSurvey) describeMembersAhead(last consensus.LogPosition, missingVoters []topology.NodeID) string {
	aheadIDs := s.listMembersAhead(last)
	if len(aheadIDs) == 0 {
		return ""
	}
	advice := "if a voter runs on an old image, start it on its current disk"
	if silentIDs := slices.DeleteFunc(slices.Clone(missingVoters), func(id topology.NodeID) bool { return s.voters[id] != nil }); len(silentIDs) > 0 {
		advice = fmt.Sprintf("start the voters %v on their current disks", silentIDs)
	}
	return fmt.Sprintf("nodes %v have seen committed entries that no reachable voter has, and would give wrong answers; "+
		"%s, or restore a backup into a new cluster", aheadIDs, advice)
}

// listIrreplaceableVoters returns the voters outside reachableIDs if the others need a dormant one for a quorum, and otherwise nil.
func listIrreplaceableVoters(answer *controllerpb.DescribeVoterResponse, reachableIDs []topology.NodeID) []topology.NodeID {
	silentIDs := slices.DeleteFunc(slices.Clone(answer.Voters), func(id topology.NodeID) bool { return slices.Contains(reachableIDs, id) })
	uncountedIDs := slices.Compact(slices.Sorted(slices.Values(slices.Concat(silentIDs, answer.DormantVoters))))
	if len(uncountedIDs) == len(silentIDs) || 2*len(uncountedIDs) < len(answer.Voters) {
		return nil
	}
	return silentIDs
}

// listLostHalf returns the voters outside reachableIDs if they are exactly half of voters and all have lost
// their disks, and otherwise nil. The others then are no quorum, but one of them has each committed entry.
func (c *Client) listLostHalf(ctx context.Context, voters, reachableIDs []topology.NodeID) []topology.NodeID {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	ids := slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool { return slices.Contains(reachableIDs, id) })
	if 2*len(ids) != len(voters) || slices.ContainsFunc(ids, func(id topology.NodeID) bool { return !c.fence.IsDiskLost(ctx, id) }) {
		return nil
	}
	return ids
}

// describeRetainedLog returns the highest version and map epoch that the log which ends at last is known
// to produce. Its unapplied entries count only as far as a member has seen them committed.
func describeRetainedLog(last consensus.LogPosition, voters map[topology.NodeID]*controllerpb.DescribeVoterResponse, members map[topology.NodeID]membership.SeenState) topology.CommitPosition {
	retained := topology.CommitPosition{Term: last.Term, LogIndex: last.Index}
	include := func(position topology.CommitPosition) {
		retained.Version, retained.MapEpoch = max(retained.Version, position.Version), max(retained.MapEpoch, position.MapEpoch)
	}
	var newest *controllerpb.DescribeVoterResponse
	for _, voter := range voters {
		if getLastPosition(voter) == last && len(voter.GetTermStarts()) > len(newest.GetTermStarts()) {
			newest = voter
		}
	}
	for id, seen := range members {
		if seen.Position.IsInLog(last.Term, last.Index) {
			include(seen.Position)
		}
		// A log that ends in the same term is a prefix, and two logs are equal up to an index at which they have one term.
		// The term of a restarted voter's position may exceed that of every entry, and so shows neither.
		voter := voters[id]
		appliedIndex := voter.GetApplied().GetLogIndex()
		appliedTerm := findEntryTerm(voter, appliedIndex)
		if voter.GetLastLogTerm() == last.Term && appliedIndex <= last.Index || appliedTerm != 0 && appliedTerm == findEntryTerm(newest, appliedIndex) {
			include(topology.DecodeCommitPosition(voter.GetApplied()))
		}
	}
	return retained
}

// findEntryTerm returns the term of the entry at index in the log of voter, which may be nil, or 0 if that is unknown.
func findEntryTerm(voter *controllerpb.DescribeVoterResponse, index uint64) uint64 {
	for _, start := range voter.GetTermStarts() {
		if start.LogIndex <= index && index <= voter.LastLogIndex {
			return start.Term
		}
	}
	return 0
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
