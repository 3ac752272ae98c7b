package consensus

import (
	"testing"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

func TestVoterRemovalOrder(t *testing.T) {
	for name, test := range map[string]struct {
		voters, desired, current, retired []uint64
		hosts                             map[uint64]string
		expectedID                        uint64
	}{
		"retired before running":     {voters: []uint64{1, 2, 3}, desired: []uint64{1}, current: []uint64{1, 2, 3}, retired: []uint64{3}, expectedID: 3},
		"retired leader":             {voters: []uint64{1, 2, 3}, desired: []uint64{2, 4}, current: []uint64{1, 2, 3}, retired: []uint64{1}, expectedID: 1},
		"retired without successor":  {voters: []uint64{1, 2, 3}, desired: []uint64{1, 2, 4}, current: []uint64{1, 2}, retired: []uint64{3}, expectedID: 3},
		"retired is not in a quorum": {voters: []uint64{1, 2, 3}, desired: []uint64{1}, current: []uint64{1, 3}, retired: []uint64{3}},
		"dead before running":        {voters: []uint64{1, 2, 3}, desired: []uint64{1}, current: []uint64{1, 2}, expectedID: 3},
		"leader last":                {voters: []uint64{1, 2, 3}, desired: []uint64{3}, current: []uint64{1, 2, 3}, expectedID: 2},
		"shared host first": {
			voters: []uint64{1, 2, 3, 4}, desired: []uint64{1, 4, 5}, current: []uint64{1, 2, 3, 4},
			hosts: map[uint64]string{1: "a", 2: "b", 3: "c", 4: "c"}, expectedID: 3,
		},
	} {
		view := membershipView{
			leaderID: 1, configuration: &consensuspb.Configuration{Voters: test.voters},
			desiredVoters: test.desired, currentIDs: test.current, retiredIDs: test.retired, hosts: test.hosts,
		}
		if id := chooseVoterToRemove(view); id != test.expectedID {
			t.Errorf("%s: got voter %d, expected %d", name, id, test.expectedID)
		}
	}
}
