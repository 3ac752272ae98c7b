package publicapi

import (
	"cmp"
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// journalWaitMs is how long one read of the change journal waits for a replica that is behind.
const journalWaitMs = 20

// periodicCheckTimeout bounds how long a check of the change journal suspends the transfer of a body.
const periodicCheckTimeout = 2 * time.Second

// chooseSnapshot returns the snapshot for an attempt that has read at freshSnapshot, or Unavailable. A late
// write first tries its known version, so that a newer write aborts it.
func (o *objectServer) chooseSnapshot(ctx context.Context, write *objectWrite, freshSnapshot uint64) (uint64, error) {
	guard := write.guard
	if guard.GetKnownVersion() == 0 {
		// The node was starting when the request arrived.
		guard.ConfirmVersion(freshSnapshot)
	}
	if err := guard.CheckAttempt(ctx, freshSnapshot); err != nil || guard.GetKnownVersion() >= freshSnapshot {
		return freshSnapshot, err
	}
	if !write.hasTriedKnownVersion {
		write.hasTriedKnownVersion = true
		return guard.GetKnownVersion(), nil
	}
	return freshSnapshot, o.checkJournal(ctx, write, freshSnapshot)
}

// checkJournal returns Unavailable unless the key of write is unchanged from its known version through snapshot.
// The change journal has deletes too, and outlasts the conflict window.
func (o *objectServer) checkJournal(ctx context.Context, write *objectWrite, snapshot uint64) error {
	guard := write.guard
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	for guard.GetKnownVersion() < snapshot {
		response, err := callWithRetry(ctx, o.watch, &quirev1.WatchRequest{Prefix: write.key, After: guard.GetKnownVersion(), MaxWaitMs: journalWaitMs})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return errcode.New(errcode.Unavailable, "the delayed write of key %q was not committed, because the check for a newer one failed; send it again (%v)", write.key, err)
		}
		for _, transaction := range response.Transactions {
			// The key precedes all others that have it as their prefix.
			if len(transaction.Changes) > 0 && transaction.Changes[0].Key == write.key {
				return errcode.New(errcode.Unavailable, "the delayed write of key %q was not committed, because version %d overtook it; send it again", write.key, transaction.Version)
			}
		}
		guard.ConfirmVersion(response.Through)
	}
	return nil
}
