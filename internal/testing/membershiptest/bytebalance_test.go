package membershiptest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestGrowthMovesStoredBodies(t *testing.T) {
	if testing.Short() {
		t.Skip("it copies hundreds of megabytes")
	}
	const bodyBytes, bodyCount = 512 << 10, 160
	var disks []vfs.FS
	options := testcluster.Options{NodeCount: 3, Init: quire.InitOptions{ConflictWindow: 4 * time.Second, ReadWindow: 8 * time.Second}, ConfigureNode: func(_ int, config *node.Config) {
		// The default disk copies a whole file at each sync.
		config.FS = vfs.NewMem()
		disks = append(disks, config.FS)
	}}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		client, body := f.Connect(), make([]byte, bodyBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(body)
		for index := range bodyCount {
			_, err := client.Put(t.Context(), fmt.Sprint("media/", index), body)
			f.requireNoError(err)
			time.Sleep(100 * time.Millisecond)
		}
		for range 3 {
			f.AddNode()
		}
		f.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.Repair.RemainingBodyBytes > bodyBytes })
		// Packs with little garbage are compacted after two read windows.
		time.Sleep(time.Minute)
		if repair := f.waitUntilSettled(6).Repair; repair.RemainingBodyBytes != 0 {
			t.Errorf("the settled cluster reports %+v", repair)
		}
		for index, disk := range disks {
			var storedBytes int64
			scenario.VisitFiles(disk, testcluster.DataDirectory, func(path string, size int64) {
				if strings.Contains(path, "/blob") {
					storedBytes += size
				}
			})
			if fraction := float64(storedBytes) / (bodyBytes * bodyCount); fraction < 0.25 || fraction > 0.75 {
				t.Errorf("node %d stores %.2f of the bodies, expected about half", index, fraction)
			}
		}
		for index := range bodyCount {
			if stored, err := client.Get(t.Context(), fmt.Sprint("media/", index)); err != nil || !bytes.Equal(stored.Body, body) {
				t.Fatalf("body %d differs, or its get failed: %v", index, err)
			}
		}
	})
}
