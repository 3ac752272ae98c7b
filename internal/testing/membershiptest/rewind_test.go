package membershiptest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The retained log ends with a commit that its voter has not applied. The dropped history has an election, and
// reclaims the bundle of that commit. Every storage node misses the recovery.
func runRewindAfterElection(t *testing.T, check func(*testing.T, *fixture)) {
	options := testcluster.Options{
		NodeCount: 6, Init: quire.InitOptions{FaultTolerance: new(1)}, ConfigureNode: assignRoles("voter", "voter", "voter", "storage", "storage", "storage"),
	}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		f.CutPower(laggingIndex)
		time.Sleep(5 * time.Second)
		client := f.Connect(3)
		f.requireNoError(f.putObject(client))
		// The voter has synced the log entry of the put, but no commit index that includes it.
		image := f.CopyDisk(revertedIndex)

		// The leader loses its quorum and steps down, which forces an election.
		f.Partition([]int{holderIndex}, []int{revertedIndex})
		time.Sleep(5 * time.Second)
		f.Heal()
		time.Sleep(5 * time.Second)
		_, err := client.Put(t.Context(), "dropped", nil)
		f.requireNoError(err)
		// The dropped history lasts longer than the conflict window, and less than the read window.
		time.Sleep(45 * time.Second)

		f.CutPower(holderIndex, 3, 4, 5)
		f.ReplaceDisk(revertedIndex, image)
		f.Restart(revertedIndex)
		f.Restart(laggingIndex)
		f.forceRecovery(laggingIndex)
		for _, index := range []int{holderIndex, 3, 4, 5} {
			f.Restart(index)
		}
		time.Sleep(30 * time.Second)
		check(t, f)
	})
}

func TestKnownIssueRewindAfterElectionDiscardsRetainedCommits(t *testing.T) {
	knownissue.ExpectFailure(t, "bundles are missing")
	runRewindAfterElection(t, func(_ *testing.T, f *fixture) { f.requireObjects() })
}

func TestRewindPreservesAReplicaThatMayHaveRetainedCommits(t *testing.T) {
	runRewindAfterElection(t, func(t *testing.T, f *fixture) {
		for _, index := range []int{3, 4, 5} {
			names, err := f.GetFS(index).List(testcluster.DataDirectory)
			if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "shard.before-rewind-") }) {
				t.Errorf("node %d has the files %q (error %v), expected its previous replica too", index, names, err)
			}
		}
	})
}
