package disktest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/scenario"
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
