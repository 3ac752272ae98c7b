package builder

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/builder/coverage"
)

// Each Set of bindings that the queues of a lineage retain may grow to a full copy. They retain minAwaitedCheckpointCount,
// or as many as fit in the node's memory divided by awaitedMemoryDivisor. Further queues retain only the keys of their tenants,
// which total at most one more copy.
const (
	minAwaitedCheckpointCount = 4
	awaitedMemoryDivisor      = 32
)

// tenantQueue is a queue of deferred documents.
type tenantQueue struct {
	tokenizerQueue
	// prefix is the tenant, or "" if the keys of the queue have no common prefix.
	prefix string
	// documents holds those of jobs and of the running batches.
	documents roaring.Bitmap
	// awaited is published once it binds none of documents. Its Round is 0 if there is none.
	// Without it, a tenant that keeps adding documents would advance only when all tenants do.
	awaited coverage.Checkpoint
	// awaitedRange is the part of the lineage's range that awaited has.
	awaitedRange   keyspace.Range
	runningBatches []*runningBatch
	// lastRequiredDocument is the highest of documents that the last cancellation left.
	lastRequiredDocument uint32
	// publishedThrough is the version of the newest published generation that binds none of documents.
	publishedThrough uint64
}

func (q *tenantQueue) hasDocumentOf(checkpoint coverage.Checkpoint) bool {
	return !q.documents.IsEmpty() && checkpoint.MayBind(q.documents.Minimum())
}

// assignCheckpointLocked makes the queues without a checkpoint await newest, or their part of it.
func (l *lineage) assignCheckpointLocked(newest coverage.Checkpoint) {
	d, rounds := &l.deferred, []uint32{newest.Round}
	for _, queue := range d.queues {
		if round := queue.awaited.Round; round != 0 && queue.awaitedRange == l.keyRange && !slices.Contains(rounds, round) {
			rounds = append(rounds, round)
		}
	}
	hasMemory := len(rounds) <= minAwaitedCheckpointCount || int64(len(rounds))*newest.Bindings.GetMemoryBytes() <= l.host.config.GetMemoryBytes()/awaitedMemoryDivisor
	// The queues without a prefix need the whole range, and share one checkpoint beyond the limit.
	hasPrefix := func(name string) bool { return getTenant(name) != "" }
	isExtraCheckpointUsed := false
	for name, queue := range d.queues {
		isExtraCheckpointUsed = isExtraCheckpointUsed || !hasPrefix(name) && queue.awaited.Round != 0
	}
	for name, queue := range d.queues {
		switch {
		case queue.awaited.Round != 0 || !queue.hasDocumentOf(newest):
		case hasMemory || !hasPrefix(name) && !isExtraCheckpointUsed:
			queue.awaited, queue.awaitedRange = newest, l.keyRange
		case hasPrefix(name):
			queue.awaited, queue.awaitedRange = newest, keyspace.NewPrefixRange(name).Intersect(l.keyRange)
			queue.awaited.From, queue.awaited.Bindings = newest.Through, newest.Bindings.Clip(queue.awaitedRange)
		}
	}
}

// finishDeferredJobsLocked publishes the checkpoint that queue awaits, if attempted had its last documents.
func (l *lineage) finishDeferredJobsLocked(queue *tenantQueue, attempted []tokenizerJob) {
	for _, job := range attempted {
		queue.documents.Remove(job.document)
	}
	if !queue.hasDocumentOf(l.tracker.GetNewestCheckpoint()) {
		// publishPartialTextLocked has published that checkpoint. The queue may get further jobs before its workers end.
		queue.awaited = coverage.Checkpoint{}
		l.advanceQueueHoldLocked(queue, l.newestPartial)
		return
	}
	checkpoint, keyRange := queue.awaited, queue.awaitedRange
	if checkpoint.Round == 0 || queue.hasDocumentOf(checkpoint) {
		return
	}
	queue.awaited = coverage.Checkpoint{}
	newest, pending := l.tracker.FindPartialCheckpoint()
	l.assignCheckpointLocked(newest)
	if !l.isServing {
		return
	}
	if published := l.publishPartialCheckpointLocked(checkpoint, keyRange, pending); published != nil {
		l.advanceQueueHoldLocked(queue, published)
	}
}
