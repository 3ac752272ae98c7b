package backup

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// saveObjectCounts gives a new cluster each of objectCounts in turn, and updates a backup after each.
func saveObjectCounts(t *testing.T, files testStore, keepCount uint, objectCounts ...int) (source *quire.Client, versions []quire.Version) {
	source, options, previousCount := startEmptyCluster(t, 1), newUpdateOptions(files.fs), 0
	options.KeepCount = keepCount
	for step, objectCount := range objectCounts {
		requireNoError(t, discardResult(source.Transact(t.Context(), func(tx *quire.Tx) error {
			for index := 1; index < max(previousCount, objectCount); index++ {
				if index < objectCount {
					tx.Put(getNoteKey(index), []byte{byte(step)})
				} else {
					tx.Delete(getNoteKey(index))
				}
			}
			tx.Put(getNoteKey(0), []byte{byte(step)})
			return nil
		})))
		summary, err := Create(t.Context(), source, options)
		requireNoError(t, err)
		versions, previousCount = append(versions, summary.Version), objectCount
	}
	return source, versions
}

func pruneToCount(t *testing.T, fs vfs.FS, keepCount uint) {
	t.Helper()
	options := newOptions(fs)
	options.KeepCount = keepCount
	requireNoError(t, discardResult(Prune(t.Context(), options)))
}

func verifyVersion(t *testing.T, fs vfs.FS, version quire.Version) error {
	options := newOptions(fs)
	options.Version = version
	return discardResult(Verify(t.Context(), options))
}

func TestKeepSparesTheSnapshotBeforeADecline(t *testing.T) {
	for name, test := range map[string]struct{ objectCounts, expectedIndexes []int }{
		"growth_after_a_loss":   {[]int{100, 48, 51, 52}, []int{0, 3}},
		"recovery_after_a_loss": {[]int{100, 48, 120, 120}, []int{0, 3}},
		"two_steps":             {[]int{100, 60, 60, 65, 40}, []int{0, 3, 4}},
		"small_steps":           {[]int{100, 97, 94, 91, 88, 85, 82}, []int{3, 6}},
		"small_decline":         {[]int{100, 97, 94}, []int{2}},
		"recovered_decline":     {[]int{100, 70, 100}, []int{2}},
	} {
		for _, isPrunedOnce := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", isPrunedOnce), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					files, keepCount, expectedIndexes := newTestStore(vfs.NewMem()), uint(1), test.expectedIndexes
					if isPrunedOnce {
						// The snapshot of the peak still exists when the decline becomes significant.
						if keepCount = 0; name == "small_steps" {
							expectedIndexes = []int{0, 6}
						}
					}
					_, versions := saveObjectCounts(t, files, keepCount, test.objectCounts...)
					var expected []quire.Version
					for _, index := range expectedIndexes {
						expected = append(expected, versions[index])
					}
					for range 2 {
						pruneToCount(t, files.fs, 1)
						requireVersions(t, files.fs, expected...)
					}
				})
			})
		}
	}
}

func TestPruneOnAFullDiskRetainsOnlyTheEvidenceOfADecline(t *testing.T) {
	for name, test := range map[string]struct{ objectCounts, fullDiskIndexes, finalIndexes []int }{
		"expired_decline":   {[]int{100, 85, 110, 120}, []int{3}, []int{3}},
		"retained_evidence": {[]int{90, 100, 48}, []int{1, 2}, []int{1, 2}},
		"expired_evidence":  {[]int{100, 48, 110, 120}, []int{0, 1, 3}, []int{0, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files := newTestStore(vfs.NewMem())
				_, versions := saveObjectCounts(t, files, 0, test.objectCounts...)
				// Release 0.5.0 records no declines.
				for _, version := range versions {
					m, err := files.readManifestFile(formatEarlierManifestName(version))
					requireNoError(t, err)
					m.declineDepth = totals{}
					requireNoError(t, files.writeManifestFile(formatEarlierManifestName(version), m))
				}
				requirePruneResult := func(fs vfs.FS, expectedIndexes []int) {
					var expected []quire.Version
					for _, index := range expectedIndexes {
						expected = append(expected, versions[index])
					}
					pruneToCount(t, fs, 1)
					requireVersions(t, files.fs, expected...)
					for _, version := range expected {
						requireNoError(t, verifyVersion(t, files.fs, version))
					}
				}
				requirePruneResult(observeOperations(files.fs, func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileWrite {
						return syscall.ENOSPC
					}
					return nil
				}), test.fullDiskIndexes)
				for range 2 {
					requirePruneResult(files.fs, test.finalIndexes)
				}
			})
		})
	}
}

