package membershiptest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// Nodes 0 and 1 store data in zone x, node 2 in zone y, and the later nodes 7 and 8 in zone x again.
func TestWritesInASharedZoneNeedEitherNodeAndSurviveBoth(t *testing.T) {
	options := testcluster.Options{NodeCount: 7, Init: quire.InitOptions{FaultTolerance: new(1), RepairDelay: 10 * time.Second}}
	options.ConfigureNode = func(index int, config *node.Config) {
		if config.Zone, config.Role = "xxyyzzwxx"[index:index+1], "storage"; index >= 3 && index < 7 {
			config.Role = "voter"
		}
	}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		f.waitUntilSettled(7)
		client := f.Connect(3)
		for silentIndex := range 3 {
			const pauseDuration = 900 * time.Millisecond
			f.Partition([]int{silentIndex}, f.listIndexesExcept(silentIndex))
			healing, startTime := time.AfterFunc(pauseDuration, f.Heal), time.Now()
			f.requireNoError(f.putObject(client))
			// The time is simulated.
			if elapsed := time.Since(startTime); silentIndex < 2 && elapsed > 300*time.Millisecond || silentIndex == 2 && elapsed < pauseDuration {
				t.Errorf("with node %d silent, the put took %v; expected it to wait only for node 2", silentIndex, elapsed)
			}
			if healing.Stop() {
				f.Heal()
				time.Sleep(2 * time.Second)
			}
		}
		f.Kill(0)
		f.requireNoError(f.putObject(client))
		f.Kill(1)
		f.AddNode()
		f.AddNode()
		time.Sleep(30 * time.Second)
		f.Kill(2)
		f.requireObjects()
	})
}
