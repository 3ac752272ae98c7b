package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// slowScanStore takes 100 ms for each entry of a scan.
type slowScanStore struct{ store.Store }

func (s slowScanStore) Scan(version keyspace.Version, keyRange keyspace.Range, visit store.Visitor) error {
	return s.Store.Scan(version, keyRange, func(entry object.Entry) string {
		time.Sleep(100 * time.Millisecond)
		return visit(entry)
	})
}

func TestSlowPinnedListingIsDividedIntoCalls(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		const keyCount = 100
		c.options.OpenStore = func(config store.Config) (store.Store, error) {
			opened, err := openPageStore(config)
			return slowScanStore{opened}, err
		}
		c.startNode(1, c.stopNode(1))
		for index := range keyCount {
			c.put(fmt.Sprint(index), "old")
		}
		version := c.put("0", "new")
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) {
			watermarks.ReadFloor, watermarks.Pins = version, []*topologypb.Pin{{Version: version - 1, Range: topology.EncodeRange(keyspace.FullRange)}}
		})
		page, err := c.routers[2].List(t.Context(), version-1, ListOptions{Range: keyspace.FullRange})
		if err != nil || len(page.Entries) != keyCount || page.NextStart != "" {
			t.Errorf("List returned %d entries, NextStart %q and error %v, expected all %d", len(page.Entries), page.NextStart, err, keyCount)
		}
	})
}
