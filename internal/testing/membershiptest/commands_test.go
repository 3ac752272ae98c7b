package membershiptest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
	"github.com/palisade-docs/quire/proto/quire/v1/quirev1connect"
)

func TestRemovalOfRunningVoterKeepsQuorum(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		admin := f.Connect()
		_, err := admin.ConfigureCluster(t.Context(), newToleranceOptions(0))
		f.requireNoError(err)
		for nodeCount := 2; nodeCount >= 1; nodeCount-- {
			f.requireNoError(admin.RemoveNode(t.Context(), f.getStatus().Leader, quire.RemoveOptions{}))
			f.waitUntilSettled(nodeCount)
			f.requireObjects()
		}
	})
}

func TestRemovalOfLeaderDuringDrainKeepsQuorum(t *testing.T) {
	t.Parallel()
	for _, isForced := range []bool{false, true} {
		for delay := time.Duration(0); delay < 1200*time.Millisecond; delay += 200 * time.Millisecond {
			t.Run(fmt.Sprintf("force=%t,delay=%v", isForced, delay), func(t *testing.T) {
				runCluster(t, testcluster.Options{NodeCount: 5, Init: quire.InitOptions{FaultTolerance: new(1)}}, func(t *testing.T, f *fixture) {
					admin, leaderID := f.Connect(), f.getStatus().Leader
					f.requireNoError(admin.DrainNode(t.Context(), leaderID%3+1))
					time.Sleep(delay)
					f.requireNoError(admin.RemoveNode(t.Context(), leaderID, quire.RemoveOptions{Force: isForced}))
					f.waitUntilSettled(4)
					f.requireObjects()
				})
			})
		}
	}
}

// Earlier releases could retire one of two Raft voters. The test's planner creates such a configuration.
func TestForcedRecoveryContinuesWithHalfOfTheVoters(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{2, 4} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			var isReduced atomic.Bool
			configureNode := func(_ int, config *node.Config) {
				config.PlanNextMap = func(input placement.Input) *topologypb.ClusterMap {
					if !isReduced.Load() {
						return placement.PlanNextMap(input)
					}
					if input.Map.Nodes[voterCount].IsLeavingVoter {
						return input.Map
					}
					next := input.Map.CloneVT()
					next.Epoch++
					next.Nodes[voterCount].IsLeavingVoter = true
					return next
				}
			}
			runCluster(t, testcluster.Options{NodeCount: voterCount + 1, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
				isReduced.Store(true)
				f.WaitForStatus(settleTimeout, func(status *quire.ClusterStatus) bool {
					return !slices.Contains(status.Nodes[voterCount].Roles, "voter")
				})
				time.Sleep(time.Second)
				admin := f.Connect(voterCount - 1)
				for index := range voterCount / 2 {
					f.WipeDisk(index)
				}
				time.Sleep(5 * time.Second)
				isReduced.Store(false)
				if plan, err := admin.PlanRecovery(t.Context()); err != nil || plan.Obstacle == "" {
					t.Fatalf("got plan %+v and error %v, expected an obstacle while the other voters may return", plan, err)
				}
				for index := range voterCount / 2 {
					f.Restart(index)
				}
				time.Sleep(5 * time.Second)
				plan, err := admin.PlanRecovery(t.Context())
				f.requireNoError(err)
				f.requireNoError(admin.ForceRecovery(t.Context(), plan, plan.SilentEndpoints...))
				f.waitUntilSettled(voterCount + 1)
				f.requireObjects()
			})
		})
	}
}

func TestJoinAtAddressOfRunningMemberIsRefused(t *testing.T) {
	configureNode := func(index int, config *node.Config) {
		if index == 3 {
			config.AdvertiseAddress, config.Seeds = config.Seeds[1], config.Seeds[:1]
		}
	}
	runCluster(t, testcluster.Options{NodeCount: 3, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
		f.WipeDisk(2)
		f.AddNode()
		time.Sleep(20 * time.Second)
		f.CutPower(3)
		if nodes := f.getStatus().Nodes; len(nodes) != 3 || nodes[1].ID != 2 || nodes[1].State != "up" {
			t.Fatalf("the members are %+v, expected nodes 1 to 3 with node 2 up", nodes)
		}
		f.Restart(2)
		f.waitUntilSettled(3)
		f.requireObjects()
	})
}

