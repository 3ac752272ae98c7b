package membershiptest

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// useSeedAliases is a testcluster.Options.ConfigureNode that gives each seed another host name than the advertised one.
func useSeedAliases(_ int, config *node.Config) {
	for index, seed := range config.Seeds {
		config.Seeds[index] = strings.Replace(seed, "127.0.0.1", "localhost", 1)
	}
	dial := config.Dial
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		return dial(ctx, strings.Replace(address, "localhost", "127.0.0.1", 1))
	}
}

func TestSeedAliasesCountAsMembers(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 1, ConfigureNode: useSeedAliases}, func(_ *testing.T, f *fixture) {
		f.AddNode()
		f.AddNode()
		f.restartNodes(0, 1)
		f.waitUntilSettled(3)
		client := f.Connect()
		time.Sleep(5 * time.Second)
		running, _ := f.killMinority()
		f.restartNodes(running...)
		f.requireCommit(client)
	})
}

func TestSeedAliasesDoNotBlockGrowthWhileANodeIsDown(t *testing.T) {
	hasAliases := false
	configureNode := func(index int, config *node.Config) {
		if hasAliases {
			config.Seeds = []string{"127.0.0.1:7401", "127.0.0.1:7402"}
			useSeedAliases(index, config)
		}
	}
	runCluster(t, testcluster.Options{NodeCount: 3, ConfigureNode: configureNode}, func(_ *testing.T, f *fixture) {
		hasAliases = true
		f.AddNode()
		f.waitUntilSettled(4)
		// Without a leader, the new node probes its seeds.
		f.Partition([]int{0}, []int{1, 2})
		f.Partition([]int{1}, []int{2})
		time.Sleep(15 * time.Second)
		f.Heal()
		f.Kill(0)
		time.Sleep(10 * time.Second)
		f.getNodeStatus(f.AddNode())
	})
}

func TestStatusNamesASeedThatIsNoMember(t *testing.T) {
	const unusedSeed = "127.0.0.1:7399"
	addUnusedSeed := func(_ int, config *node.Config) { config.Seeds = append(config.Seeds, unusedSeed) }
	runCluster(t, testcluster.Options{NodeCount: 3, ConfigureNode: addUnusedSeed}, func(_ *testing.T, f *fixture) {
		f.WaitForStatus(recoveryTimeout, func(status *quire.ClusterStatus) bool {
			return strings.Count(strings.Join(status.Notices, "\n"), "["+unusedSeed+"] in --join") == 3
		})
	})
}

// The seed leads to node 1 while that runs, and otherwise to the caller itself.
func TestOwnAnswerAtASeedAdmitsNoOldImage(t *testing.T) {
	configureNode := func(index int, config *node.Config) {
		if index != 0 {
			return
		}
		dial := config.Dial
		config.Seeds = []string{"localhost:7399"}
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address != "localhost:7399" {
				return dial(ctx, address)
			}
			if connection, err := dial(ctx, "127.0.0.1:7401"); err == nil {
				return connection, nil
			}
			return dial(ctx, "127.0.0.1:7400")
		}
	}
	hasSeed := false
	options := testcluster.Options{NodeCount: 2, ConfigureNode: func(index int, config *node.Config) {
		if hasSeed {
			configureNode(index, config)
		}
	}}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		hasSeed = true
		f.Restart(0)
		time.Sleep(5 * time.Second)
		image := f.CopyDisk(0)
		f.AddNode()
		f.waitUntilSettled(3)
		f.CutPower(0, 1, 2)
		f.ReplaceDisk(0, image)
		f.Restart(0)
		time.Sleep(20 * time.Second)
		if _, err := f.Connect(0).Stat(t.Context(), "absent"); !errors.Is(err, quire.ErrUnavailable) {
			t.Errorf("a read returned %v, expected unavailable", err)
		}
	})
}

