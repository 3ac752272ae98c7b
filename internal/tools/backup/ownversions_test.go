package backup

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// resumeBesideAnEmptyDisk restarts all three nodes of cluster, empties node 0, and resumes with all commits.
func resumeBesideAnEmptyDisk(t *testing.T, cluster *testcluster.Cluster) {
	cluster.CutPower(0, 1, 2)
	cluster.WipeDisk(0)
	for index := range 3 {
		cluster.Restart(index)
	}
	time.Sleep(10 * time.Second)
	admin := cluster.Connect(1)
	plan, err := admin.PlanRecovery(t.Context())
	requireNoError(t, err)
	requireNoError(t, admin.ResumeCluster(t.Context(), plan, plan.SilentEndpoints...))
	time.Sleep(10 * time.Second)
}

func TestKeepRemovesSnapshotsFromBeforeAResumption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, files := testcluster.Start(t, testcluster.Options{NodeCount: 3}), newTestStore(vfs.NewMem())
		saveSnapshot := func() quire.Version {
			source := cluster.Connect(1)
			requireNoError(t, discardResult(source.Put(t.Context(), "key", nil)))
			summary, err := Create(t.Context(), source, newUpdateOptions(files.fs))
			requireNoError(t, err)
			return summary.Version
		}
		first := saveSnapshot()
		resumeBesideAnEmptyDisk(t, cluster)
		second := saveSnapshot()
		if keyspace.IsSameHistory(first, second) {
			t.Fatalf("the version went from %d to %d, expected a jump", first, second)
		}
		requireVersions(t, files.fs, first, second)
		pruneToCount(t, files.fs, 1)
		requireVersions(t, files.fs, second)
	})
}

func TestOnlyGapsWithoutALossContinueAHistory(t *testing.T) {
	const jump = 2 * keyspace.MinVersionJump
	creation := quire.VersionGap{LastAssigned: 1, End: jump}
	first := quire.VersionGap{LastShared: jump + 10, LastAssigned: jump + 10, End: 2 * jump}
	second := quire.VersionGap{LastShared: 2*jump + 10, LastAssigned: 2*jump + 10, End: 3 * jump}
	recovery := quire.VersionGap{LastShared: jump + 8, LastAssigned: jump + 10, End: 2 * jump}
	restore := quire.VersionGap{LastAssigned: 2*jump + 10, End: 3 * jump}
	for name, test := range map[string]struct {
		gaps            []quire.VersionGap
		version         quire.Version
		saved, expected []quire.Version
	}{
		"two_resumptions":        {[]quire.VersionGap{creation, first, second}, 3*jump + 1, []quire.Version{jump + 10, 2 * jump}, []quire.Version{2*jump + 10, jump + 10}},
		"gap_after_the_snapshot": {[]quire.VersionGap{creation, first, second}, 2*jump + 1, nil, []quire.Version{jump + 10}},
		"saved_dropped_commit":   {[]quire.VersionGap{creation, first, second}, 3*jump + 1, []quire.Version{jump + 11}, []quire.Version{2*jump + 10}},
		"recovery":               {[]quire.VersionGap{creation, recovery, second}, 3*jump + 1, nil, []quire.Version{2*jump + 10}},
		"restore":                {[]quire.VersionGap{creation, first, restore}, 3*jump + 1, nil, nil},
		"unknown_last_gap":       {[]quire.VersionGap{creation, first}, 3*jump + 1, nil, nil},
	} {
		if actual := selectContinuedVersions(test.gaps, test.version, test.saved); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: got %v, expected %v", name, actual, test.expected)
		}
	}
}