func TestRemovalAfterCancelledDrainKeepsBodies(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 2, ConfigureNode: assignRoles("voter", "storage", "storage")}, func(t *testing.T, f *fixture) {
		f.AddNode()
		time.Sleep(10 * time.Second)
		f.waitUntilSettled(3)
		f.putObjects(20)
		admin := f.Connect(0)
		f.requireNoError(admin.DrainNode(t.Context(), 2))
		f.WaitForStatus(settleTimeout, func(status *quire.ClusterStatus) bool { return status.Repair.MoveCount > 0 })
		f.requireNoError(admin.CancelDrain(t.Context(), 2))
		f.requireNoError(admin.RemoveNode(t.Context(), 3, quire.RemoveOptions{}))
		f.waitUntilSettled(2)
		f.requireObjects()
	})
}

func TestFaultToleranceFallsOnlyOnRequest(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		admin := f.Connect(0, 1)
		const expected = "fault tolerance 1 would fall to 0"
		f.requireRefusal(admin.DrainNode(t.Context(), 3), expected)
		f.requireRefusal(admin.RemoveNode(t.Context(), 3, quire.RemoveOptions{}), expected)
		f.CutPower(2)
		f.WaitForStatus(settleTimeout, func(status *quire.ClusterStatus) bool { return status.Nodes[2].State == "down" })
		f.requireRefusal(admin.RemoveNode(t.Context(), 3, quire.RemoveOptions{}), expected)
		_, err := admin.ConfigureCluster(t.Context(), newToleranceOptions(0))
		f.requireNoError(err)
		f.requireNoError(admin.RemoveNode(t.Context(), 3, quire.RemoveOptions{}))
		f.waitUntilSettled(2)
		f.requireObjects()
	})
}

func TestDelayedCommandHasNoEffect(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 4}, func(t *testing.T, f *fixture) {
		admin, dial := f.Connect(), f.Network.NewDialer(testcluster.ClientAddress)
		httpTransport := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }}
		defer httpTransport.CloseIdleConnections()
		service := quirev1connect.NewClusterServiceClient(&http.Client{Transport: httpTransport}, "http://"+f.GetAddress(0))
		mapEpoch := f.getStatus().MapEpoch
		// The cancellation overtakes the drain, so it finds nothing to change.
		f.requireNoError(admin.CancelDrain(t.Context(), 4))
		_, drainErr := service.DrainNode(t.Context(), &quirev1.DrainNodeRequest{NodeId: 4, MapEpoch: mapEpoch})
		_, removeErr := service.RemoveNode(t.Context(), &quirev1.RemoveNodeRequest{NodeId: 4, MapEpoch: mapEpoch})
		_, configureErr := service.ConfigureCluster(t.Context(), &quirev1.ConfigureClusterRequest{FaultTolerance: new(uint32(0)), MapEpoch: mapEpoch})
		for _, err := range []error{drainErr, removeErr, configureErr} {
			if !strings.Contains(fmt.Sprint(err), "precondition_failed") {
				t.Errorf("a delayed command returned %v, expected precondition_failed", err)
			}
		}
		if status := f.waitUntilSettled(4); status.Nodes[3].State != "up" || status.TargetFaultTolerance != 1 {
			t.Errorf("a delayed command took effect: %+v", status)
		}

		request := &quirev1.DrainNodeRequest{NodeId: 4, MapEpoch: f.getStatus().MapEpoch}
		for range 2 {
			_, err := service.DrainNode(t.Context(), request)
			f.requireNoError(err)
		}
	})
}

func TestConcurrentCommandsAllSucceed(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 7, Init: quire.InitOptions{FaultTolerance: new(1)}}, func(t *testing.T, f *fixture) {
		admin := f.Connect()
		var commands errgroup.Group
		for id := uint64(4); id <= 7; id++ {
			commands.Go(func() error { return admin.DrainNode(t.Context(), id) })
		}
		f.requireNoError(commands.Wait())
		for _, member := range f.getStatus().Nodes[3:] {
			if !strings.HasPrefix(member.State, "drain") {
				t.Errorf("node %d is %s, expected a drain", member.ID, member.State)
			}
		}
	})
}

// The first attempt gets no reply, and another command then invalidates its map epoch.
func TestCommandSucceedsAfterUnansweredAndOutdatedAttempt(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 5, Init: quire.InitOptions{FaultTolerance: new(1)}}, func(t *testing.T, f *fixture) {
		const delay = 20 * time.Millisecond
		leader := f.FindLeader()
		config := f.GetClientConfig(leader)
		config.Dial = f.Network.NewDialer("remover")
		remover, err := quire.Connect(t.Context(), config)
		f.requireNoError(err)
		defer remover.Close()
		_, err = remover.ConfigureCluster(t.Context(), quire.ConfigureOptions{})
		f.requireNoError(err)
		f.Network.SetDelay(delay, 0)
		var removal errgroup.Group
		removal.Go(func() error { return remover.RemoveNode(t.Context(), 5, quire.RemoveOptions{}) })
		// The query of the map epoch has arrived, and its reply has not.
		time.Sleep(2 * delay)
		f.Network.SetBlocked("remover", f.GetAddress(leader), true)
		f.requireNoError(f.Connect(leader).DrainNode(t.Context(), 4))
		f.Network.ResetConnections("remover")
		f.Network.SetBlocked("remover", f.GetAddress(leader), false)
		f.requireNoError(removal.Wait())
	})
}

