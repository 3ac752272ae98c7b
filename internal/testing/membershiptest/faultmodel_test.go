package membershiptest

import (
	"testing"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// These cases lie outside the fault model. journal/inherent-limits.md shows that no rule prevents them.

func TestKnownIssueLaterVotersThatWereNamedAsStoppedStillCommit(t *testing.T) {
	knownissue.ExpectFailure(t, "committed in a second history")
	runRecoveryBesideLaterVoters(t, false, func(f *fixture, others []int) {
		if f.putObject(f.Connect(others...)) == nil {
			f.t.Errorf("the nodes %v committed in a second history", others)
		}
	})
}

func TestKnownIssueImageFromBeforeGrowthServesANewClient(t *testing.T) {
	knownissue.ExpectFailure(t, "committed in a second history")
	runIsolatedImageFromBeforeGrowth(t, func(f *fixture, _ *string) {
		if f.putObject(f.Connect(0)) == nil {
			f.t.Error("the image of node 0 committed in a second history")
		}
	})
}
