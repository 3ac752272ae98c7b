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
