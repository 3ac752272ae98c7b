package shard

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

// exhaustShare makes the next work of share wait for at least delay.
func exhaustShare(share *throttle.Limiter, delay time.Duration) {
	for actual := time.Duration(0); actual < delay; {
		actual = share.ChargeBytes(1 << 10)
	}
}

func TestOnlyReadersOfOldChangesWaitForTheBudget(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		c.budget.JournalReads = throttle.NewLimiter(1 << 20)
		c.startNode(1, c.stopNode(1))
		firstVersion, lastVersion := c.put("a/first", "descriptor"), keyspace.Version(0)
		for index := range maxUnpacedVersions + 1 {
			lastVersion = c.put(fmt.Sprint("b/", index), "descriptor")
		}
		c.waitUntilConverged()
		if !c.replicas[1].journal.IsInMemory(firstVersion) {
			t.Fatalf("the commits after version %d are not in memory", firstVersion)
		}
		exhaustShare(c.budget.JournalReads, time.Second)
		readChanges := func(ctx context.Context, after keyspace.Version) (time.Duration, error) {
			startTime := time.Now()
			_, err := c.replicas[1].readChanges(ctx, keyspace.NewRangeSet(keyspace.NewPrefixRange("b/")), after, ChangeOptions{MaxBytes: 1 << 20})
			return time.Since(startTime), err
		}
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 100 {
			readers.Go(func() {
				if elapsed, err := readChanges(t.Context(), firstVersion); err != nil || elapsed < time.Second {
					t.Errorf("a resumed reader returned error %v after %v, expected a page after 1s", err, elapsed)
				}
			})
		}
		synctest.Wait()
		if elapsed, err := readChanges(t.Context(), lastVersion-10); err != nil || elapsed > 0 {
			t.Errorf("a current reader returned error %v after %v, expected a page at once", err, elapsed)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if _, err := readChanges(ctx, firstVersion); !errcode.Has(err, errcode.Unavailable) {
			t.Errorf("a reader whose context ended returned error %v, expected Unavailable", err)
		}
	})
}

func TestReadsOfOldChangesUseTheirShareOfTheProcessors(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		const readCount, readDuration, expectedShare = 100, 10 * time.Millisecond, 0.1
		c.budget.JournalReads = throttle.NewLimiter(expectedShare * float64(throttle.ConvertProcessorTime(time.Second)))
		c.startNode(1, c.stopNode(1))
		exhaustShare(c.budget.JournalReads, time.Nanosecond)
		startTime := time.Now()
		for range readCount {
			endRead, err := c.replicas[1].beginPacedRead(t.Context(), allKeys)
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(readDuration)
			endRead()
		}
		if share := float64(readCount*readDuration) / float64(time.Since(startTime)); share < 0.99*expectedShare || share > 1.01*expectedShare {
			t.Errorf("the reads took %.3f of one of %d processors, expected %.3f", share, runtime.GOMAXPROCS(0), expectedShare)
		}
	})
}
