package retentiontest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
)

func (f *fixture) upgradeAndFinalize() {
	f.cluster.CutPower(0)
	f.cluster.Restart(0)
	f.cluster.WaitUntilHealthy(time.Minute)
	// The leader learns the new release from a heartbeat.
	time.Sleep(10 * time.Second)
	if clusterVersion := requireValue(f.client.FinalizeUpgrade(f.Context())); clusterVersion < int(release.ClusterVersion6) {
		f.Fatalf("the cluster version is %d after the upgrade", clusterVersion)
	}
	time.Sleep(time.Second)
}

func TestNestedRetentionsKeepEachOthersHistory(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		body := f.generateBody(100_000)
		f.setRetention("a/legal/", time.Minute)
		f.setRetention("b/", time.Minute)
		f.putText("a/legal/contract", body)
		version := f.putText("b/legal/contract", body)
		f.putText("a/legal/contract", "new")
		f.putText("b/legal/contract", "new")
		f.setRetention("a/", 15*time.Minute)
		f.setRetention("a/legal/", 0)
		f.setRetention("b/legal/", 15*time.Minute)
		f.setRetention("b/", 0)
		time.Sleep(8 * time.Minute)
		f.cluster.CutPower(0)
		f.cluster.Restart(0)
		f.cluster.WaitUntilHealthy(time.Minute)
		for _, prefix := range []string{"a/legal/", "b/legal/"} {
			f.requireTree(prefix, version, tree{prefix + "contract": body})
		}
		f.requireError(getError(f.readTree(f.client, "a/", version)), quire.ErrSnapshotTooOld, "outside the retention")
		if listed := requireValue(f.client.ListRetentions(f.Context(), "a/")); len(listed) != 1 {
			f.Fatalf("the retentions are %v, expected only that of a/", listed)
		}
		time.Sleep(7 * time.Minute)
		for _, prefix := range []string{"a/legal/", "b/legal/"} {
			f.requireError(getError(f.readTree(f.client, prefix, version)), quire.ErrSnapshotTooOld, "outside the retention")
		}
		f.waitUntilErased(10*time.Minute, body)
	})
}

func TestRetentionIsNotShortenedBelowANewerOneBeforeTheUpgradeIsFinalized(t *testing.T) {
	runFixtureAtClusterVersion(t, 1, release.BaseClusterVersion, func(f *fixture) {
		f.setRetention("a/legal/", time.Minute)
		time.Sleep(time.Second)
		f.setRetention("a/", time.Hour)
		f.requireError(getError(f.client.SetRetention(f.Context(), "a/legal/", 0, quire.AllowErasure())), quire.ErrPreconditionFailed, "finalize-upgrade")
		time.Sleep(2 * time.Minute)
		f.setRetention("a/legal/", 0)
	})
}

func TestShorterLifecycleSparesAWiderRetentionFromBeforeTheUpgrade(t *testing.T) {
	runFixtureAtClusterVersion(t, 1, release.BaseClusterVersion, func(f *fixture) {
		f.enableVersioning("b/", time.Hour)
		version := f.putText("b/a", "retained")
		f.putText("b/a", "new")
		time.Sleep(time.Second)
		f.setRetention("", time.Hour)
		f.requireError(f.putVersioningRule("b/", time.Minute), quire.ErrPermissionDenied, "finalize-upgrade")
		f.upgradeAndFinalize()
		f.enableVersioning("b/", time.Minute)
		time.Sleep(10 * time.Minute)
		f.requireTree("b/", version, tree{"b/a": "retained"})
	})
}

