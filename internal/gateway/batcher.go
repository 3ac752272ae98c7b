package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/pacing"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	// batchInterval is the spacing of batches under load; see journal/batching.md.
	batchInterval = time.Millisecond
	// maxBatchesPerSecond bounds the batches of all gateways together.
	maxBatchesPerSecond = 5000
	// maxPendingBatches is how many batches may be stored or proposed at once. While the leader is slow
	// or absent the batches therefore grow, and a new leader gets a bounded number of them.
	maxPendingBatches = 16
	// A commit above maxBatchBytes is a batch of its own, and only one such is stored at a time.
	maxBatchBytes = 1 << 20
	// storeTimeout bounds queueing and storing a batch, plus storeTimeoutPerMiB for its size.
	storeTimeout       = 2 * time.Second
	storeTimeoutPerMiB = 250 * time.Millisecond
)

// batchItem is one encoded transaction.
type batchItem struct {
	snapshot keyspace.Version
	// bundle is nil for a record that cannot commit.
	record, bundle []byte
	recipients     []topology.NodeID
	// deadline is zero for a commit that is not small.
	deadline time.Time
	// confirmRecord, if set, is called between storing the bundle and proposing the record, and must not
	// block. If it returns false the record is replaced by an empty one, which the certifier ignores.
	confirmRecord func() bool
}

// commitBatch is the transactions that share one bundle batch and one log entry.
type commitBatch struct {
	queue     *batchQueue
	bundles   blob.Batch
	records   [][]byte
	byteCount int
	// confirmations has the confirmRecord of each record.
	confirmations []func() bool
	// deadline is the earliest of its items, or zero.
	deadline time.Time

	// The results are set when done is closed.
	done     chan struct{}
	outcomes []certifier.Outcome
	version  keyspace.Version
	err      error
}

// newCommitBatch returns a batch with room for somewhat more commits than the latest one of queue.
func newCommitBatch(queue *batchQueue) *commitBatch {
	capacity := queue.latest.Size + queue.latest.Size/4
	return &commitBatch{
		queue: queue, bundles: blob.Batch{Bundles: make([][]byte, 0, capacity), Recipients: make([][]topology.NodeID, 0, capacity)},
		records: make([][]byte, 0, capacity), confirmations: make([]func() bool, 0, capacity), done: make(chan struct{}),
	}
}

// batchQueue is one sequence of batches. The batcher's mutex guards open and latest.
type batchQueue struct {
	slots chan struct{}
	// open is the batch that still accepts commits, or nil.
	open *commitBatch
	// latest is the batch that was closed last.
	latest pacing.Batch
}

// batcher groups commits. The goroutine that opens a batch also stores and proposes it.
type batcher struct {
	blobs      *blob.Client
	sequencer  *sequencer.Client
	background *throttle.Limiter
	metrics    *metrics
	bulkSlot   chan struct{}

	mutex sync.Mutex
	// Records without a bundle have their own batches, which need no blob holder.
	withBundles, withoutBundles batchQueue
}

func newBatcher(blobs *blob.Client, sequencerClient *sequencer.Client, background *throttle.Limiter, metrics *metrics) *batcher {
	return &batcher{
		blobs: blobs, sequencer: sequencerClient, background: background, metrics: metrics,
		bulkSlot:       make(chan struct{}, 1),
		withBundles:    batchQueue{slots: make(chan struct{}, maxPendingBatches)},
		withoutBundles: batchQueue{slots: make(chan struct{}, maxPendingBatches)},
	}
}

