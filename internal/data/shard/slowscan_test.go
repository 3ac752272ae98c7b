package shard

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/pagestore"
	"github.com/palisade-docs/quire/internal/storage/throttle"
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

func TestPinnedListingPassesManyLaterKeysOnASlowDisk(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		var isSlow atomic.Bool
		c.options.OpenStore = func(config store.Config) (store.Store, error) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isSlow.Load() && operation.Kind == errorfs.OpFileReadAt {
					time.Sleep(20 * time.Millisecond)
				}
				return nil
			}))
			return pagestore.Options{CacheBytes: 1, PageBytes: 128}.Open(config)
		}
		c.startNode(1, c.stopNode(1))
		expectedKeys := []string{"a", "file-0500", "manifest"}
		for _, key := range expectedKeys {
			c.put(key, "old")
		}
		pinnedVersion := c.log.getVersion()
		for index := range 1000 {
			c.put(fmt.Sprintf("file-%04d", index), strings.Repeat("d", 100))
		}
		c.waitUntilConverged()
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) {
			watermarks.ReadFloor, watermarks.Pins = c.log.getVersion(), []*topologypb.Pin{{Version: pinnedVersion, Range: topology.EncodeRange(keyspace.FullRange)}}
		})
		isSlow.Store(true)
		defer isSlow.Store(false)
		page, err := c.routers[2].List(t.Context(), pinnedVersion, ListOptions{Range: keyspace.FullRange})
		isExpected := func(entry object.Entry, key string) bool {
			return entry.Key == key && string(entry.Descriptor) == "old"
		}
		if err != nil || !slices.EqualFunc(page.Entries, expectedKeys, isExpected) || page.NextStart != "" {
			t.Errorf("List returned %+v and error %v, expected the old values of %q", page, err, expectedKeys)
		}
	})
}

func TestServedReadsLowerTheBackgroundRate(t *testing.T) {
	maxRate := throttle.NewBudget().Maintenance.GetRate()
	for _, routerID := range []topology.NodeID{1, 2} {
		for _, isList := range []bool{false, true} {
			t.Run(fmt.Sprintf("router=%d,list=%t", routerID, isList), func(t *testing.T) {
				runCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
					c.budget = throttle.NewBudget()
					c.startNode(1, c.stopNode(1))
					c.put("a", "body")
					c.waitUntilConverged()
					for range 50 {
						err := c.budget.Maintenance.WaitForBytes(t.Context(), 4<<20)
						if err == nil && isList {
							_, err = c.routers[routerID].List(t.Context(), c.log.getVersion(), ListOptions{Range: keyspace.FullRange})
						} else if err == nil {
							_, err = c.routers[routerID].Get(t.Context(), c.log.getVersion(), []string{"a"})
						}
						if err != nil {
							t.Fatal(err)
						}
					}
					if actual := c.budget.Maintenance.GetRate(); actual > maxRate/2 {
						t.Errorf("the background rate is %.0f, expected at most %.0f", actual, maxRate/2)
					}
				})
			})
		}
	}
}
