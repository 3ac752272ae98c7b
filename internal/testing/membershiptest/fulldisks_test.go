package membershiptest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const (
	diskBytes      = 48 << 20
	largeBodyBytes = 200_000
)

func (f *fixture) putLargeObjects(count int) {
	f.t.Helper()
	client := f.Connect()
	for range count {
		key, body := fmt.Sprint("large/", len(f.bodies)), make([]byte, largeBodyBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(len(f.bodies))}).Read(body)
		_, err := client.Put(f.t.Context(), key, body)
		f.requireNoError(err)
		f.bodies[key] = body
	}
}

func TestEmptyNodesEndNoSpace(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		faultTolerance *int
		addedCount     int
	}{"rising tolerance": {nil, 3}, "stated tolerance": {new(1), 3}, "two nodes": {nil, 2}} {
		t.Run(name, func(t *testing.T) {
			options := testcluster.Options{NodeCount: 3, Init: quire.InitOptions{FaultTolerance: test.faultTolerance}}
			runClusterWithDiskFaults(t, diskBytes, options, func(t *testing.T, f *fixture) {
				f.putLargeObjects(50)
				// The reserve is a tenth of a disk.
				for index := range 3 {
					f.faults.GetDisk(index).Fill(diskBytes / 11)
				}
				time.Sleep(2 * time.Second)
				for range test.addedCount {
					f.AddNode()
				}
				time.Sleep(2 * recoveryTimeout)
				f.putLargeObjects(1)
				f.requireObjects()
				epoch := f.getStatus().MapEpoch
				if time.Sleep(10 * time.Second); f.getStatus().MapEpoch > epoch+4 {
					t.Errorf("the map changes without end after epoch %d: %+v", epoch, f.getStatus())
				}
			})
		})
	}
}

func TestFullNodeIsDrained(t *testing.T) {
	runClusterWithDiskFaults(t, 2*diskBytes, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
		f.faults.GetDisk(1).Fill(2 * diskBytes / 11)
		f.putLargeObjects(2 * diskBytes / 10 / largeBodyBytes)
		time.Sleep(2 * time.Second)
		for range 3 {
			f.AddNode()
		}
		time.Sleep(5 * time.Second)
		f.drainNode(1)
		f.CutPower(1)
		f.requireObjects()
	})
}
