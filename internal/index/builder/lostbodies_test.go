package builder_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func buildChunkedBody(id int) string { return fmt.Sprint(strings.Repeat("budget ", 20), id) }

// loseBodies stores bodyCount objects, and removes the only nodes that have some of their bodies. It returns the ids of those.
func (f *fixture) loseBodies(bodyCount int) (lostIDs []int) {
	f.WaitUntilHealthy(waitTimeout)
	time.Sleep(10 * time.Second)
	status, err := f.client.GetClusterStatus(f.t.Context())
	f.requireNoError(err)
	f.CutPower(3, 4)
	for id := range bodyCount {
		f.commit(func(tx *quire.Tx) { tx.Put(fmt.Sprint("acme/", id), []byte(buildChunkedBody(id))) })
	}
	time.Sleep(5 * time.Second)
	f.CutPower(5, 6)
	f.Restart(3)
	f.Restart(4)
	for _, member := range status.Nodes {
		if member.Endpoint == f.GetAddress(5) || member.Endpoint == f.GetAddress(6) {
			f.AddNode()
			f.waitUntil("the node is removed", func() bool {
				return f.client.RemoveNode(f.t.Context(), member.ID, quire.RemoveOptions{Force: true}) == nil
			})
		}
	}
	f.WaitUntilHealthy(waitTimeout)
	for id := range bodyCount {
		if _, err := f.client.Get(f.t.Context(), fmt.Sprint("acme/", id)); err != nil {
			lostIDs = append(lostIDs, id)
		}
	}
	return lostIDs
}

func TestBodiesThatAForcedRemovalLostCountAsDamaged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := testcluster.Options{NodeCount: 7, LogLevel: slog.LevelError, Init: quire.InitOptions{FaultTolerance: new(1)}}
		options.ConfigureNode = func(index int, config *node.Config) {
			if config.Role = "storage"; index < 3 {
				config.Role = "voter"
			}
		}
		f := &fixture{Cluster: testcluster.Start(t, options), t: t}
		f.client = f.Connect(0, 1, 2)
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
		f.requireNoError(f.client.DropIndexes(t.Context()))
		intactCount := bodyCount - len(lostIDs)
		expectCounts(f.commit(func(tx *quire.Tx) { tx.Put("zeta/note", nil) }), intactCount, len(lostIDs))
		version := f.commit(func(tx *quire.Tx) { tx.Copy(fmt.Sprint("acme/", lostIDs[0]), "acme/lost copy") })
		expectCounts(version, intactCount, len(lostIDs)+1)
		version = f.commit(func(tx *quire.Tx) {
			tx.Put(fmt.Sprint("acme/", lostIDs[0]), []byte(buildChunkedBody(lostIDs[0])))
			tx.Put("acme/uploaded again", []byte(buildChunkedBody(lostIDs[1])))
		})
		// Each of the two also supplies the text of a lost key, before and after a rebuild.
		expectCounts(version, intactCount+4, len(lostIDs)-2)
		f.requireNoError(f.client.DropIndexes(t.Context()))
		expectCounts(version, intactCount+4, len(lostIDs)-2)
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
