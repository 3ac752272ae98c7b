package retentiontest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

func (f *fixture) enableVersioning(bucketPrefix string, duration time.Duration) {
	requireValue(0, f.putVersioningRule(bucketPrefix, duration))
}

func (f *fixture) putVersioningRule(bucketPrefix string, duration time.Duration) error {
	client := requireValue(quire.Connect(api.WithHiddenWrites(f.Context()), f.cluster.GetClientConfig()))
	defer client.Close()
	metadata := retention.FormatRuleMetadata(uint64(duration.Milliseconds()))
	return getError(client.Put(f.Context(), keyspace.VersioningRulePrefix+bucketPrefix, nil, quire.WithMetadata(metadata)))
}

func (f *fixture) eraseVersion(key string, version quire.Version) error {
	return getError(f.client.Transact(f.Context(), func(tx *quire.Tx) error {
		tx.EraseVersion(key, version)
		return nil
	}))
}

func (f *fixture) copyVersion(from string, version quire.Version, to string) (quire.Result, error) {
	return f.client.Transact(f.Context(), func(tx *quire.Tx) error {
		tx.CopyVersion(from, version, to)
		return nil
	})
}

// requireScan compares writes in the form "KEY=SIZE", with at most 8 bytes of the key.
func (f *fixture) requireScan(scan quire.VersionScan, expected ...string) {
	f.Helper()
	for _, scan.ExpectedCount = range []int{0, 1} {
		var actual []string
		for written, err := range f.client.ScanVersions(f.Context(), scan) {
			if !requireValue(written, err).IsErased {
				actual = append(actual, fmt.Sprintf("%.8s=%d", written.Key, written.Size))
			}
		}
		if !slices.Equal(actual, expected) {
			f.Fatalf("the writes of %+v are %q, expected %q", scan, actual, expected)
		}
	}
}

func TestErasedVersionStaysErasedAndReleasesItsBody(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		longKey := "b/long/_" + strings.Repeat("€", 338)
		baseBody, erasedBody, keptBody := f.generateBody(100_000), f.generateBody(100_001), f.generateBody(1000)
		base := f.putText(longKey, baseBody)
		f.enableVersioning("b/", time.Hour)
		f.putText(longKey, "new")
		kept, erased := f.putText("b/a", keptBody), f.putText("b/a", erasedBody)
		f.requireError(f.eraseVersion("b/a", erased), quire.ErrPreconditionFailed, "is current")
		f.requireError(f.eraseVersion("b/a", erased+100), quire.ErrInvalidArgument, "above the snapshot")
		requireValue(f.client.Delete(f.Context(), "b/a"))
		secondDelete := requireValue(f.client.Delete(f.Context(), "b/a")).Version
		f.requireScan(quire.VersionScan{Prefix: "b/"}, "b/a=0", "b/a=0", "b/a=100001", "b/a=1000", "b/long/_=3", "b/long/_=100000")
		requireValue(0, f.eraseVersion("b/a", erased))
		requireValue(0, f.eraseVersion("b/a", secondDelete))
		requireValue(0, f.eraseVersion(longKey, base))
		// The first pass reads the pending erasures, and the second the rewritten rows.
		for pass, delay := range []time.Duration{0, 7 * time.Minute} {
			f.passReadWindow()
			time.Sleep(delay)
			f.cluster.CutPower(0)
			f.cluster.Restart(0)
			f.cluster.WaitUntilHealthy(time.Minute)
			f.requireScan(quire.VersionScan{Prefix: "b/"}, "b/a=0", "b/a=1000", "b/long/_=3")
			f.requireWrites(f.client.ListVersions(f.Context(), "b/a"), "b/a deleted", "b/a deleted", "b/a=1000")
			f.requireError(getError(f.readTree(f.client, "b/", erased)), quire.ErrSnapshotTooOld, "was erased")
			f.requireError(getError(f.client.Revert(f.Context(), "b/a", erased)), quire.ErrSnapshotTooOld, "was erased")
			f.requireError(getError(f.copyVersion("b/a", erased, "absent")), quire.ErrNotFound, "does not exist")
			f.requireTree("b/long/", erased, tree{longKey: "new"})
			copyKey := fmt.Sprint("copy", pass)
			f.requireTree(copyKey, requireValue(f.copyVersion("b/a", kept, copyKey)).Version, tree{copyKey: keptBody})
		}
		f.waitUntilErased(5*time.Minute, erasedBody)
		f.waitUntilErased(5*time.Minute, baseBody)
	})
}

