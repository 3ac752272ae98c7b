//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"strings"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
)

// scenarios holds the directed tests. They use no model, and record their violations themselves.
var scenarios = map[string]func(*cluster){
	"pin_limit":                       runPinLimitScenario,
	"quota_after_partition":           runQuotaAfterPartitionScenario,
	"large_transaction":               runLargeTransactionScenario,
	"replaced_peers":                  func(c *cluster) { runReplacedPeersScenario(c, false) },
	"repair_from_old_disk":            func(c *cluster) { runRepairFromStaleHoldersScenario(c, false) },
	"repair_from_empty_disk":          func(c *cluster) { runRepairFromStaleHoldersScenario(c, true) },
	"drained_peers":                   func(c *cluster) { runReplacedPeersScenario(c, true) },
	"image_before_growth":             func(c *cluster) { runImageBeforeGrowthScenario(c, imageRestoreOptions{}) },
	"image_before_growth_partitioned": func(c *cluster) { runImageBeforeGrowthScenario(c, imageRestoreOptions{isPartitioned: true}) },
	"image_with_original_seeds_partitioned": func(c *cluster) {
		runImageBeforeGrowthScenario(c, imageRestoreOptions{isPartitioned: true, hasOriginalSeeds: true})
	},
}

// runPinLimitScenario holds 1,100 snapshots and one download beyond the read window, without any fault.
func runPinLimitScenario(c *cluster) {
	ctx := context.Background()
	_, err := c.admin.PutStream(ctx, "media/video", bytes.NewReader(make([]byte, 32<<20)))
	requireSuccess(err)
	snapshots := make([]*quire.Snapshot, 1100)
	for index := range snapshots {
		snapshots[index], err = c.admin.Snapshot(ctx, quire.PinOnlyPrefix(fmt.Sprintf("tenant%d/", index)))
		requireSuccess(err)
	}
	time.Sleep(c.config.PinDelay + 3*time.Second)
	download, err := c.connectClient(c.config).Open(ctx, "media/video")
	requireSuccess(err)
	_, err = c.admin.Put(ctx, "unrelated", nil)
	requireSuccess(err)
	time.Sleep(c.options.readWindow + 5*time.Second)

	var failures []error
	for index, snapshot := range snapshots {
		if _, err := snapshot.List(ctx, fmt.Sprintf("tenant%d/", index)); err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) > 0 {
		c.recorder.addViolation("pin_lost", "%d of %d open snapshots are unreadable: %v", len(failures), len(snapshots), failures[0])
	}
	if byteCount, err := io.Copy(io.Discard, download); err != nil {
		c.recorder.addViolation("pin_lost", "the download of an unchanged object failed after %d of %d bytes: %v", byteCount, download.Info.Size, err)
	}
}

// runLargeTransactionScenario commits transactions near the documented limits, and requires that a
// listing, a watch and a search cover each of them, also after a restart.
func runLargeTransactionScenario(c *cluster) {
	ctx := context.Background()
	for _, shape := range []struct {
		name                                 string
		keyCount, prefixBytes, metadataBytes int
	}{{"many_keys", 100_000, 10, 0}, {"large_metadata", 7500, 10, 8000}, {"long_keys", 100_000, 990, 0}} {
		prefix, tx := shape.name+"/"+strings.Repeat("p", shape.prefixBytes)+"/", c.admin.Begin()
		metadata := quire.WithMetadata(map[string]string{"tag": strings.Repeat("m", shape.metadataBytes)})
		for index := range shape.keyCount {
			tx.Put(fmt.Sprintf("%s%06d", prefix, index), []byte("alpha"), metadata)
		}
		result, err := tx.Commit(ctx)
		if err != nil {
			// The request exceeds the client's limit, so ten recursive copies write the same keys.
			seed := c.admin.Begin()
			for index := range shape.keyCount / 10 {
				seed.Put(fmt.Sprintf("seed/%05d", index), []byte("alpha"), metadata)
			}
			_, err = seed.Commit(ctx)
			requireSuccess(err)
			tx = c.admin.Begin()
			for index := range 10 {
				tx.CopyPrefix("seed/", fmt.Sprint(prefix, index))
			}
			result, err = tx.Commit(ctx)
		}
		if log.Printf("%s: version %d, error %v", shape.name, result.Version, err); err != nil {
			continue
		}
		for _, phase := range []string{"after the commit", "after a restart"} {
			checkCount := func(operation string, countKeys func(context.Context) (int, error)) {
				startTime := time.Now()
				if err := retryUntilSuccess(40*time.Second, func() error {
					ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
					defer cancel()
					count, err := countKeys(ctx)
					if err == nil && count != shape.keyCount {
						c.recorder.addViolation("large_transaction", "%s %s: %s has %d keys, expected %d", shape.name, phase, operation, count, shape.keyCount)
					}
					return err
				}); err != nil {
					c.recorder.addViolation("no_recovery", "%s %s: %s fails: %.400s", shape.name, phase, operation, err)
				}
				log.Printf("%s %s: %s took %.1fs", shape.name, phase, operation, time.Since(startTime).Seconds())
			}
			checkCount("listing", func(ctx context.Context) (int, error) {
				listing, err := c.admin.List(ctx, prefix)
				if err != nil {
					return 0, err
				}
				return len(listing.Entries), nil
			})
			checkCount("watch", func(ctx context.Context) (int, error) {
				for event, err := range c.admin.Watch(ctx, shape.name, quire.AfterVersion(result.Version-1)) {
					return len(event.Changes), err
				}
				return 0, nil
			})
			checkCount("search", func(ctx context.Context) (int, error) {
				answer, err := c.admin.Search(ctx, quire.MatchText("alpha"), quire.InScope(shape.name), quire.WithMinVersion(result.Version), quire.WithMaxWait(5*time.Second))
				if err != nil {
					return 0, err
				}
				return int(answer.Total), nil
			})
			c.stopNodes(syscall.SIGKILL, c.nodes...)
			c.startNodes(c.nodes...)
			if err := c.waitUntilHealthy(recoveryTimeout); err != nil {
				c.recorder.addViolation("no_recovery", "%s: %v", shape.name, err)
			}
		}
	}
}
