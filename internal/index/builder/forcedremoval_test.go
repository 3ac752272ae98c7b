package builder_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// replaceNodes adds a node for each of the stopped nodes at indexes, and removes those by force.
func (f *fixture) replaceNodes(indexes ...int) {
	status, err := f.client.GetClusterStatus(f.t.Context())
	f.requireNoError(err)
	for _, member := range status.Nodes {
		if slices.ContainsFunc(indexes, func(index int) bool { return member.Endpoint == f.GetAddress(index) }) {
			f.AddNode()
			f.waitUntil("the node is removed", func() bool {
				return f.client.RemoveNode(f.t.Context(), member.ID, quire.RemoveOptions{Force: true, AcceptDataLoss: true}) == nil
			})
		}
	}
}

// The names match too, so the loss changes the scores and not the total.
func TestLaterPageIsRefusedAfterALossOfBodies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startSeparatedCluster(t, placement.PlanNextMap)
		f.WaitUntilHealthy(waitTimeout)
		time.Sleep(10 * time.Second)
		f.CutPower(3, 4)
		var version quire.Version
		for id := range 6 {
			version = f.commit(func(tx *quire.Tx) { tx.Put(fmt.Sprint("acme/budget ", id), []byte(buildChunkedBody(id))) })
		}
		time.Sleep(5 * time.Second)
		f.countBudgetHits("", version)
		page, err := f.client.Search(t.Context(), quire.MatchText("budget"), quire.WithMinVersion(version), quire.WithPageSize(3))
		f.requireNoError(err)
		f.CutPower(5, 6)
		f.Restart(3)
		f.Restart(4)
		f.replaceNodes(5, 6)
		f.waitUntil("a body counts as damaged", func() bool {
			result, err := f.client.Search(t.Context(), quire.MatchText("budget"), quire.WithMinVersion(version))
			return err == nil && result.Total == page.Total && result.UnindexedByReason[quire.TextDamaged] > 0
		})
		f.waitUntil("the second page is answered", func() bool {
			_, err = f.client.Search(t.Context(), quire.MatchText("budget"), quire.WithPageToken(page.NextPageToken))
			return !errors.Is(err, quire.ErrIndexUnavailable)
		})
		if !errors.Is(err, quire.ErrSnapshotTooOld) {
			t.Errorf("the second page returned the error %v, expected snapshot_too_old", err)
		}
	})
}

func TestLostShardRefusesOnlyTheSearchesThatOverlapIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isPlacementDisabled atomic.Bool
		var clusterMap atomic.Pointer[topologypb.ClusterMap]
		f := startSeparatedCluster(t, func(input placement.Input) *topologypb.ClusterMap {
			if clusterMap.Store(input.Map); isPlacementDisabled.Load() {
				return input.Map
			}
			return placement.PlanNextMap(input)
		})
		f.WaitUntilHealthy(waitTimeout)
		isPlacementDisabled.Store(true)
		time.Sleep(10 * time.Second)
		shards := clusterMap.Load().Shards
		survivorID := shards[0].Replicas[0]
		f.setPartitions(newPartition(100, "", keyspace.MaxBound, survivorID, 0))
		f.countBudgetHits("0/", f.commit(func(tx *quire.Tx) { tx.Put("0/note", []byte("budget")) }))
		var lostIndexes []int
		for index := 3; index < 7; index++ {
			if uint64(index+1) != survivorID {
				lostIndexes = append(lostIndexes, index)
			}
		}
		f.CutPower(lostIndexes...)
		f.replaceNodes(lostIndexes...)
		time.Sleep(30 * time.Second)
		_, err := f.client.Stat(t.Context(), "0/note")
		f.requireNoError(err)
		lost := shards[slices.IndexFunc(shards, func(entry *topologypb.Shard) bool { return !slices.Contains(entry.Replicas, survivorID) })]
		lostPrefix := topology.NewMap(clusterMap.Load()).GetShardRanges(lost.Id)[0].Start + "/"
		for noteCount := 2; noteCount <= 3; noteCount++ {
			version := f.commit(func(tx *quire.Tx) { tx.Put(fmt.Sprint("0/", noteCount), []byte("budget")) })
			f.expectBudgetCount("0/", version, noteCount)
			for _, scope := range []string{"", lostPrefix} {
				for _, query := range []quire.Query{quire.MatchPrefix(scope), quire.MatchText("budget")} {
					if _, err := f.client.Search(t.Context(), query, quire.InScope(scope)); !errors.Is(err, quire.ErrIndexUnavailable) {
						t.Errorf("a search in %q returned the error %v, expected index_unavailable", scope, err)
					}
				}
			}
			f.Restart(int(survivorID - 1))
			f.waitUntilFollowing(0)
		}
	})
}
