package membershiptest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The voters of leaveCommitOnOneVoter.
const (
	holderIndex = iota
	revertedIndex
	laggingIndex
)

// leaveCommitOnOneVoter commits an object that only the voter holderIndex has afterward, stops that voter, and restarts the others.
func (f *fixture) leaveCommitOnOneVoter() {
	time.Sleep(2 * time.Second)
	f.CutPower(laggingIndex)
	image := f.CopyDisk(revertedIndex)
	f.putObjects(1)
	time.Sleep(2 * time.Second)
	f.CutPower(holderIndex)
	f.ReplaceDisk(revertedIndex, image)
	f.Restart(revertedIndex)
	f.Restart(laggingIndex)
}

func TestEmptyDiskAndOldImageElectNoLeader(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		f.leaveCommitOnOneVoter()
		f.WipeDisk(holderIndex)
		f.Restart(holderIndex)
		time.Sleep(20 * time.Second)
		if _, err := f.Connect(laggingIndex).Stat(t.Context(), "absent"); !errors.Is(err, quire.ErrUnavailable) {
			t.Errorf("a read returned %v, expected unavailable", err)
		}
	})
}

func TestSoleVoterNeedsSeedBeforeGrowth(t *testing.T) {
	isSeedless := true
	configureNode := func(index int, config *node.Config) {
		if index == 0 && isSeedless {
			config.Seeds = nil
		}
	}
	runCluster(t, testcluster.Options{NodeCount: 1, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
		image := f.CopyDisk(0)
		f.AddNode()
		f.AddNode()
		time.Sleep(20 * time.Second)
		if status := f.getStatus(); len(status.Nodes) != 2 {
			t.Fatalf("the cluster has %d members, expected that the third is refused", len(status.Nodes))
		}
		isSeedless = false
		f.Restart(0)
		f.waitUntilSettled(3)

		f.CutPower(0, 1, 2)
		f.ReplaceDisk(0, image)
		f.Restart(0)
		time.Sleep(20 * time.Second)
		if err := f.putObject(f.Connect(0)); err == nil {
			t.Fatal("the old image acknowledged a put by itself")
		}
		f.Restart(1)
		f.Restart(2)
		f.waitUntilSettled(3)
		f.requireObjects()
	})
}

func TestReturningVoterRevokesUnfinishedRecovery(t *testing.T) {
	t.Parallel()
	for _, isInterrupted := range []bool{false, true} {
		t.Run(fmt.Sprint("interrupted=", isInterrupted), func(t *testing.T) {
			runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
				f.leaveCommitOnOneVoter()
				time.Sleep(5 * time.Second)
				admin := f.Connect(laggingIndex)
				plan, err := admin.PlanRecovery(t.Context())
				f.requireNoError(err)
				var recovery errgroup.Group
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				recovery.Go(func() error { return admin.ForceRecovery(ctx, plan, plan.SilentEndpoints...) })
				if time.Sleep(100 * time.Millisecond); isInterrupted {
					cancel()
					f.CutPower(laggingIndex)
					f.Restart(laggingIndex)
				}
				f.Restart(holderIndex)
				t.Logf("the recovery returned %v", recovery.Wait())
				if gaps := f.waitUntilSettled(3).VersionGaps; len(gaps) != 1 {
					t.Errorf("the cluster has the version gaps %+v, expected only that of cluster init", gaps)
				}
				f.requireObjects()
			})
		})
	}
}

// Every storage node has applied a commit that the recovery drops, and misses the recovery.
func TestRetainedDataOfFencedNodesStaysReadable(t *testing.T) {
	t.Parallel()
	for _, isCheckpointed := range []bool{false, true} {
		t.Run(fmt.Sprint("checkpointed=", isCheckpointed), func(t *testing.T) {
			options := testcluster.Options{
				NodeCount: 6, Init: quire.InitOptions{FaultTolerance: new(1)}, ConfigureNode: assignRoles("voter", "voter", "voter", "storage", "storage", "storage"),
			}
			runCluster(t, options, func(t *testing.T, f *fixture) {
				// The log and the bundles of the retained commits are reclaimed meanwhile.
				time.Sleep(time.Minute)
				f.CutPower(laggingIndex)
				image, client := f.CopyDisk(revertedIndex), f.Connect(holderIndex)
				_, err := client.Transact(t.Context(), func(transaction *quire.Tx) error {
					transaction.Put("dropped", nil)
					for index, key := range slices.Sorted(maps.Keys(f.bodies)) {
						if index%2 == 0 {
							transaction.Delete(key)
						} else {
							transaction.Put(key, []byte("dropped"))
						}
					}
					return nil
				})
				f.requireNoError(err)
				time.Sleep(2 * time.Second)
				for index := 3; index < 6 && isCheckpointed; index++ {
					f.Stop(index)
				}
				f.CutPower(holderIndex, 3, 4, 5)
				f.ReplaceDisk(revertedIndex, image)
				f.Restart(revertedIndex)
				f.Restart(laggingIndex)
				f.forceRecovery(laggingIndex)

				for _, index := range []int{holderIndex, 3, 4, 5} {
					f.Restart(index)
				}
				f.waitUntilSettled(6)
				f.putObjects(2)
				f.requireObjects()
				if _, err := f.Connect(3).Stat(t.Context(), "dropped"); !errors.Is(err, quire.ErrNotFound) {
					t.Errorf("the stat of a dropped object returned %v, expected not_found", err)
				}
			})
		})
	}
}

