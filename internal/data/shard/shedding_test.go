package shard

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

func TestBackloggedReplicaRefusesOnlyReadsThatWouldWait(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		applied := c.commitRandomly(5)
		c.waitUntilConverged()
		c.log.bundleDelay.Store(int64(time.Second))
		latest := c.commitRandomly(5)
		readAt := func(version keyspace.Version) error {
			_, err := c.routers[2].Get(t.Context(), version, []string{"a"})
			return err
		}
		var readers sync.WaitGroup
		for range 2 * minBacklogCount {
			readers.Go(func() {
				if err := readAt(latest); err != nil {
					t.Errorf("a read from before the backlog was old returned %v", err)
				}
			})
		}
		time.Sleep(2 * maxBacklogAge)
		if err := readAt(applied); err != nil {
			t.Errorf("a read of an applied version returned %v", err)
		}
		startTime := time.Now()
		if err := readAt(latest); !errcode.Has(err, errcode.Overloaded) || time.Since(startTime) >= retryDelay {
			t.Errorf("a further read returned %v after %v, expected overloaded without a retry", err, time.Since(startTime))
		}
		readers.Wait()
		if err := readAt(latest); err != nil {
			t.Errorf("a read after the backlog returned %v", err)
		}
	})
}

func TestWaitersEndAtTheirVersionOrTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p progress
		var waiters sync.WaitGroup
		random, startTime := rand.New(rand.NewPCG(1, 2)), time.Now()
		for range 500 {
			version, timeout, isUrgent := 1+random.Uint64N(100), time.Duration(random.IntN(100))*time.Second+time.Millisecond, random.IntN(2) == 0
			waiters.Go(func() {
				publishDelay := time.Duration(version) * time.Second
				isReached := p.waitForVersion(context.Background(), version, timeout, isUrgent)
				if elapsed := time.Since(startTime); isReached != (publishDelay < timeout) || elapsed != min(publishDelay, timeout) {
					t.Errorf("the wait for version %d with timeout %v returned %v after %v", version, timeout, isReached, elapsed)
				}
			})
		}
		for version := range uint64(100) {
			time.Sleep(time.Second)
			p.publish(version + 1)
		}
		waiters.Wait()
		if len(p.waiters) != 0 || p.urgentCount != 0 {
			t.Errorf("%d waiters remain, and urgentCount is %d", len(p.waiters), p.urgentCount)
		}
	})
}

func TestOnlyALowerDemandReplacesThePoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p progress
		isCanceled := false
		cancelPoll := func() { isCanceled = true }
		p.beginPoll(cancelPoll)
		for _, step := range []struct {
			version            uint64
			expectedIsCanceled bool
			expectedDemand     feed.Demand
		}{{5, true, feed.Demand{MinVersion: 5, MaxVersion: 5}}, {7, false, feed.Demand{MinVersion: 5, MaxVersion: 7}}, {3, true, feed.Demand{MinVersion: 3, MaxVersion: 7}}} {
			isCanceled = false
			go p.waitForVersion(t.Context(), step.version, time.Second, true)
			synctest.Wait()
			if demand := p.beginPoll(cancelPoll); isCanceled != step.expectedIsCanceled || demand != step.expectedDemand {
				t.Errorf("after step %+v, isCanceled is %v and the demand %+v", step, isCanceled, demand)
			}
		}
	})
}
