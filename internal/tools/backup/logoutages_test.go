package backup

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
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

func TestRestoreOfOutagesAwaitsTheFinalization(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, options := startShortWindowCluster(t, 1), newKeyedOptions(t, vfs.NewMem())
		source := cluster.Connect()
		version := putReplacedObject(t, source)
		stopForAnHour(cluster)
		requireNoError(t, discardResult(Create(t.Context(), source, options)))

		support := release.Support{Release: "0.5.0", Min: release.BaseClusterVersion, Max: release.BaseClusterVersion}
		upgraded := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) { config.Support = support }})
		upgraded.Stop(0)
		support = release.GetSupport()
		upgraded.Restart(0)
		upgraded.WaitUntilHealthy(time.Minute)
		time.Sleep(10 * time.Second)
		destination := upgraded.Connect()
		if _, err := Restore(t.Context(), destination, options); !errors.Is(err, quire.ErrPreconditionFailed) || errors.Is(err, ErrUnfinished) {
			t.Fatalf("Restore returned %v, expected ErrPreconditionFailed without ErrUnfinished", err)
		}
		requireNoError(t, discardResult(destination.FinalizeUpgrade(t.Context())))
		requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
		describePast(t, destination, "a/", version)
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
