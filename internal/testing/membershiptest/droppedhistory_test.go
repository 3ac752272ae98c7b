package membershiptest

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

var droppedHistoryPattern = regexp.MustCompile(`\S+/dropped-history-[0-9a-z-]+`)

// findDroppedHistory returns the permanent copy that a notice names for the node at index, or "".
func (f *fixture) findDroppedHistory(index int) string { return f.findHistoryCopy(index, false) }

// findHistoryCopy returns a directory that a notice names for the node at index, or "". isUncommitted selects those that a purge deletes.
func (f *fixture) findHistoryCopy(index int, isUncommitted bool) string {
	for _, notice := range f.getStatus().Notices {
		for _, path := range droppedHistoryPattern.FindAllString(notice, -1) {
			if strings.HasSuffix(path, "-uncommitted") == isUncommitted && strings.Contains(notice, f.GetAddress(index)) {
				return path
			}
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
		if time.Sleep(10 * time.Second); f.findDroppedHistory(2) != "" || f.findHistoryCopy(2, true) != "" {
			t.Errorf("a notice still names the deleted directory %s", paths[2])
		}

		f.CutPower(f.listOtherIndexes(nil)...)
		directories[0], directories[1] = paths[0], paths[1]
		f.restartNodes(f.listOtherIndexes(append(formerVoters, 2))...)
		time.Sleep(10 * time.Second)
		f.requireObjects()
	})
}

