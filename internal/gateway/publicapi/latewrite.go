package publicapi

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// journalWaitMs is how long one read of the change journal waits for a replica that is behind.
const journalWaitMs = 20

// maxSeparateKeyCount is the number of keys above which a check reads the change journal of their common prefix.
const maxSeparateKeyCount = 16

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

func (o *objectServer) waitForCancellations(ctx context.Context) {
	if delay := o.pauses.GetCancellationDelay(); delay > 0 {
		lifetime.Sleep(ctx, delay)
	}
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
	return freshSnapshot, o.advanceKnownVersion(ctx, write, freshSnapshot)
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

// checkJournal returns Unavailable unless keys, which are sorted, are unchanged from the known version of guard through
// snapshot. The change journal has deletes too, and outlasts the conflict window.
func (o *objectServer) checkJournal(ctx context.Context, guard *latewrite.Guard, keys []string, snapshot uint64) error {
	if len(keys) == 0 || guard.GetKnownVersion() >= snapshot {
		return nil
	}
	if guard.GetKnownVersion() == 0 {
		return errcode.New(errcode.Unavailable, "the delayed write of key %q was not committed, because it arrived while this node was starting; send it again", keys[0])
	}
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	prefixes := keys
	if len(keys) > maxSeparateKeyCount {
		prefixes = []string{strings.ToValidUTF8(keys[0][:keyspace.GetCommonPrefixLength(keys[0], keys[len(keys)-1])], "")}
	}
	for _, prefix := range append(slices.Clip(prefixes), keyspace.PrefixTombstonePrefix) {
		if key, version, err := o.findNewerChange(ctx, keys, prefix, guard.GetKnownVersion(), snapshot); err != nil {
			return errcode.New(errcode.Unavailable, "the delayed write of key %q was not committed, because the check for a newer one failed; send it again (%v)", keys[0], err)
		} else if version != 0 {
			return latewrite.NewOvertakenError(key, version)
		}
	}
	return nil
}

// advanceKnownVersion raises the known version of write to snapshot, unless checkJournal returns an error.
func (o *objectServer) advanceKnownVersion(ctx context.Context, write *objectWrite, snapshot uint64) error {
	err := o.checkJournal(ctx, write.guard, []string{write.key}, snapshot)
	if err == nil {
		write.guard.ConfirmVersion(snapshot)
	}
	return err
}

// refuseOvertakenWrite spares a late write an attempt that must abort, during which the queue of its key would stall too.
// It also finds the deletes of a partial name by a token that this node's map still lacks.
// If the change journal is unavailable, only certification guards write.
func (o *objectServer) refuseOvertakenWrite(ctx context.Context, write *objectWrite, snapshot uint64) error {
	ctx, cancel := context.WithTimeout(ctx, periodicCheckTimeout)
	defer cancel()
	for _, prefix := range []string{write.key, keyspace.PrefixTombstonePrefix} {
		if _, version, _ := o.findNewerChange(ctx, []string{write.key}, prefix, write.guard.GetKnownVersion(), snapshot); version != 0 {
			write.guard.RecordKeyVersion(version)
			return latewrite.NewOvertakenError(write.key, version)
		}
	}
	return nil
}

// findNewerChange returns the first version above after in which a change under prefix affects one of
// sortedKeys, and that key. The version is 0 if there is none through snapshot.
func (o *objectServer) findNewerChange(ctx context.Context, sortedKeys []string, prefix string, after, snapshot uint64) (key string, version uint64, err error) {
	for after < snapshot {
		response, err := callWithRetry(ctx, o.readJournal, &quirev1.WatchRequest{Prefix: prefix, After: after, MaxWaitMs: journalWaitMs})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return "", 0, err
		}
		for _, transaction := range response.Transactions {
			for _, change := range transaction.Changes {
				if key := keyspace.FindAffectedKey(sortedKeys, change.Key); key != "" {
					return key, transaction.Version, nil
				}
			}
		}
		after = response.Through
	}
	return "", 0, nil
}

// commitRequest is the public Commit. A conflict on a tombstone names the range of the request that it stands for.
func (b *Backend) commitRequest(ctx context.Context, request *quirev1.CommitRequest) (*quirev1.CommitResponse, error) {
	response, err := b.commitAndRecordOwner(ctx, request)
	folder, isTombstone := strings.CutPrefix(response.GetConflictKey()+string(response.GetConflictRange().GetStart()), keyspace.FolderTombstonePrefix)
	if !isTombstone {
		return response, err
	}
	for _, read := range request.Reads {
		if key := string(read.GetRange().GetStart()); (strings.HasPrefix(key, folder) || keyspace.IsHidden(folder)) && string(read.GetRange().GetEnd()) == keyspace.GetSuccessor(key) {
			response.ConflictKey, response.ConflictRange, response.Contention = "", read.GetRange(), nil
			break
		}
	}
	return response, err
}
