package builder

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	// A batch becomes one segment. It ends with the document that reaches one of these limits.
	maxBatchDocumentCount = 4096
	maxBatchBytes         = 8 << 20
	maxBatchDuration      = time.Second
	// maxQueueBytes bounds the descriptors that wait for a tokenizer, with their inline bodies. With little memory, the bound falls to minQueueBytes.
	minQueueBytes, maxQueueBytes = 1 << 20, 64 << 20
	// jobOverheadBytes is what a document costs in a queue and at the throttle besides its bytes.
	jobOverheadBytes = 128

	unlimitedDuration = time.Duration(math.MaxInt64)
)

// tokenizerJob is a queued document.
type tokenizerJob struct {
	document uint32
	// isBackfill subjects the body to the throttle, and counts it as progress of a recovery.
	isBackfill bool
	// allowsContainer is false on a shared worker. buildSegment sets needsDeferral if the body is a container nevertheless.
	allowsContainer, needsDeferral bool
	size                           uint64
	// tenant is a result of getTenant.
	tenant string
	// descriptor is an encoded object.Descriptor.
	descriptor []byte
}

func (j tokenizerJob) getQueueBytes() int { return len(j.descriptor) + jobOverheadBytes }

// tokenizerQueue holds documents in order of arrival.
type tokenizerQueue struct {
	jobs      []tokenizerJob
	byteCount int
	// bodyBytes is the sum of the sizes of jobs.
	bodyBytes   uint64
	workerCount int
}

// pushJob returns false if the queue is full.
func (q *tokenizerQueue) pushJob(job tokenizerJob) bool {
	if q.byteCount >= maxQueueBytes {
		return false
	}
	q.jobs, q.byteCount, q.bodyBytes = append(q.jobs, job), q.byteCount+job.getQueueBytes(), q.bodyBytes+job.size
	return true
}

// restoreJobs puts jobs from popBatch back at the head of q, and returns the growth of byteCount.
func (q *tokenizerQueue) restoreJobs(jobs []tokenizerJob) (addedBytes int) {
	for _, job := range jobs {
		addedBytes += job.getQueueBytes()
		q.bodyBytes += job.size
	}
	q.jobs, q.byteCount = slices.Insert(q.jobs, 0, jobs...), q.byteCount+addedBytes
	return addedBytes
}

// popBatch returns a streamed body alone, since a failed spill of its postings fails the whole segment.
func (q *tokenizerQueue) popBatch(maxBodyBytes uint64) []tokenizerJob {
	count := 0
	for bodyBytes := uint64(0); count < min(len(q.jobs), maxBatchDocumentCount) && bodyBytes < maxBodyBytes; count++ {
		job := q.jobs[count]
		if count > 0 && max(job.size, q.jobs[0].size) > maxBufferedBodyBytes {
			break
		}
		bodyBytes += job.size
		q.byteCount, q.bodyBytes = q.byteCount-job.getQueueBytes(), q.bodyBytes-job.size
	}
	batch := slices.Clone(q.jobs[:count])
	clear(q.jobs[:count])
	if q.jobs = q.jobs[count:]; len(q.jobs) == 0 {
		q.jobs = nil
	}
	return batch
}

// startTokenizerLocked adds a worker if documents are waiting. A worker ends when none is.
func (l *lineage) startTokenizerLocked() {
	if len(l.queue.jobs) > 0 && l.queue.workerCount < cap(l.host.backfillSlots) && l.startTask(l.drainQueue) {
		l.queue.workerCount++
	}
}

func (l *lineage) drainQueue(ctx context.Context) {
	for {
		var batch []tokenizerJob
		l.runLocked(func() {
			if len(l.queue.jobs) == 0 || ctx.Err() != nil {
				l.queue.workerCount--
				return
			}
			batch = l.queue.popBatch(maxBatchBytes)
			l.startTokenizerLocked()
		})
		if len(batch) == 0 {
			return
		}
		if remaining := l.tokenizeBatch(ctx, batch, maxBatchDuration); len(remaining) > 0 {
			l.deferTenant(batch[len(batch)-len(remaining)-1].tenant, remaining)
		}
	}
}