// newGrowthOptions describes one node, which starts without seeds while isReverted is true.
func newGrowthOptions(isReverted *bool) testcluster.Options {
	return testcluster.Options{NodeCount: 1, ConfigureNode: func(index int, config *node.Config) {
		if index == 0 && *isReverted {
			config.Seeds = nil
		}
	}}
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
	runCluster(t, newGrowthOptions(&isReverted), func(t *testing.T, f *fixture) {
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

// runIsolatedImageFromBeforeGrowth runs test while node 0 leads a second history. It may set the data directory of the next start of that node.
func runIsolatedImageFromBeforeGrowth(t *testing.T, test func(f *fixture, dataDirectory *string)) {
	isReverted, dataDirectory := false, testcluster.DataDirectory
	options := newGrowthOptions(&isReverted)
	removeSeeds := options.ConfigureNode
	options.ConfigureNode = func(index int, config *node.Config) {
		if removeSeeds(index, config); index == 0 {
			config.DataDirectory = dataDirectory
		}
	}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		f.waitUntilSettled(1)
		image := f.CopyDisk(0)
		f.AddNode()
		f.AddNode()
		f.waitUntilSettled(3)
		f.putObjects(3)
		f.Partition([]int{0}, []int{1, 2})
		isReverted = true
		f.ReplaceDisk(0, image)
		f.Restart(0)
		time.Sleep(10 * time.Second)
		if nodeCount := len(f.getStatusThrough(0).Nodes); nodeCount != 1 {
			t.Fatalf("the image leads a cluster of %d nodes, expected 1", nodeCount)
		}
		test(f, &dataDirectory)
	})
}

func TestImageFromBeforeGrowthRejoinsIfItHasNotCommitted(t *testing.T) {
	runIsolatedImageFromBeforeGrowth(t, func(f *fixture, dataDirectory *string) {
		f.Heal()
		time.Sleep(10 * time.Second)
		f.waitUntilSettled(3)
		if *dataDirectory = f.findDroppedHistory(0); *dataDirectory == "" {
			f.t.Fatal("no notice names the directory with the files of the image")
		}
		f.Stop(1)
		f.requireObjects()

		f.CutPower(0, 2)
		f.Restart(0)
		time.Sleep(10 * time.Second)
		_, err := f.Connect(0).Get(f.t.Context(), "a/0")
		f.requireNoError(err)
	})
}

// A crash before the first rename of a rewind leaves a complete replica in shard.rewound.
func TestNewIdentityDoesNotInheritTheCopyOfAnInterruptedRewind(t *testing.T) {
	runIsolatedImageFromBeforeGrowth(t, func(f *fixture, _ *string) {
		const markerPath = testcluster.DataDirectory + "/shard.rewound/marker"
		fileSystem := f.GetFS(0)
		f.requireNoError(durable.CloneTree(fileSystem, testcluster.DataDirectory+"/shard", path.Dir(markerPath), func(string) bool { return false }))
		f.requireNoError(durable.WriteFile(fileSystem, markerPath, 1, nil))
		f.Heal()
		time.Sleep(10 * time.Second)
		f.waitUntilSettled(3)
		if _, err := f.GetFS(0).Stat(testcluster.DataDirectory + "/shard/marker"); !errors.Is(err, fs.ErrNotExist) {
			f.t.Errorf("Stat of the marker in the new replica returned %v, expected ErrNotExist", err)
		}
		f.requireObjects()
	})
}

func TestTokenRevocationSurvivesARecoveryThatDropsIt(t *testing.T) {
	t.Parallel()
	for _, crashDelay := range []time.Duration{0, 3 * time.Second} {
		t.Run(fmt.Sprint(crashDelay), func(t *testing.T) { runRecoveryAfterRevocation(t, crashDelay, true) })
	}
	t.Run("without a leader", func(t *testing.T) { runRecoveryAfterRevocation(t, 0, false) })
}

// Without crashDelay, the follower has the revocation only in its log.
func runRecoveryAfterRevocation(t *testing.T, crashDelay time.Duration, hasLeader bool) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		indexes := f.listLeaderFirst()
		leader, follower, lagging := indexes[0], indexes[1], indexes[2]
		createToken := func(replacedID string) quire.Token {
			token, err := f.Connect(lagging).CreateToken(t.Context(), quire.TokenOptions{Replaces: replacedID})
			f.requireNoError(err)
			return token
		}
		revoked := createToken("")
		successor := createToken(revoked.AccessKeyID)
		time.Sleep(3 * time.Second)
		f.CutPower(lagging)
		time.Sleep(3 * time.Second)
		image := f.CopyDisk(leader)
		f.requireNoError(f.Connect(leader).RevokeToken(t.Context(), revoked.AccessKeyID))
		time.Sleep(crashDelay)
		f.CutPower(indexes...)
		f.ReplaceDisk(leader, image)
		f.restartNodes(leader, lagging)
		f.forceRecovery(lagging)
		f.requireCommit(f.Connect(lagging))
		later := createToken(revoked.AccessKeyID)
		f.rejoinRecoveredVoters(follower, leader, hasLeader)
		time.Sleep(time.Second)
		for index := range f.GetNodeCount() {
			for secret, expected := range map[string]error{revoked.Secret: quire.ErrUnauthenticated, successor.Secret: nil, later.Secret: nil} {
				config := f.GetClientConfig(index)
				config.Token = secret
				client, err := quire.Connect(t.Context(), config)
				if err == nil {
					client.Close()
				}
				if !errors.Is(err, expected) {
					t.Errorf("Connect to node %d with a token returned %v, expected %v", index, err, expected)
				}
			}
		}
	})
}

// rejoinRecoveredVoters starts the third voter. Without hasLeader, it adopts the recovery and restarts while the voter at recoveredIndex is down.
func (f *fixture) rejoinRecoveredVoters(index, recoveredIndex int, hasLeader bool) {
	if !hasLeader {
		f.CutPower(recoveredIndex)
		time.Sleep(4 * time.Second)
		f.Restart(index)
		time.Sleep(15 * time.Second)
		f.CutPower(index)
		f.Restart(recoveredIndex)
	}
	f.Restart(index)
	f.waitUntilSettled(3)
}

func TestVoterPreservesAnAcknowledgedCommitThatIsOnlyInItsLog(t *testing.T) {
	t.Parallel()
	for _, hasLeader := range []bool{true, false} {
		t.Run(fmt.Sprint("hasLeader=", hasLeader), func(t *testing.T) { runRecoveryAfterUnappliedCommit(t, hasLeader) })
	}
}

