package membershiptest

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// listNodesOnHosts returns the indexes of the nodes whose letter in layout is among hosts.
func listNodesOnHosts(layout, hosts string) (indexes []int) {
	for index, host := range layout {
		if strings.ContainsRune(hosts, host) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// replaceHostAfterOutage destroys destroyedHost, and then starts it on empty disks and the stoppedHosts on their own.
func (f *fixture) replaceHostAfterOutage(layout, destroyedHost, stoppedHosts string) {
	f.CutPower(listNodesOnHosts(layout, destroyedHost)...)
	for _, index := range listNodesOnHosts(layout, destroyedHost) {
		f.WipeDisk(index)
	}
	for _, index := range listNodesOnHosts(layout, destroyedHost+stoppedHosts) {
		f.Restart(index)
	}
}

func TestHostIsDestroyedAfterRepairOfAnother(t *testing.T) {
	t.Parallel()
	const layout = "abcabc"
	for _, destroyedHost := range []string{"a", "b"} {
		t.Run(destroyedHost, func(t *testing.T) {
			options := testcluster.Options{
				NodeCount: len(layout), Init: quire.InitOptions{FaultTolerance: new(1), RepairDelay: 5 * time.Second},
				ConfigureNode: func(index int, config *node.Config) { config.Host = layout[index : index+1] },
			}
			runCluster(t, options, func(t *testing.T, f *fixture) {
				f.CutPower(listNodesOnHosts(layout, "c")...)
				time.Sleep(30 * time.Second)
				f.putObjects(20)
				if status := f.getStatus(); status.Healthy || status.ToleratedFailures != 0 {
					t.Errorf("got healthy=%t and %d tolerated failures on two of three hosts, expected false and 0", status.Healthy, status.ToleratedFailures)
				}
				f.replaceHostAfterOutage(layout, destroyedHost, "c")
				f.forceRecovery()
				f.waitUntilSettled(len(layout))
				f.requireObjects()
			})
		})
	}
}

func TestNoWriteIsAcknowledgedOnOneHost(t *testing.T) {
	const layout, firstStorageIndex = "vwxyzabcabc", 5
	options := testcluster.Options{NodeCount: len(layout), Init: quire.InitOptions{FaultTolerance: new(1)}, ConfigureNode: func(index int, config *node.Config) {
		if config.Host, config.Role = layout[index:index+1], "voter"; index >= firstStorageIndex {
			config.Role = "storage"
		}
	}}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		f.CutPower(listNodesOnHosts(layout, "bc")...)
		time.Sleep(5 * time.Second)
		if err := f.putObject(f.Connect(0)); err == nil {
			t.Error("a put was acknowledged while only one storage host was up")
		}
		f.replaceHostAfterOutage(layout, "a", "bc")
		f.waitUntilSettled(len(layout))
		f.requireObjects()
		f.putObjects(5)
	})
}

func TestStatusReportsStalledDiskOfIdleNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := scenario.StartCluster(t, 0, testcluster.Options{NodeCount: 3})
		time.Sleep(10 * time.Second)
		cluster.GetDisk((cluster.FindLeader() + 1) % 3).Stall(20 * time.Second)
		time.Sleep(10 * time.Second)
		if status := cluster.WaitForStatus(settleTimeout, func(*quire.ClusterStatus) bool { return true }); status.Healthy || status.ToleratedFailures != 0 {
			t.Errorf("got healthy=%t and %d tolerated failures with a stalled disk, expected false and 0", status.Healthy, status.ToleratedFailures)
		}
		cluster.WaitUntilHealthy(settleTimeout)
	})
}
