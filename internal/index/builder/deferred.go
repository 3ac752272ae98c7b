package builder

import (
	"cmp"
	"context"
	"strings"

	"github.com/RaduBerinde/btreemap"
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/generation"
)

const (
	// maxDeferredBatchBytes is small, since a tenant holds a slot for a whole batch.
	maxDeferredBatchBytes = 256 << 10
	pendingTreeDegree     = 16
)

// isDeferred reports whether indexing the body of descriptor may take longer than a round.
func isDeferred(descriptor *object.Descriptor) bool {
	return !descriptor.IsText || descriptor.IsDocument || descriptor.Size > maxBufferedBodyBytes
}

type pendingBinding struct {
	key      string
	document uint32
}

// deferredDocuments holds the unindexed documents of the journal that have their own queues, with every
// key that has bound one. Only a search whose range has such a key waits for them.
type deferredDocuments struct {
	documents      *roaring.Bitmap
	keysByDocument map[uint32][]string
	// bindings is copy-on-write, so that each generation gets a snapshot in constant time.
	bindings *btreemap.BTreeMap[pendingBinding, struct{}]
	// queues has an entry for each first path segment with a running worker.
	queues map[string]*tokenizerQueue
	// queuedBytes is the sum of the byteCount of queues.
	queuedBytes int
}

func newDeferredDocuments() deferredDocuments {
	return deferredDocuments{
		documents: roaring.New(), keysByDocument: map[uint32][]string{}, queues: map[string]*tokenizerQueue{},
		bindings: btreemap.New[pendingBinding, struct{}](pendingTreeDegree, func(a, b pendingBinding) int {
			return cmp.Or(strings.Compare(a.key, b.key), cmp.Compare(a.document, b.document))
		}),
	}
}

func (d *deferredDocuments) addKey(document uint32, key string) {
	key = strings.Clone(key)
	if _, _, isKnown := d.bindings.ReplaceOrInsert(pendingBinding{key, document}, struct{}{}); !isKnown {
		d.documents.Add(document)
		d.keysByDocument[document] = append(d.keysByDocument[document], key)
	}
}

func (d *deferredDocuments) hasDocument(document uint32) bool {
	return d.keysByDocument[document] != nil
}

func (d *deferredDocuments) removeDocuments(jobs []tokenizerJob) {
	for _, job := range jobs {
		if !d.hasDocument(job.document) {
			continue
		}
		for _, key := range d.keysByDocument[job.document] {
			d.bindings.Delete(pendingBinding{key, job.document})
		}
		delete(d.keysByDocument, job.document)
		d.documents.Remove(job.document)
	}
}

// deferJobLocked queues job for the tenant of key. It returns false if the queues are full.
func (l *lineage) deferJobLocked(key string, job tokenizerJob) bool {
	if l.deferred.queuedBytes >= maxQueueBytes {
		return false
	}
	tenant := strings.Clone(key[:strings.IndexByte(key, keyspace.Delimiter)+1])
	queue := cmp.Or(l.deferred.queues[tenant], &tokenizerQueue{})
	l.deferred.queues[tenant] = queue
	l.deferred.queuedBytes += job.getQueueBytes()
	l.deferred.addKey(job.document, key)
	// The descriptor is part of a whole page of the journal, which the job must not keep in memory.
	job.descriptor = append([]byte(nil), job.descriptor...)
	// A tenant leaves one slot to the others.
	if queue.workerCount < cap(l.host.deferredSlots)-1 && l.tasks.Start(func(ctx context.Context) { l.drainDeferredQueue(ctx, tenant, queue) }) {
		queue.workerCount++
	}
	return queue.pushJob(job)
}

// drainDeferredQueue waits for a slot before each batch. Slots are granted in order, so tenants alternate.
func (l *lineage) drainDeferredQueue(ctx context.Context, tenant string, queue *tokenizerQueue) {
	for hasJobs := true; hasJobs && l.acquireTokenizerSlot(ctx, l.host.deferredSlots) == nil; l.host.deferredSlots.release() {
		batch := l.popDeferredBatch(tenant, queue)
		if hasJobs = len(batch) > 0 && ctx.Err() == nil; !hasJobs {
			continue
		}
		if _, err := l.tokenizeBatch(ctx, batch, nil); err != nil {
			l.partition.logger.Debug("left documents to the backfill", "cause", err)
		}
	}
}

// popDeferredBatch removes the calling worker from queue if there is no job.
func (l *lineage) popDeferredBatch(tenant string, queue *tokenizerQueue) []tokenizerJob {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousBytes := queue.byteCount
	batch := queue.popBatch(maxDeferredBatchBytes)
	l.deferred.queuedBytes -= previousBytes - queue.byteCount
	if len(batch) == 0 {
		if queue.workerCount--; queue.workerCount == 0 {
			delete(l.deferred.queues, tenant)
		}
	}
	return batch
}

// publishPartialTextLocked publishes the newest checkpoint if it lacks only deferred documents.
func (l *lineage) publishPartialTextLocked() {
	checkpoint, isFound := l.tracker.FindPartialCheckpoint(l.deferred.documents)
	if !isFound || !l.isServing || checkpoint.Through <= l.published[generation.KindText].through {
		return
	}
	pending := l.deferred.bindings.Clone()
	l.host.config.Catalog.Publish(l.partition.id, generation.KindText, &generation.Generation{
		Range: l.keyRange, From: checkpoint.From, Through: checkpoint.Through, Bindings: checkpoint.Bindings, Segments: unwrapSegments(l.segments),
		HasPendingKey: func(keyRange keyspace.Range) bool {
			for range pending.Ascend(btreemap.GE(pendingBinding{key: keyRange.Start}), btreemap.LT(pendingBinding{key: keyRange.End})) {
				return true
			}
			return false
		},
	})
}
