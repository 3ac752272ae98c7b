package retentiontest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// Only a pin keeps the body. While the emptied node copies the old values, its sources fail in turn, collections are due, and a revert commits.
func TestIncompleteReplicaLosesNoPinnedBody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const firstSource, secondSource, emptied = 3, 4, 5
		f := &fixture{T: t, random: rand.New(rand.NewPCG(1, 2))}
		f.cluster = testcluster.Start(t, testcluster.Options{
			NodeCount: 6, ConfigureNode: func(index int, config *node.Config) { config.Role = []string{"voter", "storage"}[index/firstSource] },
			Init: quire.InitOptions{
				FaultTolerance: new(1), ConflictWindow: scenario.ConflictWindow, ReadWindow: scenario.ReadWindow, JournalRetention: scenario.JournalRetention,
				UploadLease: scenario.UploadLease,
			},
		})
		f.client = f.cluster.Connect(0, 1, 2)
		pinned := tree{"u/kept": f.generateBody(3000), "u/reverted": f.generateBody(3000)}
		f.putText("u/kept", pinned["u/kept"])
		version := f.putText("u/reverted", pinned["u/reverted"])
		snapshot := requireValue(f.client.SnapshotAt(f.Context(), version))
		defer snapshot.Close()
		// Metadata makes the old values large. They precede those of the bodies in the transfer.
		for index := range 400 {
			requireValue(f.client.Transact(f.Context(), func(tx *quire.Tx) error {
				for key := range 20 {
					tx.Put(fmt.Sprint("v/", key), nil, quire.WithMetadata(map[string]string{"padding": fmt.Sprintf("%01500d", index)}))
				}
				return nil
			}))
		}
		requireValue(f.client.DeletePrefix(f.Context(), "u/"))
		f.passReadWindow()

		f.cluster.Kill(emptied)
		f.cluster.WipeDisk(emptied)
		f.cluster.Network.SetSendDelay(f.cluster.GetAddress(emptied), 500*time.Millisecond)
		f.cluster.Restart(emptied)
		f.cluster.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.Repair.MoveCount > 0 })
		for _, source := range []int{firstSource, secondSource} {
			time.Sleep(5 * time.Second)
			if status := requireValue(f.client.GetClusterStatus(f.Context())); status.Repair.DegradedShardCount == 0 {
				t.Fatalf("no shard is degraded before the loss of node %d, expected a running import", source)
			}
			requireValue(f.client.Revert(f.Context(), "u/reverted", version))
			f.cluster.Kill(source)
			time.Sleep(time.Second)
			f.cluster.Restart(source)
		}
		f.cluster.Network.SetSendDelay(f.cluster.GetAddress(emptied), 0)
		f.cluster.WaitUntilHealthy(time.Minute)
		time.Sleep(4 * (scenario.ReadWindow + scenario.UploadLease))

		f.cluster.Kill(firstSource)
		f.cluster.Kill(secondSource)
		for key, expected := range pinned {
			if object, err := snapshot.Get(f.Context(), key); err != nil || string(object.Body) != expected {
				t.Errorf("the repaired node returns another body for %q at the pin; error: %v", key, err)
			}
		}
	})
}
