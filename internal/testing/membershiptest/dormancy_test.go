package membershiptest

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// dormancyDelay exceeds the silence after which a voter becomes dormant.
const dormancyDelay = 70 * time.Second

// listLeaderFirst returns the indexes of all nodes.
func (f *fixture) listLeaderFirst() (indexes []int) {
	leader := f.FindLeader()
	for offset := range f.GetNodeCount() {
		indexes = append(indexes, (leader+offset)%f.GetNodeCount())
	}
	return indexes
}

// killMinority leaves a largest minority of followers dead for dormancyDelay. running begins with the leader.
func (f *fixture) killMinority() (running, dead []int) {
	f.t.Helper()
	indexes := f.listLeaderFirst()
	running, dead = indexes[:len(indexes)/2+1], indexes[len(indexes)/2+1:]
	for _, index := range dead {
		f.Kill(index)
	}
	time.Sleep(dormancyDelay)
	f.putObjects(1)
	return running, dead
}

func TestVotersRestartBesideDeadVoters(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			runCluster(t, testcluster.Options{NodeCount: nodeCount}, func(_ *testing.T, f *fixture) {
				client := f.Connect()
				running, dead := f.killMinority()
				for _, indexes := range [][]int{running[1:2], running[:1], running} {
					f.CutPower(indexes...)
					f.restartNodes(indexes...)
					f.requireCommit(client)
				}
				f.restartNodes(dead...)
				f.waitUntilSettled(nodeCount)
				f.CutPower(running[1:]...)
				f.requireCommit(client)
				f.requireObjects()
			})
		})
	}
}

// A bubble has one monotonic clock, so the suspend is a forward step of the wall clock.
func TestVoterResumesBesideADeadVoter(t *testing.T) {
	var clockOffsets [3]atomic.Int64
	configureNode := func(index int, config *node.Config) {
		config.Clock = func() time.Time { return time.Now().Add(time.Duration(clockOffsets[index].Load())) }
	}
	runCluster(t, testcluster.Options{NodeCount: 3, ConfigureNode: configureNode}, func(_ *testing.T, f *fixture) {
		client := f.Connect()
		running, _ := f.killMinority()
		clockOffsets[running[1]].Add(int64(7 * time.Second))
		time.Sleep(3 * time.Second)
		f.requireCommit(client)
	})
}

// The image has a dormancy that has ended. Only its voter and the one that was dormant had the last commit.
func TestImageFromADormancyLosesNoCommit(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		running, dead := f.killMinority()
		image := f.CopyDisk(running[0])
		f.Restart(dead[0])
		f.waitUntilSettled(3)
		f.CutPower(running[1])
		f.requireCommit(f.Connect())
		f.CutPower(dead[0])
		f.ReplaceDisk(running[0], image)
		f.restartNodes(running...)
		time.Sleep(20 * time.Second)
		if _, err := f.Connect(running...).Stat(t.Context(), "absent"); !errors.Is(err, quire.ErrUnavailable) {
			t.Errorf("a read returned %v, expected unavailable", err)
		}
		f.Restart(dead[0])
		f.waitUntilSettled(3)
		f.requireObjects()
	})
}

// The image has the resumption, but no entry of the leader that counted the dormant voter.
func TestStoredResumptionRequiresItsDormantVoter(t *testing.T) {
	t.Parallel()
	for _, isVoterLost := range []bool{false, true} {
		t.Run(fmt.Sprint("isVoterLost=", isVoterLost), func(t *testing.T) {
			runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
				running, dead := f.killMinority()
				f.Kill(running[1])
				f.Restart(dead[0])
				time.Sleep(returnTimeout)
				resumed := make(chan error, 1)
				go func() { resumed <- f.resumeCluster(running[0]) }()
				time.Sleep(4 * time.Second)
				image := f.CopyDisk(running[0])
				f.requireNoError(<-resumed)
				if !isVoterLost {
					f.requireCommit(f.Connect(running[0]))
				}
				f.CutPower(0, 1, 2)
				f.ReplaceDisk(running[0], image)
				f.restartNodes(running...)
				time.Sleep(30 * time.Second)
				if _, err := f.Connect(running...).Stat(t.Context(), "absent"); !errors.Is(err, quire.ErrUnavailable) {
					t.Fatalf("a read without the dormant voter returned %v, expected unavailable", err)
				}
				if isVoterLost {
					f.requireNoError(f.resumeCluster(running[0]))
					f.requireCommit(f.Connect(running...))
					// The second resumption has not counted the dormant voter.
					f.CutPower(running...)
					f.restartNodes(running...)
				} else {
					f.Restart(dead[0])
				}
				f.requireCommit(f.Connect(running...))
				f.requireObjects()
			})
		})
	}
}

