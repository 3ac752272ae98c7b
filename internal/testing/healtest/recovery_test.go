package healtest

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/gateway"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// unrecordedFixture is a cluster without recorded load, for scenarios that lose commits on purpose.
type unrecordedFixture struct {
	*testcluster.Cluster
	t        *testing.T
	failures sync.Map
}

func startUnrecorded(t *testing.T, nodeCount int, seed uint64) *unrecordedFixture {
	return startUnrecordedWithTolerance(t, nodeCount, 1, seed)
}

func startUnrecordedWithTolerance(t *testing.T, nodeCount, faultTolerance int, seed uint64) *unrecordedFixture {
	f := &unrecordedFixture{t: t}
	f.Cluster = testcluster.Start(t, testcluster.Options{
		NodeCount: nodeCount, HasInitialGap: true, Seed: seed, Init: quire.InitOptions{FaultTolerance: &faultTolerance},
		OnNodeFailure: func(index int, err error) { f.failures.Store(index, err) },
	})
	f.Network.SetDelay(200*time.Microsecond, time.Millisecond)
	return f
}

// splitByRole returns the indexes of the voters and of the other nodes.
func (f *unrecordedFixture) splitByRole() (voters, others []int) {
	status := f.WaitForStatus(failoverTimeout, func(status *quire.ClusterStatus) bool { return status.Healthy })
	for index := range f.GetNodeCount() {
		if slices.ContainsFunc(status.Nodes, func(member quire.NodeStatus) bool {
			return member.Endpoint == f.GetAddress(index) && slices.Contains(member.Roles, "voter")
		}) {
			voters = append(voters, index)
		} else {
			others = append(others, index)
		}
	}
	return voters, others
}

func (f *unrecordedFixture) putValues(client *quire.Client, value string) uint64 {
	f.t.Helper()
	result, err := client.Transact(f.t.Context(), func(transaction *quire.Tx) error {
		for _, key := range spreadKeys {
			transaction.Put(key, []byte(value))
		}
		return nil
	})
	if err != nil {
		f.t.Fatalf("put %q: %v", value, err)
	}
	return result.Version
}

// requireValuesOrRefusal fails if the node answers a read at version with anything but expected.
func (f *unrecordedFixture) requireValuesOrRefusal(index int, version uint64, expected string) (isAnswered bool) {
	f.t.Helper()
	config := f.GetClientConfig(index)
	config.Timeout = time.Second
	client, err := quire.Connect(f.t.Context(), config)
	if err != nil {
		return false
	}
	defer client.Close()
	// Like a snapshot that is already open, this one asks no leader for later erasures and purges, so only the node's own checks can refuse it.
	ctx := api.WithReadTicket(f.t.Context(), gateway.SignTicket(auth.DeriveSecrets(client.GetClusterID()), version))
	snapshot, err := client.SnapshotAt(api.WithHistorySnapshot(ctx, version), version)
	if err != nil {
		return false
	}
	defer snapshot.Close()
	for _, key := range spreadKeys {
		object, err := snapshot.Get(f.t.Context(), key)
		if err != nil {
			return false
		}
		if string(object.Body) != expected {
			f.t.Fatalf("node %d returned %q for key %s at version %d, expected %q", index, object.Body, key, version, expected)
		}
	}
	return true
}

func (f *unrecordedFixture) forceRecovery(indexes ...int) {
	f.t.Helper()
	time.Sleep(failoverTimeout)
	admin := f.Connect(indexes...)
	plan, err := admin.PlanRecovery(f.t.Context())
	if err == nil {
		err = admin.ForceRecovery(f.t.Context(), plan, plan.SilentEndpoints...)
	}
	if err != nil {
		f.t.Fatalf("the forced recovery with plan %+v failed: %v", plan, err)
	}
}

// spreadKeys lie in different initial shards.
var spreadKeys = []string{"0", "A", "a", "h", "p", "z"}

