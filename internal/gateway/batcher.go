package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/feed"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/pacing"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	// batchInterval is the spacing of batches under load; see journal/batching.md.
	batchInterval = 2 * time.Millisecond
	// maxBatchesPerSecond bounds the batches of all gateways together.
	maxBatchesPerSecond = 2500
	// maxPendingBatches is how many batches may be stored or proposed at once. While the leader is slow
	// or absent the batches therefore grow, and a new leader gets a bounded number of them.
	maxPendingBatches = 16
	// A commit above maxBatchBytes is a batch of its own, and only one such is stored at a time.
	maxBatchBytes = 1 << 20
	// A stored batch waits for the answers of homes for 1/homeWaitDivisor of the mean duration of a batch.
	homeWaitDivisor = 8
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
	// putBytes is this commit's part of blob.Batch.PutBytes.
	putBytes int
	// deadline is zero for a commit that is not small.
	deadline time.Time
	// appendDeadline is that of sequencer.Client.Certify.
	appendDeadline time.Time
	// registrations are sent while the bundle is stored. If one is then pending, or hasOtherChecks is set,
	// the record is late: it is proposed in a later entry, once finishChecks has returned nil.
	registrations  []registration
	hasOtherChecks bool
	finishChecks   func() error
	// beginProposal is nil for a record that cannot commit. A blocked proposal makes the record late too.
	beginProposal func() *turn.Proposal
	// followers are chained records. They directly follow the item in its batch and in its log entry.
	followers []batchItem
	// isLate receives one value: true when the batch leaves the record out, or false when the batch has ended.
	// It is nil for a follower.
	isLate chan bool
}

// commitBatch is the transactions that share one bundle batch and one log entry.
type commitBatch struct {
	queue     *batchQueue
	bundles   blob.Batch
	byteCount int
	items     []batchItem
	homeCalls []*homeCall
	// ref and storeErr are set before any item is told that it is late.
	ref      object.BatchRef
	storeErr error
	// openLateEntry still accepts records, or is nil. The batcher's mutex guards it.
	openLateEntry *lateEntry
	// deadline and appendDeadline are the earliest of its items, or zero.
	deadline, appendDeadline time.Time

	// result is set when done is closed.
	done   chan struct{}
	result entryResult
}

// entryResult is the decision of one log entry.
type entryResult struct {
	outcomes []certifier.Outcome
	version  keyspace.Version
	err      error
}

func (r entryResult) getOutcome(index int) (certifier.Outcome, keyspace.Version, error) {
	if r.err != nil {
		return certifier.Outcome{}, 0, r.err
	}
	return r.outcomes[index], r.version, nil
}