// submit returns the outcome of item and the version after its batch. It takes no context: a batch
// serves many callers, and every step of it has a timeout. Nothing reads the slices of item afterwards.
func (b *batcher) submit(item batchItem) (certifier.Outcome, keyspace.Version, error) {
	queue, byteCount := &b.withBundles, len(item.record)+len(item.bundle)
	if item.bundle == nil {
		queue = &b.withoutBundles
	}
	if certifier.EncodedRecord(item.record).IsBulk() {
		byteCount = max(byteCount, maxBatchBytes+1)
	}
	b.mutex.Lock()
	batch := queue.open
	isOwner := batch == nil || batch.byteCount+byteCount > maxBatchBytes
	var previous pacing.Batch
	if batch == nil {
		previous = queue.latest
	}
	if isOwner {
		batch = newCommitBatch(queue)
		if byteCount <= maxBatchBytes {
			queue.open = batch
		}
	}
	index := len(batch.records)
	batch.records, batch.confirmations = append(batch.records, item.record), append(batch.confirmations, item.confirmRecord)
	batch.bundles.Bundles = append(batch.bundles.Bundles, item.bundle)
	batch.bundles.Recipients = append(batch.bundles.Recipients, item.recipients)
	batch.bundles.NewestSnapshot = max(batch.bundles.NewestSnapshot, item.snapshot)
	batch.byteCount += byteCount
	if !item.deadline.IsZero() && (batch.deadline.IsZero() || item.deadline.Before(batch.deadline)) {
		batch.deadline = item.deadline
	}
	b.mutex.Unlock()

	if isOwner {
		previous.WaitForNext(b.sequencer.ScaleInterval(batchInterval, maxBatchesPerSecond))
		batch.err = b.runBatch(batch, byteCount)
		close(batch.done)
	}
	<-batch.done
	if batch.err != nil {
		return certifier.Outcome{}, 0, batch.err
	}
	return batch.outcomes[index], batch.version, nil
}

func (b *batcher) runBatch(batch *commitBatch, firstItemBytes int) error {
	startTime := time.Now()
	storeContext, cancelStore := context.WithTimeout(context.Background(), storeTimeout+time.Duration(firstItemBytes>>20)*storeTimeoutPerMiB)
	defer cancelStore()
	slots := batch.queue.slots
	if firstItemBytes > maxBatchBytes {
		slots = b.bulkSlot
	}
	if err := b.closeBatch(storeContext, batch, slots); err != nil {
		return err
	}
	defer func() { <-slots }()
	ref, err := b.storeBundles(storeContext, batch)
	if err != nil {
		return err
	}
	for index, confirmRecord := range batch.confirmations {
		if confirmRecord != nil && !confirmRecord() {
			batch.records[index] = nil
			b.metrics.droppedCount.Inc()
		}
	}
	b.metrics.batchRecords.Observe(float64(len(batch.records)))
	defer startStage(b.metrics.certifySeconds).stop()
	ctx := context.Background()
	if !batch.deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, batch.deadline)
		defer cancel()
	}
	batch.outcomes, batch.version, err = b.sequencer.Certify(ctx, certifier.EncodeBatch(ref, batch.records))
	if err == nil && slots == b.withBundles.slots {
		b.background.ObserveLatency(throttle.SourceCommit, time.Since(startTime))
	}
	return err
}

// closeBatch takes one of slots, unless it returns an error, and closes the batch in either case.
func (b *batcher) closeBatch(ctx context.Context, batch *commitBatch, slots chan struct{}) error {
	timer := startStage(b.metrics.queueSeconds)
	var err error
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
		err = errcode.New(errcode.Unavailable, "earlier commits have been waiting for blob holders or the leader for %v", storeTimeout)
	}
	timer.stop()
	b.mutex.Lock()
	if queue := batch.queue; queue.open == batch {
		queue.open, queue.latest = nil, pacing.Batch{StartedAt: time.Now(), Size: len(batch.records), Done: batch.done}
	}
	b.mutex.Unlock()
	return err
}

// storeBundles syncs the batch's bundles on a write quorum.
func (b *batcher) storeBundles(ctx context.Context, batch *commitBatch) (object.BatchRef, error) {
	if batch.queue == &b.withoutBundles {
		return object.BatchRef{}, nil
	}
	defer startStage(b.metrics.bundleSeconds).stop()
	ref, err := b.blobs.PutBatch(ctx, batch.bundles)
	if err != nil && !errcode.Has(err, errcode.NoSpace) {
		// No record was proposed, so whatever went wrong, the request had no effect.
		err = errcode.New(errcode.Unavailable, "no blob group stored the transaction's writes: %s", errcode.From(err).Message)
	}
	return ref, err
}

// appendRecipients adds the nodes that will apply mutations to the set recipients.
func appendRecipients(recipients []topology.NodeID, clusterMap *topology.Map, mutations []object.Mutation) []topology.NodeID {
	var coveredEnd string
	for _, mutation := range mutations {
		if mutation.Key >= coveredEnd {
			keyShard, shardRange := clusterMap.FindShard(mutation.Key)
			recipients = append(append(recipients, keyShard.Replicas...), keyShard.Joining...)
			coveredEnd = shardRange.End
		}
	}
	slices.Sort(recipients)
	return slices.Compact(recipients)
}
