package builder

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/coverage"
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
	// The superseded pages of the sweep bases of a node may take a budget divided by sweepMemoryDivisor.
	sweepMemoryDivisor = 2
)

// sweepBase is a checkpoint on which a sweep relies, with the time and the lineage's counters at it.
type sweepBase struct {
	coverage.Checkpoint
	captureTime                time.Time
	changeCount, documentCount uint64
	// bound caches the result of getBoundDocuments, and replaces Bindings once those are released.
	bound *roaring.Bitmap
}

func (b *sweepBase) isCaptured() bool { return b.Bindings != nil || b.bound != nil }

// getBoundDocuments returns the documents that have a key at b.Through.
func (b *sweepBase) getBoundDocuments() *roaring.Bitmap {
	if b.bound == nil {
		b.bound = b.Bindings.GetView(b.Through, keyspace.FullRange).BuildDocumentBitmap()
	}
	return b.bound
}

// releaseSweepBindings drops the trees of base and of the last sweep once later rounds have replaced too many of their pages.
func (l *lineage) releaseSweepBindings(base *sweepBase) {
	newest, maxBytes := l.getCheckpoint().Bindings, l.host.getBufferShareBytes()/sweepMemoryDivisor
	exceedsLimit := func(set *bindings.Set) bool { return set != nil && set.GetUnsharedBytes(newest) > maxBytes }
	if exceedsLimit(base.Bindings) {
		base.getBoundDocuments()
		base.Bindings = nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// No persist uses a checkpoint above that age.
	if exceedsLimit(l.lastSweep.Bindings) || time.Since(l.lastSweep.captureTime) > l.getMaxPersistedAge() {
		l.lastSweep.Checkpoint = coverage.Checkpoint{}
	}
}

// sweepIfDue removes the documents that no key has bound since the previous call chose base.
func (l *lineage) sweepIfDue(base *sweepBase) {
	if base.isCaptured() && l.isSweepDue(base) {
		lease := l.host.config.Processors.NewLease()
		lease.Acquire()
		defer lease.Release()
		bound := base.getBoundDocuments()
		base.bound = nil
		var sweep *coverage.Sweep
		l.runLocked(func() {
			if removed := l.tracker.RemoveCanceledDocuments(base.Checkpoint, roaring.AndNot(l.deferred.canceled, bound)); !removed.IsEmpty() {
				l.deferred.removeDocuments(removed)
				l.publishTextLocked(false)
			}
			sweep = l.tracker.BeginSweep(base.Checkpoint, bound)
		})
		for hasMore := sweep != nil; hasMore; {
			lease.Acquire()
			l.runLocked(func() { hasMore = l.tracker.ContinueSweep(sweep, sweepStepSlotCount) })
		}
		l.mutex.Lock()
		l.sweptNextDocument, l.sweptThrough = base.GetNextDocument(), base.Through
		l.lastSweep, base.Checkpoint = *base, coverage.Checkpoint{}
		l.mutex.Unlock()
	}
	l.releaseSweepBindings(base)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !base.isCaptured() && base.changeCount != l.changeCount && !l.progress.isScanning {
		*base = sweepBase{Checkpoint: l.tracker.GetNewestCheckpoint(), captureTime: time.Now(), changeCount: l.changeCount, documentCount: l.documentCount}
	}
}

func (l *lineage) isSweepDue(base *sweepBase) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := quietSweepDelay
	if l.tracker.IsAwaitingCheckpointBefore(base.Checkpoint) {
		delay = maxSweepDelay
	} else if l.documentCount-base.documentCount > l.tracker.GetLiveCount()/sweepGrowthDivisor {
		delay = minSweepDelay
	}
	return time.Since(base.captureTime) >= delay
}
