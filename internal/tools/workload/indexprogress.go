package workload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// IndexWaitReport is the result of WaitForIndexes.
type IndexWaitReport struct {
	PartitionCount int `json:"partition_count"`
	// These are the times at which half, 90% and all of the partitions had caught up.
	HalfSeconds   float64 `json:"half_seconds"`
	NinetySeconds float64 `json:"ninety_seconds"`
	LastSeconds   float64 `json:"last_seconds"`
	// RebalancedSeconds is the time at which the placement was known to be stable, or nil if it was not within its timeout.
	RebalancedSeconds *float64 `json:"rebalanced_seconds"`
}

// WaitForIndexes returns once the indexes cover every earlier commit, and their placement has stopped
// changing or rebalanceTimeout has passed.
func WaitForIndexes(ctx context.Context, backend Backend, rebalanceTimeout time.Duration) (*IndexWaitReport, error) {
	source, hasPartitions := backend.(PartitionSource)
	if !hasPartitions {
		return nil, errors.New("the store has no index partitions")
	}
	version, err := source.GetVersion(ctx)
	report, startTime := &IndexWaitReport{}, time.Now()
	for err == nil && report.LastSeconds == 0 {
		var partitions []PartitionStatus
		err = retryCall(ctx, func(ctx context.Context) (err error) {
			partitions, err = source.ListIndexPartitions(ctx)
			return err
		})
		if err == nil {
			report.addSample(partitions, version, time.Since(startTime).Seconds())
			lifetime.Sleep(ctx, time.Second)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("wait for the indexes to catch up: %w", err)
	}
	rebalanceCtx, cancel := context.WithTimeout(ctx, rebalanceTimeout)
	defer cancel()
	if err := waitForRebalancing(rebalanceCtx, backend); err == nil {
		report.RebalancedSeconds = new(time.Since(startTime).Seconds())
	} else if ctx.Err() != nil || rebalanceCtx.Err() == nil {
		return nil, err
	}
	return report, nil
}

func (r *IndexWaitReport) addSample(partitions []PartitionStatus, version uint64, elapsedSeconds float64) {
	currentCount := 0
	for _, partition := range partitions {
		if partition.IndexedVersion >= version {
			currentCount++
		}
	}
	r.PartitionCount = len(partitions)
	for percent, seconds := range map[int]*float64{50: &r.HalfSeconds, 90: &r.NinetySeconds, 100: &r.LastSeconds} {
		if *seconds == 0 && 100*currentCount >= percent*len(partitions) {
			*seconds = elapsedSeconds
		}
	}
}
