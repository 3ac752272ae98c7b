package retentiontest

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The replica loses the leader while the source of the revert is in its read window, and still has it in its live store.
func TestRevertDoesNotReadAnExpiredVersionFromAStaleReplica(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const voterIndex, storageIndex, gatewayIndex, readWindow = 0, 1, 2, 20 * time.Second
		cluster := testcluster.Start(t, testcluster.Options{
			NodeCount: 3, Init: quire.InitOptions{FaultTolerance: new(0), ConflictWindow: readWindow, ReadWindow: readWindow},
			ConfigureNode: func(index int, config *node.Config) { config.Role = []string{"voter", "storage", "gateway"}[index] },
		})
		config := cluster.GetClientConfig(gatewayIndex)
		config.DisableDiscovery = true
		client := requireValue(quire.Connect(t.Context(), config))
		defer client.Close()
		requireValue(client.SetRetention(t.Context(), "t/", time.Minute))
		version := requireValue(client.Put(t.Context(), "t/folder/file", []byte(strings.Repeat("body", 1000)))).Version
		requireValue(client.DeletePrefix(t.Context(), "t/folder/"))
		time.Sleep(2 * time.Second)
		cluster.Partition([]int{voterIndex}, []int{storageIndex})
		time.Sleep(3 * time.Minute)
		if _, err := client.RevertPrefix(t.Context(), "t/folder/", version); err == nil {
			t.Error("a revert to a version that expired two minutes ago has committed")
		}
	})
}
