package consensus

import (
	"testing"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

func TestDormantVoterWithTheMostRecentLogSetsTheFloor(t *testing.T) {
	configurations := []*consensuspb.Configuration{{Index: 70, Voters: []uint64{1, 2, 3}, DormantVoters: []uint64{3}}}
	answers := answerSet{
		1: {LastTerm: 2, LastIndex: 100, Configurations: configurations},
		2: {LastTerm: 2, LastIndex: 107, Configurations: configurations},
		3: {LastTerm: 4, LastIndex: 112, Configurations: configurations},
	}
	if _, floor := answers.findBounds(); floor != (LogPosition{4, 112}) {
		t.Errorf("the floor is %v, expected the log of voter 3", floor)
	}
}

// Voter 3 may be an old image that has forgotten the entries which it committed with the damaged voter 1.
func TestDamagedLogIsUncountedBesideARecoveringForcedDormantVoter(t *testing.T) {
	configurations := []*consensuspb.Configuration{{Index: 70, Voters: []uint64{1, 2, 3}, DormantVoters: []uint64{3}}}
	answers := answerSet{
		1: {LastTerm: 2, LastIndex: 100, Configurations: configurations, IsDamaged: true, RepairBound: &consensuspb.Position{Term: 4, Index: 112}},
		2: {LastTerm: 2, LastIndex: 100, Configurations: configurations},
		3: {LastTerm: 2, LastIndex: 60, Configurations: configurations, IsRecovering: true},
	}
	if ids := answers.listUncountedVoters(3); len(ids) != 1 || ids[0] != 1 {
		t.Errorf("the uncounted voters are %v, expected [1]", ids)
	}
}
