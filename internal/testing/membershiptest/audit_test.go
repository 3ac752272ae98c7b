package membershiptest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// runWithShortLeases starts the voters 0 to 2 and the storage nodes 3 to 6.
func runWithShortLeases(t *testing.T, test func(*testing.T, *fixture)) {
	runCluster(t, testcluster.Options{
		NodeCount: 7, Init: quire.InitOptions{FaultTolerance: new(1), RepairDelay: 8 * time.Second, UploadLease: 30 * time.Second},
		ConfigureNode: assignRoles("voter", "voter", "voter", "storage", "storage", "storage", "storage"),
	}, test)
}

func TestRemovalAfterAPeerRestartNeedsNoForceOnceLeasesEnd(t *testing.T) {
	runWithShortLeases(t, func(t *testing.T, f *fixture) {
		f.waitUntilSettled(7)
		admin, id := f.Connect(0), f.getNodeStatus(3).ID
		f.CutPower(3, 4)
		f.Restart(4)
		time.Sleep(25 * time.Second)
		f.requireRefusal(admin.RemoveNode(t.Context(), id, quire.RemoveOptions{}), "data would be lost")
		time.Sleep(90 * time.Second)
		f.requireNoError(admin.RemoveNode(t.Context(), id, quire.RemoveOptions{}))
		f.requireObjects()
	})
}

func TestAuditKeepsADeadNodeWithTheOnlyCopy(t *testing.T) {
	runWithShortLeases(t, func(t *testing.T, f *fixture) {
		f.waitUntilSettled(7)
		admin, id, image := f.Connect(0), f.getNodeStatus(3).ID, f.CopyDisk(4)
		f.CutPower(5, 6)
		f.requireCommit(admin)
		f.CutPower(3, 4)
		// The gateway's late copies end meanwhile.
		time.Sleep(5 * time.Second)
		f.ReplaceDisk(4, image)
		f.restartNodes(4, 5, 6)
		time.Sleep(2 * time.Minute)
		f.requireRefusal(admin.RemoveNode(t.Context(), id, quire.RemoveOptions{}), "data would be lost")
		f.Restart(3)
		f.waitUntilSettled(7)
		f.requireObjects()
	})
}
