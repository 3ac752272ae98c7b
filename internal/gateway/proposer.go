package gateway

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

const (
	// maxLateProposalCount bounds the shared proposals in flight that no batch has sent.
	maxLateProposalCount = 16
	// maxHeldProposalCount bounds the proposals that may wait at the leader for other commits.
	maxHeldProposalCount = 256
)

// storedItem is the records of a batchItem and its followers.
type storedItem struct {
	run certifier.Run
	// byteCount includes the bundles. It exceeds maxBatchBytes for an item that must share no batch or proposal.
	byteCount                int
	deadline, appendDeadline time.Time
	// ticket is the turn of the commit, or 0.
	ticket turn.Ticket
	// leaseID, unless it is 0, is the value of sequencerpb.Order.LeaseIds for the first record.
	leaseID uint64
	// trace may be nil.
	trace *tracing.Trace
	// err is set if the bundles were not stored.
	err error
}

func newStoredItem(item batchItem) storedItem {
	stored := storedItem{
		run: certifier.Run{Records: [][]byte{item.record}}, byteCount: len(item.record) + len(item.bundle), deadline: item.deadline, appendDeadline: item.appendDeadline,
		trace: item.trace,
	}
	for _, follower := range item.followers {
		stored.run.Records = append(stored.run.Records, follower.record)
		stored.byteCount += len(follower.record) + len(follower.bundle)
	}
	if certifier.EncodedRecord(item.record).IsBulk() {
		stored.byteCount = max(stored.byteCount, maxBatchBytes+1)
	}
	return stored
}

// entryResult is the decisions of consecutive records, and the version after their log entry.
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

// proposal is the records that go to the leader in one call. They may belong to any batches.
type proposal struct {
	runs                   []certifier.Run
	recordCount, byteCount int
	order                  sequencerpb.Order
	traces                 tracing.Group
	// deadline and appendDeadline are the earliest of the items, or zero.
	deadline, appendDeadline time.Time
	// closed is closed when the proposal accepts no more items, and done when result is set.
	closed, done chan struct{}
	result       entryResult
}

func newProposal() *proposal {
	return &proposal{closed: make(chan struct{}), done: make(chan struct{})}
}

func (p *proposal) appendItem(item storedItem) pendingItem {
	pending := pendingItem{proposal: p, offset: p.recordCount, recordCount: len(item.run.Records)}
	p.runs, p.recordCount, p.byteCount = append(p.runs, item.run), p.recordCount+pending.recordCount, p.byteCount+item.byteCount
	p.deadline, p.appendDeadline = selectEarlierDeadline(p.deadline, item.deadline), selectEarlierDeadline(p.appendDeadline, item.appendDeadline)
	p.traces.AddMember(item.trace)
	if item.leaseID != 0 {
		if p.order.LeaseIds == nil {
			p.order.LeaseIds = map[uint32]uint64{}
		}
		p.order.LeaseIds[uint32(pending.offset)] = item.leaseID
	}
	if item.ticket != 0 {
		p.order.Tickets = append(p.order.Tickets, uint64(item.ticket))
	}
	return pending
}

// pendingItem is the position of an item in its proposal, or the reason that it is in none.
type pendingItem struct {
	proposal            *proposal
	offset, recordCount int
	err                 error
}

func (p pendingItem) isFirst() bool { return p.err == nil && p.offset == 0 }

func (p pendingItem) waitForResult() entryResult {
	if p.err != nil {
		return entryResult{err: p.err}
	}
	<-p.proposal.done
	result := p.proposal.result
	if result.err == nil {
		result.outcomes = result.outcomes[p.offset:][:p.recordCount]
	}
	return result
}

// proposer collects the records whose bundles are stored and whose checks have passed. Whoever closes a proposal sends it.
type proposer struct {
	sequencer            *sequencer.Client
	metrics              *metrics
	lateSlots, heldSlots chan struct{}

	mutex sync.Mutex
	// open is nil or has an item. The caller that added the first one ensures that it is sent.
	open *proposal
}

func newProposer(client *sequencer.Client, metrics *metrics) *proposer {
	return &proposer{sequencer: client, metrics: metrics, lateSlots: make(chan struct{}, maxLateProposalCount), heldSlots: make(chan struct{}, maxHeldProposalCount)}
}

func (p *proposer) newSlotTimeoutError() error {
	return p.sequencer.ExplainQueueTimeout(fmt.Sprintf("earlier commits have been waiting for blob holders or the leader for %v", storeTimeout))
}

// addItem adds item to the open proposal. It does not block.
func (p *proposer) addItem(item storedItem) pendingItem {
	if item.err != nil {
		return pendingItem{err: item.err}
	}
	if !item.appendDeadline.IsZero() && time.Now().After(item.appendDeadline) {
		return pendingItem{err: sequencer.ErrAppendRefused}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if full := p.open; full != nil && full.byteCount+item.byteCount > maxBatchBytes {
		p.open = nil
		close(full.closed)
		go p.sendProposal(full)
	}
	if p.open == nil {
		p.open = newProposal()
	}
	return p.open.appendItem(item)
}

// trySendBehind proposes item alone, since the leader holds it until the commits of predecessors have arrived.
func (p *proposer) trySendBehind(item storedItem, predecessors []uint64, timeoutUs uint32) (result entryResult, isSent bool) {
	if item.err != nil {
		return entryResult{}, false
	}
	select {
	case p.heldSlots <- struct{}{}:
		defer func() { <-p.heldSlots }()
	default:
		return entryResult{}, false
	}
	own := newProposal()
	own.order.Predecessors, own.order.TimeoutUs = predecessors, timeoutUs
	pending := own.appendItem(item)
	p.sendProposal(own)
	return pending.waitForResult(), true
}

// closeProposal closes and returns the open proposal, if there is one and expected is nil or that proposal.
func (p *proposer) closeProposal(expected *proposal) *proposal {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	open := p.open
	if open == nil || expected != nil && open != expected {
		return nil
	}
	p.open = nil
	close(open.closed)
	return open
}

// sendOpenProposal reports whether there was an open proposal, and the leader has decided it.
func (p *proposer) sendOpenProposal() (isDecided bool) {
	open := p.closeProposal(nil)
	if open == nil {
		return false
	}
	p.sendProposal(open)
	return open.result.err == nil
}

// sendUnlessClosed sends own after delay and the wait for a slot, unless another caller closes it meanwhile.
func (p *proposer) sendUnlessClosed(own *proposal, delay time.Duration) {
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
		if p.closeProposal(own) != nil {
			p.sendProposal(own)
		}
		<-p.lateSlots
	case <-time.After(storeTimeout):
		if p.closeProposal(own) != nil {
			own.result.err = p.newSlotTimeoutError()
			close(own.done)
		}
	}
}

func (p *proposer) sendProposal(closed *proposal) {
	defer close(closed.done)
	ctx := closed.traces.Attach(context.Background())
	defer startStage(ctx, p.metrics.certifySeconds).stop()
	p.metrics.batchRecords.Observe(float64(closed.recordCount))
	if !closed.deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, closed.deadline)
		defer cancel()
	}
	result := &closed.result
	result.outcomes, result.version, result.err = p.sequencer.Certify(ctx, certifier.EncodeRuns(closed.runs...), closed.appendDeadline, &closed.order)
}

// selectEarlierDeadline treats the zero time as no deadline.
func selectEarlierDeadline(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