func TestDrainWithLostReplyUndoesNoCancellation(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 4}, func(t *testing.T, f *fixture) {
		const delay = 20 * time.Millisecond
		leader := f.FindLeader()
		config := f.GetClientConfig(leader)
		config.Dial = f.Network.NewDialer("drainer")
		drainer, err := quire.Connect(t.Context(), config)
		f.requireNoError(err)
		defer drainer.Close()
		_, err = drainer.ConfigureCluster(t.Context(), quire.ConfigureOptions{})
		f.requireNoError(err)
		f.Network.SetDelay(delay, 0)
		var drain errgroup.Group
		drain.Go(func() error { return drainer.DrainNode(t.Context(), 4) })
		// The drain has been sent, and its reply has not.
		time.Sleep(6 * delay)
		f.Network.SetBlocked(f.GetAddress(leader), "drainer", true)
		f.WaitForStatus(settleTimeout, func(status *quire.ClusterStatus) bool { return status.Nodes[3].State != "up" })
		f.requireNoError(f.Connect(leader).CancelDrain(t.Context(), 4))
		f.Network.ResetConnections("drainer")
		f.Network.SetBlocked(f.GetAddress(leader), "drainer", false)
		if err, state := drain.Wait(), f.getStatus().Nodes[3].State; !errors.Is(err, quire.ErrOutcomeUnknown) || state != "up" {
			t.Errorf("the drain returned %v and node 4 is %s, expected outcome_unknown and up", err, state)
		}
	})
}

var commandSeedCount = flag.Uint64("command-seeds", 8, "number of seeds of TestRandomCommandsKeepQuorumAndData")

// No command waits for the effects of the previous one.
func TestRandomCommandsKeepQuorumAndData(t *testing.T) {
	t.Parallel()
	for seed := range *commandSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runCluster(t, testcluster.Options{NodeCount: 2 + int(seed%4), Seed: seed}, func(t *testing.T, f *fixture) {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 30 {
					f.runRandomCommand(random)
					time.Sleep([]time.Duration{0, 0, 50, 300, 1100}[random.IntN(5)] * time.Millisecond)
					if random.IntN(3) == 0 {
						f.putObjects(2)
					}
				}
				status := f.WaitForStatus(settleTimeout, func(status *quire.ClusterStatus) bool {
					return status.Healthy && !slices.ContainsFunc(status.Nodes, func(member quire.NodeStatus) bool { return member.State == "draining" })
				})
				t.Logf("%d nodes remain, with fault tolerance %d", len(status.Nodes), status.FaultTolerance)
				f.putObjects(2)
				f.requireObjects()
			})
		})
	}
}

// runRandomCommand requires that an accepted command has its effect, and that a refused one has none.
func (f *fixture) runRandomCommand(random *rand.Rand) {
	ctx, admin, members := f.t.Context(), f.Connect(), f.getStatus().Nodes
	defer admin.Close()
	id := members[random.IntN(len(members))].ID
	getState := func() string {
		for _, member := range f.getStatus().Nodes {
			if member.ID == id && strings.HasPrefix(member.State, "drain") {
				return "draining"
			} else if member.ID == id {
				return member.State
			}
		}
		return "removed"
	}
	before := getState()
	var err error
	expected := before
	switch random.IntN(6) {
	case 0:
		if len(members) < 7 {
			f.AddNode()
		}
	case 1:
		expected, err = "draining", admin.DrainNode(ctx, id)
	case 2:
		expected, err = "up", admin.CancelDrain(ctx, id)
	case 3:
		_, err = admin.ConfigureCluster(ctx, []quire.ConfigureOptions{newToleranceOptions(0), newToleranceOptions(1), {UseDefaultFaultTolerance: true}}[random.IntN(3)])
	default:
		expected, err = "removed", admin.RemoveNode(ctx, id, quire.RemoveOptions{})
	}
	f.t.Logf("the change of node %d from %s to %s returned %v", id, before, expected, err)
	if err != nil {
		expected = before
	}
	// A node that has just joined is down until its first heartbeat, whether it is draining or not.
	isUnknown := errors.Is(err, quire.ErrOutcomeUnknown)
	if after := getState(); !isUnknown && after != expected && (after == "removed" || expected == "removed" || after != "down" && expected != "down") {
		f.t.Fatalf("node %d is %s, expected %s", id, after, expected)
	}
}