// A restart does not require the voter that missed the command, so no leader may count it before a commit ends its dormancy.
func TestDormantVoterThatMissedTheCommandStaysDormant(t *testing.T) {
	t.Parallel()
	for name, runCommand := range map[string]func(f *fixture, index int){
		"resume":  func(f *fixture, index int) { f.requireNoError(f.resumeCluster(index)) },
		"recover": func(f *fixture, index int) { f.forceRecovery(index) },
	} {
		t.Run(name, func(t *testing.T) {
			var log scenario.Log
			recordLog := func(_ int, config *node.Config) {
				config.Logger = slog.New(slog.NewMultiHandler(config.Logger.Handler(), slog.NewTextHandler(&log, nil)))
			}
			runCluster(t, testcluster.Options{NodeCount: 5, ConfigureNode: recordLog}, func(t *testing.T, f *fixture) {
				running, dead := f.killMinority()
				f.Kill(running[2])
				f.Restart(dead[0])
				time.Sleep(returnTimeout)
				runCommand(f, running[0])
				f.requireCommit(f.Connect(running[0]))
				time.Sleep(5 * time.Second)
				if count := log.CountText("dormant_voters=[]"); count > 0 {
					t.Errorf("%d configurations without a dormant voter were proposed, expected 0", count)
				}
				f.restartNodes(running[2], dead[1])
				f.waitUntilSettled(5)
				f.requireObjects()
			})
		})
	}
}

func TestForcedRecoveryCountsADormantVoter(t *testing.T) {
	t.Parallel()
	for _, restartCount := range []int{0, 1, 2} {
		t.Run(fmt.Sprint("restarts=", restartCount), func(t *testing.T) {
			runCluster(t, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
				indexes := f.listLeaderFirst()
				f.Partition(indexes[:2], indexes[2:])
				time.Sleep(dormancyDelay)
				f.requireCommit(f.Connect(indexes[0]))
				f.CutPower(indexes[0])
				f.Heal()
				f.restartNodes(indexes[3-restartCount:]...)
				f.forceRecovery(indexes[2])
				f.requireCommit(f.Connect())
				f.Restart(indexes[0])
				f.waitUntilSettled(3)
				f.requireObjects()
			})
		})
	}
}

func TestDormantVoterIsReplaced(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
		running, dead := f.killMinority()
		f.WipeDisk(dead[0])
		f.restartNodes(running[1], dead[0])
		f.waitUntilSettled(3)
		f.CutPower(running[0])
		f.requireCommit(f.Connect())
		f.requireObjects()
	})
}

func TestTwoOfFiveVotersRestartBesideADeadVoter(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 5}, func(_ *testing.T, f *fixture) {
		client, indexes := f.Connect(), f.listLeaderFirst()
		f.Kill(indexes[4])
		time.Sleep(dormancyDelay)
		f.CutPower(indexes[1:3]...)
		f.restartNodes(indexes[1:3]...)
		f.requireCommit(client)
		f.requireObjects()
	})
}

func TestForcedRecoveryCountsTwoDormantVoters(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 5}, func(_ *testing.T, f *fixture) {
		running, dead := f.killMinority()
		f.CutPower(running[1:]...)
		f.restartNodes(dead...)
		f.forceRecovery(running[0])
		time.Sleep(5 * time.Second)
		f.requireCommit(f.Connect())
		f.requireObjects()
	})
}

func TestStoppingLeaderFirstEndsADormancy(t *testing.T) {
	t.Parallel()
	for _, delayMs := range []int{20, 50, 80, 110} {
		t.Run(fmt.Sprint("delay_ms=", delayMs), func(t *testing.T) {
			runCluster(t, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
				client := f.Connect()
				running, dead := f.killMinority()
				f.Restart(dead[0])
				time.Sleep(time.Duration(delayMs) * time.Millisecond)
				f.Stop(running[0])
				f.requireCommit(client)
			})
		})
	}
}

