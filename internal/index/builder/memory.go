package builder

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/index/bindings"
)

// Splits and moves bound the size of a partition, and both wait for disks: a predecessor follows its
// whole range until its successors have copied its files. So the lineages of a node share a budget for
// the memory that they have gained since their last persists. While it is exceeded, each lineage above an
// equal share stops reading commits and bodies until it has persisted. A predecessor persists only once,
// so it may stay behind, and the controller then prefers its successors. See journal/disk-faults.md.

const (
	// The budget is the node's memory divided by unpersistedMemoryDivisor.
	unpersistedMemoryDivisor = 16
	// memoryPollInterval is how often a task that waits for a flush or a persist checks again.
	memoryPollInterval = 20 * time.Millisecond
)

// getStateBytesLocked returns the size of the content table and of set, which may be nil.
func (l *lineage) getStateBytesLocked(set *bindings.Set) int64 {
	if set == nil {
		return l.tracker.GetMemoryBytes()
	}
	return l.tracker.GetMemoryBytes() + set.GetMemoryBytes()
}

// getUnpersistedBytes returns the bytes that count toward the budget. It returns 0 if l is nil.
func (l *lineage) getUnpersistedBytes() int64 {
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stateBytes := l.getStateBytesLocked(l.tracker.GetNewestCheckpoint().Bindings)
	return max(0, stateBytes-l.persistedStateBytes) + l.getSegmentMemoryBytesLocked()
}

func (l *lineage) exceedsMemoryBudget() bool {
	budgetBytes, partitions := l.host.config.GetMemoryBytes()/unpersistedMemoryDivisor, l.host.listPartitions()
	if l.getUnpersistedBytes() <= budgetBytes/int64(max(len(partitions), 1)) {
		return false
	}
	for _, running := range partitions {
		current, replacement := running.getLineages()
		budgetBytes -= current.getUnpersistedBytes() + replacement.getUnpersistedBytes()
	}
	return budgetBytes < 0
}

// waitForMemoryBudget requests persists until the lineage may grow. It returns false if ctx ends first.
func (l *lineage) waitForMemoryBudget(ctx context.Context) bool {
	defer l.persistWaitTimer.setCondition(false)
	for l.exceedsMemoryBudget() {
		l.persistWaitTimer.setCondition(true)
		l.mutex.Lock()
		wasUrgent := l.isPersistUrgent
		l.isPersistUrgent = true
		l.mutex.Unlock()
		if !wasUrgent {
			l.diskSignal.Send()
		}
		if !lifetime.Sleep(ctx, memoryPollInterval) {
			return false
		}
	}
	return true
}
