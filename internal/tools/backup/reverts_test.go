package backup

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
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

// checkKeepPastTheJournal saves commits, and then takes two snapshots after the journal has dropped those versions. If writeAfterRevert
// is not nil, it runs on the reverted cluster in between. The result is whether the saved commits are still in the backup.
func checkKeepPastTheJournal(t *testing.T, hasLog bool, writeAfterRevert func(*quire.Client)) (isRetained bool) {
	const journalRetention = 30 * time.Second
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, Seed: 1, Init: quire.InitOptions{ReadWindow: journalRetention, JournalRetention: journalRetention}})
	source, files := cluster.Connect(), newTestStore(vfs.NewMem())
	options := newUpdateOptions(files.fs)
	options.KeepCount = 1
	base, disk := putNotes(t, source, "base/", 1).Version, cluster.CopyDisk(0)
	requireNoError(t, discardResult(Create(t.Context(), source, options)))
	putNotes(t, source, "old/", 3)
	requireNoError(t, discardResult(source.Put(t.Context(), "a", []byte("body"))))
	moved, err := source.Transact(t.Context(), func(tx *quire.Tx) error {
		tx.Move("a", "moved")
		return nil
	})
	if requireNoError(t, err); hasLog {
		requireNoError(t, startFollower(t, source, options).stopFollowing())
	} else {
		requireNoError(t, discardResult(Create(t.Context(), source, options)))
		base = moved.Version
	}
	if writeAfterRevert != nil {
		cluster.Kill(0)
		cluster.ReplaceDisk(0, disk)
		cluster.Restart(0)
		source = cluster.Connect()
		writeAfterRevert(source)
	}
	for range 2 {
		putNotes(t, source, "more/", 1)
		time.Sleep(4 * journalRetention)
		requireNoError(t, discardResult(Create(t.Context(), source, options)))
	}
	versions, err := ListVersions(t.Context(), options)
	requireNoError(t, err)
	return slices.Contains(versions, base)
}

func TestKeepNoticesARevertPastTheJournalRetention(t *testing.T) {
	for _, hasLog := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			if !checkKeepPastTheJournal(t, hasLog, func(source *quire.Client) { putNotes(t, source, "old/", 8) }) {
				t.Errorf("with hasLog=%t, the snapshot with the dropped commits has expired", hasLog)
			}
		})
		synctest.Test(t, func(t *testing.T) {
			if checkKeepPastTheJournal(t, hasLog, nil) {
				t.Errorf("with hasLog=%t, the snapshot is retained without a revert", hasLog)
			}
		})
	}
}

func TestSnapshotObjectIsFoundInEachPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files := startEmptyCluster(t, 1), newTestStore(vfs.NewMem())
		setRetention(t, source, "a/")
		for batch := range 4 {
			requireNoError(t, discardResult(source.Transact(t.Context(), func(tx *quire.Tx) error {
				for index := range maxPackObjectCount {
					tx.Put(fmt.Sprint("a/", batch, "/", index), nil)
				}
				return nil
			})))
		}
		requireNoError(t, discardResult(Create(t.Context(), source, newOptions(files.fs))))
		saved, err := files.readNewestIntactManifest()
		requireNoError(t, err)
		for batch := range 4 {
			info, err := source.Stat(t.Context(), fmt.Sprint("a/", batch, "/0"))
			requireNoError(t, err)
			for _, expected := range []bool{true, false} {
				if isSaved, err := files.hasSnapshotObject(saved, &info); isSaved != expected || err != nil {
					t.Errorf("hasSnapshotObject of %q returned %t and error %v, expected %t", info.Key, isSaved, err, expected)
				}
				info.Key += "-absent"
			}
		}
	})
}

func TestKnownIssueKeepMissesARevertWhoseReusedVersionsHaveNoObjectLeft(t *testing.T) {
	knownissue.ExpectFailure(t, "the snapshot with the dropped commits has expired")
	synctest.Test(t, func(t *testing.T) {
		if !checkKeepPastTheJournal(t, false, func(source *quire.Client) {
			putNotes(t, source, "new/", 8)
			putNotes(t, source, "new/", 8)
		}) {
			t.Error("the snapshot with the dropped commits has expired")
		}
	})
}

func TestKeepNoticesARevertAfterARepeatedMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const journalRetention = 30 * time.Second
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, Seed: 1, Init: quire.InitOptions{ReadWindow: journalRetention, JournalRetention: journalRetention}})
		source, options := cluster.Connect(), newUpdateOptions(vfs.NewMem())
		options.KeepCount = 1
		moveObject := func() {
			requireNoError(t, discardResult(source.Transact(t.Context(), func(tx *quire.Tx) error {
				tx.Move("a", "moved")
				return nil
			})))
		}
		requireNoError(t, discardResult(source.Put(t.Context(), "a", []byte("body"))))
		disk := cluster.CopyDisk(0)
		moveObject()
		// Equal object counts keep the rule for a decline from retaining the snapshot.
		for range 3 {
			putNotes(t, source, "counter/", 1)
		}
		saved, err := Create(t.Context(), source, options)
		requireNoError(t, err)

		cluster.Kill(0)
		cluster.ReplaceDisk(0, disk)
		time.Sleep(time.Second)
		cluster.Restart(0)
		source = cluster.Connect()
		moveObject()
		for range 8 {
			putNotes(t, source, "counter/", 1)
		}
		var latest Summary
		for range 2 {
			putNotes(t, source, "counter/", 1)
			time.Sleep(4 * journalRetention)
			latest, err = Create(t.Context(), source, options)
			requireNoError(t, err)
		}
		versions, err := ListVersions(t.Context(), options)
		if expected := []quire.Version{saved.Version, latest.Version}; err != nil || !slices.Equal(versions, expected) {
			t.Errorf("ListVersions returned %v and error %v, expected %v", versions, err, expected)
		}
	})
}

func TestKeepNoticesARevertAfterARepeatedMoveInTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const journalRetention = 30 * time.Second
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, Seed: 1, Init: quire.InitOptions{ReadWindow: journalRetention, JournalRetention: journalRetention}})
		source, options := cluster.Connect(), newUpdateOptions(vfs.NewMem())
		options.KeepCount = 1
		requireNoError(t, discardResult(source.Put(t.Context(), "a", []byte("body"))))
		disk := cluster.CopyDisk(0)
		saved, err := Create(t.Context(), source, options)
		requireNoError(t, err)
		putNotes(t, source, "old/", 3)
		requireNoError(t, discardResult(source.Move(t.Context(), "a", "moved")))
		requireNoError(t, startFollower(t, source, options).stopFollowing())

		cluster.Kill(0)
		cluster.ReplaceDisk(0, disk)
		cluster.Restart(0)
		source = cluster.Connect()
		putNotes(t, source, "new/", 3)
		requireNoError(t, discardResult(source.Move(t.Context(), "a", "moved")))
		putNotes(t, source, "later/", 1)
		time.Sleep(4 * journalRetention)
		latest, err := Create(t.Context(), source, options)
		requireNoError(t, err)
		requireVersions(t, options.FS, saved.Version, latest.Version)
	})
}

func TestKeepNoticesARevertBeforeAResumption(t *testing.T) {
	for _, isReverted := range []bool{false, true} {
		t.Run(fmt.Sprint("isReverted=", isReverted), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const journalRetention = 30 * time.Second
				cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Init: quire.InitOptions{ReadWindow: journalRetention, JournalRetention: journalRetention}})
				options := newUpdateOptions(vfs.NewMem())
				options.KeepCount = 1
				putNotes(t, cluster.Connect(), "base/", 1)
				images := []*vfs.MemFS{cluster.CopyDisk(0), cluster.CopyDisk(1), cluster.CopyDisk(2)}
				putNotes(t, cluster.Connect(), "old/", 3)
				saved, err := Create(t.Context(), cluster.Connect(), options)
				if requireNoError(t, err); isReverted {
					cluster.CutPower(0, 1, 2)
					for index, image := range images {
						cluster.ReplaceDisk(index, image)
						cluster.Restart(index)
					}
					cluster.WaitUntilHealthy(time.Minute)
				}
				putNotes(t, cluster.Connect(), "new/", 8)
				time.Sleep(2 * journalRetention)
				resumeBesideAnEmptyDisk(t, cluster)
				latest, err := Create(t.Context(), cluster.Connect(), options)
				if requireNoError(t, err); isReverted {
					requireVersions(t, options.FS, saved.Version, latest.Version)
				} else {
					requireVersions(t, options.FS, latest.Version)
				}
			})
		})
	}
}

