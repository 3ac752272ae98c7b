package backup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// commitBody puts body at the key "key" under a chosen id.
func commitBody(t *testing.T, client *quire.Client, id, body string) (quire.Result, error) {
	tx := client.Begin(quire.WithID(id))
	tx.Put("key", []byte(body))
	return tx.Commit(t.Context())
}

func requireBody(t *testing.T, client *quire.Client, expected string) {
	t.Helper()
	if object, err := client.Get(t.Context(), "key"); err != nil || string(object.Body) != expected {
		t.Fatalf("the object is %+v with error %v, expected the body %q", object, err, expected)
	}
}

func TestChosenIDCommitsOnceAcrossARestoreFromTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, options := testcluster.Start(t, testcluster.Options{NodeCount: 1}), newOptions(vfs.NewMem())
		source, running := cluster.Connect(), startFollower(t, cluster.Connect(), options)
		running.waitUntilCurrent()
		var versions []quire.Version
		for index := range 6 {
			result, err := commitBody(t, source, fmt.Sprint("id-", index), fmt.Sprint(index))
			requireNoError(t, err)
			versions = append(versions, result.Version)
			if index == 1 {
				// This abort follows the export of its version.
				running.waitUntilCurrent()
				requireNoError(t, discardResult(source.ResolveOutcome(t.Context(), "resolved", result.Version)))
			}
			if index == 2 {
				// The decisions are then in a run, and not in memory.
				requireNoError(t, running.stopFollowing())
				requireNoError(t, putWithID(t, source, "while-stopped"))
				cluster.Stop(0)
				cluster.Restart(0)
				running = startFollower(t, cluster.Connect(), options)
			}
		}
		service, serviceID := connectWithTokenOptions(t, cluster, quire.TokenOptions{})
		requireNoError(t, putWithID(t, service, "of-a-later-token"))
		requireNoError(t, running.stopFollowing())

		for _, restoredIndex := range []int{3, 5} {
			restored := testcluster.Start(t, testcluster.Options{NodeCount: 1})
			destination := restored.Connect()
			if options.Version = versions[restoredIndex]; restoredIndex == 5 {
				options.Version = 0
			}
			requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
			for index := range versions {
				requireNoError(t, discardResult(commitBody(t, destination, fmt.Sprint("id-", index), fmt.Sprint(index))))
				requireBody(t, destination, fmt.Sprint(max(index, restoredIndex)))
			}
			for id, isCommitted := range map[string]bool{"resolved": false, "while-stopped": true} {
				if outcome, err := destination.GetOutcome(t.Context(), id); err != nil || outcome.Committed != isCommitted {
					t.Errorf("the outcome of %q is %+v with error %v", id, outcome, err)
				}
			}
			if restoredIndex == 5 {
				requireError(t, discardResult(destination.CreateToken(t.Context(), quire.TokenOptions{})), quire.ErrAlreadyExists)
				replacement, _ := connectWithTokenOptions(t, restored, quire.TokenOptions{Replaces: serviceID})
				requireNoError(t, discardResult(replacement.GetOutcome(t.Context(), "of-a-later-token")))
			}
		}
	})
}

func TestLogWithoutOutcomesSuspendsChosenIDsUntilTheOperatorAccepts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const retention = 3 * time.Minute
		source, files := startEmptyCluster(t, 1), newTestStore(vfs.NewMem())
		running := startFollower(t, source, newOptions(files.fs))
		running.waitUntilCurrent()
		requireNoError(t, discardResult(commitBody(t, source, "old", "old")))
		requireNoError(t, discardResult(commitBody(t, source, "new", "new")))
		requireNoError(t, running.stopFollowing())
		segments, err := files.listSegments()
		requireNoError(t, err)
		// Release 0.5.0 wrote each segment without its outcomes.
		for _, name := range segments {
			content, err := files.readSegment(name)
			requireNoError(t, err)
			content.outcomes = nil
			payload, err := compressData(content.encodeSegment(name))
			requireNoError(t, err)
			writeFile(t, files.fs, files.getPath(name.formatName()), durable.EncodeFile(segmentFormat, payload))
		}
		destination := testcluster.Start(t, testcluster.Options{NodeCount: 1, Init: quire.InitOptions{OutcomeRetention: retention}}).Connect()
		requireNoError(t, discardResult(Restore(t.Context(), destination, newOptions(files.fs))))
		time.Sleep(2 * retention)
		requireError(t, discardResult(commitBody(t, destination, "old", "old")), quire.ErrUnavailable)
		requireBody(t, destination, "new")
		requireNoError(t, destination.FinishOutcomeImport(t.Context()))
		requireNoError(t, discardResult(commitBody(t, destination, "later", "later")))
	})
}

func TestAbortAfterTheLastCommitSurvivesARestore(t *testing.T) {
	for _, hasSegment := range []bool{false, true} {
		for _, fileState := range []string{"intact", "damaged", "lost"} {
			t.Run(fmt.Sprint("segment_", hasSegment, "/", fileState), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					source, files := startEmptyCluster(t, 1), newTestStore(vfs.NewMem())
					result, err := commitBody(t, source, "first", "current")
					requireNoError(t, err)
					running := startFollower(t, source, newOptions(files.fs))
					if running.waitUntilCurrent(); hasSegment {
						result = putNotes(t, source, "notes/", 1)
						running.waitUntilCurrent()
					}
					requireNoError(t, discardResult(source.ResolveOutcome(t.Context(), "resolved", result.Version)))
					requireNoError(t, running.stopFollowing())
					if path := files.getPath(formatLastOutcomesName(result.Version)); fileState == "damaged" {
						writeFile(t, files.fs, path, nil)
					} else if fileState == "lost" {
						requireNoError(t, files.fs.Remove(path))
					}

					destination := startEmptyCluster(t, 1)
					requireNoError(t, discardResult(Restore(t.Context(), destination, newOptions(files.fs))))
					_, resendErr := commitBody(t, destination, "resolved", "stale")
					requireBody(t, destination, "current")
					if fileState != "intact" {
						requireError(t, resendErr, quire.ErrUnavailable)
						return
					}
					requireNoError(t, discardResult(commitBody(t, destination, "new", "new")))
				})
			})
		}
	}
}

