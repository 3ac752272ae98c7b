package membershiptest

import (
	"testing"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueStorageNodesPreserveNoBodyOfACommitThatTheyHaveNotSeen(t *testing.T) {
	knownissue.ExpectFailure(t, "no storage node has a dropped history")
	runCluster(t, newSeparatedOptions(6), func(t *testing.T, f *fixture) {
		f.cutPowerAfterACommitOfTwoVoters()
		f.restartNodes(f.listIndexesExcept(holderIndex)...)
		f.forceRecovery(laggingIndex)
		f.Restart(holderIndex)
		f.waitUntilSettled(6)
		if f.findDroppedHistory(3)+f.findDroppedHistory(4)+f.findDroppedHistory(5) == "" {
			t.Error("no storage node has a dropped history, expected one with the body of the dropped commit")
		}
	})
}