// newCommitBatch returns a batch with room for somewhat more commits than the latest one of queue.
func newCommitBatch(queue *batchQueue) *commitBatch {
	capacity := queue.latest.Size + queue.latest.Size/4
	return &commitBatch{
		queue: queue, bundles: blob.Batch{Bundles: make([][]byte, 0, capacity), Recipients: make([][]topology.NodeID, 0, capacity)},
		items: make([]batchItem, 0, capacity), done: make(chan struct{}),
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

// batcher groups commits. Each batch is stored and proposed by a goroutine of its own.
type batcher struct {
	peers      *topology.Peers
	blobs      *blob.Client
	sequencer  *sequencer.Client
	background *throttle.Limiter
	metrics    *metrics
	bulkSlot   chan struct{}
	lateSlots  chan struct{}
	// meanDuration is a moving average of the time to store and certify a batch, in nanoseconds.
	meanDuration atomic.Int64

	mutex sync.Mutex
	// Records without a bundle have their own batches, which need no blob holder.
	withBundles, withoutBundles batchQueue
}

func newBatcher(config Config, metrics *metrics) *batcher {
	return &batcher{
		peers: config.Peers, blobs: config.Blobs, sequencer: config.Sequencer, background: config.Background, metrics: metrics,
		bulkSlot:       make(chan struct{}, 1),
		lateSlots:      make(chan struct{}, maxLateEntryCount),
		withBundles:    batchQueue{slots: make(chan struct{}, maxPendingBatches)},
		withoutBundles: batchQueue{slots: make(chan struct{}, maxPendingBatches)},
	}
}

func (b *batcher) getMeanDuration() time.Duration { return time.Duration(b.meanDuration.Load()) }

// submit returns the outcome of item and the version after its log entry. It takes no context: a batch
// serves many callers, and every step of it has a timeout. It returns only after the batch has ended.
func (b *batcher) submit(item batchItem) (certifier.Outcome, keyspace.Version, error) {
	result, index := b.submitChain(item)
	return result.getOutcome(index)
}

// submitChain returns the result of the log entry with item and its followers, and the index of item there.
func (b *batcher) submitChain(item batchItem) (entryResult, int) {
	item.isLate = make(chan bool, 1)
	batch, index := b.addItem(item)
	if isLate := <-item.isLate; !isLate {
		return batch.result, index
	}
	defer func() { <-batch.done }()
	if err := item.finishChecks(); err != nil {
		return entryResult{err: err}, index
	}
	if !item.appendDeadline.IsZero() && time.Now().After(item.appendDeadline) {
		return entryResult{err: sequencer.ErrAppendRefused}, index
	}
	return b.proposeLateRecord(batch, index), index
}

// addItem returns the batch that item has joined, and its index there.
func (b *batcher) addItem(item batchItem) (*commitBatch, int) {
	queue, byteCount := &b.withBundles, len(item.record)+len(item.bundle)
	for _, follower := range item.followers {
		byteCount += len(follower.record) + len(follower.bundle)
	}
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
	index := len(batch.items)
	batch.items = append(batch.items, item)
	for index := range item.registrations {
		batch.homeCalls = item.registrations[index].joinCall(batch.homeCalls)
	}
	batch.bundles.Bundles = append(batch.bundles.Bundles, item.bundle)
	batch.bundles.Recipients = append(batch.bundles.Recipients, item.recipients)
	for _, follower := range item.followers {
		batch.items = append(batch.items, follower)
		batch.bundles.Bundles = append(batch.bundles.Bundles, follower.bundle)
		batch.bundles.Recipients = append(batch.bundles.Recipients, follower.recipients)
		batch.bundles.PutBytes += follower.putBytes
	}
	batch.bundles.NewestSnapshot = max(batch.bundles.NewestSnapshot, item.snapshot)
	batch.bundles.PutBytes += item.putBytes
	batch.byteCount += byteCount
	batch.deadline = selectEarlierDeadline(batch.deadline, item.deadline)
	batch.appendDeadline = selectEarlierDeadline(batch.appendDeadline, item.appendDeadline)
	b.mutex.Unlock()

	if isOwner {
		go func() {
			defer close(batch.done)
			previous.WaitForNext(b.sequencer.ScaleInterval(batchInterval, maxBatchesPerSecond))
			b.runBatch(batch, byteCount)
		}()
	}
	return batch, index
}

func getStoreTimeout(byteCount int) time.Duration {
	return storeTimeout + time.Duration(byteCount>>20)*storeTimeoutPerMiB
}

func (b *batcher) runBatch(batch *commitBatch, firstItemBytes int) {
	startTime := time.Now()
	storeContext, cancelStore := context.WithTimeout(context.Background(), getStoreTimeout(firstItemBytes))
	defer cancelStore()
	slots := batch.queue.slots
	if firstItemBytes > maxBatchBytes {
		slots = b.bulkSlot
	}
	batch.storeErr = b.closeBatch(storeContext, batch, slots)
	for _, call := range batch.homeCalls {
		go call.sendRequest(b.peers, homeTimeout)
		defer func() { <-call.done }()
	}
	if batch.storeErr == nil {
		defer func() { <-slots }()
		batch.ref, batch.storeErr = b.storeBundles(storeContext, batch)
	}
	records, readyCount := b.collectRecords(batch)
	if readyCount == 0 {
		return
	}
	b.metrics.batchRecords.Observe(float64(readyCount))
	batch.result = b.proposeRecords(batch, records, batch.deadline, batch.appendDeadline)
	for index, item := range batch.items {
		if records[index] != nil && item.isLate != nil {
			item.isLate <- false
		}
	}
	if batch.result.err == nil && slots == b.withBundles.slots {
		duration := time.Since(startTime)
		b.background.ObserveLatency(throttle.SourceCommit, duration)
		mean := cmp.Or(b.getMeanDuration(), duration)
		b.meanDuration.Store(int64(mean + (duration-mean)/8))
	}
}

// collectRecords returns one record for each bundle, and wakes the late items. Theirs is empty, which
// the certifier ignores.
func (b *batcher) collectRecords(batch *commitBatch) (records [][]byte, readyCount int) {
	ctx, cancel := context.WithTimeout(context.Background(), b.getMeanDuration()/homeWaitDivisor)
	defer cancel()
	for _, call := range batch.homeCalls {
		select {
		case <-call.done:
		case <-ctx.Done():
		}
	}
	records = make([][]byte, len(batch.items))
	for index, item := range batch.items {
		if item.isLate == nil && records[index-1] == nil {
			continue
		}
		if item.hasOtherChecks || slices.ContainsFunc(item.registrations, registration.isPending) || item.beginProposal != nil && item.beginProposal().IsBlocked() {
			item.isLate <- true
		} else {
			records[index], readyCount = item.record, readyCount+1
		}
	}
	return records, readyCount
}

// proposeRecords appends one log entry, whose records have the indexes of their bundles in the stored batch.
func (b *batcher) proposeRecords(batch *commitBatch, records [][]byte, deadline, appendDeadline time.Time) (result entryResult) {
	if batch.storeErr != nil {
		return entryResult{err: batch.storeErr}
	}
	defer startStage(b.metrics.certifySeconds).stop()
	ctx := context.Background()
	if !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	result.outcomes, result.version, result.err = b.sequencer.Certify(ctx, certifier.EncodeBatch(batch.ref, records), appendDeadline)
	return result
}

// closeBatch takes one of slots, unless it returns an error, and closes the batch in either case.
func (b *batcher) closeBatch(ctx context.Context, batch *commitBatch, slots chan struct{}) error {
	timer := startStage(b.metrics.queueSeconds)
	err := acquireSlot(ctx, slots)
	timer.stop()
	b.mutex.Lock()
	if queue := batch.queue; queue.open == batch {
		queue.open, queue.latest = nil, pacing.Batch{StartedAt: time.Now(), Size: len(batch.items), Done: batch.done}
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

// appendRecipients adds the relays of the nodes that will apply mutations to the set recipients.
func appendRecipients(recipients []topology.NodeID, state *topology.State, mutations []object.Mutation) []topology.NodeID {
	var coveredEnd string
	for _, mutation := range mutations {
		if mutation.Key >= coveredEnd {
			keyShard, shardRange := state.Map.FindShard(mutation.Key)
			recipients = append(append(recipients, keyShard.Replicas...), keyShard.Joining...)
			coveredEnd = shardRange.End
		}
	}
	relays := feed.NewRelays(state)
	for index, id := range recipients {
		recipients[index] = relays.FindRelay(id)
	}
	slices.Sort(recipients)
	return slices.Compact(recipients)
}