func runRecoveryAfterUnappliedCommit(t *testing.T, hasLeader bool) {
	directories := map[int]string{}
	options := testcluster.Options{NodeCount: 3, ConfigureNode: func(index int, config *node.Config) {
		config.DataDirectory = cmp.Or(directories[index], config.DataDirectory)
	}}
	runCluster(t, options, func(_ *testing.T, f *fixture) {
		indexes := f.listLeaderFirst()
		leader, follower, lagging := indexes[0], indexes[1], indexes[2]
		time.Sleep(3 * time.Second)
		f.CutPower(lagging)
		time.Sleep(3 * time.Second)
		image := f.CopyDisk(leader)
		f.requireNoError(f.putObject(f.Connect(leader)))
		f.CutPower(indexes...)
		f.ReplaceDisk(leader, image)
		f.restartNodes(leader, lagging)
		f.forceRecovery(lagging)
		time.Sleep(3 * time.Second)
		f.rejoinRecoveredVoters(follower, leader, hasLeader)
		time.Sleep(time.Second)
		f.restartOnDroppedHistories(directories)
		f.requireObjects()
	})
}

// The follower rewinds only on a leader's word, so the restarted voter must not wait for it.
func TestVoterWithADroppedTickEntryRejoinsWithoutAnOperator(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		indexes := f.listLeaderFirst()
		leader, follower, lagging := indexes[0], indexes[1], indexes[2]
		time.Sleep(3 * time.Second)
		f.CutPower(lagging)
		time.Sleep(10 * time.Second)
		image := f.CopyDisk(leader)
		time.Sleep(5 * time.Second)
		f.CutPower(indexes...)
		f.ReplaceDisk(leader, image)
		f.restartNodes(leader, lagging)
		f.forceRecovery(lagging)
		f.requireCommit(f.Connect(lagging))
		f.CutPower(leader)
		time.Sleep(4 * time.Second)
		f.restartNodes(follower, leader)
		f.requireCommit(f.Connect(leader))
		if gaps := f.waitUntilSettled(3).VersionGaps; len(gaps) != 2 {
			t.Errorf("the version gaps are %v, expected those of cluster init and of the recovery", gaps)
		}
		f.requireObjects()
	})
}

// restartOnDroppedHistories restarts every node on its dropped history. ConfigureNode must take the data directories from directories.
func (f *fixture) restartOnDroppedHistories(directories map[int]string) {
	f.t.Helper()
	indexes := f.listIndexesExcept()
	for _, index := range indexes {
		if directories[index] = f.findDroppedHistory(index); directories[index] == "" {
			f.t.Fatalf("no notice names a dropped history of node %d", index)
		}
	}
	f.CutPower(indexes...)
	f.restartNodes(indexes...)
	f.waitUntilSettled(len(indexes))
}

// The storage nodes have stored the body, and have never learned of its commit.
func TestStorageNodesPreserveTheBodyOfACommitThatTheyHaveNotSeen(t *testing.T) {
	options, directories := newSeparatedOptions(6), map[int]string{}
	assignRole := options.ConfigureNode
	options.Init.ConflictWindow, options.Init.ReadWindow, options.Init.UploadLease = 10*time.Second, 10*time.Second, 5*time.Second
	options.ConfigureNode = func(index int, config *node.Config) {
		assignRole(index, config)
		config.DataDirectory = cmp.Or(directories[index], config.DataDirectory)
	}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		f.cutPowerAfterACommitOfTwoVoters()
		f.restartNodes(f.listIndexesExcept(holderIndex)...)
		f.forceRecovery(laggingIndex)
		f.requireCommit(f.Connect(laggingIndex))
		time.Sleep(30 * time.Second)
		f.Restart(holderIndex)
		f.waitUntilSettled(6)
		time.Sleep(time.Second)
		f.restartOnDroppedHistories(directories)
		if object, err := f.Connect().Get(t.Context(), "acknowledged"); err != nil || len(object.Body) != 1000 {
			t.Errorf("Get of the dropped object returned error %v, expected its 1000 bytes", err)
		}
	})
}
