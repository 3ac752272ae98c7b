package shard

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// A poll that wakes allocates when it waits again.
func TestCommitsElsewhereDoNotWakeLongPolls(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		const pollCount = 2000
		var polls sync.WaitGroup
		results := make([]Changes, pollCount)
		for index := range pollCount {
			polls.Go(func() {
				results[index], _ = c.routers[1].ReadChanges(t.Context(), keyspace.NewPrefixRange(fmt.Sprintf("idle/%d/", index)), 1, ChangeOptions{MaxWait: 30 * time.Second})
			})
		}
		synctest.Wait()
		allocationCount := testing.AllocsPerRun(50, func() {
			c.put("idle/busy", "descriptor")
			synctest.Wait()
		})
		if allocationCount > pollCount/4 {
			t.Errorf("a commit beside %d idle polls made %v allocations", pollCount, allocationCount)
		}
		version := c.put("idle/7/key", "descriptor")
		polls.Wait()
		for index, changes := range results {
			if changes.Through != version || (len(changes.Commits) == 1) != (index == 7) {
				t.Fatalf("poll %d returned %+v, expected version %d and a commit only for poll 7", index, changes, version)
			}
		}
	})
}

func TestStalledReplicaEndsLongPolls(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		time.AfterFunc(5*time.Second, func() {
			c.log.update(func() { c.log.missingVersion = 2 })
			c.put("a", "descriptor")
		})
		startTime := time.Now()
		_, err := c.routers[1].ReadChanges(t.Context(), keyspace.FullRange, 1, ChangeOptions{MaxWait: time.Minute})
		if elapsed := time.Since(startTime); !errcode.Has(err, errcode.Unavailable) || elapsed > 5*time.Second+3*versionTimeout {
			t.Errorf("ReadChanges returned error %v after %v, expected Unavailable soon after the stall", err, elapsed)
		}
	})
}

func TestLongPollFollowsAMovedShard(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		ctx, cancel := context.WithCancel(t.Context())
		var poll sync.WaitGroup
		defer poll.Wait()
		defer cancel()
		poll.Go(func() {
			if changes, err := c.routers[1].ReadChanges(ctx, keyspace.NewPrefixRange("a/"), 1, ChangeOptions{MaxWait: time.Hour}); len(changes.Commits) != 1 {
				t.Errorf("ReadChanges returned %+v and error %v, expected one commit", changes, err)
			}
		})
		c.setShards(newShard("", 1, 2))
		c.waitUntilConverged()
		c.setShards(newShard("", 2))
		c.waitUntilConverged()
		c.put("a/key", "descriptor")
		time.Sleep(time.Second)
	})
}

func TestSizeLimitAppliesToLocalAndRemoteReplicas(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		c.put("a", "descriptor")
		for id, router := range c.routers {
			_, err := router.ReadChanges(t.Context(), keyspace.FullRange, 1, ChangeOptions{MaxWait: time.Second, SizeLimit: 1})
			excess, isExcess := errors.AsType[*PageSizeError](err)
			if !isExcess {
				t.Fatalf("node %d returned error %v, expected a PageSizeError", id, err)
			}
			changes, err := router.ReadChanges(t.Context(), keyspace.FullRange, 1, ChangeOptions{SizeLimit: excess.ByteCount})
			if err != nil || len(changes.Commits) != 1 {
				t.Errorf("node %d returned %d commits and error %v for SizeLimit %d, expected one commit", id, len(changes.Commits), err, excess.ByteCount)
			}
		}
	})
}
