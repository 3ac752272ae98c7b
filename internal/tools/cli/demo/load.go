package demo

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
)

const loadClientCount = 8

// loadResult describes the acknowledged commits of one runLoad.
type loadResult struct {
	commitCount, retryCount int64
	duration, maxLatency    time.Duration
}

// runLoad runs folder transactions on random folders from concurrent clients, until commitTarget
// have committed. One client calls onHalfway, if set, while the others keep running.
func (d *demo) runLoad(ctx context.Context, commitTarget int64, onHalfway func() error) (loadResult, error) {
	var startedCount, retryCount atomic.Int64
	var maxLatencies [loadClientCount]time.Duration
	startTime := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for clientIndex := range loadClientCount {
		group.Go(func() error {
			for number := startedCount.Add(1); number <= commitTarget; number = startedCount.Add(1) {
				if number == commitTarget/2 && onHalfway != nil {
					if err := onHalfway(); err != nil {
						return err
					}
				}
				transactionStart := time.Now()
				result, err := d.runFolderTransaction(ctx, rand.IntN(len(d.folders)))
				if err != nil {
					return err
				}
				retryCount.Add(int64(result.Attempts - 1))
				maxLatencies[clientIndex] = max(maxLatencies[clientIndex], time.Since(transactionStart))
			}
			return nil
		})
	}
	err := group.Wait()
	result := loadResult{commitCount: commitTarget, retryCount: retryCount.Load(), duration: time.Since(startTime)}
	for _, latency := range maxLatencies {
		result.maxLatency = max(result.maxLatency, latency)
	}
	return result, err
}

func (d *demo) runFolderTransaction(ctx context.Context, folderIndex int) (quire.Result, error) {
	result, err := d.client.Transact(ctx, func(tx *quire.Tx) error { return d.folders[folderIndex].moveFiles(ctx, tx) })
	if err == nil {
		d.acknowledgedCounts[folderIndex].Add(1)
	}
	return result, err
}
