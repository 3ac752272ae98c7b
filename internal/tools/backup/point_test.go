package backup

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

func verifyTime(t *testing.T, fs vfs.FS, instant time.Time) (Summary, error) {
	options := newOptions(fs)
	options.Time = instant
	return Verify(t.Context(), options)
}

func TestTimeSelectsNoEarlierStateAfterTheLossOfAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, _ := createSmallBackup(t)
		options := newOptions(files.fs)
		options.SnapshotInterval = 5 * time.Second
		running := startFollower(t, source, options)
		var states []pastState
		for range 8 {
			states = append(states, pastState{putNotes(t, source, "notes/", 1).Version, time.Now()})
			time.Sleep(1700 * time.Millisecond)
		}
		requireNoError(t, running.stopFollowing())
		segments, err := files.listSegments()
		requireNoError(t, err)
		// Nothing shows the loss of the last segment.
		for _, lost := range segments[:len(segments)-1] {
			path := files.getPath(lost.formatName())
			content := readFile(t, files.fs, path)
			requireNoError(t, files.fs.Remove(path))
			for _, expected := range states {
				if summary, err := verifyTime(t, files.fs, expected.time); summary.Version != expected.version {
					requireError(t, err, ErrDamaged)
				}
			}
			writeFile(t, files.fs, path, content)
		}
	})
}

func TestTimeSelectsNoEarlierSnapshotThanADamagedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, _ := createSmallBackup(t)
		damaged, err := updateWithoutLargeBody(t, source, files, 0)
		requireNoError(t, err)
		time.Sleep(time.Minute)
		_, err = updateWithoutLargeBody(t, source, files, 0)
		requireNoError(t, err)
		writeFile(t, files.fs, files.getPath(formatEarlierManifestName(damaged.Version)), nil)
		requireError(t, discardResult(verifyTime(t, files.fs, damaged.Time.Add(time.Second))), ErrDamaged)
	})
}

func TestTimeSelectsNoCommitOfUnknownTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, version := createSmallBackup(t)
		time.Sleep(time.Second)
		instant := time.Now()
		time.Sleep(time.Second)
		requireNoError(t, discardResult(source.Delete(t.Context(), "common")))
		u := &updater{store: files.store, options: newOptions(files.fs), client: source}
		commit := quire.WatchEvent{Version: version + 1, Changes: []quire.Change{{Key: "common"}}}
		requireNoError(t, (&logWriter{updater: u, next: segment{after: version}}).saveSegment(t.Context(), []quire.WatchEvent{commit}))
		for expected, instant := range map[quire.Version]time.Time{version: instant, commit.Version: time.Now()} {
			if summary, err := verifyTime(t, files.fs, instant); summary.Version != expected {
				t.Errorf("the state at %v is %+v with error %v, expected version %d", instant, summary, err, expected)
			}
		}
		// Release 0.5.0 gave such a segment the time 0.
		if selected, _, err := files.findLastCommit([]segment{{after: version, through: commit.Version}}, encodeTime(instant)); selected != 0 || err != nil {
			t.Errorf("findLastCommit returned version %d with error %v, expected 0", selected, err)
		}
	})
}

func TestResumedSnapshotKeepsItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs := startEmptyCluster(t, 1), vfs.NewMem()
		putNotes(t, source, "notes/", 1)
		version, instant := createUnfinishedBackup(t, source, fs), time.Now()
		time.Sleep(time.Second)
		putNotes(t, source, "later/", 1)
		requireNoError(t, discardResult(Create(t.Context(), source, newOptions(fs))))
		if summary, err := verifyTime(t, fs, instant); summary.Version != version {
			t.Fatalf("the state at %v is %+v with error %v, expected version %d", instant, summary, err, version)
		}
	})
}

func TestVersionWithinAJumpOfTheLogIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, files, version := createSmallBackup(t)
		var commits []quire.WatchEvent
		for _, distance := range []quire.Version{1, keyspace.MinVersionJump + 2} {
			commits = append(commits, quire.WatchEvent{Version: version + distance, Time: time.Now(), Changes: []quire.Change{{Key: "common"}}})
		}
		name := segment{after: version, through: commits[1].Version, timeMs: encodeTime(time.Now())}
		payload, err := compressData((&segmentContent{commits: commits}).encodeSegment(name))
		requireNoError(t, errors.Join(err, files.writeFile(name.formatName(), durable.EncodeFile(segmentFormat, payload))))
		for _, commit := range commits {
			requireNoError(t, verifyVersion(t, files.fs, commit.Version))
		}
		requireError(t, verifyVersion(t, files.fs, version+2), ErrVersionNotRetained)
	})
}

func TestLogContinuesNoSnapshotThatARecoveryDropped(t *testing.T) {
	for _, isKept := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			source, files, first := createSmallBackup(t)
			requireNoError(t, discardResult(source.Put(t.Context(), "last", nil)))
			second, err := Create(t.Context(), source, newUpdateOptions(files.fs))
			requireNoError(t, err)
			content := segmentContent{commits: []quire.WatchEvent{{Version: first + 2*keyspace.MinVersionJump, Time: time.Now(), Changes: []quire.Change{{Key: "absent"}}}}}
			expectedCount := second.ObjectCount - 1
			if isKept {
				content.lastSharedVersions, expectedCount = []quire.Version{second.Version}, second.ObjectCount
			}
			name := segment{after: first, through: content.commits[0].Version, timeMs: encodeTime(time.Now())}
			payload, err := compressData(content.encodeSegment(name))
			requireNoError(t, errors.Join(err, files.writeFile(name.formatName(), durable.EncodeFile(segmentFormat, payload))))
			options := newOptions(files.fs)
			for _, options.Version = range []quire.Version{0, name.through} {
				if summary, err := Verify(t.Context(), options); err != nil || summary.Version != name.through || summary.ObjectCount != expectedCount {
					t.Fatalf("isKept %t: verified %+v with error %v, expected %d objects at version %d", isKept, summary, err, expectedCount, name.through)
				}
			}
			if requireNoError(t, files.Remove(formatEarlierManifestName(first))); !isKept {
				requireError(t, discardResult(Verify(t.Context(), newOptions(files.fs))), errDroppedBase)
			}
			requireNoError(t, verifyVersion(t, files.fs, second.Version))
		})
	}
}

func TestRepeatedSnapshotImpliesNoLogBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, version := createSmallBackup(t)
		time.Sleep(time.Second)
		instant := time.Now()
		time.Sleep(time.Second)
		requireNoError(t, discardResult(updateWithoutLargeBody(t, source, files, 0)))
		options := newOptions(files.fs)
		options.SnapshotInterval = 2 * time.Second
		running := startFollower(t, source, options)
		time.Sleep(3 * options.SnapshotInterval)
		requireNoError(t, running.stopFollowing())
		if summary, err := verifyTime(t, files.fs, instant); err != nil || summary.Version != version {
			t.Fatalf("the state at %v is %+v with error %v, expected version %d", instant, summary, err, version)
		}
	})
}

func TestLogRestoresFromAManifestThatWasUnreadableOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, version := createSmallBackup(t)
		running := startFollower(t, source, newOptions(files.fs))
		expected := putNotes(t, source, "notes/", 1).Version
		requireNoError(t, running.stopFollowing())
		// Neither release 0.5.0 nor a run that fails after it has written manifestName leaves this file.
		requireNoError(t, files.Remove(formatEarlierManifestName(version)))
		_, err := Create(t.Context(), source, newUpdateOptions(observeOperations(failReads(files, files.getPath(manifestName)).fs, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, packsName) {
				return errorfs.ErrInjected
			}
			return nil
		})))
		requireError(t, err, ErrUnfinished)
		requireNoError(t, verifyVersion(t, files.fs, expected))
		requireRestoredCopy(t, files.fs, source)
		// An unreadable file may be a later manifest.
		requireNoError(t, files.writeFile(damagedManifestPrefix+"2", nil))
		requireError(t, verifyVersion(t, files.fs, 0), ErrIncomplete)
		if summary, err := verifyTime(t, files.fs, time.Now()); err == nil && summary.Version != expected {
			t.Errorf("the latest state has version %d, expected %d", summary.Version, expected)
		}
	})
}
