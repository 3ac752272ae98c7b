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

func TestKnownIssueSurvivingCopyIsNotRepairedAfterForcedRemovals(t *testing.T) {
	knownissue.ExpectFailure(t, "blob groups remain unrepaired")
	runCluster(t, newStorageOptions(3*time.Second), func(t *testing.T, f *fixture) {
		f.putObjects(60, 2000)
		f.WaitUntilHealthy(recoveryTimeout)
		ids := []uint64{f.getNodeStatus(5).ID, f.getNodeStatus(6).ID}
		f.CutPower(5, 6)
		for _, id := range ids {
			f.getNodeStatus(f.AddNode())
			f.requireNoError(retryUntilSuccess(func() error {
				return f.client.RemoveNode(t.Context(), id, quire.RemoveOptions{Force: true})
			}))
		}
		time.Sleep(recoveryTimeout)
		status, err := f.client.GetClusterStatus(t.Context())
		f.requireNoError(err)
		if status.Repair.DegradedBlobGroupCount+status.Repair.UnavailableBlobGroupCount > 0 {
			t.Fatalf("blob groups remain unrepaired after %v: %q", recoveryTimeout, status.Problems)
		}
	})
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

func TestKnownIssueRemovalAfterADrainDropsTheChangeJournal(t *testing.T) {
	knownissue.ExpectFailure(t, "journal_truncated")
	options := testcluster.Options{NodeCount: 1, Init: quire.InitOptions{ConflictWindow: 2 * time.Second, ReadWindow: 2 * time.Second}}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		put, err := f.client.Put(t.Context(), "inbox/first", nil)
		f.requireNoError(err)
		for range 30 {
			f.requireNoError(f.putMetadataObjects("bulk/", 200))
		}
		time.Sleep(5 * time.Second)
		// The delay makes the copy of this small journal outlast the drain.
		f.Network.SetSendDelay(f.GetAddress(0), 100*time.Millisecond)
		successor := f.AddNode()
		f.getNodeStatus(successor)
		id := f.drainNode(0)
		f.client = f.Connect(successor)
		f.requireNoError(f.client.RemoveNode(t.Context(), id, quire.RemoveOptions{}))
		time.Sleep(10 * time.Second)
		for event, err := range f.client.Watch(t.Context(), "inbox/", quire.AfterVersion(put.Version-1)) {
			if err != nil || event.Version != put.Version {
				t.Fatalf("the watch returned version %d and error %v, expected version %d", event.Version, err, put.Version)
			}
			break
		}
	})
}