// runWithSeedlessVoter starts two nodes, of which the first is the voter and has no seeds until test calls addSeeds.
func runWithSeedlessVoter(t *testing.T, test func(f *fixture, addSeeds func())) {
	hasSeeds := false
	configureNode := func(index int, config *node.Config) {
		if useSeedAliases(index, config); index == 0 && !hasSeeds {
			config.Seeds = nil
		}
	}
	runCluster(t, testcluster.Options{NodeCount: 1, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
		image := f.CopyDisk(0)
		f.AddNode()
		f.waitUntilSettled(2)
		test(f, func() {
			hasSeeds = true
			f.Restart(0)
		})
		f.waitUntilSettled(3)
		f.CutPower(0, 1, 2)
		f.ReplaceDisk(0, image)
		f.Restart(0)
		time.Sleep(20 * time.Second)
		if _, err := f.Connect(0).Stat(t.Context(), "absent"); !errors.Is(err, quire.ErrUnavailable) {
			t.Errorf("a read returned %v, expected unavailable", err)
		}
	})
}

func TestFormerSoleVoterNeedsASeedToCancelItsDrain(t *testing.T) {
	runWithSeedlessVoter(t, func(f *fixture, addSeeds func()) {
		admin, id := f.Connect(1), f.drainNode(0)
		f.requireRefusal(admin.CancelDrain(f.t.Context(), id), "--join "+f.GetAddress(1))
		f.getNodeStatus(f.AddNode())
		f.requireRefusal(admin.CancelDrain(f.t.Context(), id), "--join "+f.GetAddress(1))
		addSeeds()
		f.retryUntilSuccess(func() error { return admin.CancelDrain(f.t.Context(), id) })
	})
}

func TestSoleVoterRestartsWhenItsSeedRoutesToItself(t *testing.T) {
	const balancerAddress = "localhost:7399"
	backendAddress := ""
	configureNode := func(index int, config *node.Config) {
		if dial, backend := config.Dial, backendAddress; index == 0 && backend != "" {
			config.Seeds = []string{balancerAddress}
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				return dial(ctx, strings.Replace(address, balancerAddress, backend, 1))
			}
		}
	}
	runCluster(t, testcluster.Options{NodeCount: 2, ConfigureNode: configureNode}, func(_ *testing.T, f *fixture) {
		for _, backendIndex := range []int{1, 0} {
			backendAddress = f.GetAddress(backendIndex)
			f.Restart(0)
			f.requireCommit(f.Connect())
		}
	})
}

// runWithUnusedSeeds starts three nodes whose seeds include the addresses of the next two.
func runWithUnusedSeeds(t *testing.T, test func(*testing.T, *fixture)) {
	addUnusedSeeds := func(_ int, config *node.Config) {
		config.Seeds = slices.Compact(slices.Sorted(slices.Values(append(config.Seeds, "127.0.0.1:7403", "127.0.0.1:7404"))))
	}
	runCluster(t, testcluster.Options{NodeCount: 3, ConfigureNode: addUnusedSeeds}, func(t *testing.T, f *fixture) {
		time.Sleep(3 * time.Second)
		test(t, f)
	})
}

func TestUnusedSeedsDoNotBlockAFullRestart(t *testing.T) {
	runWithUnusedSeeds(t, func(_ *testing.T, f *fixture) {
		client := f.Connect()
		for index := range 3 {
			f.Stop(index)
		}
		f.restartNodes(0, 1, 2)
		f.requireCommit(client)
	})
}

// Two old images are within the fault tolerance of five nodes.
func TestImagesWithUnusedSeedsAndADormantVoterElectNoLeader(t *testing.T) {
	runWithUnusedSeeds(t, func(t *testing.T, f *fixture) {
		running, dead := f.killMinority()
		firstImage, secondImage := f.CopyDisk(running[0]), f.CopyDisk(running[1])
		f.AddNode()
		f.AddNode()
		if time.Sleep(10 * time.Second); len(f.getStatus().Nodes) != 4 {
			t.Errorf("the cluster has %d nodes while a voter is down, expected 4", len(f.getStatus().Nodes))
		}
		f.Restart(dead[0])
		f.waitUntilSettled(5)
		f.CutPower(0, 1, 2, 3, 4)
		f.ReplaceDisk(running[0], firstImage)
		f.ReplaceDisk(running[1], secondImage)
		f.restartNodes(running...)
		time.Sleep(20 * time.Second)
		if _, err := f.Connect(running...).Stat(t.Context(), "absent"); !errors.Is(err, quire.ErrUnavailable) {
			t.Errorf("a read returned %v, expected unavailable", err)
		}
	})
}
