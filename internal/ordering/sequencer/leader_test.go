package sequencer

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

func TestOnlyAnotherLeadershipAbandonsTheCalls(t *testing.T) {
	for name, testCase := range map[string]struct {
		leaderID, term         uint64
		hasFailed, isAbandoned bool
	}{
		"confirmation after a failure": {leaderID: 1, term: 5, hasFailed: true},
		"earlier term":                 {leaderID: 2, term: 4},
		"earlier term after a failure": {leaderID: 2, term: 4, hasFailed: true, isAbandoned: true},
		"later term":                   {leaderID: 1, term: 6, isAbandoned: true},
	} {
		tracker := &leaderTracker{tasks: lifetime.NewGroup()}
		t.Cleanup(tracker.tasks.Stop)
		tracker.recordAnswer(&sequencerpb.FindLeaderResponse{LeaderId: 1, Term: 5})
		first := tracker.getLeadership()
		if testCase.hasFailed {
			tracker.recordFailure(first)
		}
		tracker.recordAnswer(&sequencerpb.FindLeaderResponse{LeaderId: testCase.leaderID, Term: testCase.term})
		if isAbandoned, term := first.ctx.Err() != nil, tracker.getLeadership().term; isAbandoned != testCase.isAbandoned || isAbandoned != (term != first.term) {
			t.Errorf("%s: isAbandoned is %v in term %d, expected %v", name, isAbandoned, term, testCase.isAbandoned)
		}
	}
}
