package membershiptest

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestStopInASharedZoneDelaysNoWrite(t *testing.T) {
	checkWriteLatencyInASharedZone(t, 0, func(f *fixture) { f.Stop(0) })
}

func TestCrashInASharedZoneDelaysWritesBriefly(t *testing.T) {
	checkWriteLatencyInASharedZone(t, 0, func(f *fixture) { f.Kill(0) })
}

func TestCrashOfAZonesOnlyStorageNodeDelaysWritesBriefly(t *testing.T) {
	checkWriteLatencyInASharedZone(t, 2, func(f *fixture) { f.Kill(2) })
}

func TestCrashInASharedZoneAfterManyPausesDelaysWritesBriefly(t *testing.T) {
	checkWriteLatencyInASharedZone(t, 0, func(f *fixture) {
		client := f.Connect(1)
		for range 40 {
			f.Partition([]int{0}, []int{1, 2, 3})
			f.requireCommit(client)
			f.Heal()
			time.Sleep(5 * time.Second)
		}
		f.Kill(0)
	})
}

// Two of the three storage nodes share a zone, so each write needs all three.
func checkWriteLatencyInASharedZone(t *testing.T, stoppedIndex int, stopNode func(*fixture)) {
	configureNode := func(index int, config *node.Config) {
		config.Host, config.Zone, config.Role = fmt.Sprint("host", index), "xxyz"[index:index+1], []string{"storage", "", "", "voter"}[index]
	}
	runCluster(t, testcluster.Options{NodeCount: 4, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		f.waitUntilSettled(4)
		client := f.Connect(1)
		for range 2 {
			stopNode(f)
			// The time is simulated.
			startTime := time.Now()
			if f.requireNoError(f.putObject(client)); time.Since(startTime) > time.Second {
				t.Errorf("the put took %v, expected at most 1s", time.Since(startTime))
			}
			f.Restart(stoppedIndex)
			f.waitUntilSettled(4)
		}
		f.requireObjects()
	})
}