func TestNestedRetentionFromBeforeTheUpgradeKeepsTheEnclosingHistory(t *testing.T) {
	runFixtureAtClusterVersion(t, 1, release.BaseClusterVersion, func(f *fixture) {
		body := f.generateBody(100_000)
		f.setRetention("a/", time.Hour)
		f.enableVersioning("b/", time.Hour)
		f.setRetention("c/", time.Hour)
		f.putText("a/legal/contract", body)
		version := f.putText("b/legal/contract", body)
		f.putText("a/legal/contract", "new")
		f.putText("b/legal/contract", "new")
		time.Sleep(time.Second)
		f.setRetention("a/legal/", 2*time.Hour)
		f.setRetention("b/legal/", 2*time.Hour)
		f.setRetention("c/short/", time.Minute)
		f.requireError(getError(f.client.SetRetention(f.Context(), "a/", 0, quire.AllowErasure())), quire.ErrPreconditionFailed, "finalize-upgrade")
		f.requireError(f.putVersioningRule("b/", time.Minute), quire.ErrPermissionDenied, "finalize-upgrade")
		time.Sleep(2 * time.Minute)
		f.setRetention("c/", 0)
		f.upgradeAndFinalize()
		f.setRetention("a/", 0)
		f.enableVersioning("b/", time.Minute)
		f.passReadWindow()
		time.Sleep(10 * time.Minute)
		for _, prefix := range []string{"a/legal/", "b/legal/"} {
			f.requireTree(prefix, version, tree{prefix + "contract": body})
		}
		f.requireError(getError(f.readTree(f.client, "b/", version)), quire.ErrSnapshotTooOld, "outside the retention")
	})
}

func TestLengthenedRetentionKeepsTheOverlappingHistoryBeforeTheUpgradeIsFinalized(t *testing.T) {
	for _, prefixes := range [][2]string{{"a/legal/", "a/"}, {"a/", "a/legal/"}} {
		lengthened, removed := prefixes[0], prefixes[1]
		t.Run(lengthened, func(t *testing.T) {
			runFixtureAtClusterVersion(t, 1, release.BaseClusterVersion, func(f *fixture) {
				f.setRetention(lengthened, time.Minute)
				f.setRetention(removed, time.Hour)
				version := f.putText("a/legal/contract", "retained")
				f.putText("a/legal/contract", "new")
				time.Sleep(3 * time.Minute)
				f.setRetention(lengthened, 2*time.Hour)
				f.requireError(getError(f.client.SetRetention(f.Context(), removed, 0, quire.AllowErasure())), quire.ErrPreconditionFailed, "finalize-upgrade")
				f.upgradeAndFinalize()
				f.setRetention(removed, 0)
				time.Sleep(10 * time.Minute)
				f.requireTree("a/legal/", version, tree{"a/legal/contract": "retained"})
			})
		})
	}
}

func TestOutageHidesNoYoungRetentionBeforeTheUpgradeIsFinalized(t *testing.T) {
	runFixtureAtClusterVersion(t, 1, release.BaseClusterVersion, func(f *fixture) {
		f.setRetention("a/", time.Hour)
		time.Sleep(time.Minute)
		f.setRetention("a/legal/", time.Hour)
		f.cluster.CutPower(0)
		time.Sleep(2 * time.Hour)
		f.cluster.Restart(0)
		f.cluster.WaitUntilHealthy(time.Minute)
		f.putText("a/legal/contract", "new")
		f.requireError(getError(f.client.SetRetention(f.Context(), "a/", 0, quire.AllowErasure())), quire.ErrPreconditionFailed, "finalize-upgrade")
	})
}

func TestRetentionOfAVersionedBucketTakesOverTheEnclosingHistory(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.setRetention("", time.Hour)
		purged := f.putText("b/purged/a", "purged")
		version := f.putText("b/kept/a", "retained")
		f.putText("b/purged/a", "new")
		f.putText("b/kept/a", "new")
		requireValue(f.client.Purge(f.Context(), "b/purged/"))
		f.enableVersioning("b/", time.Minute)
		time.Sleep(10 * time.Minute)
		f.setRetention("b/", 2*time.Hour)
		f.setRetention("", 0)
		f.passReadWindow()
		time.Sleep(10 * time.Minute)
		f.requireTree("b/kept/", version, tree{"b/kept/a": "retained"})
		f.requireError(getError(f.readTree(f.client, "b/purged/", purged)), quire.ErrSnapshotTooOld, "precedes the purge")
	})
}

