package membershiptest

import (
	"errors"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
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

// The image and the left-out voter have the files of two voters that restart beside a dead one. No other node could object.
func TestKnownIssueImageAndLeftOutVoterSkipAResumedDormantVoter(t *testing.T) {
	knownissue.ExpectFailure(t, "the acknowledged object is absent")
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		running, dead := f.killMinority()
		image := f.CopyDisk(running[0])
		f.Kill(running[1])
		f.Restart(dead[0])
		time.Sleep(returnTimeout)
		f.requireNoError(f.resumeCluster(running[0]))
		f.retryUntilSuccess(func() error {
			_, err := f.Connect(running[0]).Put(t.Context(), "acknowledged", nil)
			return err
		})
		f.CutPower(0, 1, 2)
		f.ReplaceDisk(running[0], image)
		f.restartNodes(running...)
		time.Sleep(returnTimeout)
		if _, err := f.Connect(running...).Stat(t.Context(), "acknowledged"); errors.Is(err, quire.ErrNotFound) {
			t.Error("the acknowledged object is absent, expected it or unavailable")
		}
	})
}

// The voters' files equal those after a commit of the leader and the lost voter, whose version a resumption must accept.
func TestKnownIssueResumeBesideAnOldImageAcceptsAVersionOfAStaleTail(t *testing.T) {
	knownissue.ExpectFailure(t, "the lost version names another commit")
	runCluster(t, newSeparatedOptions(6), func(t *testing.T, f *fixture) {
		if err := f.readLostVersionBesideAStaleTail(func(index int) { f.requireNoError(f.resumeCluster(index)) }); errors.Is(err, quire.ErrNotFound) {
			t.Error("the lost version names another commit, expected a refusal")
		}
	})
}
