package backup

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestKeepRetainsTheHistoryThatARevertDropped(t *testing.T) {
	const lostCommitCount = 3
	// A run meets the reverted cluster below the last saved version, at it, or above it.
	for _, newCommitCount := range []int{0, lostCommitCount, lostCommitCount + 1} {
		for _, hasLog := range []bool{false, true} {
			t.Run(fmt.Sprint("commits_", newCommitCount, "/log_", hasLog), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					const journalRetention = 30 * time.Second
					cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, Seed: 1, Init: quire.InitOptions{ReadWindow: journalRetention, JournalRetention: journalRetention}})
					source, files := cluster.Connect(), newTestStore(vfs.NewMem())
					options := newUpdateOptions(files.fs)
					options.KeepCount = 1
					base, disk := putNotes(t, source, "base/", 1).Version, cluster.CopyDisk(0)
					requireNoError(t, discardResult(Create(t.Context(), source, options)))
					lost := putNotes(t, source, "old/", lostCommitCount).Version
					if hasLog {
						requireNoError(t, startFollower(t, source, options).stopFollowing())
					} else {
						requireNoError(t, discardResult(Create(t.Context(), source, options)))
						base = lost
					}

					cluster.Kill(0)
					cluster.ReplaceDisk(0, disk)
					cluster.Restart(0)
					source = cluster.Connect()
					if putNotes(t, source, "new/", newCommitCount); newCommitCount <= lostCommitCount {
						requireError(t, discardResult(Create(t.Context(), source, options)), ErrOtherCluster)
						putNotes(t, source, "later/", lostCommitCount+1)
					}
					if newCommitCount == 0 && hasLog {
						// Only the refused run has then seen the revert.
						time.Sleep(2 * journalRetention)
					}
					var latest Summary
					for range 2 {
						var err error
						latest, err = Create(t.Context(), source, options)
						requireNoError(t, err)
						putNotes(t, source, "more/", 1)
					}
					requireVersions(t, files.fs, base, latest.Version)
					options.Version = lost
					destination := startEmptyCluster(t, 1)
					requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
					if tree := describeTree(t, destination, "old/"); len(tree) != lostCommitCount {
						t.Fatalf("version %d has the objects %v, expected %d", lost, tree, lostCommitCount)
					}

					options.Version = base
					requireNoError(t, discardResult(Prune(t.Context(), options)))
					if names, err := files.List(""); err != nil || slices.Contains(names, formatRevertedName(base)) {
						t.Fatalf("the backup has %q with error %v, expected no file of version %d", names, err, base)
					}
				})
			})
		}
	}
}