func TestVersioningErasesNothingThatAnAdministratorRetains(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		base := f.putText("b/a", "from before the history")
		f.enableVersioning("b/", time.Hour)
		f.enableVersioning("c/", time.Minute)
		expired, version := f.putText("c/a", "first"), f.putText("b/a", "first")
		f.putText("c/a", "second")
		marker := requireValue(f.client.Delete(f.Context(), "b/a")).Version
		f.setRetention("b/", 30*time.Minute)
		f.requireError(f.eraseVersion("b/a", version), quire.ErrPermissionDenied, "an administrator has set a retention")
		requireValue(0, f.eraseVersion("b/a", marker))
		f.enableVersioning("b/", 0)
		f.passReadWindow()
		time.Sleep(5 * time.Minute)
		f.requireError(f.eraseVersion("b/a", version), quire.ErrPermissionDenied, "an administrator has set a retention")
		f.requireError(f.eraseVersion("b/a", base), quire.ErrPermissionDenied, "an administrator has set a retention")
		f.requireError(f.eraseVersion("b/a", keyspace.OwnVersion), quire.ErrInvalidArgument, "has none")
		f.requireTree("b/", version, tree{"b/a": "first"})
		f.requireTree("b/", marker, tree{})
		f.requireError(getError(f.readTree(f.client, "c/", expired)), quire.ErrSnapshotTooOld, "outside the retention")
		f.requireScan(quire.VersionScan{Prefix: "c/"}, "c/a=6")
	})
}

func TestVersionWritesConflictWithErasuresAndNewRetentions(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.enableVersioning("b/", time.Hour)
		first, second, third := f.putText("b/a", "1"), f.putText("b/a", "2"), f.putText("b/a", "3")
		requireValue(0, f.eraseVersion("b/a", first))
		tx := f.client.Begin(quire.AtSnapshot(third))
		tx.CopyVersion("b/a", first, "b/copy")
		f.requireError(getError(tx.Commit(f.Context())), quire.ErrConflict, "")

		tx = f.client.Begin(quire.AtSnapshot(f.putText("clock", "")))
		// The plan sees no retention, as if its replica had not yet applied the first.
		f.setRetention("b/", time.Hour)
		f.setRetention("b/", 0)
		// A plan that runs before the replica has applied the removal refuses the erasure by itself.
		requireValue(f.client.ListRetentions(f.Context(), "b/"))
		tx.EraseVersion("b/a", second)
		f.requireError(getError(tx.Commit(f.Context())), quire.ErrConflict, "")
	})
}

func TestErasureSurvivesTheReplacementOfEveryReplica(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		f.enableVersioning("b/", time.Hour)
		_, erased, _ := f.putText("b/a", "1"), f.putText("b/a", "22"), f.putText("b/a", "333")
		requireValue(0, f.eraseVersion("b/a", erased))
		f.passReadWindow()
		for index := range 3 {
			f.cluster.CutPower(index)
			f.cluster.WipeDisk(index)
			f.cluster.Restart(index)
			f.cluster.WaitUntilHealthy(5 * time.Minute)
			f.passReadWindow()
			f.requireScan(quire.VersionScan{Key: "b/a"}, "b/a=3", "b/a=1")
		}
	})
}

func TestVersionWritesConflictOnlyWithTheirOwnRetentionsAndPurges(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.enableVersioning("b/", time.Hour)
		for index, test := range []struct {
			prefix                          string
			isPurge, isErasure, hasConflict bool
		}{
			{"other/", false, true, false}, {"b/other/", false, true, false}, {"b/other/", true, false, false}, {"b/other/", false, false, false},
			{"b/", false, true, true}, {"", false, true, true}, {"b/dir/key", false, true, true}, {"b/", false, false, true}, {"b/dir/", true, false, true},
		} {
			version := f.putText("b/dir/key", "old")
			f.putText("b/dir/key", "new")
			tx := f.client.Begin()
			if requireValue(tx.GetSnapshot(f.Context())); test.isPurge {
				requireValue(f.client.Purge(f.Context(), test.prefix))
			} else {
				f.setRetention(test.prefix, 0)
			}
			if test.isErasure {
				tx.EraseVersion("b/dir/key", version)
			} else {
				tx.CopyVersion("b/dir/key", version, "b/copy", quire.Overwrite())
			}
			if _, err := tx.Commit(f.Context()); errors.Is(err, quire.ErrConflict) != test.hasConflict || err != nil && !test.hasConflict {
				f.Errorf("case %d, %+v: the error is %v", index, test, err)
			}
		}
	})
}
