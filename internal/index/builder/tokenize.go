package builder

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	// A batch becomes one segment. It ends with the document that reaches either limit.
	maxBatchDocumentCount = 4096
	maxBatchBytes         = 8 << 20
	// maxQueueBytes bounds the descriptors that wait for a tokenizer, with their inline bodies.
	maxQueueBytes = 64 << 20
	// jobOverheadBytes is what a document costs in a queue and at the throttle besides its bytes.
	jobOverheadBytes = 128
)

// tokenizerJob is a queued document.
type tokenizerJob struct {
	document uint32
	size     uint64
	// descriptor is an encoded object.Descriptor.
	descriptor []byte
}

func (j tokenizerJob) getQueueBytes() int { return len(j.descriptor) + jobOverheadBytes }

// tokenizerQueue holds the new documents of the journal, in ascending order.
type tokenizerQueue struct {
	jobs        []tokenizerJob
	byteCount   int
	workerCount int
}

// pushJob returns false if the queue is full.
func (q *tokenizerQueue) pushJob(job tokenizerJob) bool {
	if q.byteCount >= maxQueueBytes {
		return false
	}
	q.jobs, q.byteCount = append(q.jobs, job), q.byteCount+job.getQueueBytes()
	return true
}

func (q *tokenizerQueue) popBatch(maxBodyBytes uint64) []tokenizerJob {
	count := 0
	for bodyBytes := uint64(0); count < min(len(q.jobs), maxBatchDocumentCount) && bodyBytes < maxBodyBytes; count++ {
		bodyBytes += q.jobs[count].size
		q.byteCount -= q.jobs[count].getQueueBytes()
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
	if len(l.queue.jobs) > 0 && l.queue.workerCount < cap(l.host.backfillSlots) && l.tasks.Start(l.drainQueue) {
		l.queue.workerCount++
	}
}

func (l *lineage) drainQueue(ctx context.Context) {
	for {
		l.mutex.Lock()
		if len(l.queue.jobs) == 0 || ctx.Err() != nil {
			l.queue.workerCount--
			l.mutex.Unlock()
			return
		}
		batch := l.queue.popBatch(maxBatchBytes)
		l.startTokenizerLocked()
		l.mutex.Unlock()
		if _, err := l.tokenizeBatch(ctx, batch, nil); err != nil {
			l.partition.logger.Debug("left documents to the backfill", "cause", err)
		}
	}
}

// tokenizeBatch adds a segment for jobs, which are in ascending order, and marks those that it
// lacks as missing. It returns the number of indexed documents and one cause of the others.
func (l *lineage) tokenizeBatch(ctx context.Context, jobs []tokenizerJob, limiter *throttle.Limiter) (indexedCount int, err error) {
	startTime := time.Now()
	built, err := l.buildSegment(ctx, jobs, limiter)
	var failed []uint32
	var indexedBytes uint64
	for _, job := range jobs {
		if built != nil && built.GetDocuments().Contains(job.document) {
			indexedBytes += job.size
		} else {
			failed = append(failed, job.document)
		}
	}
	indexedCount = len(jobs) - len(failed)
	l.partition.tokenizedCount.Add(uint64(indexedCount))
	l.host.metrics.tokenizedDocuments.Add(float64(indexedCount))
	l.host.metrics.tokenizedBytes.Add(float64(indexedBytes))
	l.host.metrics.tokenizeSeconds.Observe(time.Since(startTime).Seconds())

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deferred.removeDocuments(jobs)
	if len(failed) > 0 {
		l.host.metrics.unreadableBodies.Add(float64(len(failed)))
		l.tracker.MarkMissing(failed...)
		l.backfillSignal.Send()
	}
	if built != nil {
		l.tracker.MarkIndexed(built.GetDocuments())
		l.replaceSegmentsLocked(nil, &textSegment{Segment: built, youngSince: time.Now()})
		l.mergeSignal.Send()
		if l.getSegmentMemoryBytesLocked() >= flushThresholdBytes {
			l.diskSignal.Send()
		}
	}
	return indexedCount, err
}

// buildSegment returns a segment of the readable bodies, or nil if there are none, and one cause
// if any body is left out.
func (l *lineage) buildSegment(ctx context.Context, jobs []tokenizerJob, limiter *throttle.Limiter) (*segment.Segment, error) {
	bodies, err := l.readBodies(ctx, jobs, limiter)
	if err != nil {
		return nil, err
	}
	writer := l.host.writers.acquireWriter()
	defer l.host.writers.releaseWriter(writer)
	writer.SetSpill(l.host.config.FS, l.directory.GetSpillPath())
	var failure error
	addedCount := 0
	for index := range bodies {
		if err := l.addBody(ctx, writer, jobs[index].document, &bodies[index], limiter); err == nil {
			addedCount++
		} else if failure == nil {
			failure = err
		}
	}
	if addedCount == 0 {
		writer.Reset()
		return nil, failure
	}
	built, err := writer.Finish()
	if err != nil {
		return nil, errors.Join(failure, err)
	}
	return built, failure
}

func isStreamed(descriptor *object.Descriptor) bool {
	return len(descriptor.Chunks) > 0 && descriptor.Size > maxBufferedBodyBytes
}
