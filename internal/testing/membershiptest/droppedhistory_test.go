package membershiptest

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

var droppedHistoryPattern = regexp.MustCompile(`\S+/dropped-history-[0-9a-f-]+`)

// findDroppedHistory returns the directory that a notice names for the node at index, or "".
func (f *fixture) findDroppedHistory(index int) string {
	for _, notice := range f.getStatus().Notices {
		if path := droppedHistoryPattern.FindString(notice); path != "" && strings.Contains(notice, f.GetAddress(index)) {
			return path
		}
	}
	return ""
}

// The storage nodes are down while two votes move, so they follow the recovery of the former voters, which then collects the dropped bodies.
func TestRewoundNodesKeepTheDroppedHistoryRunnable(t *testing.T) {
	assignRole, directories := assignRoles("storage", "storage", "storage", "voter", "voter", "voter", "voter", "voter"), map[int]string{}
	options := testcluster.Options{
		NodeCount: 8, Init: quire.InitOptions{FaultTolerance: new(1), ConflictWindow: 10 * time.Second, ReadWindow: 10 * time.Second, UploadLease: 5 * time.Second},
		ConfigureNode: func(index int, config *node.Config) {
			if assignRole(index, config); directories[index] != "" {
				config.DataDirectory = directories[index]
			}
		},
	}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		time.Sleep(2 * time.Second)
		storageNodes := []int{0, 1, 2}
		formerVoters := slices.DeleteFunc(f.listOtherIndexes(storageNodes), func(index int) bool { return !slices.Contains(f.getNodeStatus(index).Roles, "voter") })[:2]
		images := []*vfs.MemFS{f.CopyDisk(formerVoters[0]), f.CopyDisk(formerVoters[1])}
		f.putObjects(5)
		time.Sleep(2 * time.Second)
		f.CutPower(storageNodes...)
		for _, index := range formerVoters {
			f.drainNode(index)
		}
		f.CutPower(f.listOtherIndexes(nil)...)
		for position, index := range formerVoters {
			f.ReplaceDisk(index, images[position])
		}
		f.restartNodes(formerVoters...)
		f.forceRecovery(formerVoters[0])
		time.Sleep(3 * time.Second)
		f.restartNodes(storageNodes...)
		client := f.Connect()
		for key := range f.bodies {
			f.retryUntilSuccess(func() error {
				_, err := client.Put(t.Context(), key, nil)
				return err
			})
		}
		time.Sleep(time.Minute)
		paths := []string{f.findDroppedHistory(0), f.findDroppedHistory(1), f.findDroppedHistory(2)}
		if slices.Contains(paths, "") {
			t.Fatalf("the notices name the dropped histories %q, expected one for each storage node", paths)
		}
		f.requireNoError(f.GetFS(2).RemoveAll(paths[2]))
		if time.Sleep(10 * time.Second); f.findDroppedHistory(2) != "" {
			t.Errorf("a notice still names the deleted directory %s", paths[2])
		}

		f.CutPower(f.listOtherIndexes(nil)...)
		directories[0], directories[1] = paths[0], paths[1]
		f.restartNodes(f.listOtherIndexes(append(formerVoters, 2))...)
		time.Sleep(10 * time.Second)
		f.requireObjects()
	})
}

// The first node starts on its image from before the growth, without seeds and cut off, which it cannot tell from a restart.
func TestClientOfAGrownClusterRefusesAnImageOfItsFirstNode(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) { runImageFromBeforeGrowth(t, isRestarted) })
	}
}

// With isRestarted, restarts raise the map epoch of the image above that of the grown cluster.
func runImageFromBeforeGrowth(t *testing.T, isRestarted bool) {
	isReverted := false
	configureNode := func(index int, config *node.Config) {
		if isReverted && index == 0 {
			config.Seeds = nil
		}
	}
	runCluster(t, testcluster.Options{NodeCount: 1, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
		clients, image := map[string]*quire.Client{"connected before the growth": f.Connect(0)}, f.CopyDisk(0)
		f.AddNode()
		f.AddNode()
		mapEpoch := f.waitUntilSettled(3).MapEpoch
		time.Sleep(time.Minute)
		clients["connected after the growth"] = f.Connect(0)
		f.Partition([]int{0}, []int{1, 2})
		isReverted = true
		f.ReplaceDisk(0, image)
		f.Restart(0)
		for isRestarted && f.getStatusThrough(0).MapEpoch <= mapEpoch+1 {
			f.Restart(0)
			f.requireCommit(f.Connect(0))
		}
		for name, client := range clients {
			if err := f.putObject(client); !errors.Is(err, quire.ErrUnavailable) || !strings.Contains(err.Error(), "old disk image") {
				t.Errorf("the put of the client that %s returned %v, expected unavailable for an old disk image", name, err)
			}
			if _, err := client.Stat(t.Context(), "absent"); !errors.Is(err, quire.ErrUnavailable) {
				t.Errorf("the read of the client that %s returned %v, expected unavailable", name, err)
			}
		}
		config := f.GetClientConfig(0)
		config.Lineage = f.Connect(1).GetLineage()
		if _, err := quire.Connect(t.Context(), config); !errors.Is(err, quire.ErrUnavailable) {
			t.Fatalf("Connect with the lineage of the grown cluster returned %v, expected unavailable", err)
		}

		// A new client commits in the second history, which stays readable after its first contact with the original one.
		f.requireCommit(f.Connect(0))
		f.isDivergenceExpected.Store(true)
		f.Heal()
		time.Sleep(5 * time.Second)
		f.Partition([]int{0}, []int{1, 2})
		f.requireNoError(f.GetFS(0).Remove(divergedPath))
		f.CutPower(1, 2)
		f.Restart(0)
		f.requireObjects()
	})
}