func TestKeepRemovesNothingAfterAReadErrorOrDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newTestStore(vfs.NewMem())
		source, versions := saveObjectCounts(t, files, 0, 3, 3, 3)
		for _, version := range versions {
			for _, keepCount := range []uint{1, 2} {
				pruneToCount(t, failReads(files, files.getPath(formatEarlierManifestName(version))).fs, keepCount)
				requireVersions(t, files.fs, versions...)
			}
		}
		requireNoError(t, discardResult(source.Put(t.Context(), "large", generateBody(1, maxPackedBodyBytes+1))))
		summary, err := Create(t.Context(), source, newUpdateOptions(files.fs))
		requireNoError(t, err)
		m, err := files.readManifest(nil)
		requireNoError(t, err)
		large, err := source.Stat(t.Context(), "large")
		requireNoError(t, err)
		for _, path := range []string{files.getFilePath(packsName, m.packs[0]), files.getFilePath(bodiesName, large.SHA256)} {
			content := readFile(t, files.fs, path)
			writeFile(t, files.fs, path, content[:len(content)-1])
			pruneToCount(t, files.fs, 1)
			requireNoError(t, files.fs.Remove(path))
			pruneToCount(t, files.fs, 1)
			writeFile(t, files.fs, path, content)
			requireVersions(t, files.fs, append(slices.Clone(versions), summary.Version)...)
		}
	})
}

func TestUpdateFailsIfItsListedManifestIsAbsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, version := createSmallBackup(t)
		// Release 0.5.0 has no such file for its latest snapshot.
		requireNoError(t, files.Remove(formatEarlierManifestName(version)))
		hasCheckpoint := func() bool { return files.readCheckpoint().version != 0 }
		_, err := updateWithoutLargeBody(t, source, newTestStore(observeOperations(files.fs, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && op.Path == files.getPath(manifestName) && hasCheckpoint() {
				return syscall.ENOENT
			}
			return nil
		})), 0)
		requireError(t, err, ErrUnfinished)
		requireVersions(t, files.fs, version)
	})
}

func TestStaleManifestDoesNotHideTheLatestSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, version := createSmallBackup(t)
		stale := readFile(t, files.fs, files.getPath(manifestName))
		summary, err := updateWithoutLargeBody(t, source, files, 0)
		requireNoError(t, err)
		writeFile(t, files.fs, files.getPath(manifestName), stale)
		pruneToCount(t, files.fs, 0)
		requireVersions(t, files.fs, version, summary.Version)
		requireRestoredCopy(t, files.fs, source)
	})
}

// followWithSnapshots commits two segments with large bodies after each of three snapshots, and returns all of their versions.
func followWithSnapshots(t *testing.T, source *quire.Client, files testStore) (snapshots, commits []quire.Version) {
	for round := range 3 {
		requireNoError(t, discardResult(source.Put(t.Context(), "large", generateBody(100+round, maxPackedBodyBytes+1))))
		summary, err := Create(t.Context(), source, newUpdateOptions(files.fs))
		requireNoError(t, err)
		running := startFollower(t, source, newOptions(files.fs))
		for index := range 2 {
			result, err := source.Put(t.Context(), "large", generateBody(2*round+index, maxPackedBodyBytes+1))
			requireNoError(t, err)
			running.waitUntilCurrent()
			commits = append(commits, result.Version)
		}
		requireNoError(t, running.stopFollowing())
		snapshots = append(snapshots, summary.Version)
	}
	return snapshots, commits
}

func TestPruneNeedsNeitherReferenceFilesNorAContiguousLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newTestStore(vfs.NewMem())
		_, commits := followWithSnapshots(t, startEmptyCluster(t, 1), files)
		segments, err := files.listSegments()
		requireNoError(t, err)
		path := files.getPath(segments[0].formatName())
		content := readFile(t, files.fs, path)
		requireNoError(t, files.fs.Remove(path))
		pruneToCount(t, files.fs, 0)
		writeFile(t, files.fs, path, content)

		requireNoError(t, files.fs.RemoveAll(files.getPath(logBodiesName)))
		// The second prune reads the indexes that the first has written.
		for range 2 {
			pruneToCount(t, files.fs, 0)
			for _, version := range commits {
				requireNoError(t, verifyVersion(t, files.fs, version))
			}
		}
		pruneToCount(t, files.fs, 1)
		if bodies, err := files.listBodyFiles(); err != nil || len(bodies) != 3 {
			t.Errorf("the backup has %d large bodies with error %v, expected those of one snapshot and two segments", len(bodies), err)
		}
	})
}

