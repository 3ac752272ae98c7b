package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// historyCoreShare is the share of each core for reads of the stored journal, until busyDuration after
	// the last applied commit. See journal/hot-replicas.md.
	historyCoreShare = 1.0 / 24
	busyDuration     = 100 * time.Millisecond
	// maxHistoryDelay keeps a delayed read within its caller's timeout.
	maxHistoryDelay = time.Second
)

// historyPacer bounds the time spent on reads of the stored journal. A byte rate would not: such a read
// decodes the commits of all ranges, however few it returns.
type historyPacer struct {
	lastCommitTime atomic.Pointer[time.Time]

	mutex      sync.Mutex
	resumeTime time.Time
}

func (p *historyPacer) waitForBudget(ctx context.Context) {
	p.mutex.Lock()
	delay := time.Until(p.resumeTime)
	p.mutex.Unlock()
	if delay > 0 {
		lifetime.Sleep(ctx, min(delay, maxHistoryDelay))
	}
}

// chargeRead accounts for a read that began at startTime and has just ended.
func (p *historyPacer) chargeRead(startTime time.Time, coreCount int) {
	if commitTime := p.lastCommitTime.Load(); commitTime == nil || startTime.Sub(*commitTime) > busyDuration {
		return
	}
	cost := time.Duration(float64(time.Since(startTime)) / (historyCoreShare * float64(coreCount)))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.resumeTime = startTime.Add(min(max(p.resumeTime.Sub(startTime), 0)+cost, 2*maxHistoryDelay))
}
