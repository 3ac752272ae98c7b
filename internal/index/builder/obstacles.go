package builder

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	writeProbeInterval = 5 * time.Second
	// writeFailureDuration is how long a node stays unwritable for the leader, since a probe may fit where an index file does not.
	writeFailureDuration = 30 * time.Second
)

// conditionTimer measures how long a condition has held. It is safe for concurrent use.
type conditionTimer struct{ startTime atomic.Pointer[time.Time] }

func (t *conditionTimer) setCondition(isActive bool) {
	if !isActive {
		t.startTime.Store(nil)
	} else if t.startTime.Load() == nil {
		t.startTime.CompareAndSwap(nil, new(time.Now()))
	}
}

func (t *conditionTimer) measureDuration() (duration time.Duration, isActive bool) {
	if startTime := t.startTime.Load(); startTime != nil {
		return time.Since(*startTime), true
	}
	return 0, false
}

// fillObstacle sets the most severe reason for which the partition does not advance, if any.
func (p *partition) fillObstacle(report *topologypb.IndexPartitionReport) {
	type timedObstacle struct {
		timer    *conditionTimer
		obstacle topologypb.IndexObstacle
	}
	candidates := []timedObstacle{
		{&p.defectTimer, topologypb.IndexObstacle_INDEX_OBSTACLE_DEFECT}, {&p.overheadTimer, topologypb.IndexObstacle_INDEX_OBSTACLE_MEMORY},
		{&p.pageWriteTimer, topologypb.IndexObstacle_INDEX_OBSTACLE_DISK},
	}
	if l := p.getCurrent(); l != nil {
		candidates = append(candidates, timedObstacle{&l.flushWaitTimer, topologypb.IndexObstacle_INDEX_OBSTACLE_DISK},
			timedObstacle{&l.readFailureTimer, topologypb.IndexObstacle_INDEX_OBSTACLE_SHARDS}, timedObstacle{&l.bodyFailureTimer, topologypb.IndexObstacle_INDEX_OBSTACLE_BODIES})
	}
	for _, candidate := range append(candidates, timedObstacle{&p.suspensionTimer, topologypb.IndexObstacle_INDEX_OBSTACLE_REBUILD_MEMORY}) {
		if duration, isActive := candidate.timer.measureDuration(); isActive {
			report.Obstacle, report.ObstacleMs = candidate.obstacle, uint64(duration.Milliseconds())
			break
		}
	}
	if report.Obstacle != topologypb.IndexObstacle_INDEX_OBSTACLE_DISK && p.host.config.Disk.IsStalled() && p.host.pages.GetStatistics().IsBusy {
		report.Obstacle, report.ObstacleMs = topologypb.IndexObstacle_INDEX_OBSTACLE_DISK, 0
	}
}

// recordWriteFailure starts the probes of the index directory.
func (h *Host) recordWriteFailure() {
	h.writeFailureTime.Store(new(time.Now()))
	h.probeSignal.Send()
}

func (h *Host) isUnwritable() bool {
	failureTime := h.writeFailureTime.Load()
	return failureTime != nil && time.Since(*failureTime) < writeFailureDuration
}

// probeDirectory keeps isUnwritable true after the node's partitions have moved, so that the leader does not return them.
func (h *Host) probeDirectory(ctx context.Context) {
	for h.probeSignal.Wait(ctx) && lifetime.Sleep(ctx, writeProbeInterval) {
		if h.store.ProbeWrite() != nil {
			h.recordWriteFailure()
		}
	}
}
