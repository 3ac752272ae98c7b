// Package pipeline stores the bundles of a gateway's concurrent commits together (batcher.go), and then proposes their
// records to the leader together (proposer.go). The caller checks a commit between AddItem and ProposeItem.
//
// No record is proposed before its bundle is synced on a write quorum, or before its call of ProposeItem.
package pipeline

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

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
	// MaxBatchBytes bounds a batch. A larger commit is a batch of its own, and only one such is stored at a time.
	MaxBatchBytes = 1 << 20
	// StoreTimeout bounds queueing and storing a batch, plus StoreTimeoutPerMiB for its size.
	StoreTimeout = 2 * time.Second
	// StoreTimeoutPerMiB also applies to chunks.
	StoreTimeoutPerMiB = 250 * time.Millisecond
)

// Item is one encoded transaction.
type Item struct {
	Snapshot keyspace.Version
	// Bundle is nil for a record that cannot commit.
	Record, Bundle []byte
	// PutBytes is this commit's part of blob.Batch.PutBytes.
	PutBytes int
	// Deadline is zero for a commit that is not small.
	Deadline time.Time
	// AppendDeadline is that of sequencer.Client.Certify.
	AppendDeadline time.Time
	// Followers are chained records. They directly follow the item in its batch and in its log entry.
	Followers []Item
	// Trace may be nil.
	Trace *tracing.Trace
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
	// ready has the members whose checks have ended before storeTime. Batcher.mutex guards both.
	ready []*StoredItem
	// done is closed when their proposal has ended.
	done chan struct{}
}

// Metrics are those of a Batcher.
type Metrics struct {
	QueueSeconds, BundleSeconds, CertifySeconds tracing.MeteredStage
	BatchRecords                                prometheus.Observer
	LateCount, HeldCount                        prometheus.Counter
}

// Batcher stores the bundles of concurrent commits together, and then has their records proposed together.
type Batcher struct {
	blobs           *blob.Client
	proposer        *proposer
	background      throttle.Budget
	metrics         *Metrics
	slots, bulkSlot chan struct{}
	duration        pacing.MeanDuration
	// storingCount counts the batches whose proposal is yet to be sent.
	storingCount atomic.Int64

	mutex sync.Mutex
	// open is the batch that still accepts commits, or nil.
	open *commitBatch
	// latest is the batch that was closed last.
	latest pacing.Batch
}

// NewBatcher reports the duration of each batch to background.
func NewBatcher(blobs *blob.Client, leader *sequencer.Client, background throttle.Budget, metrics *Metrics) *Batcher {
	return &Batcher{
		blobs: blobs, background: background, metrics: metrics,
		proposer: &proposer{sequencer: leader, metrics: metrics, lateSlots: make(chan struct{}, maxLateProposalCount)},
		slots:    make(chan struct{}, maxPendingBatches), bulkSlot: make(chan struct{}, 1),
	}
}

// SubmitItem returns the outcome of an item that needs no checks, and the version after its log entry. It takes no
// context: a batch serves many callers, and every step of it has a timeout.
func (b *Batcher) SubmitItem(item Item) (certifier.Outcome, keyspace.Version, error) {
	if item.Bundle == nil {
		return GetOutcome(b.ProposeItem(newStoredItem(item)), 0)
	}
	return GetOutcome(b.ProposeItem(b.AddItem(item)), 0)
}

// AddItem adds the bundles of item to the open batch. It does not block.
func (b *Batcher) AddItem(item Item) *StoredItem {
	stored := newStoredItem(item)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batch := b.open
	if batch == nil || batch.byteCount+stored.byteCount > MaxBatchBytes {
		batch = b.openBatch(stored.byteCount)
	}
	stored.batch, stored.addTime, stored.Run.FirstIndex = batch, time.Now(), uint32(len(batch.bundles.Bundles))
	batch.addBundles(&item)
	batch.traces.AddMember(item.Trace)
	batch.byteCount += stored.byteCount
	return stored
}

// ProposeItem returns the decision of stored, which is proposed with its batch. If that has gone ahead, it joins the
// proposal of the next one, provided that is due soon.
func (b *Batcher) ProposeItem(stored *StoredItem) sequencer.Decision {
	batch := stored.batch
	b.mutex.Lock()
	isLate := batch == nil || !batch.storeTime.IsZero()
	if !isLate {
		batch.ready = append(batch.ready, stored)
	}
	if b.mutex.Unlock(); isLate {
		defer stored.trace.StartSpan("gateway.late_proposal").End()
		b.metrics.LateCount.Inc()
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

func (c *commitBatch) addBundles(item *Item) {
	c.bundles.Bundles = append(c.bundles.Bundles, item.Bundle)
	c.bundles.NewestSnapshot = max(c.bundles.NewestSnapshot, item.Snapshot)
	c.bundles.PutBytes += item.PutBytes
	for index := range item.Followers {
		c.addBundles(&item.Followers[index])
	}
}

// openBatch starts a batch for an item of firstItemBytes. It requires the mutex, for which that batch waits.
func (b *Batcher) openBatch(firstItemBytes int) *commitBatch {
	capacity := b.latest.Size + b.latest.Size/4
	batch := &commitBatch{
		bundles: blob.Batch{Bundles: make([][]byte, 0, capacity)},
		stored:  make(chan struct{}), done: make(chan struct{}),
	}
	var previous pacing.Batch
	if b.open == nil {
		previous = b.latest
	}
	if firstItemBytes <= MaxBatchBytes {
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

// GetMeanDuration returns the recent time to store and certify a batch.
func (b *Batcher) GetMeanDuration() time.Duration { return b.duration.GetMean() }

func (b *Batcher) getSpacing() pacing.Spacing { return b.proposer.sequencer.GetSpacing(batchInterval) }

// GetStoreTimeout returns the timeout of a batch of byteCount.
func GetStoreTimeout(byteCount int) time.Duration {
	return StoreTimeout + time.Duration(byteCount>>20)*StoreTimeoutPerMiB
}

func (b *Batcher) runBatch(batch *commitBatch, firstItemBytes int) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), GetStoreTimeout(firstItemBytes))
	defer cancel()
	slots := b.slots
	if firstItemBytes > MaxBatchBytes {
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
func (b *Batcher) closeBatch(ctx context.Context, batch *commitBatch, slots chan struct{}) (err error) {
	timer := b.metrics.QueueSeconds.StartTimer(ctx)
	select {
	case slots <- struct{}{}:
	case <-ctx.Done():
		err = b.proposer.newSlotTimeoutError()
	}
	timer.Stop()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == batch {
		b.open, b.latest = nil, pacing.Batch{StartedAt: time.Now(), Size: len(batch.bundles.Bundles), Done: batch.done}
	}
	return err
}

// storeBundles syncs bundles on a write quorum.
func (b *Batcher) storeBundles(ctx context.Context, bundles blob.Batch) (object.BatchRef, error) {
	defer b.metrics.BundleSeconds.StartTimer(ctx).Stop()
	ref, err := b.blobs.PutBatch(ctx, bundles)
	if err != nil && !errcode.Has(err, errcode.NoSpace) {
		// No record was proposed, so whatever went wrong, the request had no effect.
		err = errcode.New(errcode.Unavailable, "no blob group stored the transaction's writes: %s", errcode.From(err).Message)
	}
	return ref, err
}