func TestPurgeHasNoBoundBeforeTheUpgradeIsFinalized(t *testing.T) {
	runFixtureAtClusterVersion(t, 1, release.BaseClusterVersion, func(f *fixture) {
		f.setRetention("t/", time.Hour)
		version := f.putText("t/1/a", "1")
		requireValue(f.client.Purge(f.Context(), "t/9/"))
		f.requireError(getError(f.client.RevertPrefix(f.Context(), "t/", version)), quire.ErrSnapshotTooOld, "precedes the purge")
	})
}

// The nested retention inherits the oldest version of the enclosing one, and keeps an earlier oldest time.
func TestPurgeOfAnUnwrittenPrefixLeavesTheHistoryOfALongerNestedRetention(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.setRetention("t/", time.Minute)
		f.setRetention("t/legal/", time.Hour)
		version := f.putText("t/legal/contract", "retained")
		f.putText("t/legal/contract", "new")
		time.Sleep(2 * time.Minute)
		requireValue(f.client.Purge(f.Context(), "t/legal/unused/"))
		f.requireTree("t/legal/", version, tree{"t/legal/contract": "retained"})
		f.passReadWindow()
		time.Sleep(15 * time.Minute)
		f.requireTree("t/legal/", version, tree{"t/legal/contract": "retained"})
	})
}

func TestVersioningExtendsNoEarlierHistory(t *testing.T) {
	for name, prefixesBefore := range map[string][]string{"retention after versioning": {""}, "retention before versioning": {"b/"}, "both": {"", "b/"}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 1, func(f *fixture) {
				earlierBody, versionedBody := f.generateBody(100_000), f.generateBody(100_000)
				for _, prefix := range prefixesBefore {
					f.setRetention(prefix, 10*time.Minute)
				}
				earlier := f.putText("b/a", earlierBody)
				versioned := f.putText("b/a", versionedBody)
				time.Sleep(time.Second)
				f.enableVersioning("b/", 2*time.Hour)
				f.putText("b/a", "current")
				f.setRetention("b/", 10*time.Minute)
				time.Sleep(5 * time.Minute)
				// A longer retention still applies to the earlier history.
				f.setRetention("b/", 20*time.Minute)
				time.Sleep(12 * time.Minute)
				f.cluster.CutPower(0)
				f.cluster.Restart(0)
				f.cluster.WaitUntilHealthy(time.Minute)
				f.requireTree("b/", earlier, tree{"b/a": earlierBody})
				time.Sleep(5 * time.Minute)
				f.requireError(getError(f.readTree(f.client, "b/", earlier)), quire.ErrSnapshotTooOld, "")
				f.waitUntilErased(40*time.Minute, earlierBody)
				f.requireTree("b/", versioned, tree{"b/a": versionedBody})
			})
		})
	}
}

func TestPurgeOfAPrefixWithoutARetainedWriteLeavesTheEnclosingHistory(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"within a purged one": func(f *fixture) { requireValue(f.client.Purge(f.Context(), "t/")) },
		"purged before":       func(f *fixture) { requireValue(f.client.Purge(f.Context(), "t/old/")) },
		"around a purged one": func(f *fixture) { requireValue(f.client.Purge(f.Context(), "t/old/deep/")) },
		"expired":             func(*fixture) { time.Sleep(30*time.Minute + 10*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 1, func(f *fixture) {
				f.setRetention("t/", 30*time.Minute)
				purged := f.putText("t/old/deep/a", "purged")
				requireValue(f.client.Delete(f.Context(), "t/old/deep/a"))
				outside := f.putText("t/kept/a", "first")
				prepare(f)
				version := f.putText("t/kept/a", "retained")
				f.putText("t/kept/a", "new")
				requireValue(f.client.Purge(f.Context(), "t/old/"))
				// The second reads follow the sweeps, which may merge the purges into the retention.
				for range 2 {
					f.requireError(getError(f.readTree(f.client, "t/old/", purged)), quire.ErrSnapshotTooOld, "")
					f.requireTree("t/", version, tree{"t/kept/a": "retained"})
					if name != "within a purged one" {
						f.requireTree("t/kept/", outside, tree{"t/kept/a": "first"})
					}
					f.passReadWindow()
					time.Sleep(10 * time.Minute)
				}
			})
		})
	}
}
