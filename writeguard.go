package quire

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// sendUntilDecided sets t.decision or returns an error.
//
// A request does not commit if one of the keys that it writes was written after its guard version, which the client
// saw before sending it. So a request that outlives its call replaces no later write. Such a refusal leaves the id
// undecided, and a running call repeats the request with a newer guard version, first at once, then in a turn on the
// contended key, and finally under a lock. See journal/bug-late-transaction.md.
func (t *Tx) sendUntilDecided(ctx context.Context) error {
	retry := transaction{client: t.session.client}
	for {
		startTime := time.Now()
		if err := t.sendRequest(ctx); err != nil || !t.decision.HasNewerWrite {
			return err
		}
		retry.attemptCount++
		retry.gateway, retry.hasConflict, retry.contention = t.session.gateway, true, t.decision.Contention
		retry.attemptDuration, retry.nextSnapshot, retry.turnTicket = time.Since(startTime), t.decision.NextSnapshot, 0
		t.hasGuardConflict = true
		retry.planPrefixLock(t, 0)
		guardVersion := t.decision.NextSnapshot
		// No earlier copy of the request has committed, and none can.
		t.decision, t.hasUnknownEffect = nil, false
		if t.transferTime >= slowCommitDuration {
			t.uploadsAllBodies = true
			if err := t.uploadLargeBodies(ctx); err != nil {
				return err
			}
		}
		if retry.needsTurn() && !retry.takeTurn(ctx) {
			lifetime.Sleep(ctx, rand.N(maxConflictBackoff))
			fresh := session{client: t.session.client}
			if err := fresh.verifyVersion(ctx); err != nil {
				return err
			}
			retry.nextSnapshot = fresh.version
		}
		t.session.gateway = retry.gateway
		// A hedged call may still read the previous message.
		t.request = &quirev1.CommitRequest{
			Id: t.request.Id, Snapshot: t.request.Snapshot, Reads: t.request.Reads, Writes: t.buildWriteMessages(), IgnoresRestore: t.request.IgnoresRestore,
			GuardVersion: max(guardVersion, retry.nextSnapshot), TurnTicket: retry.turnTicket,
		}
	}
}
