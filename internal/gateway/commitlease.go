package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// recordLeaseTerm covers the way from a grant to the leader.
const recordLeaseTerm = 2 * lease.RenewalInterval

// refusedLeaseDelay is the time between two proposals of a blocked record without a position in the queue.
const refusedLeaseDelay = 500 * time.Millisecond

var errLeasePending = errcode.New(errcode.Overloaded, "other transactions hold or await a lease on keys that this one writes; send it again")

// commitLease is the range lease that a commit holds or waits for.
type commitLease struct {
	// ticket is 0 without a lease, and renewals is then nil.
	ticket   lease.ID
	renewals *lifetime.Group
	// reservedMs is CommitRequest.TurnHoldMs.
	reservedMs uint32
	// refusalCount counts the calls of waitWithoutPosition.
	refusalCount int
	// hasTimedOut reports a wait that ended without a grant. The leases also block the resend of a decided transaction.
	hasTimedOut bool
}

// waitWithoutPosition delays a blocked record for which the leader's queue has no room. After api.MaxTurnWait in
// total it returns errLeasePending. A record that passed the lease instead would abort its holder.
func (l *commitLease) waitWithoutPosition(ctx context.Context) error {
	l.refusalCount++
	if !lifetime.Sleep(ctx, lifetime.AddJitter(refusedLeaseDelay)) || time.Duration(l.refusalCount)*refusedLeaseDelay >= api.MaxTurnWait {
		return errLeasePending
	}
	return nil
}

// holdRangeLease renews the lease of ticket until endRangeLease.
func (g *Gateway) holdRangeLease(attempt *commitAttempt, ticket lease.ID) {
	attempt.lease.ticket, attempt.lease.renewals = ticket, lifetime.NewGroup()
	attempt.lease.renewals.Start(func(ctx context.Context) {
		for lifetime.Sleep(ctx, lease.RenewalInterval) {
			// A lease that is not renewed costs only a retry.
			_, _ = g.config.Sequencer.RequestLease(ctx, &sequencerpb.LeaseRequest{Id: uint64(ticket), IsRenewal: true}, 0)
		}
	})
}

// endRangeLease releases the lease of attempt, unless a resend of request will use it. A caller that has canceled ctx sends none.
func (g *Gateway) endRangeLease(ctx context.Context, attempt *commitAttempt, request *quirev1.CommitRequest, response *quirev1.CommitResponse, err error) {
	if attempt.lease.ticket == 0 {
		return
	}
	attempt.lease.renewals.Stop()
	isResent := err == nil && response.Outcome == nil || errcode.Has(err, errcode.Overloaded) || errcode.Has(err, errcode.Unavailable) && request.Id != ""
	// A caller that waits in the queue also cancels the slower of two hedged calls.
	if !isResent || ctx.Err() != nil && request.TurnHoldMs == 0 {
		g.config.Sequencer.ReleaseLease(uint64(attempt.lease.ticket))
	}
}

// acquireRangeLease completes request and waits for its grant. Its id follows from that of the
// transaction, so that resends and hedges share one position in the queue.
func (g *Gateway) acquireRangeLease(ctx context.Context, attempt *commitAttempt, request *sequencerpb.LeaseRequest, timeout time.Duration) (*sequencerpb.LeaseResponse, error) {
	if attempt.lease.ticket == 0 {
		randomBits := rand.Uint64()
		if attempt.id != "" {
			id := certifier.NewTransactionID(attempt.principalName, attempt.id)
			randomBits = binary.LittleEndian.Uint64(id.Hash[:])
		}
		g.holdRangeLease(attempt, lease.NewRangeID(randomBits))
	}
	request.Id, request.Principal = uint64(attempt.lease.ticket), attempt.principalName
	grant, err := g.config.Sequencer.RequestLease(ctx, request, timeout)
	if grant.GetIsPending() {
		attempt.lease.hasTimedOut = true
		return nil, errLeasePending
	}
	return grant, cmp.Or(err, checkPrepareDeadline(ctx))
}

