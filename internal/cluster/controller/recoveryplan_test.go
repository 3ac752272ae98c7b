package controller

import (
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/membership"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// Voter 2 has restarted in term 5, and has applied index 20 of term 2. The log of voter 1 ends in term 3, and its commit index is lost.
func TestVoterInALaterTermIsAheadOnlyIfTheNewestLogLacksItsEntries(t *testing.T) {
	for thirdTermStart, expectedIDs := range map[uint64][]topology.NodeID{21: nil, 20: {2}} {
		survey := memberSurvey{members: map[topology.NodeID]membership.SeenState{}, voters: map[topology.NodeID]*controllerpb.DescribeVoterResponse{
			1: {
				LastLogTerm: 3, LastLogIndex: 21, Applied: &topologypb.CommitPosition{Version: 7, Term: 3, LogIndex: 15},
				TermStarts: []*topologypb.CommitPosition{{Term: 3, LogIndex: thirdTermStart}, {Term: 2, LogIndex: 2}},
			},
			2: {
				LastLogTerm: 2, LastLogIndex: 20, Applied: &topologypb.CommitPosition{Version: 9, Term: 5, LogIndex: 20},
				TermStarts: []*topologypb.CommitPosition{{Term: 2, LogIndex: 2}},
			},
		}}
		for id, voter := range survey.voters {
			survey.members[id] = membership.SeenState{Version: voter.Applied.Version, Position: topology.DecodeCommitPosition(voter.Applied)}
		}
		if ids := survey.listMembersAhead(getLastPosition(survey.voters[1])); !slices.Equal(ids, expectedIDs) {
			t.Errorf("with term 3 from index %d, the members %v are ahead, expected %v", thirdTermStart, ids, expectedIDs)
		}
	}
}
