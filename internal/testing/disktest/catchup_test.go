package disktest

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The feed floor passes a replica whose disk has been stalled for the read window. The load also reads retained history.
func TestReplicaBelowTheFeedFloorCatchesUpWithoutACopy(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 3, JournalRetention: 2 * time.Minute, IsRetained: true, IsLight: true}, func(t *testing.T, f *fixture) {
		victim := f.ListNodesExcept(f.Cluster.FindLeader())[0]
		f.Cluster.GetDisk(victim).Stall(4 * scenario.ReadWindow)
		time.Sleep(3 * scenario.ReadWindow)
		f.Cluster.CutPower(false, victim)
		objects := f.putObjects(f.ConnectClient(f.ListNodesExcept(victim)...), 8, noteBytes)
		time.Sleep(2 * scenario.ReadWindow)
		f.RestartNodes(victim)
		f.Cluster.WaitUntilHealthy(scenario.FailoverTimeout)
		replayedBytes, importedBytes := f.SumMetric("quire_shard_replayed_bytes_total", victim), f.SumMetric("quire_shard_imported_bytes_total", victim)
		if replayedBytes == 0 || importedBytes > 0 {
			t.Errorf("the replica has replayed %v bytes and imported %v, expected only a replay", replayedBytes, importedBytes)
		}
		f.requireObjects(f.ConnectClient(victim), objects)
		// A collection compares the replicas.
		time.Sleep(collectionTimeout)
	})
}

// The journals of the peers have all missed commits, but a forced recovery lies between them.
func TestReplicaBelowTheFeedFloorIsReseededAcrossAForcedRecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const firstStorage, victim = 3, 5
		log := new(scenario.Log)
		c := scenario.StartCluster(t, 0, testcluster.Options{
			NodeCount: 6, HasInitialGap: true, Init: quire.InitOptions{FaultTolerance: new(1), ConflictWindow: scenario.ConflictWindow, ReadWindow: scenario.ReadWindow},
			ConfigureNode: func(index int, config *node.Config) {
				if config.Role = []string{"voter", "storage"}[index/firstStorage]; index == victim {
					config.Logger = slog.New(slog.NewTextHandler(log, nil))
				}
			},
		})
		var keys []string
		putKeyAndWait := func(key string, duration time.Duration) {
			if _, err := c.Connect(0).Put(t.Context(), key, []byte(key)); err != nil {
				t.Fatal(err)
			}
			keys = append(keys, key)
			time.Sleep(duration)
		}
		putKeyAndWait("present", 2*time.Second)
		c.GetDisk(victim).Stall(3 * scenario.ReadWindow)
		putKeyAndWait("stalled", 2*scenario.ReadWindow)
		c.CutPower(false, victim)
		putKeyAndWait("absent", 2*scenario.ReadWindow)
		c.CutPower(false, 0, 1, 2)
		_, _ = c.Restart(0), c.Restart(1)
		time.Sleep(scenario.FailoverTimeout)
		admin := c.Connect(0)
		plan, err := admin.PlanRecovery(t.Context())
		if err == nil {
			err = admin.ForceRecovery(t.Context(), plan, plan.SilentEndpoints...)
		}
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(scenario.FailoverTimeout)
		putKeyAndWait("recovered", scenario.FailoverTimeout)
		_ = c.Restart(victim)
		time.Sleep(scenario.ReadWindow)
		if log.CountText("catches up from the journals") > 0 || log.CountText("copies its ranges") == 0 {
			t.Error("the replica has not been reseeded, or has replayed journals across the recovery")
		}
		c.CutPower(false, firstStorage, firstStorage+1)
		for _, key := range keys {
			if _, err := admin.Stat(t.Context(), key); err != nil {
				t.Errorf("the reseeded replica does not serve key %q: %v", key, err)
			}
		}
	})
}
