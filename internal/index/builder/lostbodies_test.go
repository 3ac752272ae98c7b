package builder_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func buildChunkedBody(id int) string { return fmt.Sprint(strings.Repeat("budget ", 20), id) }

// loseBodies stores bodyCount objects, and removes the only nodes that have some of their bodies. It returns the ids of those.
func (f *fixture) loseBodies(bodyCount int) (lostIDs []int) {
	f.WaitUntilHealthy(waitTimeout)
	time.Sleep(10 * time.Second)
	f.CutPower(3, 4)
	for id := range bodyCount {
		f.commit(func(tx *quire.Tx) { tx.Put(fmt.Sprint("acme/", id), []byte(buildChunkedBody(id))) })
	}
	time.Sleep(5 * time.Second)
	f.CutPower(5, 6)
	f.Restart(3)
	f.Restart(4)
	f.replaceNodes(5, 6)
	f.WaitUntilHealthy(waitTimeout)
	for id := range bodyCount {
		if _, err := f.client.Get(f.t.Context(), fmt.Sprint("acme/", id)); err != nil {
			lostIDs = append(lostIDs, id)
		}
	}
	return lostIDs
}

// startSeparatedCluster starts the three voters and four storage nodes that loseBodies requires.
func startSeparatedCluster(t *testing.T, planNextMap func(placement.Input) *topologypb.ClusterMap) *fixture {
	options := testcluster.Options{NodeCount: 7, LogLevel: slog.LevelError, Init: quire.InitOptions{FaultTolerance: new(1)}}
	options.ConfigureNode = func(index int, config *node.Config) {
		config.PlanNextMap = planNextMap
		if config.Role = "storage"; index < 3 {
			config.Role = "voter"
		}
	}
	f := &fixture{Cluster: testcluster.Start(t, options), t: t}
	f.client = f.Connect(0, 1, 2)
	return f
}

func TestBodiesThatAForcedRemovalLostCountAsDamaged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startSeparatedCluster(t, placement.PlanNextMap)
		const bodyCount = 6
		lostIDs := f.loseBodies(bodyCount)
		if len(lostIDs) < 2 {
			t.Fatalf("the removals lost the bodies %v, expected at least 2", lostIDs)
		}
		expectCounts := func(version quire.Version, hitCount, damagedCount int) {
			t.Helper()
			f.expectBudgetCount("", version, hitCount)
			result, err := f.client.Search(t.Context(), quire.MatchText("budget"), quire.WithMinVersion(version))
			if f.requireNoError(err); result.UnindexedByReason[quire.TextDamaged] != int64(damagedCount) {
				t.Fatalf("the unindexed objects are %v, expected %d damaged ones", result.UnindexedByReason, damagedCount)
			}
		}
		// The index had the text of every body before the removals.
		intactCount, version := bodyCount-len(lostIDs), f.commit(func(tx *quire.Tx) { tx.Put("zeta/note", nil) })
		expectCounts(version, intactCount, len(lostIDs))
		f.requireNoError(f.client.DropIndexes(t.Context()))
		expectCounts(version, intactCount, len(lostIDs))
		version = f.commit(func(tx *quire.Tx) { tx.Copy(fmt.Sprint("acme/", lostIDs[0]), "acme/lost copy") })
		expectCounts(version, intactCount, len(lostIDs)+1)
		version = f.commit(func(tx *quire.Tx) {
			tx.Put(fmt.Sprint("acme/", lostIDs[0]), []byte(buildChunkedBody(lostIDs[0])))
			tx.Put("acme/uploaded again", []byte(buildChunkedBody(lostIDs[1])))
		})
		// Neither supplies the text of the lost key with its content, before or after a rebuild.
		expectCounts(version, intactCount+2, len(lostIDs))
		f.requireNoError(f.client.DropIndexes(t.Context()))
		expectCounts(version, intactCount+2, len(lostIDs))
	})
}

