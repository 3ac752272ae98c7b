package builder

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/builder/coverage"
)

// cancelCheckInterval is the minimum time between two searches for unbound jobs, each of which examines every key.
const cancelCheckInterval = 5 * time.Second

var errBatchCanceled = errors.New("a document of the batch lost its last key")

// runningBatch is a batch of a tenantQueue that a worker is tokenizing.
type runningBatch struct {
	documents roaring.Bitmap
	cancel    context.CancelCauseFunc
}

// cancelUnboundJobsIfDue cancels the deferred jobs whose documents no key binds.
// The follower calls it between rounds, so no document gains a key meanwhile.
func (l *lineage) cancelUnboundJobsIfDue() {
	l.mutex.Lock()
	d, newest := &l.deferred, l.tracker.GetNewestCheckpoint()
	isDue := len(d.queues) > 0 && d.cancelCheckChangeCount != l.changeCount && time.Since(d.cancelCheckTime) >= cancelCheckInterval
	if isDue {
		d.cancelCheckTime, d.cancelCheckChangeCount = time.Now(), l.changeCount
	}
	l.mutex.Unlock()
	if !isDue {
		return
	}
	bound := newest.Bindings.GetView(newest.Through, keyspace.FullRange).BuildDocumentBitmap()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, queue := range d.queues {
		unbound, required := roaring.AndNot(&queue.documents, bound), roaring.And(&queue.documents, bound)
		if unbound.AndNot(d.unbound); unbound.IsEmpty() {
			continue
		}
		if queue.isCancellationPostponed(required) {
			d.cancelCheckChangeCount = 0 // The next check is due even without a change.
			// A second worker would begin the newer jobs meanwhile. No running batch is canceled, since it may have an older one.
			unbound.RemoveRange(0, uint64(max(queue.lastRequiredDocument+1, queue.awaited.GetNextDocument())))
			d.unbound.Or(unbound)
			continue
		}
		if d.unbound.Or(unbound); !required.IsEmpty() {
			// The previous checkpoint may bind a canceled document.
			queue.lastRequiredDocument, queue.awaited = required.Maximum(), coverage.Checkpoint{}
		}
		for _, batch := range queue.runningBatches {
			if batch.documents.Intersects(unbound) {
				batch.cancel(errBatchCanceled)
			}
		}
	}
	l.assignCheckpointLocked(newest)
}

// isCancellationPostponed reports whether q has not finished the documents that its last cancellation left, and required has newer ones.
// Otherwise a tenant that overwrites a document faster than it is extracted would never reach a searchable version.
func (q *tenantQueue) isCancellationPostponed(required *roaring.Bitmap) bool {
	return !required.IsEmpty() && required.Maximum() > q.lastRequiredDocument && q.documents.Minimum() <= q.lastRequiredDocument
}

// dropUnboundJobsLocked returns the jobs of queue that are not canceled, and finishes the others.
func (l *lineage) dropUnboundJobsLocked(queue *tenantQueue, jobs []tokenizerJob) []tokenizerJob {
	return slices.DeleteFunc(jobs, func(job tokenizerJob) bool {
		isUnbound := l.deferred.unbound.CheckedRemove(job.document)
		if isUnbound {
			l.deferred.canceled.Add(job.document)
			l.changeCount++ // This schedules a sweep.
			l.finishDeferredJobsLocked(queue, []tokenizerJob{job})
		}
		return isUnbound
	})
}

// hasFinishedDocumentsLocked reports whether each document below nextDocument is indexed or canceled.
func (l *lineage) hasFinishedDocumentsLocked(nextDocument uint32) bool {
	return l.tracker.HasDocumentsBelow(nextDocument, roaring.Or(l.deferred.unbound, l.deferred.canceled))
}

// revokeCancellation records that a key binds document again, and reports whether it needs a new job.
func (d *deferredDocuments) revokeCancellation(document uint32) (needsJob bool) {
	d.unbound.Remove(document)
	return d.canceled.CheckedRemove(document)
}

// releaseCanceledDocumentsLocked lets the backfill abandon the canceled documents. That raises the floor above
// the checkpoints that queues await, so only sweeps remove them while there is a queue.
func (l *lineage) releaseCanceledDocumentsLocked() {
	if d := &l.deferred; len(d.queues) == 0 && !d.canceled.IsEmpty() {
		l.tracker.MarkMissing(d.canceled.ToArray()...)
		d.canceled.Clear()
		l.backfillSignal.Send()
	}
}
