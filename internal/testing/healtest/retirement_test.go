package healtest

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// retirementTimeout covers a collection and the holders' next comparison.
const retirementTimeout = 5 * time.Minute

// The test has no recorded load, whose objects would keep every group in use.
func TestShrunkClusterRetiresOnlyEmptyBlobGroups(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		init := quire.InitOptions{ConflictWindow: conflictWindow, ReadWindow: readWindow, UploadLease: 6 * time.Second}
		f := &fixture{t: t, Cluster: testcluster.Start(t, testcluster.Options{NodeCount: 4, HasInitialGap: true, Seed: 1, Init: init})}
		client, body := f.Connect(0, 1, 2), bytes.Repeat([]byte{1}, noteSize)
		// Each put chooses one of the four groups at random.
		const objectCount = 100
		putObjects := func(prefix string) {
			for index := range objectCount {
				_, err := client.Put(t.Context(), fmt.Sprint(prefix, index), body)
				f.requireNoError(err)
			}
		}
		requireObjects := func(prefix string) {
			for index := range objectCount {
				if object, err := client.Get(t.Context(), fmt.Sprint(prefix, index)); err != nil || !bytes.Equal(object.Body, body) {
					t.Fatalf("object %s%d has a wrong body, or error %v", prefix, index, err)
				}
			}
		}
		putObjects("old/")
		id := f.findMember(f.getStatus(), 3).ID
		f.requireNoError(client.DrainNode(t.Context(), id))
		f.waitForRedundancy("draining a node", func(status *quire.ClusterStatus) bool { return f.findMember(status, 3).State == "drained" })
		f.Stop(3)
		f.requireNoError(client.RemoveNode(t.Context(), id, quire.RemoveOptions{}))
		f.waitUntilSettled()

		putObjects("new/")
		time.Sleep(retirementTimeout)
		requireObjects("old/")
		if count := f.getStatus().BlobGroupCount; count < 4 {
			t.Fatalf("%d blob groups remain, although 4 have data", count)
		}
		_, err := client.DeletePrefix(t.Context(), "old/")
		f.requireNoError(err)
		f.WaitForStatus(retirementTimeout, func(status *quire.ClusterStatus) bool { return status.BlobGroupCount == 2 })
		requireObjects("new/")
	})
}