func TestRestoreAtATimeHasTheAbortsBeforeIt(t *testing.T) {
	// With the short delay, no file of lastOutcomesPrefix has the abort.
	for _, delay := range []time.Duration{10 * time.Millisecond, 3 * segmentInterval} {
		t.Run(delay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source, files := startEmptyCluster(t, 1), newTestStore(vfs.NewMem())
				running := startFollower(t, source, newOptions(files.fs))
				running.waitUntilCurrent()
				result, err := commitBody(t, source, "first", "current")
				requireNoError(t, err)
				running.waitUntilCurrent()
				requireNoError(t, discardResult(source.ResolveOutcome(t.Context(), "resolved", result.Version)))
				time.Sleep(delay)
				options := newOptions(files.fs)
				options.Time = time.Now()
				time.Sleep(delay)
				result, err = commitBody(t, source, "later", "mistake")
				requireNoError(t, err)
				running.waitUntilCurrent()
				requireNoError(t, discardResult(source.ResolveOutcome(t.Context(), "other", result.Version)))
				requireNoError(t, running.stopFollowing())

				destination := startEmptyCluster(t, 1)
				requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
				_, _ = commitBody(t, destination, "resolved", "stale")
				requireBody(t, destination, "current")
				requireNoError(t, discardResult(commitBody(t, destination, "later", "repeated")))
				requireBody(t, destination, "repeated")
			})
		})
	}
}

func TestResumedRestoreHasTheAbortAtTheEndOfAnEarlierLog(t *testing.T) {
	for _, isLogEnded := range []bool{false, true} {
		runWithTenantBackup(t, func(f *tenantFixture) {
			source, options := f.other, f.options
			for index, id := range []string{"resolved", "other"} {
				running := startFollower(f.T, source, f.options)
				result, err := commitBody(f.T, source, "before "+id, []string{"current", "mistake"}[index])
				requireNoError(f, err)
				running.waitUntilCurrent()
				requireNoError(f, discardResult(source.ResolveOutcome(f.Context(), id, result.Version)))
				if requireNoError(f, running.stopFollowing()); index == 0 {
					options.Time, options.Warn = time.Now(), func(string) {}
					time.Sleep(time.Second)
				}
				if isLogEnded {
					f.putObject("later", id)
					f.saveBackup()
				}
			}
			f.cluster = testcluster.Start(f.T, testcluster.Options{NodeCount: 1, HasInitialGap: true})
			f.interruptRestore(options)
			options.Time = time.Time{}
			requireNoError(f, f.runRestore(options))
			destination := f.cluster.Connect()
			_, _ = commitBody(f.T, destination, "resolved", "stale")
			requireBody(f.T, destination, "current")
		})
	}
}

func TestPruneRetainsTheAbortsAfterASnapshotWithoutAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, options := startEmptyCluster(t, 1), newUpdateOptions(vfs.NewMem())
		options.SnapshotInterval = 5 * time.Second
		requireNoError(t, discardResult(commitBody(t, source, "first", "current")))
		note := putNotes(t, source, "notes/", 1)
		running := startFollower(t, source, options)
		running.waitUntilCurrent()
		unchanged, err := source.RevertPrefix(t.Context(), "notes/", note.Version)
		requireNoError(t, err)
		time.Sleep(options.SnapshotInterval + 2*segmentInterval)
		requireNoError(t, discardResult(source.ResolveOutcome(t.Context(), "resolved", unchanged.Version)))
		requireNoError(t, running.stopFollowing())

		later := putNotes(t, source, "later/", 1)
		requireNoError(t, discardResult(Create(t.Context(), source, options)))
		requireNoError(t, discardResult(source.ResolveOutcome(t.Context(), "other", later.Version)))
		requireNoError(t, startFollower(t, source, options).stopFollowing())
		pruneToCount(t, options.FS, 2)
		requireVersions(t, options.FS, unchanged.Version, later.Version)

		destination := startEmptyCluster(t, 1)
		options.Version = unchanged.Version
		requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
		_, _ = commitBody(t, destination, "resolved", "stale")
		requireBody(t, destination, "current")
	})
}

func TestCommitOfAnIDReplacesItsDroppedAbort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files := startEmptyCluster(t, 1), newTestStore(vfs.NewMem())
		requireNoError(t, discardResult(commitBody(t, source, "resent", "current")))
		requireNoError(t, discardResult(Create(t.Context(), source, newOptions(files.fs))))
		m, err := files.readLatestManifest()
		requireNoError(t, err)
		abortPage, err := files.readOutcomePage(m.outcomePages[0])
		requireNoError(t, err)
		abortPage[len(abortPage)-1] = byte(certifier.ReasonResolved)
		m.outcomePages = slices.Insert(m.outcomePages, 0, sha256.Sum256(abortPage))
		requireNoError(t, errors.Join(files.writeFile(formatFileName(bodiesName, m.outcomePages[0]), abortPage), files.writeManifestFile(manifestName, m)))

		destination := startEmptyCluster(t, 1)
		requireNoError(t, discardResult(Restore(t.Context(), destination, newOptions(files.fs))))
		requireNoError(t, discardResult(destination.Put(t.Context(), "key", []byte("later"))))
		requireNoError(t, discardResult(commitBody(t, destination, "resent", "current")))
		requireBody(t, destination, "later")
	})
}