// tokenizeBatch sorts jobs, adds a segment for them, and marks those that fail as missing.
// It returns the end of jobs: those that it did not begin within maxDuration, or did not finish before errBatchCanceled.
func (l *lineage) tokenizeBatch(ctx context.Context, jobs []tokenizerJob, maxDuration time.Duration) (remaining []tokenizerJob) {
	startTime := time.Now()
	slices.SortFunc(jobs, func(a, b tokenizerJob) int { return cmp.Compare(a.document, b.document) })
	var limiter *throttle.Limiter
	if slices.ContainsFunc(jobs, func(job tokenizerJob) bool { return job.isBackfill }) {
		limiter = l.host.config.Background.Maintenance
	}
	built, attemptedCount, err := l.buildSegment(ctx, jobs, limiter, maxDuration)
	isIndexed := func(job tokenizerJob) bool { return built != nil && built.GetDocuments().Contains(job.document) }
	if errors.Is(context.Cause(ctx), errBatchCanceled) {
		unfinished := slices.DeleteFunc(slices.Clone(jobs), isIndexed)
		attemptedCount = len(slices.DeleteFunc(jobs, func(job tokenizerJob) bool { return !isIndexed(job) }))
		copy(jobs[attemptedCount:], unfinished)
	}
	var failed []uint32
	var containers []tokenizerJob
	var indexedBytes, backfilledCount uint64
	for _, job := range jobs[:attemptedCount] {
		if job.needsDeferral {
			containers = append(containers, job)
		} else if !isIndexed(job) {
			failed = append(failed, job.document)
		} else if indexedBytes += job.size; job.isBackfill {
			backfilledCount++
		}
	}
	indexedCount := attemptedCount - len(failed) - len(containers)
	l.partition.tokenizedCount.Add(uint64(indexedCount))
	l.host.metrics.tokenizedDocuments.Add(float64(indexedCount))
	l.host.metrics.tokenizedBytes.Add(float64(indexedBytes))
	l.host.metrics.tokenizeSeconds.Observe(time.Since(startTime).Seconds())

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.progress.backfilledCount += backfilledCount
	for _, job := range containers {
		if !l.deferJobLocked(job) {
			l.tracker.MarkMissing(job.document)
			l.backfillSignal.Send()
		}
	}
	if len(failed) > 0 {
		l.host.metrics.unreadableBodies.Add(float64(len(failed)))
		l.tracker.MarkMissing(failed...)
		l.deferred.recordFailure(failed, err)
		l.backfillSignal.Send()
	}
	if built != nil {
		l.tracker.MarkIndexed(built.GetDocuments())
		l.deferred.removeDocuments(built.GetDocuments())
		l.replaceSegmentsLocked(nil, &textSegment{Segment: built, youngSince: time.Now()})
		l.mergeSignal.Send()
		if l.getSegmentMemoryBytesLocked() >= flushThresholdBytes {
			l.diskSignal.Send()
		}
	} else {
		l.publishTextLocked(false)
	}
	return jobs[attemptedCount:]
}

// buildSegment returns a segment of the readable bodies among the first attemptedCount jobs, or nil if there are none,
// and one cause if any of those is left out. It attempts at least one job, and no further one after maxDuration.
func (l *lineage) buildSegment(
	ctx context.Context, jobs []tokenizerJob, limiter *throttle.Limiter, maxDuration time.Duration,
) (built *segment.Segment, attemptedCount int, failure error) {
	bodies, err := l.readBodies(ctx, jobs, limiter)
	if err != nil {
		return nil, len(jobs), err
	}
	writer := l.host.writers.acquireWriter()
	writer.SetSpill(l.host.config.FS, l.directory.GetSpillPath())
	addedCount, lease := 0, l.host.config.Processors.NewLease()
	defer lease.Release()
	for startTime := time.Now(); attemptedCount < len(jobs) && (attemptedCount == 0 || time.Since(startTime) < maxDuration); attemptedCount++ {
		if jobs[attemptedCount].allowsContainer || isStreamed(&bodies[attemptedCount].descriptor) {
			lease.Release() // The document mostly waits for the extractor or for chunks.
		} else {
			lease.Acquire()
		}
		if err := l.addBody(ctx, writer, jobs[attemptedCount], &bodies[attemptedCount], limiter); err == nil {
			addedCount++
		} else if errors.Is(err, errUnexpectedContainer) {
			jobs[attemptedCount].needsDeferral = true
		} else if failure == nil {
			failure = err
		}
	}
	if addedCount == 0 {
		writer.Reset()
		l.host.writers.releaseWriter(writer)
		return nil, attemptedCount, failure
	}
	lease.Acquire()
	built, err = writer.Finish()
	// The release is not deferred: after a panic, the writer would add its documents to the segment of another partition.
	if l.host.writers.releaseWriter(writer); err != nil {
		return nil, attemptedCount, errors.Join(failure, err)
	}
	return built, attemptedCount, failure
}

func isStreamed(descriptor *object.Descriptor) bool {
	return len(descriptor.Chunks) > 0 && descriptor.Size > maxBufferedBodyBytes
}