// Of the nodes that miss a forced recovery, those that have seen the lost commit never answer from it.
// All rejoin with their retained data.
func TestForcedRecoveryFencesSilentNodes(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("restarted=%v", isRestarted), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startUnrecorded(t, 5, 1)
				voters, others := f.splitByRole()
				keeper, reverted, lagging, divergent, unaffected := voters[0], voters[1], voters[2], others[0], others[1]
				f.putValues(f.Connect(), "old")
				time.Sleep(2 * time.Second)
				f.Kill(lagging)
				f.Kill(unaffected)
				oldDisk := f.CopyDisk(reverted)
				lostVersion := f.putValues(f.Connect(keeper), "lost")
				time.Sleep(2 * time.Second)
				if !f.requireValuesOrRefusal(divergent, lostVersion, "lost") {
					t.Fatalf("node %d did not answer at version %d", divergent, lostVersion)
				}
				f.Kill(reverted)
				f.ReplaceDisk(reverted, oldDisk)
				f.Partition([]int{keeper, divergent}, []int{reverted, lagging, unaffected})
				if isRestarted {
					f.Restart(keeper)
					f.Restart(divergent)
				}
				f.Restart(reverted)
				f.Restart(lagging)
				f.forceRecovery(reverted, lagging)

				f.Restart(unaffected)
				newVersion := f.putValues(f.Connect(reverted), "new")
				for round := range 40 {
					if round == 1 {
						f.Heal()
					}
					for index := range f.GetNodeCount() {
						f.requireVersionRefusal(index, lostVersion)
						f.requireValuesOrRefusal(index, newVersion, "new")
					}
					time.Sleep(100 * time.Millisecond)
				}
				for index := range f.GetNodeCount() {
					f.requireNoFailure()
					if !f.requireValuesOrRefusal(index, newVersion, "new") {
						t.Errorf("node %d does not answer after the recovery", index)
					}
				}

				f.WaitUntilHealthy(repairTimeout)
				for _, index := range []int{keeper, divergent} {
					f.WipeDisk(index)
					f.Restart(index)
					time.Sleep(failoverTimeout)
					if !f.requireValuesOrRefusal(index, newVersion, "new") {
						t.Errorf("node %d does not answer after joining with an empty disk", index)
					}
					f.WaitUntilHealthy(repairTimeout)
				}
			})
		})
	}
}

// Members then know commits that the restarted voters hold, but do not yet know as committed.
func TestForcedRecoveryAfterACrashUnderLoadKeepsEveryNode(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startUnrecorded(t, 5, seed)
				voters, others := f.splitByRole()
				leader := f.FindLeader()
				followers := slices.DeleteFunc(slices.Clone(voters), func(index int) bool { return index == leader })
				version := f.putValues(f.Connect(others[0]), "acknowledged")
				time.Sleep(time.Duration(seed/2) * 15 * time.Millisecond)
				f.CutPower(voters...)
				if seed%2 == 1 {
					f.Restart(others[0])
					f.Restart(others[1])
				}
				f.Restart(followers[0])
				f.Restart(followers[1])
				metrics := scenario.Recording{T: t, Config: f.GetClientConfig()}
				isApplied := slices.ContainsFunc(others, func(index int) bool {
					return metrics.SumMetric("quire_shard_applied_version", index) >= float64(version)
				})
				f.forceRecovery(followers...)
				if seed == 1 && !isApplied {
					// The members restarted before the commit reached them, so the recovery refuses version, but must retain its writes.
					result, err := f.Connect(followers...).Put(t.Context(), "unrelated", nil)
					if err != nil {
						t.Fatal(err)
					}
					version = result.Version
				}
				f.putValues(f.Connect(followers...), "next")
				f.Restart(leader)
				f.WaitUntilHealthy(repairTimeout)
				for index := range f.GetNodeCount() {
					if failure, hasFailed := f.failures.Load(index); hasFailed || !f.requireValuesOrRefusal(index, version, "acknowledged") {
						t.Errorf("node %d does not answer at version %d; failure: %v", index, version, failure)
					}
				}
			})
		})
	}
}

// Members have then stored a map that the restarted voters hold, but do not yet know as committed.
func TestForcedRecoveryAfterAMapChangeKeepsEveryNode(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startUnrecorded(t, 5, seed)
				voters, others := f.splitByRole()
				leader := f.FindLeader()
				followers := slices.DeleteFunc(slices.Clone(voters), func(index int) bool { return index == leader })
				admin := f.Connect(others[0])
				time.Sleep(2*time.Second + time.Duration(seed)*67*time.Millisecond)
				var change sync.WaitGroup
				change.Go(func() {
					_, _ = admin.ConfigureCluster(t.Context(), quire.ConfigureOptions{InitOptions: quire.InitOptions{RepairDelay: time.Hour}})
				}) // The crash may interrupt it.
				time.Sleep(time.Duration(1+seed%5) * 45 * time.Millisecond)
				f.CutPower(slices.Concat(voters, others)...)
				change.Wait()
				for _, index := range slices.Concat(followers, others) {
					f.Restart(index)
				}
				f.forceRecovery(followers...)
				version := f.putValues(f.Connect(followers...), "next")
				f.Restart(leader)
				time.Sleep(2 * failoverTimeout)
				f.requireNoFailure()
				if !f.requireValuesOrRefusal(leader, version, "next") {
					t.Errorf("node %d does not answer at version %d", leader, version)
				}
			})
		})
	}
}
