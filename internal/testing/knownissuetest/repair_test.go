package knownissuetest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// newStorageOptions describes the voters 0 to 2 and the storage nodes 3 to 6.
func newStorageOptions(repairDelay time.Duration) testcluster.Options {
	return testcluster.Options{
		NodeCount: 7, Init: quire.InitOptions{FaultTolerance: new(1), RepairDelay: repairDelay},
		ConfigureNode: func(index int, config *node.Config) {
			if config.Role = "storage"; index < 3 {
				config.Role = "voter"
			}
		},
	}
}

func TestKnownIssuePeerRestartMakesARemovalNeedForce(t *testing.T) {
	knownissue.ExpectFailure(t, "the removal of the only dead node is refused")
	runCluster(t, newStorageOptions(8*time.Second), func(t *testing.T, f *fixture) {
		f.putObjects(20, 10_000)
		f.WaitUntilHealthy(recoveryTimeout)
		id := f.getNodeStatus(3).ID
		f.Kill(3)
		f.Restart(4)
		time.Sleep(recoveryTimeout)
		if err := f.client.RemoveNode(t.Context(), id, quire.RemoveOptions{}); err != nil {
			t.Fatalf("the removal of the only dead node is refused: %v", err)
		}
	})
}
