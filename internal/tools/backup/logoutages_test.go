package backup

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const outageRetention = 10 * time.Minute

// putReplacedObject returns the version of an object that only the retention keeps.
func putReplacedObject(t *testing.T, client *quire.Client) quire.Version {
	requireNoError(t, discardResult(client.SetRetention(t.Context(), "a/", outageRetention)))
	replaced, err := client.Put(t.Context(), "a/0", []byte("old"))
	requireNoError(t, err)
	requireNoError(t, discardResult(client.Put(t.Context(), "a/0", []byte("current"))))
	return replaced.Version
}

func stopForAnHour(cluster *testcluster.Cluster) {
	cluster.CutPower(0)
	time.Sleep(time.Hour)
	cluster.Restart(0)
	cluster.WaitUntilHealthy(time.Minute)
}

func restoreIntoNewCluster(t *testing.T, options Options) *quire.Client {
	destination := startShortWindowCluster(t, 1).Connect()
	requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
	return destination
}

func requireHistoryBytes(t *testing.T, client *quire.Client, expected int64) {
	t.Helper()
	usage, err := client.GetUsage(t.Context(), "a/", 0)
	if requireNoError(t, err); usage.HistoryBytes != expected {
		t.Fatalf("HistoryBytes is %d, expected %d", usage.HistoryBytes, expected)
	}
}

func TestRestoreKeepsTheHistoryThatAnOutageExtended(t *testing.T) {
	for _, isLogged := range []bool{false, true} {
		t.Run(fmt.Sprint("isLogged=", isLogged), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster, options := startShortWindowCluster(t, 1), newKeyedOptions(t, vfs.NewMem())
				source := cluster.Connect()
				version := putReplacedObject(t, source)
				if isLogged {
					running := startFollower(t, source, options)
					running.waitUntilCurrent()
					stopForAnHour(cluster)
					requireNoError(t, discardResult(source.Put(t.Context(), "a/1", nil)))
					requireNoError(t, running.stopFollowing())
				} else {
					stopForAnHour(cluster)
					requireNoError(t, discardResult(Create(t.Context(), source, options)))
				}
				first, secondOptions := restoreIntoNewCluster(t, options), newKeyedOptions(t, vfs.NewMem())
				requireNoError(t, discardResult(Create(t.Context(), first, secondOptions)))
				second := restoreIntoNewCluster(t, secondOptions)
				time.Sleep(outageRetention / 2)
				for _, client := range []*quire.Client{source, first, second} {
					requireHistoryBytes(t, client, int64(len("old")))
					describePast(t, client, "a/", version)
				}
				time.Sleep(outageRetention / 2)
				for _, client := range []*quire.Client{source, first, second} {
					requireHistoryBytes(t, client, 0)
				}
			})
		})
	}
}

// startUnfinalizedCluster returns a cluster that was upgraded from release 0.5.0, and awaits FinalizeUpgrade.
func startUnfinalizedCluster(t *testing.T) *testcluster.Cluster {
	upgraded := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) {
		config.InitialClusterVersion = release.BaseClusterVersion
	}})
	upgraded.WaitUntilHealthy(time.Minute)
	time.Sleep(10 * time.Second)
	return upgraded
}

func TestRestoreOfOutagesAwaitsTheFinalization(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, options := startShortWindowCluster(t, 1), newKeyedOptions(t, vfs.NewMem())
		source := cluster.Connect()
		version := putReplacedObject(t, source)
		stopForAnHour(cluster)
		requireNoError(t, discardResult(Create(t.Context(), source, options)))

		destination := startUnfinalizedCluster(t).Connect()
		if _, err := Restore(t.Context(), destination, options); !errors.Is(err, quire.ErrPreconditionFailed) || errors.Is(err, ErrUnfinished) {
			t.Fatalf("Restore returned %v, expected ErrPreconditionFailed without ErrUnfinished", err)
		}
		requireNoError(t, discardResult(destination.FinalizeUpgrade(t.Context())))
		requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
		describePast(t, destination, "a/", version)
	})
}

func TestImportOfOutagesWaitsForANodeWithTheFinalizedMap(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cluster := t.Context(), startShortWindowCluster(t, 1)
		source := cluster.Connect()
		putReplacedObject(t, source)
		stopForAnHour(cluster)
		exported, err := exportFirstPage(ctx, source, putNotes(t, source, "a/", 1).Version)
		requireNoError(t, err)
		page, err := (&retentionpb.Archive{Rules: exported.Rules, TimeJumps: exported.TimeJumps}).MarshalVT()
		requireNoError(t, err)

		destination := startUnfinalizedCluster(t).Connect()
		setRetention(t, destination, "a/")
		requireNoError(t, discardResult(destination.Put(ctx, keyspace.HistoryImportKey, nil)))
		importResult := make(chan error, 1)
		go func() { importResult <- destination.ImportHistory(ctx, page) }()
		time.Sleep(time.Second)
		requireNoError(t, discardResult(destination.FinalizeUpgrade(ctx)))
		requireNoError(t, <-importResult)
		requireNoError(t, discardResult(destination.Delete(ctx, keyspace.HistoryImportKey)))
		imported, err := exportFirstPage(ctx, destination, putNotes(t, destination, "a/", 1).Version)
		if requireNoError(t, err); len(imported.TimeJumps) == 0 {
			t.Fatalf("the destination exports no time jumps, expected %v", exported.TimeJumps)
		}
	})
}

func TestIdlePeriodInALogExtendsNoHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, options := startShortWindowCluster(t, 1).Connect(), newKeyedOptions(t, vfs.NewMem())
		putReplacedObject(t, source)
		running := startFollower(t, source, options)
		running.waitUntilCurrent()
		time.Sleep(outageRetention + time.Minute)
		requireNoError(t, discardResult(source.Put(t.Context(), "a/1", nil)))
		requireNoError(t, running.stopFollowing())
		requireHistoryBytes(t, restoreIntoNewCluster(t, options), 0)
	})
}
