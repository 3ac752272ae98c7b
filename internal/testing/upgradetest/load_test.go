package upgradetest

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// load repeatedly uploads, renames, reads and finds one file in each folder, and fails the test on any error.
type load struct {
	tasks *lifetime.Group
	// Each element belongs to the goroutine of one folder.
	roundCounts       []int
	maxRoundDurations []time.Duration
}

func startLoad(t *testing.T, client *quire.Client, interval time.Duration, folders ...string) *load {
	l := &load{tasks: lifetime.NewGroup(), roundCounts: make([]int, len(folders)), maxRoundDurations: make([]time.Duration, len(folders))}
	t.Cleanup(l.tasks.Stop)
	for index, folder := range folders {
		l.tasks.Start(func(ctx context.Context) {
			for isRunning := true; isRunning; isRunning = lifetime.Sleep(ctx, interval) {
				startTime := time.Now()
				if err := runRound(context.WithoutCancel(ctx), client, folder, l.roundCounts[index]); err != nil {
					t.Errorf("round %d in %s: %v", l.roundCounts[index], folder, err)
					return
				}
				l.roundCounts[index]++
				l.maxRoundDurations[index] = max(l.maxRoundDurations[index], time.Since(startTime))
			}
		})
	}
	return l
}

func runRound(ctx context.Context, client *quire.Client, folder string, round int) error {
	key, nextKey, body := fmt.Sprint(folder, round), fmt.Sprint(folder, round+1), bytes.Repeat(fmt.Appendf(nil, "%d ", round), 100)
	if _, err := client.Put(ctx, key, body); err != nil {
		return err
	}
	result, err := client.Transact(ctx, func(tx *quire.Tx) error {
		listing, err := tx.List(ctx, folder)
		if err == nil && (len(listing.Entries) != 1 || listing.Entries[0].Key != key) {
			return fmt.Errorf("listed %v, expected only %s", listing.Entries, key)
		}
		tx.Move(key, nextKey)
		return err
	})
	if err != nil {
		return err
	}
	stored, err := client.Get(ctx, nextKey)
	if err != nil {
		return err
	}
	found, err := client.Search(ctx, quire.MatchPrefix(folder), quire.WithMinVersion(result.Version))
	if err == nil && (!bytes.Equal(stored.Body, body) || len(found.Hits) != 1 || found.Hits[0].Key != nextKey) {
		return fmt.Errorf("got body %.20q and hits %v, expected body %.20q at %s", stored.Body, found.Hits, body, nextKey)
	}
	return err
}
