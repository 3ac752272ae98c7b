package membershiptest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// cutPowerAfterACommitOfTwoVoters stops all nodes, and leaves the put of the key "acknowledged" only in the log of holderIndex.
func (f *fixture) cutPowerAfterACommitOfTwoVoters() {
	time.Sleep(2 * time.Second)
	f.CutPower(laggingIndex)
	time.Sleep(5 * time.Second)
	image := f.CopyDisk(revertedIndex)
	_, err := f.Connect(holderIndex).Put(f.t.Context(), "acknowledged", make([]byte, 1000))
	f.requireNoError(err)
	f.CutPower(f.listIndexesExcept()...)
	f.ReplaceDisk(revertedIndex, image)
}

func TestEmptyDiskAndOldImageWaitAlthoughNoReplicaHasTheCommit(t *testing.T) {
	runCluster(t, newSeparatedOptions(6), func(_ *testing.T, f *fixture) {
		f.cutPowerAfterACommitOfTwoVoters()
		f.WipeDisk(holderIndex)
		f.restartNodes(f.listIndexesExcept()...)
		time.Sleep(time.Minute)
		f.requireNoLeader(laggingIndex, "one old disk image among the others could hide commits")
	})
}

// Five voters return by themselves beside one lost disk, so only the address check keeps them from doing so here.
func TestAddressThatLeadsToAnotherMemberIsNoLostDisk(t *testing.T) {
	var isRouteStale atomic.Bool
	options := testcluster.Options{NodeCount: 5, ConfigureNode: func(_ int, config *node.Config) {
		dial := config.Dial
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if isRouteStale.Load() && address == "127.0.0.1:7400" {
				address = "127.0.0.1:7404"
			}
			return dial(ctx, address)
		}
	}}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		f.CutPower(f.listIndexesExcept()...)
		isRouteStale.Store(true)
		f.restartNodes(f.listIndexesExcept(0)...)
		time.Sleep(returnTimeout)
		f.requireNoLeader(1, "voters [1] have not answered")
		admin := f.Connect(1)
		plan, err := admin.PlanRecovery(t.Context())
		f.requireNoError(err)
		f.requireRefusal(admin.ForceRecovery(t.Context(), plan), "name them as stopped")
		isRouteStale.Store(false)
		f.Network.ResetConnections(f.GetAddress(4))
		f.Restart(0)
		f.waitUntilSettled(5)
		f.requireObjects()
	})
}

// listKeysThrough returns the keys with prefix that the node index serves.
func (f *fixture) listKeysThrough(index int, prefix string) (keys []string) {
	f.t.Helper()
	client := f.Connect(index)
	defer client.Close()
	f.retryUntilSuccess(func() error {
		listing, err := client.List(f.t.Context(), prefix, quire.Recursive())
		if err == nil {
			for _, entry := range listing.Entries {
				keys = append(keys, entry.Key)
			}
		}
		return err
	})
	return keys
}

// The voters that had the last commits are lost or reverted, and the only storage node that has stored them starts late.
func TestReturnWithoutAVoterFencesLostCommits(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options    testcluster.Options
		voterCount int
	}{"cluster resume": {newSeparatedOptions(6), 3}, "automatic return": {newFiveVoterOptions(), 5}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, test.options, func(t *testing.T, f *fixture) {
				indexes, quorumSize, late := f.listIndexesExcept(), test.voterCount/2+1, test.voterCount
				lagging := indexes[quorumSize:test.voterCount]
				time.Sleep(2 * time.Second)
				f.CutPower(lagging...)
				time.Sleep(5 * time.Second)
				images := map[int]*vfs.MemFS{}
				for _, index := range slices.Concat(indexes[1:quorumSize], indexes[late+1:]) {
					images[index] = f.CopyDisk(index)
				}
				lost, err := f.Connect(0).Put(t.Context(), "listed/lost", []byte("lost"))
				f.requireNoError(err)
				time.Sleep(3 * time.Second)
				f.CutPower(indexes...)
				f.WipeDisk(0)
				for index, image := range images {
					f.ReplaceDisk(index, image)
				}
				f.restartNodes(f.listIndexesExcept(late)...)
				if time.Sleep(returnTimeout); test.voterCount == 3 {
					f.requireNoError(f.resumeCluster(lagging[0]))
				}
				client := f.Connect(lagging[0])
				f.requireCommit(client)
				expectedKeys := []string{"listed/0", "listed/1", "listed/2"}
				for _, key := range expectedKeys {
					_, err := client.Put(t.Context(), key, nil)
					f.requireNoError(err)
				}
				if _, err := client.SnapshotAt(t.Context(), lost.Version); !errors.Is(err, quire.ErrSnapshotTooOld) {
					t.Errorf("SnapshotAt of the lost version %d returned %v, expected snapshot_too_old", lost.Version, err)
				}
				f.Restart(late)
				f.waitUntilSettled(len(indexes))
				for _, index := range indexes {
					if keys := f.listKeysThrough(index, "listed/"); !slices.Equal(keys, expectedKeys) {
						t.Errorf("node %d lists %q, expected %q", index, keys, expectedKeys)
					}
				}
				if time.Sleep(5 * time.Second); f.findDroppedHistory(late) == "" {
					t.Errorf("no notice names a dropped history of node %d", late)
				}
			})
		})
	}
}

