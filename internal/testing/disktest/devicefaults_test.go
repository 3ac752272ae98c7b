package disktest

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// newUnreadableDamage makes one byte in each KiB unreadable from startOffset, or the last byte of a shorter file.
func newUnreadableDamage(device *faultfs.Device, startOffset int) damageFunction {
	return func(_ vfs.FS, name string, content []byte) error {
		for offset := min(len(content)-1, startOffset); offset < len(content); offset += 1024 {
			device.SetUnreadable(name, int64(offset))
		}
		return nil
	}
}

// Each kind of file becomes unreadable on every node in turn, so data survives only if each is repaired
// before the next.
func TestUnreadableFiles(t *testing.T) {
	t.Parallel()
	for name, pattern := range filePatterns {
		t.Run(name, func(t *testing.T) {
			options := scenario.Options{NodeCount: 3, Seed: 22}
			devices := addDevices(&options)
			runScenario(t, options, func(_ *testing.T, f *fixture) {
				f.damageNodesInTurn(pattern, func(round, victim int) damageFunction {
					// Odd rounds spare the header of a large file.
					return newUnreadableDamage(&devices[victim], round%2*5000)
				})
			})
		})
	}
}

// Files of every kind return EIO at their open, on every node in turn.
func TestUnopenableFiles(t *testing.T) {
	t.Parallel()
	patterns := map[string]string{"raft_tail_marker": "voter/log.tail0", "store_manifest": "shard/store/manifest", "chunk_store": "blob/chunks"}
	maps.Copy(patterns, filePatterns)
	for name, pattern := range patterns {
		t.Run(name, func(t *testing.T) {
			options := scenario.Options{NodeCount: 3, Seed: 22}
			devices := addDevices(&options)
			runScenario(t, options, func(_ *testing.T, f *fixture) {
				f.damageNodesInTurn(pattern, func(_, victim int) damageFunction {
					return func(_ vfs.FS, name string, _ []byte) error {
						devices[victim].SetUnopenable(name)
						return nil
					}
				})
			})
		})
	}
}

// All that a node has stored becomes unreadable while it runs. It keeps serving, and repairs the rest at its next start.
func TestFilesUnreadableWhileRunning(t *testing.T) {
	options := scenario.Options{NodeCount: 3, Seed: 23}
	devices := addDevices(&options)
	runScenario(t, options, func(_ *testing.T, f *fixture) {
		objects := f.putObjects(f.ConnectClient(), 8, noteBytes)
		for victim := range devices {
			time.Sleep(3 * scenario.ConflictWindow)
			for _, directory := range []string{"voter", "blob", "shard"} {
				f.damageFiles(victim, directory, newUnreadableDamage(&devices[victim], 0))
			}
			client := f.ConnectClient(victim)
			f.requireObjects(client, objects)
			f.probeServiceFor(3*time.Second, client)
			f.RestartNodes(victim)
			time.Sleep(time.Second)
			f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
		}
		f.requireObjects(f.ConnectClient(), objects)
	})
}
