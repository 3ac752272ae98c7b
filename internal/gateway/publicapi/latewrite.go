package publicapi

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// journalWaitMs is how long one read of the change journal waits for a replica that is behind.
const journalWaitMs = 20

// periodicCheckTimeout bounds how long a check of the change journal suspends the transfer of a body.
const periodicCheckTimeout = 2 * time.Second

func (o *objectServer) estimateArrival() (time.Time, uint64) {
	backend, err := o.getBackend()
	if err != nil {
		// The periodic calls have not begun, so the detector would take the gap until the next call for a pause.
		return time.Now(), 0
	}
	return o.pauses.EstimateArrival(backend.GetKnownVersion(), latewrite.DefaultStallThreshold)
}

func (o *objectServer) newGuard(ctx context.Context) *latewrite.Guard {
	arrivalTime, knownVersion := o.estimateArrival()
	return latewrite.NewGuard(latewrite.GetConnection(ctx), latewrite.DefaultStallThreshold, arrivalTime, knownVersion)
}

// chooseSnapshot returns the snapshot for an attempt that has read at freshSnapshot, or Unavailable. A late
// write first tries its known version, so that a newer write aborts it.
func (o *objectServer) chooseSnapshot(ctx context.Context, write *objectWrite, freshSnapshot uint64) (uint64, error) {
	guard := write.guard
	if err := guard.CheckAttempt(ctx, freshSnapshot); err != nil || guard.GetKnownVersion() >= freshSnapshot {
		return freshSnapshot, err
	}
	if !write.hasTriedKnownVersion && guard.GetKnownVersion() != 0 {
		write.hasTriedKnownVersion = true
		return guard.GetKnownVersion(), o.refuseOvertakenWrite(ctx, write, freshSnapshot)
	}
	return freshSnapshot, o.checkJournal(ctx, write, freshSnapshot)
}

// observeFreshVersion lets write replace every commit that was acknowledged before its arrival, also if it stalls later.
func (o *objectServer) observeFreshVersion(ctx context.Context, write *objectWrite) {
	// The timeout is above the stall threshold, so that a read that reaches it counts as a stall.
	ctx, cancel := context.WithTimeout(ctx, periodicCheckTimeout)
	defer cancel()
	if response, err := o.read(ctx, &quirev1.ReadRequest{}); err == nil {
		write.guard.ObserveVersion(response.Snapshot)
	}
}

// checkJournal returns Unavailable unless the key of write is unchanged from its known version through snapshot.
// The change journal has deletes too, and outlasts the conflict window.
func (o *objectServer) checkJournal(ctx context.Context, write *objectWrite, snapshot uint64) error {
	if write.guard.GetKnownVersion() == 0 {
		return errcode.New(errcode.Unavailable, "the delayed write of key %q was not committed, because it arrived while this node was starting; send it again", write.key)
	}
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	for _, prefix := range append(write.getKeys(), keyspace.PrefixTombstonePrefix) {
		if version, err := o.findNewerChange(ctx, write, prefix, snapshot); err != nil {
			return errcode.New(errcode.Unavailable, "the delayed write of key %q was not committed, because the check for a newer one failed; send it again (%v)", write.key, err)
		} else if version != 0 {
			return newOvertakenError(write.key, version)
		}
	}
	write.guard.ConfirmVersion(snapshot)
	return nil
}

// refuseOvertakenWrite spares a late write an attempt that must abort, during which the queue of its key would stall too.
// It also finds the recursive deletes that cause no conflict: those of a token whose prefix ends inside a name.
// If the change journal is unavailable, only certification guards write.
func (o *objectServer) refuseOvertakenWrite(ctx context.Context, write *objectWrite, snapshot uint64) error {
	ctx, cancel := context.WithTimeout(ctx, periodicCheckTimeout)
	defer cancel()
	for _, prefix := range []string{write.key, keyspace.PrefixTombstonePrefix} {
		if version, _ := o.findNewerChange(ctx, write, prefix, snapshot); version != 0 {
			return newOvertakenError(write.key, version)
		}
	}
	return nil
}

// findNewerChange returns the first version after the known version of write in which a change under prefix affects
// one of its keys, or 0 if there is none through snapshot.
func (o *objectServer) findNewerChange(ctx context.Context, write *objectWrite, prefix string, snapshot uint64) (uint64, error) {
	backend, err := o.getBackend()
	if err != nil {
		return 0, err
	}
	keys := write.getKeys()
	affectsKey := func(change *quirev1.Change) bool {
		return slices.ContainsFunc(keys, func(key string) bool { return keyspace.IsAffectedByChange(key, change.Key) })
	}
	for after := write.guard.GetKnownVersion(); after < snapshot; {
		// The tombstones are outside the prefix of the caller's token.
		response, err := callWithRetry(ctx, backend.Watch, &quirev1.WatchRequest{Prefix: prefix, After: after, MaxWaitMs: journalWaitMs})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return 0, err
		}
		for _, transaction := range response.Transactions {
			if slices.ContainsFunc(transaction.Changes, affectsKey) {
				return transaction.Version, nil
			}
		}
		after = response.Through
	}
	return 0, nil
}

func newOvertakenError(key string, version uint64) error {
	return errcode.New(errcode.Unavailable, "the delayed write of key %q was not committed, because version %d overtook it; send it again", key, version)
}

// commitRequest is the public Commit. A conflict on a tombstone names the range of the request that it stands for.
func (b *Backend) commitRequest(ctx context.Context, request *quirev1.CommitRequest) (*quirev1.CommitResponse, error) {
	response, err := b.commitAndRecordOwner(ctx, request)
	folder, isTombstone := strings.CutPrefix(response.GetConflictKey()+string(response.GetConflictRange().GetStart()), keyspace.FolderTombstonePrefix)
	if !isTombstone {
		return response, err
	}
	for _, read := range request.Reads {
		if key := string(read.GetRange().GetStart()); strings.HasPrefix(key, folder) && string(read.GetRange().GetEnd()) == keyspace.GetSuccessor(key) {
			response.ConflictKey, response.ConflictRange, response.Contention = "", read.GetRange(), nil
			break
		}
	}
	return response, err
}
