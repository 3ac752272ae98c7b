package shard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

// fakeTail has the commits of log above start, and their bundles except that of missingVersion.
type fakeTail struct {
	log                   *fakeLog
	start, missingVersion keyspace.Version
}

func (f fakeTail) ReadPage(ctx context.Context, ranges keyspace.RangeSet, after keyspace.Version, maxBytes int) (feed.Page, bool) {
	page, err := f.log.ReadPage(ctx, feed.Request{Ranges: ranges, After: after})
	for index, commit := range page.Commits {
		if bundles, _ := f.log.GetBundles(ctx, []object.BundleRef{commit.Bundle}, ranges, maxBytes); commit.Version != f.missingVersion {
			page.Commits[index].Content = bundles[0]
		}
	}
	return page, err == nil && after >= f.start
}

func TestFollowChangesReadsJournalsOnlyForWhatTheTailLacks(t *testing.T) {
	const holderID, builderID = 1, 2
	runCluster(t, 2, []shardSpec{newShard("", holderID), newShard("b", holderID)}, func(t *testing.T, c *testCluster) {
		for _, key := range []string{"a", "b", "c", "z"} {
			c.put(key, "body")
		}
		synctest.Wait()
		for name, testCase := range map[string]struct {
			nodeID, expectedSource        topology.NodeID
			tail                          fakeTail
			maxBytes, expectedCommitCount int
			expectedThrough               keyspace.Version
		}{
			"complete tail":        {builderID, builderID, fakeTail{}, 1 << 20, 3, 5},
			"full page":            {builderID, builderID, fakeTail{}, 1, 1, 2},
			"later bundle missing": {builderID, builderID, fakeTail{missingVersion: 4}, 1 << 20, 2, 3},
			"next bundle missing":  {builderID, holderID, fakeTail{missingVersion: 2}, 1 << 20, 3, 5},
			"gap":                  {builderID, holderID, fakeTail{start: 3}, 1 << 20, 3, 5},
			"local journal":        {holderID, holderID, fakeTail{missingVersion: 4}, 1 << 20, 3, 5},
		} {
			testCase.tail.log = c.log
			changes, err := c.routers[testCase.nodeID].FollowChanges(t.Context(), testCase.tail, keyspace.Range{End: "m"}, 1, ChangeOptions{MaxWait: time.Second, MaxBytes: testCase.maxBytes})
			if err != nil || len(changes.Commits) != testCase.expectedCommitCount || changes.Through != testCase.expectedThrough ||
				changes.SourceNodes[1] != testCase.expectedSource || changes.SourceNodes[2] != testCase.expectedSource {
				t.Errorf("%s: FollowChanges returned %+v and %v, expected %+v", name, changes, err, testCase)
			}
		}
	})
}
