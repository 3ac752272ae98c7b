package healtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

// The indexes of the storage nodes. Nodes 0 to 2 only vote, so the controller runs throughout.
const absentIndex, revertedIndex, completeIndex = 3, 4, 5

var separateVoterOptions = scenarioOptions{
	nodeCount: 6, addedCount: 1, init: quire.InitOptions{FaultTolerance: new(1)},
	roles: []string{"voter", "voter", "voter", "storage", "storage", "storage", "storage"},
}

// repairWithoutCompleteNode commits puts that one storage node misses, and that a second loses to an older
// image after outage. The third is then down with the only copies, until a new node has taken its groups.
func (f *fixture) repairWithoutCompleteNode(outage time.Duration) (markers []marker) {
	f.waitUntilSettled()
	image := f.CopyDisk(revertedIndex)
	f.Kill(absentIndex)
	for range 20 {
		markers = append(markers, f.commitMarker(f.client, failoverTimeout, noteSize))
	}
	time.Sleep(outage)
	f.Kill(completeIndex)
	f.ReplaceDisk(revertedIndex, image)
	f.restartNodes(absentIndex, revertedIndex)
	f.AddNode()
	time.Sleep(3 * repairDelay)
	return markers
}

func TestRepairFromOldImageKeepsTheOnlyCopy(t *testing.T) {
	t.Parallel()
	// After the longer outage the feed floor has passed the other two nodes, so the shards have one copy too.
	for _, outage := range []time.Duration{0, 2 * journalRetention} {
		t.Run(fmt.Sprintf("outage=%v", outage), func(t *testing.T) {
			runScenario(t, separateVoterOptions, func(t *testing.T, f *fixture) {
				markers := f.repairWithoutCompleteNode(outage)
				if f.getStatus().Healthy {
					t.Error("the status is healthy while the node with the only copies is down")
				}
				f.Restart(completeIndex)
				f.waitUntilSettled()
				f.destroyNodes(completeIndex)
				for _, m := range markers {
					f.requireMarker(failoverTimeout, m)
				}
			})
		})
	}
}

func TestNodeWithTheOnlyCopyIsNotRemoved(t *testing.T) {
	runScenario(t, separateVoterOptions, func(_ *testing.T, f *fixture) {
		f.repairWithoutCompleteNode(0)
		f.requireRemovalRefused(completeIndex)
		f.Restart(completeIndex)
		f.waitUntilSettled()
	})
}