// leaseRecursiveSources returns a snapshot under a lease on the sources of the recursive writes, or 0 if there are none.
func (g *Gateway) leaseRecursiveSources(ctx context.Context, attempt *commitAttempt, writes []write) (keyspace.Version, error) {
	if !slices.ContainsFunc(writes, func(w write) bool { return w.isRecursive }) {
		return 0, nil
	}
	var sources, targets []keyspace.Range
	for index := range writes {
		w, newRange := &writes[index], newKeyRange
		if w.isRecursive {
			newRange = keyspace.NewPrefixRange
		}
		if w.isRecursive || w.kind >= writeMove {
			sources = append(sources, newRange(w.key))
		}
		for _, key := range listWrittenKeys(writes[index : index+1]) {
			targets = append(targets, newRange(key))
		}
	}
	request := newLeaseRequest(keyspace.NewRangeSet(sources...), keyspace.NewRangeSet(targets...))
	request.Kind, request.TermMs, request.IsGuarded = uint32(lease.KindShort), uint32(lease.DefaultTerm.Milliseconds()), attempt.guard != nil
	grant, err := g.acquireRangeLease(ctx, attempt, request, maxTurnWait)
	if request.IsGuarded {
		attempt.guardVersion, attempt.guardGroup = grant.GetGuardVersion(), grant.GetGuardGroup()
	}
	return grant.GetPosition().GetVersion(), err
}

// needsRecordLease reports whether outcome is no decision, and the record will be proposed again.
func (a *commitAttempt) needsRecordLease(outcome *certifier.Outcome) bool {
	return outcome.Status == certifier.StatusBlocked || outcome.Status == certifier.StatusNewerWrite && (a.guard != nil || a.lease.reservedMs != 0)
}

// leaseRecord waits in the queue after attempt.outcome, and returns nil when stored may be proposed again. It returns
// errLeasePending if the wait is long, or if the record needs a new guard, which only its running caller may set.
func (g *Gateway) leaseRecord(ctx context.Context, attempt *commitAttempt, stored *sequencer.Item) error {
	defer tracing.StartSpan(ctx, "gateway.lease").End()
	record, guard, hasNewerWrite := &attempt.record, attempt.guard, attempt.outcome.Status == certifier.StatusNewerWrite
	if attempt.isContended = true; hasNewerWrite {
		attempt.guardVersion, attempt.guardGroup = attempt.nextSnapshot, 0
		if guard != nil {
			if err := guard.recordRefusal(attempt.outcome.ConflictKey); err != nil {
				return err
			}
		}
	}
	grant, err := g.acquireRangeLease(ctx, attempt, attempt.buildRecordLeaseRequest(), api.MaxTurnWait)
	if err != nil {
		return err
	}
	if stored.RangeLeaseID = attempt.lease.ticket; grant.IsRefused && !hasNewerWrite {
		if err := attempt.lease.waitWithoutPosition(ctx); err != nil {
			return err
		}
	}
	if record.GuardVersion == 0 {
		return nil
	}
	if grant.GuardVersion >= attempt.guardVersion {
		attempt.guardVersion, attempt.guardGroup = grant.GuardVersion, grant.GuardGroup
	}
	switch {
	case guard != nil:
		if err = guard.checkVersion(ctx, attempt.guardVersion); err == nil {
			err = g.protectRecord(ctx, attempt)
		}
		stored.Run.Records[0] = certifier.AppendRecord(nil, record)
	case hasNewerWrite || grant.GuardGroup != 0 && attempt.lease.reservedMs != 0:
		err = errLeasePending
	}
	return err
}

func (a *commitAttempt) buildRecordLeaseRequest() *sequencerpb.LeaseRequest {
	protected, writes := a.record.GuardRanges, buildRangeSet(a.record.WriteKeys, nil)
	isGuarded := a.record.GuardVersion != 0
	if isGuarded && (!a.record.CanJoinGuardGroup() || a.guard != nil && a.guard.HasStalled()) {
		protected = protected.Union(writes)
	}
	request := newLeaseRequest(protected, writes)
	request.IsGuarded, request.TermMs = isGuarded, max(a.lease.reservedMs, uint32(recordLeaseTerm.Milliseconds()))
	return request
}

// buildResendResponse asks the caller to send its undecided request again.
func (a *commitAttempt) buildResendResponse() *quirev1.CommitResponse {
	response := &quirev1.CommitResponse{
		Snapshot: a.record.Snapshot, NextSnapshot: a.nextSnapshot, TurnTicket: uint64(a.lease.ticket), GuardVersion: a.guardVersion, GuardGroup: a.guardGroup,
		HasNewerWrite: a.outcome.Status == certifier.StatusNewerWrite, TurnPending: a.outcome.Status != certifier.StatusNewerWrite,
	}
	if response.HasNewerWrite {
		response.GuardVersion = max(a.guardVersion, a.nextSnapshot)
	}
	if !isTombstoneKey(a.outcome.ConflictKey) {
		response.ConflictKey = a.outcome.ConflictKey
	}
	replaceHistoryConflict(response)
	return response
}
