package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/pacing"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	// batchInterval is the spacing of batches under load; see journal/batching.md.
	batchInterval = 2 * time.Millisecond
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
	// putBytes is this commit's part of blob.Batch.PutBytes.
	putBytes int
	// deadline is zero for a commit that is not small.
	deadline time.Time
	// appendDeadline is that of sequencer.Client.Certify.
	appendDeadline time.Time
	// followers are chained records. They directly follow the item in its batch and in its log entry.
	followers []batchItem
	// trace may be nil.
	trace *tracing.Trace
}

// commitBatch is the transactions whose bundles are stored together.
type commitBatch struct {
	bundles   blob.Batch
	byteCount int
	traces    tracing.Group
	// stored is closed when storeTime, and ref or storeErr, are set.
	stored    chan struct{}
	storeTime time.Time
	ref       object.BatchRef
	storeErr  error
	// ready has the members whose checks have ended before storeTime. batcher.mutex guards both.
	ready []*storedItem
	// done is closed when their proposal has ended.
	done chan struct{}
}

// batcher stores the bundles of concurrent commits together, and then has their records proposed together.
type batcher struct {
	blobs           *blob.Client
	proposer        *proposer
	background      throttle.Budget
	metrics         *metrics
	slots, bulkSlot chan struct{}
	// duration is the time to store and certify a batch.
	duration pacing.MeanDuration
	// storingCount counts the batches whose proposal is yet to be sent.
	storingCount atomic.Int64

	mutex sync.Mutex
	// open is the batch that still accepts commits, or nil.
	open *commitBatch
	// latest is the batch that was closed last.
	latest pacing.Batch
}

func newBatcher(config Config, metrics *metrics) *batcher {
	return &batcher{
		blobs: config.Blobs, proposer: newProposer(config.Sequencer, metrics), background: config.Background, metrics: metrics,
		slots: make(chan struct{}, maxPendingBatches), bulkSlot: make(chan struct{}, 1),
	}
}

// submit returns the outcome of an item that needs no checks, and the version after its log entry. It takes no
// context: a batch serves many callers, and every step of it has a timeout.
func (b *batcher) submit(item batchItem) (certifier.Outcome, keyspace.Version, error) {
	if item.bundle == nil {
		return getOutcome(b.proposeItem(newStoredItem(item)), 0)
	}
	return getOutcome(b.proposeItem(b.addItem(item)), 0)
}

// addItem adds the bundles of item to the open batch. It does not block.
func (b *batcher) addItem(item batchItem) *storedItem {
	stored := newStoredItem(item)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batch := b.open
	if batch == nil || batch.byteCount+stored.byteCount > maxBatchBytes {
		batch = b.openBatch(stored.byteCount)
	}
	stored.batch, stored.addTime, stored.Run.FirstIndex = batch, time.Now(), uint32(len(batch.bundles.Bundles))
	batch.addBundles(&item)
	batch.traces.AddMember(item.trace)
	batch.byteCount += stored.byteCount
	return stored
}

// proposeItem returns the decision of stored, which is proposed with its batch. If that has gone ahead, it joins the
// proposal of the next one, provided that is due soon.
func (b *batcher) proposeItem(stored *storedItem) sequencer.Decision {
	batch := stored.batch
	b.mutex.Lock()
	isLate := batch == nil || !batch.storeTime.IsZero()
	if !isLate {
		batch.ready = append(batch.ready, stored)
	}
	if b.mutex.Unlock(); isLate {
		defer stored.trace.StartSpan("gateway.late_proposal").End()
		b.metrics.lateCount.Inc()
		b.proposer.sendLateItem(stored, b.duration.StretchInterval(b.getSpacing())*time.Duration(min(b.storingCount.Load(), 1)))
		return b.proposer.waitForDecision(stored)
	}
	<-batch.done
	decision := b.proposer.waitForDecision(stored)
	if stored.trace != nil {
		stored.trace.AddSpan("gateway.batch", stored.addTime, batch.storeTime)
		stored.trace.AddSpan("gateway.proposal", batch.storeTime, time.Now())
	}
	return decision
}

func (c *commitBatch) addBundles(item *batchItem) {
	c.bundles.Bundles = append(c.bundles.Bundles, item.bundle)
	c.bundles.NewestSnapshot = max(c.bundles.NewestSnapshot, item.snapshot)
	c.bundles.PutBytes += item.putBytes
	for index := range item.followers {
		c.addBundles(&item.followers[index])
	}
}

// openBatch starts a batch for an item of firstItemBytes. It requires the mutex, for which that batch waits.
func (b *batcher) openBatch(firstItemBytes int) *commitBatch {
	capacity := b.latest.Size + b.latest.Size/4
	batch := &commitBatch{
		bundles: blob.Batch{Bundles: make([][]byte, 0, capacity)},
		stored:  make(chan struct{}), done: make(chan struct{}),
	}
	var previous pacing.Batch
	if b.open == nil {
		previous = b.latest
	}
	if firstItemBytes <= maxBatchBytes {
		b.open = batch
	}
	b.storingCount.Add(1)
	go func() {
		defer close(batch.done)
		previous.WaitForNext(b.getSpacing(), &b.duration, nil)
		b.runBatch(batch, firstItemBytes)
	}()
	return batch
}

func (b *batcher) getSpacing() pacing.Spacing { return b.proposer.sequencer.GetSpacing(batchInterval) }

func getStoreTimeout(byteCount int) time.Duration {
	return storeTimeout + time.Duration(byteCount>>20)*storeTimeoutPerMiB
}

func (b *batcher) runBatch(batch *commitBatch, firstItemBytes int) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), getStoreTimeout(firstItemBytes))
	defer cancel()
	slots := b.slots
	if firstItemBytes > maxBatchBytes {
		slots = b.bulkSlot
	}
	batch.storeErr = b.closeBatch(ctx, batch, slots)
	if batch.storeErr == nil {
		defer func() { <-slots }()
		batch.ref, batch.storeErr = b.storeBundles(batch.traces.Attach(ctx), batch.bundles)
		batch.traces.Finish()
	}
	b.mutex.Lock()
	batch.storeTime = time.Now()
	b.mutex.Unlock()
	close(batch.stored)
	b.storingCount.Add(-1)
	if b.proposer.sendItems(batch.ready) && slots == b.slots {
		duration := time.Since(startTime)
		b.background.ObserveLatency(throttle.SourceCommit, duration)
		b.duration.AddSample(duration)
	}
}

// closeBatch takes one of slots, unless it returns an error, and closes the batch in either case.
func (b *batcher) closeBatch(ctx context.Context, batch *commitBatch, slots chan struct{}) (err error) {
	timer := startStage(ctx, b.metrics.queueSeconds)
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
		err = b.proposer.newSlotTimeoutError()
	}
	timer.stop()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == batch {
		b.open, b.latest = nil, pacing.Batch{StartedAt: time.Now(), Size: len(batch.bundles.Bundles), Done: batch.done}
	}
	return err
}

// storeBundles syncs bundles on a write quorum.
func (b *batcher) storeBundles(ctx context.Context, bundles blob.Batch) (object.BatchRef, error) {
	defer startStage(ctx, b.metrics.bundleSeconds).stop()
	ref, err := b.blobs.PutBatch(ctx, bundles)
	if err != nil && !errcode.Has(err, errcode.NoSpace) {
		// No record was proposed, so whatever went wrong, the request had no effect.
		err = errcode.New(errcode.Unavailable, "no blob group stored the transaction's writes: %s", errcode.From(err).Message)
	}
	return ref, err
}
