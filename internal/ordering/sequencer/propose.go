package sequencer

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// errResendUnchecked keeps a gateway from refusing a record that an earlier send may have appended.
var errResendUnchecked = errcode.New(errcode.OutcomeUnknown, "the leader could not confirm the destinations of a resent proposal")

// Item is a record for the log, and those that are chained to it.
type Item struct {
	Run certifier.Run
	// FolderLeaseID and RangeLeaseID are the leases that the record ends, or 0.
	FolderLeaseID, RangeLeaseID lease.ID
	// AbsentKeyMask, unless it is 0, selects write keys that were absent at AbsenceVersion. The record gets
	// certifier.StatusUnconfirmedAbsence unless they are at its snapshot too. It requires release.ClusterVersion7.
	AbsentKeyMask  uint64
	AbsenceVersion keyspace.Version
}

// Decision is the answer to an Item. No send of a record with certifier.StatusBlocked or StatusUnconfirmedAbsence is in any log.
type Decision struct {
	// Outcomes has one element for each record, unless Err is set.
	Outcomes []certifier.Outcome
	// Version is that after the entry, or 0.
	Version keyspace.Version
	Err     error
	// heldID is set while a folder lease holds the records.
	heldID uint64
}

// IsHeld reports that d has no outcomes yet, and that the caller must call AwaitHeld.
func (d Decision) IsHeld() bool { return d.heldID != 0 }

// Certify appends items to the log, and returns a Decision for each.
// No leader appends one after appendDeadline, unless that is the zero time.
func (c *Client) Certify(ctx context.Context, items []Item, appendDeadline time.Time) []Decision {
	return c.proposeItems(ctx, items, appendDeadline, 0)
}

// AwaitHeld returns the final decision of item, which the leader has held. So item delays no other of its proposal.
func (c *Client) AwaitHeld(ctx context.Context, item Item, appendDeadline time.Time, held Decision) Decision {
	decision := c.proposeItems(ctx, []Item{item}, appendDeadline, held.heldID)[0]
	if decision.Err != nil && !errcode.Has(decision.Err, errcode.OutcomeUnknown) {
		cause := errcode.From(decision.Err)
		decision.Err = errcode.New(errcode.OutcomeUnknown, "the leader did not confirm a record that it had held: %s", cause.Message).CopyOutage(cause)
	}
	return decision
}

func buildProposeRequest(items []Item) (request *sequencerpb.ProposeRequest, recordCount int) {
	runs, order := make([]certifier.Run, len(items)), &sequencerpb.Order{FolderLeaseIds: make([]uint64, 0, len(items))}
	request = &sequencerpb.ProposeRequest{Order: order}
	for index, item := range items {
		if item.RangeLeaseID != 0 {
			if order.LeaseIds == nil {
				order.LeaseIds = map[uint32]uint64{}
			}
			order.LeaseIds[uint32(recordCount)] = uint64(item.RangeLeaseID)
		}
		if item.AbsentKeyMask != 0 {
			request.AbsenceChecks = append(request.AbsenceChecks, &sequencerpb.AbsenceCheck{RecordIndex: uint32(recordCount), Version: item.AbsenceVersion, KeyMask: item.AbsentKeyMask})
		}
		order.FolderLeaseIds = append(append(order.FolderLeaseIds, uint64(item.FolderLeaseID)), make([]uint64, len(item.Run.Records)-1)...)
		runs[index], recordCount = item.Run, recordCount+len(item.Run.Records)
	}
	request.Body = certifier.EncodeRuns(runs...)
	return request, recordCount
}