func TestForcedRemovalWithoutALossKeepsTheIndexes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var dropCount atomic.Uint64
		f := startSeparatedCluster(t, func(input placement.Input) *topologypb.ClusterMap {
			dropCount.Store(input.Map.IndexDropCount)
			return placement.PlanNextMap(input)
		})
		f.WaitUntilHealthy(waitTimeout)
		status, err := f.client.GetClusterStatus(t.Context())
		f.requireNoError(err)
		f.CutPower(6)
		member := status.Nodes[slices.IndexFunc(status.Nodes, func(member quire.NodeStatus) bool { return member.Endpoint == f.GetAddress(6) })]
		f.waitUntil("the node is removed", func() bool {
			return f.client.RemoveNode(t.Context(), member.ID, quire.RemoveOptions{Force: true, AcceptDataLoss: true}) == nil
		})
		f.WaitUntilHealthy(waitTimeout)
		if count := dropCount.Load(); count != 0 {
			t.Errorf("IndexDropCount is %d, expected 0", count)
		}
	})
}

func (f *fixture) countBudgetHits(scope string, minVersion quire.Version) int {
	lines, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope(scope), quire.WithMinVersion(minVersion), quire.WithMaxWait(waitTimeout))
	f.requireNoError(err)
	return len(lines)
}

func TestRebuildKeepsTheHitsOfALostBody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startSeparatedCluster(t, placement.PlanNextMap)
		lostID := f.loseBodies(6)[0]
		// The text of the duplicate stays in a segment after its delete.
		duplicateKey := fmt.Sprint("acme/", lostID, " duplicate")
		f.countBudgetHits("", f.commit(func(tx *quire.Tx) { tx.Put(duplicateKey, []byte(buildChunkedBody(lostID))) }))
		version := f.commit(func(tx *quire.Tx) { tx.Delete(duplicateKey) })
		expectedCount := f.countBudgetHits("", version)
		f.requireNoError(f.client.DropIndexes(t.Context()))
		time.Sleep(10 * time.Second)
		if hitCount := f.countBudgetHits("", version); hitCount != expectedCount {
			t.Errorf("%d hits after the rebuild, expected %d", hitCount, expectedCount)
		}
	})
}

func TestHitsOfALostBodyAreIndependentOfPartitionBoundaries(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isPlacementDisabled atomic.Bool
		f := startSeparatedCluster(t, func(input placement.Input) *topologypb.ClusterMap {
			if isPlacementDisabled.Load() {
				return input.Map
			}
			return placement.PlanNextMap(input)
		})
		body := []byte(buildChunkedBody(f.loseBodies(6)[0]))
		isPlacementDisabled.Store(true)
		time.Sleep(time.Second)
		builderID := f.getStatus()[0].Builder
		version := f.commit(func(tx *quire.Tx) { tx.Put("zeta/duplicate", body) })
		countRebuiltHits := func(firstID uint64, boundary string) int {
			f.setPartitions(newPartition(firstID, "", boundary, builderID, 0), newPartition(firstID+1, boundary, keyspace.MaxBound, builderID, 0))
			f.requireNoError(f.client.DropIndexes(t.Context()))
			time.Sleep(time.Second)
			return f.countBudgetHits("acme/", version)
		}
		if separateCount, sharedCount := countRebuiltHits(100, "m"), countRebuiltHits(200, "zz"); separateCount != sharedCount {
			t.Errorf("%d hits with a duplicate in another partition, and %d with one in the same", separateCount, sharedCount)
		}
	})
}

func TestUnreadableBodyIsIndexedThroughAnotherKey(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		body := buildChunkedBody(0)
		f.commit(func(tx *quire.Tx) { tx.Put("acme/damaged", []byte(body)) })
		time.Sleep(2 * time.Second)
		for nodeIndex := range f.GetNodeCount() {
			f.damageOccurrences(f.GetFS(nodeIndex), testcluster.DataDirectory+"/blob", body)
		}
		version := f.commit(func(tx *quire.Tx) { tx.Put("acorn/intact", []byte(body)) })
		f.requireNoError(f.client.DropIndexes(f.t.Context()))
		f.expectBudgetCount("acorn/", version, 1)
	})
}