func TestKeepRetainsTheLogOfAnUnfinishedRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files := startEmptyCluster(t, 1), newTestStore(vfs.NewMem())
		requireNoError(t, discardResult(source.Put(t.Context(), "common", nil)))
		options := newOptions(files.fs)
		options.SnapshotInterval = 3 * time.Second
		running := startFollower(t, source, options)
		running.waitUntilCurrent()
		var commits []quire.Version
		for range 10 {
			commits = append(commits, putNotes(t, source, "notes/", 1).Version)
			time.Sleep(2 * segmentInterval)
		}
		requireNoError(t, running.stopFollowing())
		versions, err := files.listVersions()
		requireNoError(t, err)

		// The restore selected its point while the next snapshots were unfinished.
		r := &restorer{store: files.store, point: &restorePoint{version: commits[5]}}
		requireNoError(t, r.writeHold(formatHoldPrefix(versions[0])+"destination"))
		pruneToCount(t, files.fs, 1)
		requireVersions(t, files.fs, versions[0], versions[len(versions)-1])
		requireNoError(t, verifyVersion(t, files.fs, commits[5]))
		requireError(t, verifyVersion(t, files.fs, commits[7]), ErrVersionNotRetained)
	})
}

func TestEncryptedBackupHidesTheHashOfARestoredPrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, createdPaths := startEmptyCluster(t, 1), make(chan string, 100)
		options := newKeyedOptions(t, vfs.NewMem())
		putNotes(t, source, "acme/", 1)
		requireNoError(t, discardResult(Create(t.Context(), source, options)))
		options.Prefix, options.CanOverwrite, options.FS = "acme/", true, observeOperations(options.FS, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate {
				createdPaths <- op.Path
			}
			return nil
		})
		requireNoError(t, discardResult(Restore(t.Context(), source, options)))
		if close(createdPaths); len(createdPaths) == 0 {
			t.Fatal("the restore wrote no hold")
		}
		for path := range createdPaths {
			if strings.Contains(path, fmt.Sprintf("%.8x", hashKey("acme/"))) {
				t.Errorf("the file name %q has the hash of the prefix", path)
			}
		}
	})
}

func TestVerifyNamesTheLastIntactVersionOfAnIncompleteCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := newTestStore(vfs.NewMem())
		snapshots, commits := followWithSnapshots(t, startEmptyCluster(t, 1), files)
		for index, expected := range []quire.Version{commits[4], snapshots[2]} {
			requireNoError(t, files.fs.Remove(files.getFilePath(bodiesName, sha256.Sum256(generateBody(5-index, maxPackedBodyBytes+1)))))
			err := verifyVersion(t, files.fs, 0)
			if requireError(t, err, ErrDamaged); !strings.Contains(err.Error(), fmt.Sprintf("intact through version %d,", expected)) {
				t.Errorf("error is %v, expected it to name version %d", err, expected)
			}
			requireNoError(t, verifyVersion(t, files.fs, expected))
		}
	})
}

func TestKnownIssueKeepRemovesTheSnapshotBeforeOverwritesOfEqualSize(t *testing.T) {
	knownissue.ExpectFailure(t, "the snapshot before the overwrites")
	synctest.Test(t, func(t *testing.T) {
		files := newTestStore(vfs.NewMem())
		_, versions := saveObjectCounts(t, files, 1, 100, 100)
		if err := verifyVersion(t, files.fs, versions[0]); err != nil {
			t.Fatalf("the snapshot before the overwrites has error %v", err)
		}
	})
}

func TestWarningOfADeclineStatesOnlyRecordedTotals(t *testing.T) {
	var warning string
	u := &updater{store: newTestStore(vfs.NewMem()).store, options: Options{KeepCount: 1, Warn: func(message string) { warning = message }}}
	snapshots := []*manifest{{version: 2, objectCount: 221, byteCount: 5000, clusterID: "id"}, {version: 3, objectCount: 200, byteCount: 2000, clusterID: "id"}}
	requireNoError(t, discardResult(u.selectExpiredVersions(snapshots, snapshots[1])))
	if expected := "it has 221 objects of 5000 bytes, and later versions had only 2000 bytes;"; !strings.Contains(warning, expected) {
		t.Errorf("the warning is %q, expected %q in it", warning, expected)
	}
}
