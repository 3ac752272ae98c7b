package pipeline

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
)

// maxLateProposalCount bounds the proposals in flight that no batch has sent.
const maxLateProposalCount = 16

// StoredItem is the records of an Item and its followers.
type StoredItem struct {
	sequencer.Item
	// byteCount includes the bundles. It exceeds MaxBatchBytes for an item that must share no batch or proposal.
	byteCount                int
	deadline, appendDeadline time.Time
	// trace may be nil.
	trace *tracing.Trace
	// batch stores the bundles, and has had them since addTime. It is nil for a record that cannot commit.
	batch   *commitBatch
	addTime time.Time
	// The item is at index in proposal, unless err tells why it is in none.
	proposal *proposal
	index    int
	err      error
	// WasHeld reports that a folder lease has delayed the record.
	WasHeld bool
}

func newStoredItem(item Item) *StoredItem {
	stored := &StoredItem{byteCount: len(item.Record) + len(item.Bundle), deadline: item.Deadline, appendDeadline: item.AppendDeadline, trace: item.Trace}
	stored.Run.Records = [][]byte{item.Record}
	for _, follower := range item.Followers {
		stored.Run.Records = append(stored.Run.Records, follower.Record)
		stored.byteCount += len(follower.Record) + len(follower.Bundle)
	}
	if certifier.EncodedRecord(item.Record).IsBulk() {
		stored.byteCount = max(stored.byteCount, MaxBatchBytes+1)
	}
	return stored
}

// WaitUntilStored returns once the batch of the item is stored or has failed.
func (s *StoredItem) WaitUntilStored() { <-s.batch.stored }

// GetOutcome returns the outcome of one record of decision, and the version after its log entry.
func GetOutcome(decision sequencer.Decision, index int) (certifier.Outcome, keyspace.Version, error) {
	if decision.Err != nil {
		return certifier.Outcome{}, 0, decision.Err
	}
	return decision.Outcomes[index], decision.Version, nil
}

// proposal is the records that go to the leader in one call. They may belong to any batches.
type proposal struct {
	items     []sequencer.Item
	byteCount int
	traces    tracing.Group
	// deadline and appendDeadline are the earliest of the items, or zero.
	deadline, appendDeadline time.Time
	// closed is closed when the proposal accepts no more items, and done when decisions is set, or left nil for the lack of a slot.
	closed, done chan struct{}
	decisions    []sequencer.Decision
}

// proposer collects the records whose bundles are stored and whose checks have passed. Whoever closes a proposal sends it.
type proposer struct {
	sequencer *sequencer.Client
	metrics   *Metrics
	lateSlots chan struct{}

	mutex sync.Mutex
	// open is nil or has an item. The caller that added the first one ensures that it is sent.
	open *proposal
}

func (p *proposer) newSlotTimeoutError() error {
	return p.sequencer.ExplainQueueTimeout(fmt.Sprintf("earlier commits have been waiting for blob holders or the leader for %v", StoreTimeout))
}

// addItem adds item, whose batch is stored, to the open proposal, or sets its error. It requires the mutex.
func (p *proposer) addItem(item *StoredItem) {
	if item.batch != nil {
		item.Run.Ref, item.err = item.batch.ref, item.batch.storeErr
	}
	if item.err == nil && !item.appendDeadline.IsZero() && time.Now().After(item.appendDeadline) {
		item.err = sequencer.ErrAppendRefused
	}
	if item.err != nil {
		return
	}
	if p.open != nil && p.open.byteCount+item.byteCount > MaxBatchBytes {
		go p.sendProposal(p.closeProposal())
	}
	if p.open == nil {
		p.open = &proposal{closed: make(chan struct{}), done: make(chan struct{})}
	}
	open := p.open
	item.proposal, item.index = open, len(open.items)
	open.items, open.byteCount = append(open.items, item.Item), open.byteCount+item.byteCount
	open.deadline, open.appendDeadline = SelectEarlierDeadline(open.deadline, item.deadline), SelectEarlierDeadline(open.appendDeadline, item.appendDeadline)
	open.traces.AddMember(item.trace)
}

// closeProposal closes and returns the open proposal, or returns nil. It requires the mutex.
func (p *proposer) closeProposal() (closed *proposal) {
	if closed, p.open = p.open, nil; closed != nil {
		close(closed.closed)
	}
	return closed
}

// sendItems proposes items with those that wait in the open proposal. It reports whether there were any, and the leader has answered.
func (p *proposer) sendItems(items []*StoredItem) (isAnswered bool) {
	p.mutex.Lock()
	for _, item := range items {
		p.addItem(item)
	}
	closed := p.closeProposal()
	if p.mutex.Unlock(); closed == nil {
		return false
	}
	p.sendProposal(closed)
	return closed.decisions[0].Err == nil
}

// sendLateItem adds item to the open proposal. If it is the first, it sends that after delay and the wait for a slot, unless
// another caller does so meanwhile.
func (p *proposer) sendLateItem(item *StoredItem, delay time.Duration) {
	p.mutex.Lock()
	p.addItem(item)
	if p.mutex.Unlock(); item.err != nil || item.index > 0 {
		return
	}
	own := item.proposal
	tryClose := func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return p.open == own && p.closeProposal() != nil
	}
	if delay > 0 {
		select {
		case <-own.closed:
			return
		case <-time.After(delay):
		}
	}
	select {
	case <-own.closed:
	case p.lateSlots <- struct{}{}:
		if tryClose() {
			p.sendProposal(own)
		}
		<-p.lateSlots
	case <-time.After(StoreTimeout):
		if tryClose() {
			close(own.done)
		}
	}
}

func (p *proposer) sendProposal(closed *proposal) {
	defer close(closed.done)
	ctx, cancel := withOptionalDeadline(closed.traces.Attach(context.Background()), closed.deadline)
	defer cancel()
	defer p.metrics.CertifySeconds.StartTimer(ctx).Stop()
	p.metrics.BatchRecords.Observe(float64(len(closed.items)))
	closed.decisions = p.sequencer.Certify(ctx, closed.items, closed.appendDeadline)
}

// waitForDecision follows sendItems or sendLateItem.
func (p *proposer) waitForDecision(item *StoredItem) sequencer.Decision {
	if item.err != nil {
		return sequencer.Decision{Err: item.err}
	}
	if <-item.proposal.done; item.proposal.decisions == nil {
		return sequencer.Decision{Err: p.newSlotTimeoutError()}
	}
	decision := item.proposal.decisions[item.index]
	if !decision.IsHeld() {
		return decision
	}
	item.WasHeld = true
	p.metrics.HeldCount.Inc()
	ctx, cancel := withOptionalDeadline(item.trace.Attach(context.Background()), item.deadline)
	defer cancel()
	return p.sequencer.AwaitHeld(ctx, item.Item, item.appendDeadline, decision)
}

// withOptionalDeadline treats the zero time as no deadline.
func withOptionalDeadline(ctx context.Context, deadline time.Time) (context.Context, context.CancelFunc) {
	if deadline.IsZero() {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, deadline)
}

// SelectEarlierDeadline treats the zero time as no deadline.
func SelectEarlierDeadline(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
