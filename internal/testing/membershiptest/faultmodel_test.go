package membershiptest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// journal/inherent-limits.md and journal/inherent-limits-rechecked.md show why no rule prevents these cases.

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

func TestKnownIssueImagesOfAllNodesLoseACommit(t *testing.T) {
	knownissue.ExpectFailure(t, "the acknowledged object is absent")
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		images := []*vfs.MemFS{f.CopyDisk(0), f.CopyDisk(1), f.CopyDisk(2)}
		_, err := f.Connect().Put(t.Context(), "acknowledged", nil)
		f.requireNoError(err)
		f.CutPower(0, 1, 2)
		for index, image := range images {
			f.ReplaceDisk(index, image)
		}
		f.restartNodes(0, 1, 2)
		time.Sleep(returnTimeout)
		if _, err := f.Connect().Stat(t.Context(), "acknowledged"); errors.Is(err, quire.ErrNotFound) {
			t.Error("the acknowledged object is absent, expected it or unavailable")
		}
	})
}

// The three storage nodes have every copy of the objects, and are a minority of the ten nodes.
func TestKnownIssueDestroyedMinorityOfTenNodesLosesObjects(t *testing.T) {
	knownissue.ExpectFailure(t, "a read fails beside a destroyed minority")
	roles := append(slices.Repeat([]string{"voter"}, 7), slices.Repeat([]string{"storage"}, 3)...)
	options := testcluster.Options{NodeCount: len(roles), Init: quire.InitOptions{FaultTolerance: new(1)}, ConfigureNode: assignRoles(roles...)}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		for _, index := range []int{7, 8, 9} {
			f.WipeDisk(index)
		}
		time.Sleep(returnTimeout)
		if _, err := f.Connect(0).Get(t.Context(), "a/0"); err != nil {
			t.Errorf("a read fails beside a destroyed minority: %v", err)
		}
	})
}

func TestKnownIssueThreeVotersWaitBesideAnEmptyDisk(t *testing.T) {
	knownissue.ExpectFailure(t, "two intact voters of three commit nothing")
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		client := f.Connect()
		f.CutPower(0, 1, 2)
		f.WipeDisk(0)
		f.restartNodes(0, 1, 2)
		time.Sleep(recoveryTimeout)
		if err := f.putObject(client); err != nil {
			t.Errorf("two intact voters of three commit nothing: %v", err)
		}
	})
}

// The dropped history has reclaimed the retained state on every replica before the recovery began.
func TestKnownIssueRecoveryFromBeforeTheReadWindowLosesObjects(t *testing.T) {
	knownissue.ExpectFailure(t, "a retained object is unreadable")
	options := newSeparatedOptions(6)
	options.Init.ConflictWindow, options.Init.ReadWindow = 2*time.Second, 2*time.Second
	runCluster(t, options, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		f.CutPower(laggingIndex)
		time.Sleep(5 * time.Second)
		image := f.CopyDisk(revertedIndex)
		_, err := f.Connect(3).Delete(t.Context(), "a/0")
		f.requireNoError(err)
		time.Sleep(30 * time.Second)
		f.recoverFromImage(image)
		f.restartNodes(holderIndex, 3, 4, 5)
		time.Sleep(30 * time.Second)
		if _, err := f.Connect(laggingIndex).Get(t.Context(), "a/0"); errors.Is(err, quire.ErrUnavailable) {
			t.Errorf("a retained object is unreadable: %v", err)
		}
	})
}

// No remaining disk has the revocation.
func TestKnownIssueConfirmationRevivesATokenWhoseRevocationIsLost(t *testing.T) {
	knownissue.ExpectFailure(t, "the revoked token is valid")
	runDroppedRevocation(t, func(f *fixture, revoked, _ quire.Token) {
		f.requireNoError(f.Connect(laggingIndex).ConfirmTokens(f.t.Context()))
		if f.connectWithToken(revoked) == nil {
			f.t.Fatal("the revoked token is valid after ConfirmTokens")
		}
	})
}
