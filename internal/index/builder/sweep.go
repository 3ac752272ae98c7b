package builder

import (
	"time"

	"github.com/palisade-docs/quire/internal/index/builder/coverage"
	"github.com/palisade-docs/quire/internal/keyspace"
)

const (
	// Content stays known for at least minSweepDelay after it lost its last key, so that it can be
	// bound again without being tokenized.
	minSweepDelay = 5 * time.Second
	// A sweep examines every key. It waits for quietSweepDelay unless the documents have grown by
	// one part in sweepGrowthDivisor.
	quietSweepDelay    = 30 * time.Second
	sweepGrowthDivisor = 32
	// maxSweepDelay bounds the wait for a text generation that a sweep would make impossible.
	maxSweepDelay = 2 * time.Minute
	// sweepStepSlotCount bounds the time for which a sweep blocks the follower.
	sweepStepSlotCount = 1 << 16
)

// sweepSchedule holds the checkpoint on which the next sweep relies.
type sweepSchedule struct {
	base coverage.Checkpoint
	// sweptTime is the baseTime of the last sweep.
	baseTime, sweptTime time.Time
	// changeCount and documentCount are the lineage's counters at base.
	changeCount, documentCount uint64
}

// sweepIfDue removes the documents that no key has bound since the previous call chose a base.
func (l *lineage) sweepIfDue(schedule *sweepSchedule) {
	if schedule.base.Bindings != nil && l.isSweepDue(schedule) {
		bound := schedule.base.Bindings.GetView(schedule.base.Through, keyspace.FullRange).GetDocuments().Documents
		l.mutex.Lock()
		sweep := l.tracker.BeginSweep(schedule.base, bound)
		l.mutex.Unlock()
		for hasMore := sweep != nil; hasMore; {
			l.mutex.Lock()
			hasMore = l.tracker.ContinueSweep(sweep, sweepStepSlotCount)
			l.mutex.Unlock()
		}
		schedule.base, schedule.sweptTime = coverage.Checkpoint{}, schedule.baseTime
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if schedule.base.Bindings == nil && schedule.changeCount != l.changeCount && !l.progress.isScanning {
		schedule.base, schedule.baseTime = l.tracker.GetNewestCheckpoint(), time.Now()
		schedule.changeCount, schedule.documentCount = l.changeCount, l.documentCount
	}
}

func (l *lineage) isSweepDue(schedule *sweepSchedule) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := quietSweepDelay
	if l.tracker.IsAwaitingCheckpointBefore(schedule.base) {
		delay = maxSweepDelay
	} else if l.documentCount-schedule.documentCount > l.tracker.GetLiveCount()/sweepGrowthDivisor {
		delay = minSweepDelay
	}
	return time.Since(schedule.baseTime) >= delay
}