// The power loss erases the commit index. A resumption needs the last entry on one voter, and a recovery on a quorum.
func TestReturnKeepsTheVersionOfTheLastCommit(t *testing.T) {
	t.Parallel()
	for _, isResumption := range []bool{true, false} {
		t.Run(fmt.Sprint("isResumption=", isResumption), func(t *testing.T) {
			runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
				indexes := f.listLeaderFirst()
				time.Sleep(time.Second)
				if isResumption {
					f.CutPower(indexes[1])
				}
				last, err := f.Connect(indexes[0]).Put(t.Context(), "last", nil)
				f.requireNoError(err)
				time.Sleep(50 * time.Millisecond)
				f.CutPower(indexes...)
				f.restartNodes(indexes[:2]...)
				if time.Sleep(returnTimeout); isResumption {
					f.requireNoError(f.resumeCluster(indexes[0]))
				} else {
					f.forceRecovery(indexes[0])
				}
				client := f.Connect(indexes[0])
				f.requireCommit(client)
				_, err = client.ReadAt(t.Context(), last.Version, quire.Reads{Gets: []string{"last"}})
				f.requireNoError(err)
			})
		})
	}
}

func TestResumptionSuspendsNoToken(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		token, err := f.Connect().CreateToken(t.Context(), quire.TokenOptions{})
		f.requireNoError(err)
		f.CutPower(0, 1, 2)
		f.restartNodes(1, 2)
		time.Sleep(returnTimeout)
		f.requireNoError(f.resumeCluster(1))
		f.requireCommit(f.Connect(1))
		config := f.GetClientConfig(1)
		config.Token = token.Secret
		client, err := quire.Connect(t.Context(), config)
		f.requireNoError(err)
		client.Close()
	})
}

// The image and the voter that the resumption left out both take the third voter for dormant.
func TestDormantVoterIsNotSkippedWhileAMemberHasLaterCommits(t *testing.T) {
	t.Parallel()
	for _, isResumed := range []bool{true, false} {
		t.Run(fmt.Sprint("isResumed=", isResumed), func(t *testing.T) {
			runCluster(t, newSeparatedOptions(6), func(_ *testing.T, f *fixture) {
				const dormant = 2
				f.Kill(dormant)
				time.Sleep(dormancyDelay)
				images := map[int]*vfs.MemFS{0: f.CopyDisk(0)}
				if isResumed {
					f.Kill(1)
					f.Restart(dormant)
					time.Sleep(returnTimeout)
					f.requireNoError(f.resumeCluster(0))
				} else {
					images[1] = f.CopyDisk(1)
				}
				f.requireCommit(f.Connect(0))
				time.Sleep(3 * time.Second)
				f.CutPower(f.listIndexesExcept()...)
				currentDisks := map[int]*vfs.MemFS{}
				for index, image := range images {
					currentDisks[index] = f.CopyDisk(index)
					f.ReplaceDisk(index, image)
				}
				f.restartNodes(f.listIndexesExcept(dormant)...)
				f.requireNoLeader(1, "have seen commits that no remaining voter has")
				if !isResumed {
					f.CutPower(0, 1)
					for index, disk := range currentDisks {
						f.ReplaceDisk(index, disk)
					}
					f.restartNodes(slices.Collect(maps.Keys(currentDisks))...)
				}
				f.Restart(dormant)
				f.waitUntilSettled(6)
				f.requireObjects()
			})
		})
	}
}

