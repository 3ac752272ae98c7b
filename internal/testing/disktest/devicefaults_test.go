package disktest

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// addDevices puts each node's disk on the device with the same index.
func addDevices(options *scenario.Options) []faultfs.Device {
	devices := make([]faultfs.Device, options.NodeCount)
	options.ConfigureNode = func(index int, config *node.Config) { config.FS = devices[index].Mount(config.FS) }
	return devices
}

// A sync fails, the process restarts with the pages of that sync still cached, and the power is cut later.
// No peer may be needed for that, so the node must report no damage.
func TestRestartAfterFailedSyncSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			var failures chan error
			options := scenario.Options{NodeCount: nodeCount, Seed: 21, OnNodeFailure: func(_ int, err error) { failures <- err }}
			devices := addDevices(&options)
			runScenario(t, options, func(t *testing.T, f *fixture) {
				failures = make(chan error, nodeCount)
				client := f.ConnectClient()
				for _, prefix := range []string{"voter/log/log", "voter/log/metadata", "voter/state", "blob/batches", packDirectory, "shard/journal", "shard/store"} {
					victim := f.Cluster.FindLeader()
					devices[victim].FailNextSync(func(name string) bool { return strings.HasPrefix(name, path.Join(testcluster.DataDirectory, prefix)) })
					f.recordEvent("fail a sync under %s on node %d", prefix, victim)
					f.WaitUntil("the node stops", 2*time.Minute, func() bool { return len(failures) > 0 })
					if err := <-failures; !errors.Is(err, syscall.EIO) {
						t.Fatalf("the node stopped with %v, expected the error of the sync", err)
					}
					f.RestartNodes(victim)
					f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
					objects := f.putObjects(client, 2, noteBytes)

					f.Cluster.CutPower(false, victim)
					if err := devices[victim].EvictFailedPages(f.Cluster.GetFS(victim)); err != nil {
						t.Fatal(err)
					}
					if f.RestartNodes(victim); len(failures) > 0 {
						t.Fatalf("the node does not start after the power loss: %v", <-failures)
					}
					f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
					f.requireObjects(client, objects)
					if count := f.Cluster.GetLog(victim).CountText(damageText); count > 0 {
						t.Fatalf("the node reported damage %d times after the failed sync under %s", count, prefix)
					}
				}
			})
		})
	}
}