// followAfterIdlePeriod saves three commits, which are in a log if hasLog. If writeAfterRevert is not nil, it then runs on the reverted
// cluster. After an idle period beyond the journal retention and laterCount commits, a second follower starts. Unless that returns
// an error, the backup must restore to the cluster's objects. lastSaved is the version of the third commit.
func followAfterIdlePeriod(t *testing.T, hasLog bool, laterCount int, writeAfterRevert func(*quire.Client)) (options Options, lastSaved quire.Version, err error) {
	const journalRetention = 30 * time.Second
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, Seed: 1, Init: quire.InitOptions{ReadWindow: journalRetention, JournalRetention: journalRetention}})
	source, options := cluster.Connect(), newUpdateOptions(vfs.NewMem())
	putNotes(t, source, "base/", 3)
	disk := cluster.CopyDisk(0)
	if hasLog {
		requireNoError(t, discardResult(Create(t.Context(), source, options)))
	}
	lastSaved = putNotes(t, source, "old/", 3).Version
	requireNoError(t, startFollower(t, source, options).stopFollowing())
	if writeAfterRevert != nil {
		cluster.Kill(0)
		cluster.ReplaceDisk(0, disk)
		cluster.Restart(0)
		source = cluster.Connect()
		writeAfterRevert(source)
	}
	time.Sleep(4 * journalRetention)
	putNotes(t, source, "later/", laterCount)
	running := startFollower(t, source, options)
	time.Sleep(5 * time.Second)
	putNotes(t, source, "last/", 1)
	if err = running.stopFollowing(); err == nil {
		requireRestoredCopy(t, options.FS, source)
	}
	return options, lastSaved, err
}

func TestFollowerNoticesARevertThatHasIdledAtTheLastSavedVersion(t *testing.T) {
	for _, hasLog := range []bool{false, true} {
		for laterCount, expected := range map[int]error{0: ErrOtherCluster, 2: nil} {
			t.Run(fmt.Sprint("log_", hasLog, "/later_", laterCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					options, _, err := followAfterIdlePeriod(t, hasLog, laterCount, func(source *quire.Client) { putNotes(t, source, "new/", 3) })
					requireError(t, err, expected)
					if names, err := newTestStore(options.FS).List(""); len(listNamedVersions(names, revertedPrefix)) != 1 {
						t.Errorf("the backup has the files %q with error %v, expected one with the prefix %q", names, err, revertedPrefix)
					}
				})
				// Without a revert, the log continues without a gap.
				synctest.Test(t, func(t *testing.T) {
					options, lastSaved, err := followAfterIdlePeriod(t, hasLog, laterCount, nil)
					requireNoError(t, errors.Join(err, verifyVersion(t, options.FS, lastSaved+1)))
				})
			})
		}
	}
}

func TestMarkerOfAStoppedRestoreIsNoRevertAfterAnIdlePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const journalRetention = 30 * time.Second
		origin, options := testcluster.Start(t, testcluster.Options{NodeCount: 1}), newOptions(vfs.NewMem())
		service, _ := connectWithToken(t, origin, "")
		requireNoError(t, putWithID(t, service, "acme/id"))
		source := testcluster.Start(t, testcluster.Options{NodeCount: 1, Init: quire.InitOptions{ReadWindow: journalRetention, JournalRetention: journalRetention}}).Connect()
		requireNoError(t, discardResult(source.CreateToken(t.Context(), quire.TokenOptions{Prefix: "acme/"})))
		requireError(t, copyCluster(t, origin.Connect(), source), quire.ErrAlreadyExists)
		for range 2 {
			requireNoError(t, startFollower(t, source, options).stopFollowing())
			time.Sleep(4 * journalRetention)
		}
	})
}

func TestKnownIssueFollowerMissesARevertWhoseReusedVersionsAreDeletes(t *testing.T) {
	knownissue.ExpectFailure(t, "objects, expected 1")
	synctest.Test(t, func(t *testing.T) {
		_, _, _ = followAfterIdlePeriod(t, true, 0, func(source *quire.Client) {
			for index := range 3 {
				requireNoError(t, discardResult(source.Delete(t.Context(), fmt.Sprint("base/", index))))
			}
		})
	})
}