// readLostVersionBesideAStaleTail gives one version to an uncommitted entry of a cut-off leader, and to a commit of the other voters.
// One of those is then lost and one reverted, and the voters continue with step. It returns the error of a read of that commit at its version.
func (f *fixture) readLostVersionBesideAStaleTail(step func(index int)) error {
	leader := f.FindLeader()
	reverted, lost, client := (leader+1)%3, (leader+2)%3, f.Connect(3)
	time.Sleep(2 * time.Second)
	tx := client.Begin()
	_, err := tx.Stat(f.t.Context(), "a/0")
	f.requireNoError(err)
	tx.Put("uncommitted", nil)
	f.Partition([]int{leader}, []int{reverted, lost})
	images := map[int]*vfs.MemFS{reverted: f.CopyDisk(reverted)}
	ctx, cancel := context.WithTimeout(f.t.Context(), 100*time.Millisecond)
	defer cancel()
	_, _ = tx.Commit(ctx) // The outcome is unknown.
	f.CutPower(leader)
	// The gateway would resend the transaction to the next leader.
	f.CutPower(3, 4, 5)
	for _, index := range []int{3, 4, 5} {
		images[index] = f.CopyDisk(index)
	}
	f.restartNodes(3, 4, 5)
	time.Sleep(5 * time.Second)
	acknowledged, err := f.Connect(4).Put(f.t.Context(), "acknowledged", nil)
	f.requireNoError(err)
	f.CutPower(f.listIndexesExcept()...)
	for index, image := range images {
		f.ReplaceDisk(index, image)
	}
	f.Heal()
	f.restartNodes(f.listIndexesExcept(lost)...)
	time.Sleep(returnTimeout)
	step(leader)
	client = f.Connect(3)
	f.requireCommit(client)
	if gap := f.getStatus().VersionGaps[1]; gap.LastAssigned != acknowledged.Version {
		f.t.Fatalf("the gap %+v does not retain the version %d of the lost commit", gap, acknowledged.Version)
	}
	results, err := client.ReadAt(f.t.Context(), acknowledged.Version, quire.Reads{Gets: []string{"acknowledged"}})
	if err == nil && results.Gets[0] == nil {
		return quire.ErrNotFound
	}
	return err
}

func TestRecoveryRefusesAVersionThatBothHistoriesHaveAssigned(t *testing.T) {
	runCluster(t, newSeparatedOptions(6), func(t *testing.T, f *fixture) {
		if err := f.readLostVersionBesideAStaleTail(func(index int) { f.forceRecovery(index) }); !errors.Is(err, quire.ErrSnapshotTooOld) {
			t.Errorf("the read returned %v, expected snapshot_too_old", err)
		}
	})
}

// The third voter was dormant in the image, and has the only other copy of the commit.
func TestImageThatLacksACommittedEntryDoesNotSkipADormantVoter(t *testing.T) {
	t.Parallel()
	for _, isDormantVoterLost := range []bool{false, true} {
		t.Run(fmt.Sprint("isDormantVoterLost=", isDormantVoterLost), func(t *testing.T) {
			runCluster(t, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
				running, dead := f.killMinority()
				image := f.CopyDisk(running[0])
				time.Sleep(5 * time.Second)
				sharedBodies := maps.Clone(f.bodies)
				f.Kill(running[1])
				f.Restart(dead[0])
				time.Sleep(returnTimeout)
				f.requireNoError(f.resumeCluster(running[0]))
				f.requireCommit(f.Connect(running[0]))
				f.CutPower(0, 1, 2)
				f.ReplaceDisk(running[0], image)
				f.restartNodes(running...)
				f.requireNoLeader(running[1], "runs on an old disk image, and may have made later commits with a dormant voter")
				f.requireRefusal(f.resumeCluster(running[1]), "only `quire cluster recover` continues")
				if isDormantVoterLost {
					f.forceRecovery(running[1])
					f.bodies = sharedBodies
				} else {
					f.Restart(dead[0])
					f.waitUntilSettled(3)
				}
				f.requireCommit(f.Connect())
				f.requireObjects()
			})
		})
	}
}
