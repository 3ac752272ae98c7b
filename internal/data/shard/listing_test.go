package shard

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

func TestPackedListingSpansLocalAndRemoteShards(t *testing.T) {
	runCluster(t, 3, []shardSpec{newShard("", 1), newShard("f/c", 2), newShard("f/e", 3)}, func(t *testing.T, c *testCluster) {
		var version keyspace.Version
		for _, key := range []string{"f/a", "f/b", "f/bb/x", "f/c", "f/d", "f/e", "f/f", "g"} {
			version = c.put(key, string(new(object.Descriptor).Append(nil)))
		}
		for id, router := range c.routers {
			for limit := range 9 {
				options := ListOptions{Range: keyspace.NewPrefixRange("f/"), Prefix: "f/", IsDelimited: true, Limit: limit, IsPacked: true}
				expected := listModel(&c.log.model, version, options)
				page, err := router.List(t.Context(), version, options)
				if err != nil {
					t.Fatal(err)
				}
				keys, err := object.UnpackListing(page.PackedEntries, func(key string, _ keyspace.Version, _ object.Descriptor) string { return key })
				if err != nil || page.NextStart != expected.NextStart || !slices.Equal(page.Witnesses, expected.Witnesses) ||
					!slices.EqualFunc(keys, expected.Entries, func(key string, entry object.Entry) bool { return key == entry.Key }) {
					t.Errorf("node %d with limit %d returned keys %q in %+v, expected %+v; error: %v", id, limit, keys, page, expected, err)
				}
			}
		}
	})
}

func TestLocalReadsStopWhenTheCallerHasGone(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		version := c.put("a", "1")
		c.waitUntilConverged()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, listErr := c.routers[1].List(ctx, version, ListOptions{Range: keyspace.FullRange})
		_, getErr := c.routers[1].Get(ctx, version, []string{"a"})
		if !errors.Is(listErr, context.Canceled) || !errors.Is(getErr, context.Canceled) {
			t.Errorf("List returned %v and Get %v, expected both to wrap context.Canceled", listErr, getErr)
		}
	})
}
