package retentiontest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// replaceVersion overwrites b/a and erases its object at version, as a put into a suspended S3 bucket does.
func (f *fixture) replaceVersion(version quire.Version, text string) {
	const key = "b/a"
	requireValue(f.client.Transact(f.Context(), func(tx *quire.Tx) error {
		tx.Put(key, []byte(text))
		tx.EraseVersion(key, version)
		return nil
	}))
}

func TestScanIgnoresTheErasuresAfterItsSnapshot(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		f.enableVersioning("b/", time.Hour)
		noncurrent, current := f.putText("b/a", "1"), f.putText("b/a", "22")
		marker := requireValue(f.client.Delete(f.Context(), "b/absent")).Version
		snapshot := requireValue(f.client.Snapshot(f.Context()))
		f.replaceVersion(current, "333")
		requireValue(0, f.eraseVersion("b/a", noncurrent))
		requireValue(0, f.eraseVersion("b/absent", marker))
		earlierScan := quire.VersionScan{Prefix: "b/", Snapshot: snapshot.Version()}
		requireScans := func() {
			f.Helper()
			f.requireScan(earlierScan, "b/a=2", "b/a=1", "b/absent=0")
			f.requireScan(quire.VersionScan{Prefix: "b/"}, "b/a=3")
		}
		requireScans()
		// A transfer stores the erasures in the rows, and the pin outlasts two sweeps.
		for index := range 3 {
			f.cluster.CutPower(index)
			f.cluster.WipeDisk(index)
			f.cluster.Restart(index)
			f.cluster.WaitUntilHealthy(5 * time.Minute)
			requireScans()
		}
		time.Sleep(5 * time.Minute)
		requireScans()
		requireValue(0, snapshot.Close())
		f.passReadWindow()
		time.Sleep(5 * time.Minute)
		f.requireScan(earlierScan)
	})
}

func TestRevertRefusesErasedAndPurgedObjectsInTheReadWindow(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.enableVersioning("b/", time.Hour)
		erased := f.putText("b/a", "erased")
		f.replaceVersion(erased, "new")
		f.requireError(getError(f.client.Revert(f.Context(), "b/a", erased)), quire.ErrSnapshotTooOld, "was erased")
		f.requireError(getError(f.client.RevertPrefix(f.Context(), "b/", erased, quire.RevertInto("c/"))), quire.ErrSnapshotTooOld, "was erased")
		f.requireError(getError(f.copyVersion("b/a", erased, "c/a")), quire.ErrNotFound, "is not retained")

		// No retention covers these keys.
		f.putText("t/kept", "current")
		purged := f.putText("t/a", "purged")
		f.putText("t/a", "new")
		requireValue(f.client.Purge(f.Context(), "t/"))
		f.requireError(getError(f.client.Revert(f.Context(), "t/a", purged)), quire.ErrSnapshotTooOld, "precedes the purge")
		f.requireError(getError(f.copyVersion("t/a", purged, "c/a")), quire.ErrNotFound, "is not retained")
		f.requireTree("c/", requireValue(f.copyVersion("t/kept", purged, "c/kept")).Version, tree{"c/kept": "current"})
	})
}

func TestRevertToAForeignVersionIsRefused(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.setRetention("t/", time.Hour)
		f.putText("t/a", "1")
		f.requireError(getError(f.client.Revert(f.Context(), "t/a", keyspace.InitialVersion+41)), quire.ErrSnapshotTooOld, "")
	})
}

func TestRepeatedChangesDoNotDelayTheErasureOfBodies(t *testing.T) {
	for name, repeatChange := range map[string]func(*fixture, int){
		"purge":     func(f *fixture, _ int) { requireValue(f.client.Purge(f.Context(), "long/")) },
		"retention": func(f *fixture, index int) { f.setRetention("short/", time.Duration(30+index%2)*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 1, func(f *fixture) {
				key, body := map[string]string{"purge": "long/a", "retention": "short/a"}[name], f.generateBody(100_000)
				f.setRetention("long/", 24*time.Hour)
				f.setRetention("short/", 30*time.Second)
				f.putText(key, body)
				f.putText(key, "new")
				for index := 0; index == 0 || len(f.findFiles(body)) > 0; index++ {
					if index == 30 {
						f.Fatalf("after %d changes, the body is still in %q", index, f.findFiles(body))
					}
					repeatChange(f, index)
					time.Sleep(30 * time.Second)
				}
			})
		})
	}
}

