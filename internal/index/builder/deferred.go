package builder

import (
	"context"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

const (
	// maxDeferredBatchBytes is small, since a tenant holds a slot for a whole batch.
	maxDeferredBatchBytes = 256 << 10
	// While the shared queue has over maxSharedBodyBytes of bodies, it takes none above maxSmallBodyBytes.
	maxSharedBodyBytes = 32 << 20
	maxSmallBodyBytes  = 16 << 10
	// Once a lineage has maxTenantQueueCount queues, further tenants share overflowQueueCount others.
	// That bounds the goroutines, and puts the documents of many small tenants into one segment.
	maxTenantQueueCount = 256
	overflowQueueCount  = 16
)

// isDeferred reports whether indexing the body of descriptor may take longer than a round.
func isDeferred(descriptor *object.Descriptor) bool {
	return !descriptor.IsText || descriptor.IsDocument || descriptor.Size > maxBufferedBodyBytes || contenttype.GetMediaType(descriptor.ContentType) == contenttype.Mail
}

// getTenant returns the first path segment of key, or "" if it has only one.
func getTenant(key string) string { return key[:strings.IndexByte(key, keyspace.Delimiter)+1] }

// deferredDocuments holds the unindexed documents that have a queue for each tenant, so that no other body waits behind them.
type deferredDocuments struct {
	// limitBytes bounds queuedBytes.
	limitBytes int
	// documents includes those that are missing since their queue was full, and all of failed.
	documents *roaring.Bitmap
	// failed holds the documents for which an attempt has failed, and lastFailure the latest cause.
	failed      *roaring.Bitmap
	lastFailure error
	// queues has an entry for each result of selectQueueName with a running worker.
	queues map[string]*tenantQueue
	// queuedBytes is the sum of the byteCount of queues.
	queuedBytes int
	// lastBatchTime is when a batch of a queue last ended.
	lastBatchTime time.Time
	// unbound and canceled hold documents without a key. One moves from the first to the second when its job is dropped.
	unbound, canceled *roaring.Bitmap
	// cancelCheckTime is when the first queue began or cancelUnboundJobsIfDue last ran, at the lineage's cancelCheckChangeCount.
	cancelCheckTime        time.Time
	cancelCheckChangeCount uint64
}

func newDeferredDocuments() deferredDocuments {
	return deferredDocuments{limitBytes: maxQueueBytes, documents: roaring.New(), failed: roaring.New(), unbound: roaring.New(), canceled: roaring.New(), queues: map[string]*tenantQueue{}}
}

func (d *deferredDocuments) recordFailure(documents []uint32, cause error) {
	d.documents.AddMany(documents)
	d.failed.AddMany(documents)
	d.lastFailure = cause
}

// removeDocuments forgets documents that have been indexed or abandoned.
func (d *deferredDocuments) removeDocuments(documents *roaring.Bitmap) {
	d.documents.AndNot(documents)
	d.unbound.AndNot(documents)
	d.canceled.AndNot(documents)
	if d.failed.AndNot(documents); d.failed.IsEmpty() {
		d.lastFailure = nil
	}
}

// selectQueueName returns tenant, or the name of an overflow queue, which lacks the final delimiter of a tenant.
func (d *deferredDocuments) selectQueueName(tenant string) string {
	if len(d.queues) < maxTenantQueueCount || d.queues[tenant] != nil {
		return tenant
	}
	return strconv.Itoa(int(crc32.ChecksumIEEE([]byte(tenant)) % overflowQueueCount))
}

// hasCapacity gives the tenants equal shares of half of limitBytes. The other half is for those that arrive later.
func (d *deferredDocuments) hasCapacity(tenant string) bool {
	name := d.selectQueueName(tenant)
	queue, maxBytes := d.queues[name], d.limitBytes/2/max(1, len(d.queues))
	if name != tenant {
		maxBytes = d.limitBytes / 4 / overflowQueueCount
	}
	return d.queuedBytes < d.limitBytes && (queue == nil || queue.byteCount < maxBytes)
}

// deferJobLocked queues job for its tenant. It returns false if that queue is full.
func (l *lineage) deferJobLocked(job tokenizerJob) bool {
	l.deferred.documents.Add(job.document)
	l.tracker.MarkDeferred(job.document)
	if !l.deferred.hasCapacity(job.tenant) {
		return false
	}
	tenant := strings.Clone(l.deferred.selectQueueName(job.tenant))
	queue := l.deferred.queues[tenant]
	if queue == nil {
		if len(l.deferred.queues) == 0 {
			l.deferred.cancelCheckTime = time.Now()
		}
		queue = &tenantQueue{prefix: getTenant(tenant)}
		l.deferred.queues[tenant] = queue
		l.advanceQueueHoldLocked(queue, l.newestPartial)
	}
	l.deferred.queuedBytes += job.getQueueBytes()
	// The descriptor is part of a whole page of the journal, which the job must not keep in memory.
	job.tenant, job.descriptor = tenant, append([]byte(nil), job.descriptor...)
	job.allowsContainer, job.needsDeferral = true, false
	if queue.workerCount < l.host.deferredSlots.getTenantLimit() && l.startTask(func(ctx context.Context) { l.drainDeferredQueue(ctx, tenant, queue) }) {
		queue.workerCount++
	}
	queue.documents.Add(job.document)
	return queue.pushJob(job)
}

// deferTenant returns remaining, the rest of a batch that exceeded maxBatchDuration, to the shared queue. It then
// moves all jobs of tenant from there to the tenant's own queue.
func (l *lineage) deferTenant(tenant string, remaining []tokenizerJob) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	jobs := slices.Concat(remaining, l.queue.jobs)
	l.queue = tokenizerQueue{workerCount: l.queue.workerCount}
	for _, job := range jobs {
		queueJob := l.queue.pushJob
		if job.tenant == tenant {
			queueJob = l.deferJobLocked
		}
		if !queueJob(job) {
			l.tracker.MarkMissing(job.document)
			l.backfillSignal.Send()
		}
	}
}

