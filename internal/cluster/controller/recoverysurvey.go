package controller

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/membership"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// describeTimeout is short, since the voters that matter here are those that do not answer.
const describeTimeout = time.Second

// memberSurvey has the answers of the members, by node id.
type memberSurvey struct {
	voters  map[topology.NodeID]*controllerpb.DescribeVoterResponse
	members map[topology.NodeID]membership.SeenState
	// silentAddresses are the sorted members and unknown seeds of the answering nodes that neither answered nor
	// have lost their disks. If the answering nodes run on old images, these may be a quorum of later voters.
	silentAddresses []string
	// laterHistoryIDs are the silent members that have a forced recovery which this node lacks.
	laterHistoryIDs []topology.NodeID
	// rotatingAddresses are the members that accept several cluster keys.
	rotatingAddresses []string
}

// surveyMembers asks each member of clusterMap for its state. skippedIDs are neither asked nor listed as silent.
func (c *Client) surveyMembers(ctx context.Context, clusterMap *topology.Map, skippedIDs []topology.NodeID) memberSurvey {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	survey := memberSurvey{voters: map[topology.NodeID]*controllerpb.DescribeVoterResponse{}, members: map[topology.NodeID]membership.SeenState{}}
	knownAddresses, hasAnswered := listAddresses(clusterMap), map[string]bool{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, member := range clusterMap.Nodes {
		if slices.Contains(skippedIDs, member.Id) {
			mutex.Lock()
			hasAnswered[member.Address] = true
			mutex.Unlock()
			continue
		}
		calls.Go(func() {
			peer := c.env.Peers.GetPeer(member.Id)
			state, err := describeMemberMethod.Call(ctx, peer, &controllerpb.DescribeMemberRequest{KnownMapEpoch: clusterMap.Epoch})
			var voter *controllerpb.DescribeVoterResponse
			if err == nil && member.IsVoter {
				voter, _ = describeVoterMethod.Call(ctx, peer, &controllerpb.DescribeVoterRequest{})
			}
			isAnswered := err == nil || c.fence.IsDiskLost(ctx, member.Id)
			isInLaterHistory := !isAnswered && c.fence.CompareHistory(ctx, member.Id) == membership.HistoryAhead
			mutex.Lock()
			defer mutex.Unlock()
			if isInLaterHistory {
				survey.laterHistoryIDs = append(survey.laterHistoryIDs, member.Id)
			}
			if hasAnswered[member.Address] = isAnswered; err == nil {
				knownAddresses = append(knownAddresses, state.OtherAddresses...)
				if survey.voters[member.Id] = voter; state.HasSeveralKeys {
					survey.rotatingAddresses = append(survey.rotatingAddresses, member.Address)
				}
				survey.members[member.Id] = membership.SeenState{
					Version: state.Version, MapEpoch: state.MapEpoch, WatermarkIndex: state.LogIndex, Position: topology.DecodeCommitPosition(state.Position),
				}
			}
		})
	}
	calls.Wait()
	slices.Sort(knownAddresses)
	survey.silentAddresses = slices.DeleteFunc(slices.Compact(knownAddresses), func(address string) bool { return hasAnswered[address] })
	return survey
}

func listAddresses(clusterMap *topology.Map) (addresses []string) {
	for _, member := range clusterMap.Nodes {
		addresses = append(addresses, member.Address)
	}
	return addresses
}