// The dropped entries only advance the log time.
func TestVoterWithoutDroppedCommitRejoins(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
		time.Sleep(3 * time.Second)
		f.CutPower(laggingIndex)
		image := f.CopyDisk(revertedIndex)
		time.Sleep(3 * time.Second)
		f.CutPower(holderIndex)
		f.ReplaceDisk(revertedIndex, image)
		f.Restart(revertedIndex)
		f.Restart(laggingIndex)
		f.forceRecovery(laggingIndex)
		f.Restart(holderIndex)
		f.waitUntilSettled(3)
		f.requireObjects()
	})
}

func TestUnfinishedRecoveryIsRevokedWithoutALostVoter(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		f.leaveCommitOnOneVoter()
		time.Sleep(5 * time.Second)
		admin := f.Connect(laggingIndex)
		plan, err := admin.PlanRecovery(t.Context())
		f.requireNoError(err)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if admin.ForceRecovery(ctx, plan, plan.SilentEndpoints...) == nil {
			t.Fatal("the recovery ended before its interruption")
		}
		f.WipeDisk(revertedIndex)
		f.Restart(revertedIndex)
		f.Restart(holderIndex)
		// Each node polls random members.
		time.Sleep(time.Minute)
		f.forceRecovery(laggingIndex)
		f.waitUntilSettled(3)
		f.requireObjects()
	})
}

func TestDrainingSeedAllowsNoGrowth(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 2}, func(t *testing.T, f *fixture) {
		f.requireNoError(f.Connect().DrainNode(t.Context(), 2))
		f.AddNode()
		f.AddNode()
		time.Sleep(20 * time.Second)
		if status := f.getStatus(); len(status.Nodes) != 3 {
			t.Errorf("the cluster has %d members, expected that the fourth is refused", len(status.Nodes))
		}
	})
}

func TestEmptiedSeedDoesNotAdmitOldImage(t *testing.T) {
	configureNode := func(index int, config *node.Config) {
		if index == 0 {
			config.Seeds = config.Seeds[:1]
		}
	}
	runCluster(t, testcluster.Options{NodeCount: 2, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
		image := f.CopyDisk(0)
		f.AddNode()
		f.waitUntilSettled(3)
		f.CutPower(0, 1, 2)
		f.ReplaceDisk(0, image)
		f.WipeDisk(1)
		f.Restart(1)
		f.Restart(0)
		time.Sleep(20 * time.Second)
		if _, err := f.Connect(0).Stat(t.Context(), "absent"); !errors.Is(err, quire.ErrUnavailable) {
			t.Errorf("a read returned %v, expected unavailable", err)
		}
	})
}

func TestFencedVoterRevokesNoLaterRecovery(t *testing.T) {
	var isHolderUndialable atomic.Bool
	configureNode := func(index int, config *node.Config) {
		dial := config.Dial
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if isHolderUndialable.Load() && index != holderIndex && address == fmt.Sprint("127.0.0.1:", 7400+holderIndex) {
				return nil, syscall.ECONNREFUSED
			}
			return dial(ctx, address)
		}
	}
	runCluster(t, testcluster.Options{NodeCount: 3, ConfigureNode: configureNode}, func(_ *testing.T, f *fixture) {
		retained := maps.Clone(f.bodies)
		f.leaveCommitOnOneVoter()
		f.bodies = retained
		f.forceRecovery(laggingIndex)
		f.putObjects(1)
		f.CutPower(revertedIndex, laggingIndex)
		// The recovered voters would return by themselves beside the fenced one, so they cannot dial it. It still reaches them.
		isHolderUndialable.Store(true)
		f.restartNodes(revertedIndex, laggingIndex, holderIndex)
		f.forceRecovery(laggingIndex)
		isHolderUndialable.Store(false)
		f.waitUntilSettled(3)
		f.requireObjects()
	})
}

// logWatcher calls onMatch for each log line that contains text.
type logWatcher struct {
	text    string
	onMatch func()
}

func (w *logWatcher) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.text) {
		w.onMatch()
	}
	return len(line), nil
}

// The voter is cut off as it discards the first recovery, so the second puts both into effect.
func TestVoterRejoinsAfterItsRevocationWasOvertaken(t *testing.T) {
	watcher := &logWatcher{text: "discarded an unfinished forced recovery"}
	configureNode := func(index int, config *node.Config) {
		if index == holderIndex {
			config.Logger = slog.New(slog.NewTextHandler(watcher, nil))
		}
	}
	runCluster(t, testcluster.Options{NodeCount: 3, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
		watcher.onMatch = sync.OnceFunc(func() { f.Partition([]int{holderIndex}, []int{revertedIndex, laggingIndex}) })
		retained := maps.Clone(f.bodies)
		f.leaveCommitOnOneVoter()
		f.bodies = retained
		time.Sleep(5 * time.Second)
		admin := f.Connect(laggingIndex)
		plan, err := admin.PlanRecovery(t.Context())
		f.requireNoError(err)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if admin.ForceRecovery(ctx, plan, plan.SilentEndpoints...) == nil {
			t.Fatal("the recovery ended before its interruption")
		}
		f.Restart(holderIndex)
		time.Sleep(time.Minute)
		f.CutPower(holderIndex)
		f.forceRecovery(laggingIndex)
		time.Sleep(5 * time.Second)
		f.Heal()
		f.Restart(holderIndex)
		f.waitUntilSettled(3)
		f.requireObjects()
	})
}
