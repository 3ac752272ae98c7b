package membershiptest

import (
	"errors"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// These cases lie outside the fault model. journal/inherent-limits.md shows that no rule prevents them.

func TestKnownIssueEmptyDiskAndOldImageLoseACommitThatNoReplicaHasSynced(t *testing.T) {
	knownissue.ExpectFailure(t, "the acknowledged object is absent")
	runCluster(t, newSeparatedOptions(6), func(t *testing.T, f *fixture) {
		f.cutPowerAfterACommitOfTwoVoters()
		f.WipeDisk(holderIndex)
		f.restartNodes(f.listIndexesExcept()...)
		time.Sleep(returnTimeout)
		if _, err := f.Connect().Stat(t.Context(), "acknowledged"); errors.Is(err, quire.ErrNotFound) {
			t.Error("the acknowledged object is absent, expected it or unavailable")
		}
	})
}

// cutPowerAfterACommitOfTwoVoters stops all nodes, and leaves the put of the key "acknowledged" only in the log of holderIndex.
func (f *fixture) cutPowerAfterACommitOfTwoVoters() {
	time.Sleep(2 * time.Second)
	f.CutPower(laggingIndex)
	time.Sleep(5 * time.Second)
	image := f.CopyDisk(revertedIndex)
	_, err := f.Connect(holderIndex).Put(f.t.Context(), "acknowledged", make([]byte, 1000))
	f.requireNoError(err)
	f.CutPower(f.listIndexesExcept()...)
	f.ReplaceDisk(revertedIndex, image)
}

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