func TestPurgeOfAnUnwrittenPrefixLeavesTheEnclosingHistory(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		beforeRetention := f.putText("t/9/a", "purged")
		requireValue(f.client.Delete(f.Context(), "t/9/a"))
		f.setRetention("t/", time.Hour)
		version := f.putText("t/1/a", "original")
		f.putText("t/1/a", "new")
		for range 2 {
			requireValue(f.client.Purge(f.Context(), "t/9/"))
		}
		f.requireError(getError(f.client.Revert(f.Context(), "t/9/a", beforeRetention)), quire.ErrSnapshotTooOld, "")
		f.passReadWindow()
		f.requireTree("t/", requireValue(f.client.RevertPrefix(f.Context(), "t/", version)).Version, tree{"t/1/a": "original"})
	})
}

func TestOnlyOpenSnapshotsReadErasedAndPurgedObjects(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		ctx, body := f.Context(), f.generateBody(2<<20)
		f.enableVersioning("b/", time.Hour)
		erased, version := f.putText("b/a", body), f.putText("t/a", body)
		opened := []*quire.Snapshot{requireValue(f.client.Snapshot(ctx)), requireValue(f.client.SnapshotAt(ctx, version))}
		f.replaceVersion(erased, "new")
		f.putText("t/a", "new")
		requireValue(f.client.Purge(ctx, "t/"))
		for range 2 {
			for prefix, cause := range map[string]string{"b/": "was erased", "t/": "precedes the purge"} {
				f.requireError(getError(f.readTree(f.client, prefix, version)), quire.ErrSnapshotTooOld, cause)
				f.requireError(getError(f.client.ReadAt(ctx, version, quire.Reads{Stats: []string{prefix + "a"}})), quire.ErrSnapshotTooOld, cause)
				for _, snapshot := range opened {
					if object, err := snapshot.Get(ctx, prefix+"a"); err != nil || string(object.Body) != body {
						f.Fatalf("an open snapshot reads a wrong body under %q, or error %v", prefix, err)
					}
				}
			}
			f.passReadWindow()
		}
		// This read has no history_snapshot.
		f.requireError(getError(f.client.Begin(quire.AtSnapshot(version)).Stat(ctx, "t/a")), quire.ErrSnapshotTooOld, "precedes the purge")
	})
}

func TestOpenReadOfARetainedVersionOutlastsItsErasure(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		ctx, body := f.Context(), f.generateBody(2<<20)
		f.enableVersioning("b/", time.Hour)
		erased := f.putText("b/a", body)
		f.putText("b/a", "new")
		f.passReadWindow()
		snapshot := requireValue(f.client.SnapshotAt(ctx, erased))
		defer snapshot.Close()
		requireValue(0, f.eraseVersion("b/a", erased))
		f.passReadWindow()
		time.Sleep(10 * time.Minute)
		if object, err := snapshot.Get(ctx, "b/a"); err != nil || string(object.Body) != body {
			f.Fatalf("the open snapshot reads a wrong body, or error %v", err)
		}
		f.requireError(getError(f.readTree(f.client, "b/", erased)), quire.ErrSnapshotTooOld, "was erased")
		f.requireError(getError(f.client.ReadAt(ctx, erased, quire.Reads{Stats: []string{"b/a"}})), quire.ErrSnapshotTooOld, fmt.Sprint("got at version ", erased))
	})
}

