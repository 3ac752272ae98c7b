package faulttest

import (
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/scenario"
)

func TestReplicasAdvanceWithoutTheirSliceRelay(t *testing.T) {
	const relay = 3
	roles := slices.Concat(slices.Repeat([]string{placement.RoleVoter}, 3), slices.Repeat([]string{placement.RoleGateway}, 4), slices.Repeat([]string{placement.RoleStorage}, 4))
	options := scenario.Options{NodeCount: len(roles), Seed: 1, FaultTolerance: new(1), IsLight: true, ConfigureNode: func(index int, config *node.Config) {
		config.Role, config.MaxVoterRelayBytesPerSecond = roles[index], 1
	}}
	scenario.Run(t, options, func(_ *testing.T, f *scenario.Fixture) {
		client, storageNodes := f.ConnectClient(relay+1), []int{7, 8, 9, 10}
		countBundles := func() (relayedCount, fetchedCount float64) {
			return f.SumMetric("quire_slicerelay_bundles_total", storageNodes...), f.SumMetric("quire_blob_fetched_bundles_total", storageNodes...)
		}
		checkCommits := func() (relayedCount, fetchedCount float64) {
			previousRelayedCount, previousFetchedCount := countBundles()
			for range 20 {
				put := chaos.NewPut(f.GenerateID(), f.GenerateBody(20))
				f.RequireObject(client, scenario.FailoverTimeout, put, f.CommitPut(client, scenario.FailoverTimeout, put))
			}
			relayedCount, fetchedCount = countBundles()
			return relayedCount - previousRelayedCount, fetchedCount - previousFetchedCount
		}
		isRelayingAll := func() bool {
			relayedCount, fetchedCount := checkCommits()
			return relayedCount >= 20 && fetchedCount == 0
		}
		f.WaitUntil("relays carry every bundle", chaos.RecoveryTimeout, isRelayingAll)
		for _, index := range storageNodes {
			f.Cluster.SetBlocked(relay, index, true)
		}
		f.WaitUntil("the readers of the blocked relay fetch from the holders", chaos.RecoveryTimeout, func() bool {
			_, fetchedCount := checkCommits()
			return fetchedCount > 0
		})
		f.Cluster.CutPower(false, relay)
		f.WaitUntil("the other relays carry every bundle", chaos.RecoveryTimeout, isRelayingAll)
		f.Cluster.Heal()
		f.RestartNodes(relay)
	})
}
