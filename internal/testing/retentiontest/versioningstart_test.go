package retentiontest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
)

func TestVersioningFromBeforeTheUpgradeExtendsNoEarlierHistory(t *testing.T) {
	for name, retainedPrefix := range map[string]string{"retention before the versioning": "b/", "retention after the upgrade": ""} {
		t.Run(name, func(t *testing.T) {
			runFixtureAtClusterVersion(t, 1, release.ClusterVersion6, func(f *fixture) {
				earlierBody, versionedBody := f.generateBody(100_000), f.generateBody(100_000)
				f.setRetention(retainedPrefix, 10*time.Minute)
				earlier := f.putText("b/a", earlierBody)
				time.Sleep(time.Second)
				versioned := f.putText("b/a", versionedBody)
				time.Sleep(time.Second)
				f.enableVersioning("b/", 2*time.Hour)
				versioningTime := time.Now()
				time.Sleep(time.Second)
				f.putText("b/a", "current")
				f.upgradeAndFinalize()
				time.Sleep(7 * time.Minute)
				f.setRetention("b/", 10*time.Minute)
				f.requireTree("b/", earlier, tree{"b/a": earlierBody})
				time.Sleep(4 * time.Minute)
				f.requireError(getError(f.readTree(f.client, "b/", earlier)), quire.ErrSnapshotTooOld, "")
				f.waitUntilErased(40*time.Minute, earlierBody)
				f.requireTree("b/", versioned, tree{"b/a": versionedBody})
				f.requireTree("b/", requireValue(f.client.ResolveTime(f.Context(), "b/", versioningTime)), tree{"b/a": versionedBody})
			})
		})
	}
}

// After a backward step of the clocks, all commits have the same time.
func TestSuppliedStartTimeExpiresNoVersionedWriteOfTheSameTime(t *testing.T) {
	runFixtureAtClusterVersion(t, 1, release.ClusterVersion6, func(f *fixture) {
		f.setRetention("b/", time.Minute)
		f.clockOffset.Store(-int64(10 * time.Second))
		versioned := f.putText("b/a", "versioned")
		f.enableVersioning("b/", 24*time.Hour)
		f.putText("b/a", "current")
		var times []time.Time
		for written, err := range f.client.ListVersions(f.Context(), "b/a") {
			times = append(times, requireValue(written, err).Time)
		}
		if len(times) != 2 || !times[0].Equal(times[1]) {
			f.Fatalf("the writes have the times %v, expected two equal ones", times)
		}
		f.upgradeAndFinalize()
		time.Sleep(12 * time.Minute)
		f.requireTree("b/", versioned, tree{"b/a": "versioned"})
	})
}
