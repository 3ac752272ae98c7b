package membershiptest

import (
	"errors"
	"fmt"
	"strings"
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

// runWithDefaultLeases is runWithShortLeases with the default upload lease.
func runWithDefaultLeases(t *testing.T, test func(*testing.T, *fixture)) {
	options := newSeparatedOptions(7)
	options.Init.RepairDelay = 8 * time.Second
	runCluster(t, options, test)
}

// uploadBodies returns uploads that have not been committed, by their bodies.
func (f *fixture) uploadBodies(client *quire.Client) map[string]*quire.Upload {
	uploads := map[string]*quire.Upload{}
	for index := range 12 {
		body := strings.Repeat(fmt.Sprintf("upload%02d", index), 500)
		f.retryUntilSuccess(func() (err error) {
			uploads[body], err = client.Upload(f.t.Context(), strings.NewReader(body))
			return err
		})
	}
	return uploads
}

// commitUploads returns the number of uploads whose commits fail with expectedErr. All others must commit.
func (f *fixture) commitUploads(client *quire.Client, uploads map[string]*quire.Upload, expectedErr error) (failureCount int) {
	f.t.Helper()
	for body, upload := range uploads {
		transaction := client.Begin()
		transaction.PutUpload(body[:8], upload)
		if _, err := transaction.Commit(f.t.Context()); err == nil {
			f.bodies[body[:8]] = []byte(body)
		} else if failureCount++; !errors.Is(err, expectedErr) {
			f.t.Errorf("the commit of an upload returned %v, expected nil or %v", err, expectedErr)
		}
	}
	return failureCount
}

func TestRemovalAfterAPeerRestartNeedsNoForce(t *testing.T) {
	runWithDefaultLeases(t, func(t *testing.T, f *fixture) {
		f.waitUntilSettled(7)
		admin, id := f.Connect(0), f.getNodeStatus(3).ID
		uploads := f.uploadBodies(admin)
		f.CutPower(3, 4)
		f.Restart(4)
		time.Sleep(recoveryTimeout)
		f.requireNoError(admin.RemoveNode(t.Context(), id, quire.RemoveOptions{}))
		f.commitUploads(admin, uploads, nil)
		f.requireObjects()
	})
}

func TestRemovalAfterAGracefulPeerRestartNeedsNoForce(t *testing.T) {
	runWithDefaultLeases(t, func(t *testing.T, f *fixture) {
		f.WaitUntilHealthy(recoveryTimeout)
		admin, id := f.Connect(), f.getNodeStatus(3).ID
		f.Kill(3)
		f.Restart(4)
		time.Sleep(recoveryTimeout)
		f.requireNoError(admin.RemoveNode(t.Context(), id, quire.RemoveOptions{}))
		f.requireObjects()
	})
}

func TestUploadThatWasOnlyOnARemovedNodeDoesNotCommit(t *testing.T) {
	runWithDefaultLeases(t, func(t *testing.T, f *fixture) {
		f.waitUntilSettled(7)
		time.Sleep(5 * time.Second)
		admin, id, image := f.Connect(0), f.getNodeStatus(3).ID, f.CopyDisk(4)
		f.CutPower(5, 6)
		uploads := f.uploadBodies(admin)
		f.CutPower(3, 4)
		// The gateway's late copies end meanwhile.
		time.Sleep(5 * time.Second)
		f.ReplaceDisk(4, image)
		f.restartNodes(4, 5, 6)
		time.Sleep(2 * time.Minute)
		f.requireNoError(admin.RemoveNode(t.Context(), id, quire.RemoveOptions{}))
		if f.commitUploads(admin, uploads, quire.ErrUploadExpired) == 0 {
			t.Error("all uploads have committed, expected upload_expired")
		}
		f.requireObjects()
	})
}

func TestAuditKeepsADeadNodeWithTheOnlyCopy(t *testing.T) {
	t.Parallel()
	checkRefusal := func(t *testing.T, f *fixture) {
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
		f.requireRefusal(admin.RemoveNode(t.Context(), id, quire.RemoveOptions{Force: true}), "--accept-data-loss")
		f.Restart(3)
		f.waitUntilSettled(7)
		f.requireObjects()
	}
	t.Run("short lease", func(t *testing.T) { runWithShortLeases(t, checkRefusal) })
	t.Run("default lease", func(t *testing.T) { runWithDefaultLeases(t, checkRefusal) })
}