func TestOpenReadOfARetainedVersionOutlastsItsPurges(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		ctx, body := f.Context(), f.generateBody(2<<20)
		oldest := f.putText("b/oldest", "old")
		f.setRetention("b/", 48*time.Hour)
		purged := f.putText("b/a", body)
		f.putText("b/a", "new")
		f.putText("b/oldest", "new")
		f.passReadWindow()
		snapshot := requireValue(f.client.SnapshotAt(ctx, purged))
		keySnapshot := requireValue(f.client.SnapshotAt(ctx, oldest, quire.PinOnlyPrefix("b/oldest")))
		for range 2 {
			requireValue(f.client.Purge(ctx, "b/"))
			f.passReadWindow()
			time.Sleep(20 * time.Minute)
		}
		f.cluster.CutPower(0)
		f.cluster.Restart(0)
		f.cluster.WaitUntilHealthy(time.Minute)
		if object, err := snapshot.Get(ctx, "b/a"); err != nil || string(object.Body) != body {
			f.Fatalf("the open snapshot reads a wrong body, or error %v", err)
		}
		if listing, err := snapshot.List(ctx, "b/"); err != nil || len(listing.Entries) != 2 || listing.Entries[0].Version != purged {
			f.Fatalf("the listing is %+v (error %v), expected two objects, the first of version %d", listing, err, purged)
		}
		f.requireError(getError(f.readTree(f.client, "b/", purged)), quire.ErrSnapshotTooOld, "")
		f.requireError(getError(f.client.ReadAt(ctx, purged, quire.Reads{Stats: []string{"b/a"}})), quire.ErrSnapshotTooOld, "precedes the purge")
		requireValue(0, snapshot.Close())
		f.passReadWindow()
		time.Sleep(10 * time.Minute)
		if object, err := keySnapshot.Get(ctx, "b/oldest"); err != nil || string(object.Body) != "old" {
			f.Fatalf("the open snapshot of a write before the history reads a wrong body, or error %v", err)
		}
		requireValue(0, keySnapshot.Close())
		f.passReadWindow()
		time.Sleep(2 * time.Hour)
		if paths := f.findFiles(body[:64]); len(paths) > 0 {
			f.Fatalf("the purged body is still in %q after the snapshot was closed", paths)
		}
	})
}

// The first snapshot keeps the rows, and the second one lies between two purges.
func TestSecondPurgeRevealsNothingToASnapshotAfterTheFirst(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		ctx := f.Context()
		f.setRetention("b/", 48*time.Hour)
		retained := f.putText("b/d/a", "retained")
		f.putText("b/d/a", "pinned")
		f.passReadWindow()
		pinned := f.putText("clock", "")
		first := requireValue(f.client.SnapshotAt(ctx, pinned))
		defer first.Close()
		f.putText("b/d/a", "new")
		between := requireValue(f.client.Purge(ctx, "b/d/"))
		requireValue(f.client.Purge(ctx, "b/d/"))
		for range 3 {
			f.passReadWindow()
			time.Sleep(10 * time.Minute)
			for _, version := range []quire.Version{retained, pinned} {
				f.requireError(getError(f.client.ReadAt(api.WithHistorySnapshot(ctx, between), version, quire.Reads{Gets: []string{"b/d/a"}})), quire.ErrSnapshotTooOld, "")
			}
			f.cluster.CutPower(0)
			f.cluster.Restart(0)
			f.cluster.WaitUntilHealthy(time.Minute)
		}
	})
}

// The end of the range is within the read window, where an open read would still ignore the purge.
func TestAuditThroughAnEarlierVersionListsNoPurgedWrite(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.setRetention("b/", 48*time.Hour)
		after := f.putText("b/a", "first")
		through := f.putText("b/a", "second")
		f.putText("b/a", "third")
		requireValue(f.client.Purge(f.Context(), "b/"))
		var lastErr error
		for write, err := range f.client.ListWrites(f.Context(), quire.WriteFilter{Prefix: "b/", After: after, Through: through}) {
			if lastErr = err; err == nil {
				f.Errorf("the audit lists the purged write %+v", write)
			}
		}
		f.requireError(lastErr, quire.ErrSnapshotTooOld, "")
	})
}

func TestUsageBeforeAPurgeIsRefusedInTheReadWindow(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.putText("t/kept/a", "kept")
		version := f.putText("t/purged/a", "purged")
		requireValue(f.client.Delete(f.Context(), "t/purged/a"))
		requireValue(f.client.Purge(f.Context(), "t/purged/"))
		for _, prefix := range []string{"t/", "t/purged/"} {
			if usage, err := f.client.GetUsage(f.Context(), prefix, version); !errors.Is(err, quire.ErrSnapshotTooOld) {
				f.Errorf("the usage of %q is %+v with error %v, expected snapshot_too_old", prefix, usage, err)
			}
		}
		if usage := requireValue(f.client.GetUsage(f.Context(), "t/kept/", version)); usage.ObjectCount != 1 {
			f.Errorf("the usage of t/kept/ is %+v, expected 1 object", usage)
		}
	})
}
