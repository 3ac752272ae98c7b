package quire

import (
	"context"

	"github.com/palisade-docs/quire/internal/client/transaction"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// sendUntilDecided sets t.decision or returns an error.
//
// A request does not commit if one of the keys that it writes was written after its guard version, which the client
// saw before sending it. So a request that outlives its call replaces no later write. Such a refusal leaves the id
// undecided, as does a long wait for the leases of others. The gateway then reserves the keys, and only a running call
// repeats the request, with a newer guard. See journal/bugs/bug-late-transaction.md.
func (t *Tx) sendUntilDecided(ctx context.Context) error {
	err := t.sendRequest(ctx)
	for err == nil && transaction.NeedsResend(t.decision) {
		previous, response := t.request, t.decision
		if t.decision = nil; t.transferTime >= slowCommitDuration {
			t.uploadsAllBodies = true
			if err := t.uploadLargeBodies(ctx); err != nil {
				return err
			}
		}
		// A hedged call may still read the previous message. Its write group has ended.
		t.request = &quirev1.CommitRequest{
			Id: previous.Id, Snapshot: previous.Snapshot, Reads: previous.Reads, Writes: t.buildWriteMessages(), IgnoresRestore: previous.IgnoresRestore,
			DependsOnWrites: previous.DependsOnWrites, DependsOnVersioning: previous.DependsOnVersioning, DescribesLease: previous.DescribesLease, TurnHoldMs: previous.TurnHoldMs,
			TurnTicket: response.TurnTicket, GuardVersion: max(response.GuardVersion, previous.GuardVersion), GuardGroup: response.GuardGroup, HeldLease: previous.HeldLease,
		}
		if response.HasNewerWrite {
			t.request.TurnHoldMs = min(2*previous.TurnHoldMs, uint32(lease.MaxTerm.Milliseconds()))
		}
		stopRenewals := t.session.client.startLeaseRenewals(ctx, t.session.gateway, response.TurnTicket, nil, lease.MaxHold)
		err = t.sendRequest(ctx)
		stopRenewals()
	}
	return err
}
