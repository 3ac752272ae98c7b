package shard

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

func TestResumedReaderWaitsForThePacerOncePerReadAhead(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1), newShard("m", 2)}, func(t *testing.T, c *testCluster) {
		var expected, versions []keyspace.Version
		for index := range 400 {
			expected = append(expected, c.put(fmt.Sprint([]string{"a", "b", "c", "z"}[index%4], index), strings.Repeat("d", 8<<10)))
		}
		c.waitUntilConverged()
		c.budget.JournalReads = throttle.NewLimiter(1 << 20)
		for _, id := range []topology.NodeID{1, 2} {
			c.startNode(id, c.stopNode(id))
		}
		c.waitUntilConverged()
		startTime := time.Now()
		for after := keyspace.InitialVersion; len(versions) < len(expected); {
			exhaustShare(c.budget.JournalReads, time.Second)
			_, err := c.routers[1].ReadChanges(t.Context(), keyspace.FullRange, after, ChangeOptions{MaxBytes: 128 << 10, SizeLimit: 1})
			if _, isExcess := errors.AsType[*PageSizeError](err); !isExcess {
				t.Fatalf("the read after version %d returned error %v, expected a PageSizeError", after, err)
			}
			changes, err := c.routers[1].ReadChanges(t.Context(), keyspace.FullRange, after, ChangeOptions{MaxBytes: 128 << 10})
			if err != nil {
				t.Fatal(err)
			}
			for _, commit := range changes.Commits {
				versions = append(versions, commit.Version)
			}
			after = changes.Through
		}
		if !slices.Equal(versions, expected) {
			t.Errorf("the reads returned versions %v, expected %v", versions, expected)
		}
		if waitCount := int(time.Since(startTime) / time.Second); waitCount == 0 || waitCount > 8 {
			t.Errorf("reading 3.2 MiB waited for the pacer %d times, expected 1 to 8", waitCount)
		}
		version := c.put("a", "descriptor")
		c.waitUntilConverged()
		changes, err := c.routers[1].ReadChanges(t.Context(), keyspace.FullRange, version-3, ChangeOptions{})
		if err != nil || len(changes.Commits) != 3 {
			t.Errorf("a read of 2 cached commits and a later one returned %d commits and error %v, expected 3 commits", len(changes.Commits), err)
		}
	})
}

func TestChangeCacheIsBoundedAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache changeCache
		mutations := []object.Mutation{{Key: "a", Descriptor: make([]byte, getChangeCacheCapacity()/16)}}
		for after := range keyspace.Version(100) {
			cache.addPage(keyspace.RangeSet{keyspace.FullRange}, after, changejournal.Page{Commits: []object.Commit{{Version: after + 1, Mutations: mutations}}, Through: after + 1})
		}
		if byteCount := cache.reserveReadAhead(keyspace.RangeSet{keyspace.FullRange}, 0); len(cache.pages) != 15 || byteCount > maxReadAheadBytes/8 {
			t.Errorf("the cache has %d pages and reads %d bytes ahead, expected 15 and at most %d", len(cache.pages), byteCount, maxReadAheadBytes/8)
		}
		if _, isFound := cache.findPage(keyspace.RangeSet{keyspace.NewPrefixRange("b")}, 99, 1); isFound {
			t.Error("findPage returned a page of another range")
		}
		time.Sleep(cachedPageTTL)
		if cache.removeExpiredPages(); len(cache.pages) != 0 {
			t.Errorf("the cache has %d pages after cachedPageTTL, expected 0", len(cache.pages))
		}
	})
}
