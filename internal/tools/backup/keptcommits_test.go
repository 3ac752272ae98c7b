package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

var keptKeys = []string{"a/0", "a/1", "a/2", "a/3"}

// recoverWithKeptCommits overwrites keptKeys in commits that only the leader has, and recovers from its log. It returns the gap.
func recoverWithKeptCommits(t *testing.T, cluster *testcluster.Cluster) quire.VersionGap {
	leader, client := cluster.FindLeader(), cluster.Connect(3)
	var transactions []*quire.Tx
	for index, key := range keptKeys {
		tx := client.Begin()
		requireNoError(t, discardResult(tx.Stat(t.Context(), "unchanged")))
		tx.Put(key, fmt.Append(nil, "kept ", index))
		transactions = append(transactions, tx)
	}
	cluster.CutPower((leader+1)%3, (leader+2)%3)
	var commits sync.WaitGroup
	for _, tx := range transactions {
		// The outcome is unknown.
		commits.Go(func() { _, _ = tx.Commit(t.Context()) })
		time.Sleep(20 * time.Millisecond)
	}
	cluster.CutPower(leader)
	commits.Wait()
	cluster.Restart(leader)
	cluster.Restart((leader + 1) % 3)
	time.Sleep(5 * time.Second)
	plan, err := client.PlanRecovery(t.Context())
	requireNoError(t, err)
	requireNoError(t, client.ForceRecovery(t.Context(), plan, plan.SilentEndpoints...))
	time.Sleep(3 * time.Second)
	cluster.Restart((leader + 2) % 3)
	status := cluster.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.Healthy })
	gap := status.VersionGaps[len(status.VersionGaps)-1]
	if keptCount := gap.LastAssigned - gap.LastShared; keptCount != uint64(len(keptKeys)) {
		t.Fatalf("the gap %+v keeps %d commits, expected %d", gap, keptCount, len(keptKeys))
	}
	return gap
}

// requireKeptHistory reads the objects that the kept commits replaced, by the time oldTime and through a scan.
func requireKeptHistory(t *testing.T, client *quire.Client, oldTime time.Time) {
	t.Helper()
	readBody := func(key string, version quire.Version) string {
		t.Helper()
		snapshot, err := client.SnapshotAt(t.Context(), version, quire.PinOnlyPrefix(key))
		requireNoError(t, err)
		defer snapshot.Close()
		object, err := snapshot.Get(t.Context(), key)
		requireNoError(t, err)
		return string(object.Body)
	}
	for _, key := range keptKeys {
		version, err := client.ResolveTime(t.Context(), key, oldTime)
		if requireNoError(t, err); readBody(key, version) != "old "+key {
			t.Errorf("key %q at the resolved version %d lacks the old body", key, version)
		}
	}
	var bodies []string
	for written, err := range client.ScanVersions(t.Context(), quire.VersionScan{Key: "a/3"}) {
		requireNoError(t, err)
		bodies = append(bodies, readBody("a/3", written.LastVersion))
	}
	if expected := []string{"kept 3", "old a/3"}; !slices.Equal(bodies, expected) {
		t.Errorf("the scan has the bodies %q, expected %q", bodies, expected)
	}
}

func TestHistoryAroundTheCommitsThatARecoveryKeptIsReadableAndRestored(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{
			NodeCount: 6, HasInitialGap: true, ConfigureNode: func(index int, config *node.Config) { config.Role = []string{"voter", "storage"}[index/3] },
			Init: quire.InitOptions{FaultTolerance: new(1), ConflictWindow: scenario.ConflictWindow, ReadWindow: scenario.ReadWindow, UploadLease: scenario.UploadLease},
		})
		client := cluster.Connect(3)
		setRetention(t, client, "a/")
		for _, key := range append(slices.Clone(keptKeys), "unchanged") {
			requireNoError(t, discardResult(client.Put(t.Context(), key, []byte("old "+key))))
		}
		time.Sleep(2 * time.Second)
		oldTime := time.Now()
		time.Sleep(2 * time.Second)
		gap := recoverWithKeptCommits(t, cluster)
		requireKeptHistory(t, client, oldTime)
		time.Sleep(2 * scenario.ReadWindow)
		requireKeptHistory(t, client, oldTime)

		// The dropped history may have given that version to another commit.
		keptVersion, alias := gap.LastAssigned-1, gap.End-1
		if _, err := client.SnapshotAt(t.Context(), keptVersion); !errors.Is(err, quire.ErrSnapshotTooOld) || !strings.Contains(err.Error(), fmt.Sprint(alias)) {
			t.Errorf("SnapshotAt of version %d returned %v, expected snapshot_too_old with the alias %d", keptVersion, err, alias)
		}
		changes, err := client.ListChanges(t.Context(), "a/", alias)
		if requireNoError(t, err); len(describeWrites(t, changes.Changes)) != 1 {
			t.Errorf("the changes after version %d are not only that of a/3", alias)
		}
		if usage, err := client.GetUsage(t.Context(), "a/3", alias); err != nil || usage.Version != alias || usage.Bytes != int64(len("old a/3")) {
			t.Errorf("the usage at version %d is %+v with error %v, expected that of the old a/3", alias, usage, err)
		}

		options := Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(message string) { t.Error(message) }, Progress: &progress.Counters{}}
		requireNoError(t, discardResult(Create(t.Context(), client, options)))
		restored := startShortWindowCluster(t, 1).Connect()
		requireNoError(t, discardResult(Restore(t.Context(), restored, options)))
		requireKeptHistory(t, restored, oldTime)

		for version, expected := range map[quire.Version]error{alias: nil, keptVersion: quire.ErrNotFound} {
			tx := client.Begin()
			tx.CopyVersion("a/3", version, "copy", quire.Overwrite())
			if _, err := tx.Commit(t.Context()); !errors.Is(err, expected) {
				t.Errorf("CopyVersion from version %d returned %v, expected %v", version, err, expected)
			}
		}
		requireNoError(t, discardResult(client.Revert(t.Context(), "a/3", alias)))
		for _, key := range []string{"a/3", "copy"} {
			object, err := client.Get(t.Context(), key)
			if requireNoError(t, err); string(object.Body) != "old a/3" {
				t.Errorf("key %q has the body %q, expected that at version %d", key, object.Body, alias)
			}
		}
	})
}