// proposeItems claims the only item if heldID is not 0.
func (c *Client) proposeItems(ctx context.Context, items []Item, appendDeadline time.Time, heldID uint64) []Decision {
	request, recordCount := buildProposeRequest(items)
	request.HeldId, request.IsResend = heldID, heldID != 0
	response, err := c.sendProposal(ctx, request, appendDeadline)
	if err == nil && len(response.Outcomes) != recordCount {
		err = errcode.New(errcode.OutcomeUnknown, "the leader returned %d outcomes for %d records", len(response.GetOutcomes()), recordCount)
	}
	decisions, outcomes, messages := make([]Decision, len(items)), make([]certifier.Outcome, recordCount), response.GetOutcomes()
	for index, item := range items {
		decision, count := &decisions[index], len(item.Run.Records)
		if decision.Err = err; err != nil {
			continue
		}
		for offset, message := range messages[:count] {
			outcomes[offset] = decodeOutcome(message)
		}
		*decision = Decision{Outcomes: outcomes[:count:count], Version: response.Position.GetVersion(), heldID: messages[0].HeldId}
		if request.IsResend && outcomes[0].Status == certifier.StatusUnconfirmedAbsence {
			*decision = Decision{Err: errResendUnchecked}
		}
		outcomes, messages = outcomes[count:], messages[count:]
	}
	return decisions
}

// sendProposal sets request.IsResend once a send may have reached the log.
func (c *Client) sendProposal(ctx context.Context, request *sequencerpb.ProposeRequest, appendDeadline time.Time) (*sequencerpb.ProposeResponse, error) {
	weight := min(int64(len(request.Body))*int64(c.leader.getCallerCount()), maxProposedBytes)
	startedAt, isClaim := c.clock.ReadInstant(), request.HeldId != 0
	if isClaim {
		// The entry may precede the call, and the leader already has the bytes.
		weight, startedAt = 0, clock.Instant{}
	}
	if weight > 0 && !c.proposedBytes.TryAcquire(weight) {
		waitContext, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		if c.proposedBytes.Acquire(waitContext, weight) != nil {
			return nil, c.ExplainQueueTimeout("earlier proposals are still waiting for the leader")
		}
	}
	defer c.proposedBytes.Release(weight)
	// Every call in flight would get nearly the same summary, so one at a time carries it, or frequent read rounds.
	needsSummary := !isClaim && !c.hasFrequentRounds() && !c.isAwaitingSummary.Swap(true)
	if needsSummary {
		defer c.isAwaitingSummary.Store(false)
		request.SummaryAfter = c.getSummaryAfter()
	}
	response, err := CallLeader(ctx, c, true, func(ctx context.Context, peer *transport.Peer) (*sequencerpb.ProposeResponse, error) {
		response, err := c.sendUntilDeadline(ctx, peer, request, appendDeadline)
		request.IsResend = request.IsResend || err != nil && isAmbiguousError(err)
		return response, err
	})
	switch {
	case err != nil:
		return nil, err
	case response.RefusalTime != nil && request.IsResend:
		return nil, ErrResendRefused
	case response.RefusalTime != nil:
		return nil, ErrAppendRefused
	case response.Position != nil:
		if needsSummary {
			c.applySummary(response.Position)
		}
		c.recordPosition(response.Position, startedAt)
	}
	return response, nil
}

// sendUntilDeadline calls peer again if it refuses a deadline that has not passed, as a new leader does. Only the first
// call claims a held record, since a later one may follow a copy in the log.
func (c *Client) sendUntilDeadline(ctx context.Context, peer *transport.Peer, request *sequencerpb.ProposeRequest, appendDeadline time.Time) (*sequencerpb.ProposeResponse, error) {
	for {
		method, sent := certifyMethod, &sequencerpb.ProposeRequest{
			Body: request.Body, SummaryAfter: request.SummaryAfter, Order: request.Order, IsResend: request.IsResend, AbsenceChecks: request.AbsenceChecks,
			HeldId: request.HeldId, AppendDeadline: c.leaderClock.convertDeadline(appendDeadline),
		}
		if request.HeldId != 0 {
			method, request.HeldId = awaitRecordMethod, 0
		}
		response, err := method.Call(ctx, peer, sent)
		if err != nil || response.RefusalTime == nil {
			return response, err
		}
		if c.leaderClock.addSample(response.RefusalTime); time.Until(appendDeadline) <= time.Millisecond {
			return response, nil
		}
	}
}