func TestVoterThatOnlyTheLeaderCannotReachKeepsItsVote(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
		indexes := f.listLeaderFirst()
		f.Partition(indexes[:1], indexes[2:])
		time.Sleep(dormancyDelay)
		client := f.Connect(indexes[1])
		f.requireCommit(client)
		f.CutPower(indexes[0])
		f.requireCommit(client)
		f.requireObjects()
	})
}

func TestVoterThatRestartsWithoutALinkToTheLeaderKeepsItsVote(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
		indexes := f.listLeaderFirst()
		f.Partition(indexes[:1], indexes[2:])
		f.Restart(indexes[2])
		time.Sleep(dormancyDelay)
		client := f.Connect(indexes[1])
		f.CutPower(indexes[0])
		f.requireCommit(client)
		f.requireObjects()
	})
}

func TestLeaderRestartsWithABrokenLinkToAFollower(t *testing.T) {
	t.Parallel()
	for _, isDormant := range []bool{false, true} {
		t.Run(fmt.Sprint("dormant=", isDormant), func(t *testing.T) {
			runCluster(t, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
				indexes := f.listLeaderFirst()
				if isDormant {
					f.Partition(indexes[:2], indexes[2:])
					time.Sleep(dormancyDelay)
					f.Network.SetBlocked(f.GetAddress(indexes[1]), f.GetAddress(indexes[2]), false)
					f.Network.SetBlocked(f.GetAddress(indexes[2]), f.GetAddress(indexes[1]), false)
				}
				f.Partition(indexes[:1], indexes[2:])
				time.Sleep(dormancyDelay)
				f.Restart(indexes[0])
				f.requireCommit(f.Connect(indexes[1]))
			})
		})
	}
}

func TestVotersAtBothEndsOfABrokenLinkRestart(t *testing.T) {
	t.Parallel()
	for _, isPowerCut := range []bool{false, true} {
		t.Run(fmt.Sprint("power_cut=", isPowerCut), func(t *testing.T) {
			runCluster(t, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
				indexes := f.listLeaderFirst()
				f.Partition(indexes[:1], indexes[2:])
				if time.Sleep(dormancyDelay); isPowerCut {
					f.CutPower(indexes...)
					f.Restart(indexes[1])
				}
				f.restartNodes(indexes[2], indexes[0])
				f.requireCommit(f.Connect(indexes[1]))
				f.Heal()
				f.waitUntilSettled(3)
				f.requireObjects()
			})
		})
	}
}

func TestVoterRestartsOnItsHostSoonAfterTheDeathOfAnother(t *testing.T) {
	for name, stopNode := range map[string]func(*fixture, int){"killed": (*fixture).Kill, "terminated": (*fixture).Terminate} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
				indexes, client := f.listLeaderFirst(), f.Connect()
				f.requireCommit(client)
				f.Kill(indexes[0])
				for _, index := range indexes[1:] {
					stopNode(f, index)
					time.Sleep(10 * time.Second)
					f.Restart(index)
					f.requireCommit(client)
				}
				f.requireObjects()
			})
		})
	}
}

func TestKnownIssueRebootSoonAfterTheDeathOfAVoterLeavesNoLeader(t *testing.T) {
	knownissue.ExpectFailure(t, "two running voters of three commit nothing")
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		indexes, client := f.listLeaderFirst(), f.Connect()
		f.Kill(indexes[0])
		f.CutPower(indexes[1])
		f.Restart(indexes[1])
		time.Sleep(dormancyDelay)
		err := f.putObject(client)
		f.Restart(indexes[0])
		if f.requireCommit(client); err != nil {
			t.Fatalf("two running voters of three commit nothing: %v", err)
		}
	})
}

func TestKnownIssueDormantVoterDoesNotReplaceAStalledOne(t *testing.T) {
	knownissue.ExpectFailure(t, "a put fails during the stall")
	runClusterWithDiskFaults(t, 0, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		client := f.Connect()
		running, dead := f.killMinority()
		f.faults.GetDisk(running[1]).Stall(time.Minute)
		f.Restart(dead[0])
		time.Sleep(20 * time.Second)
		err := f.putObject(client)
		time.Sleep(time.Minute)
		if f.requireCommit(client); err != nil {
			t.Fatalf("a put fails during the stall: %v", err)
		}
	})
}