// drainDeferredQueue waits for a slot before each batch. Slots are granted in order, so tenants alternate.
func (l *lineage) drainDeferredQueue(ctx context.Context, tenant string, queue *tenantQueue) {
	slots := l.host.deferredSlots
	for hasJobs := true; hasJobs && l.waitForSegmentMemory(ctx) == nil && slots.acquireSlot(ctx, tenant) == nil; slots.releaseSlot(tenant) {
		hasJobs = false
		l.partition.runRecovering(func() { hasJobs = l.runDeferredBatch(ctx, tenant, queue) })
	}
}

// runDeferredBatch returns false if queue has no job or ctx has ended.
func (l *lineage) runDeferredBatch(ctx context.Context, tenant string, queue *tenantQueue) bool {
	batchContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	running := &runningBatch{cancel: cancel}
	batch := l.popDeferredBatch(tenant, queue, running)
	if len(batch) == 0 || ctx.Err() != nil {
		return false
	}
	remaining := l.tokenizeBatch(batchContext, batch, maxBatchDuration)
	if ctx.Err() != nil {
		return false // The batch is incomplete, so the queue must keep its hold.
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue.runningBatches = slices.DeleteFunc(queue.runningBatches, func(other *runningBatch) bool { return other == running })
	l.deferred.queuedBytes += queue.restoreJobs(remaining)
	l.recordDeferredBatchLocked()
	l.finishDeferredJobsLocked(queue, batch[:len(batch)-len(remaining)])
	return true
}

// popDeferredBatch registers its result as running. It removes the calling worker from queue if there is no job.
func (l *lineage) popDeferredBatch(tenant string, queue *tenantQueue, running *runningBatch) (batch []tokenizerJob) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousBytes := queue.byteCount
	for len(batch) == 0 && len(queue.jobs) > 0 {
		batch = l.dropUnboundJobsLocked(queue, queue.popBatch(maxDeferredBatchBytes))
	}
	l.deferred.queuedBytes -= previousBytes - queue.byteCount
	if len(batch) == 0 {
		if queue.workerCount--; queue.workerCount == 0 {
			delete(l.deferred.queues, tenant)
			l.holdGeneration(queue, nil)
			l.releaseInheritedGenerationsLocked()
			l.releaseCanceledDocumentsLocked()
		}
		return nil
	}
	for _, job := range batch {
		running.documents.Add(job.document)
	}
	queue.runningBatches = append(queue.runningBatches, running)
	return batch
}
