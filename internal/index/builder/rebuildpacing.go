package builder

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// The background limiter counts bytes, and a storage node without commits of its own never lowers it. But small objects
// mostly cost processor time, much of it on other nodes. See journal/index-cost-in-a-fleet.md.
const (
	// While the cluster makes busyCommitCount commits in busyWindow, the rebuilds of a node may cause rebuildProcessorShare of its processors' time.
	busyCommitCount       = 600
	busyWindow            = 3 * time.Second
	rebuildProcessorShare = 1.0 / 16
	// These costs include those of the replica and of the holder.
	keyScanCost  = 3 * time.Microsecond
	documentCost = 60 * time.Microsecond
	bodyByteCost = 10 * time.Nanosecond
	// maxPacedDocumentCount keeps each burst short.
	maxPacedDocumentCount = 1024
)

// newRebuildLimiter returns a limiter of microseconds.
func newRebuildLimiter(processorCount int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(1e6*rebuildProcessorShare*float64(processorCount)), int((maxPacedDocumentCount * documentCost).Microseconds()))
}

func (l *lineage) isRebuilding() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.progress.isActive && l.recovery == recoveryRebuild
}

// isPaced is false for other recoveries than a rebuild, since those are small and searches wait for them.
func (l *lineage) isPaced() bool {
	return l.isRebuilding() && l.host.timeline.countVersionsSince(time.Now().Add(-busyWindow)) >= busyCommitCount
}

// paceRebuild waits until the lineage may cause cost, or ctx ends.
func (l *lineage) paceRebuild(ctx context.Context, cost time.Duration) {
	limiter := l.host.rebuildLimiter
	for remaining := int(cost.Microseconds()); remaining > 0 && ctx.Err() == nil && l.isPaced(); remaining -= limiter.Burst() {
		lifetime.Sleep(ctx, limiter.ReserveN(time.Now(), min(remaining, limiter.Burst())).Delay())
	}
}

func (b backfillBatch) estimateCost() (cost time.Duration) {
	for _, size := range b.sizes {
		cost += documentCost + bodyByteCost*time.Duration(min(size, maxBufferedBodyBytes))
	}
	return cost
}
