package quire

import (
	"context"
	"errors"

	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// RevertOption is an option of Revert and RevertPrefix.
type RevertOption func(*revertOptions)

type revertOptions struct {
	destination *string
	isBatched   bool
}

// RevertInto writes the old objects to another key or prefix, and deletes nothing. A destination that has a different
// object fails with ErrAlreadyExists.
func RevertInto(destination string) RevertOption {
	return func(options *revertOptions) { options.destination = &destination }
}

// RevertInBatches lifts the limits of one transaction, and gives up atomicity. After a failure, repeat the call.
// It needs RevertInto outside the source. To replace a large directory, revert it into an empty prefix, then call DeletePrefixInBatches
// on the directory, and then MovePrefixInBatches. Repeat each call until it succeeds, and never after the next has begun.
func RevertInBatches() RevertOption {
	return func(options *revertOptions) { options.isBatched = true }
}

// RevertResult describes a revert. With an error, it describes the batches that have committed.
type RevertResult struct {
	// Version is that of the last commit.
	Version Version `json:"version"`
	// ObjectCount counts the objects of the old state, and WrittenCount those of them that had changed since.
	ObjectCount  int64 `json:"object_count"`
	WrittenCount int64 `json:"written_count"`
	// DeletedCount counts the objects that the old state lacks.
	DeletedCount int64 `json:"deleted_count"`
}

// Revert makes key as it was at version, in a new commit that copies no body. If key was absent then, it is deleted.
// Outside the read window and the retention of key, it fails with ErrSnapshotTooOld.
func (c *Client) Revert(ctx context.Context, key string, version Version, options ...RevertOption) (RevertResult, error) {
	return c.revertKeys(ctx, write{kind: writeCopy, key: key, destination: key}, version, applyOptions(options))
}

// RevertPrefix is Revert for all keys under prefix, which ends with "/", in one transaction.
func (c *Client) RevertPrefix(ctx context.Context, prefix string, version Version, options ...RevertOption) (RevertResult, error) {
	if prefix == "" {
		return RevertResult{}, newError(CodeInvalidArgument, "prefix is empty; expected a folder")
	}
	return c.revertKeys(ctx, write{kind: writeCopy, isRecursive: true, key: prefix, destination: prefix}, version, applyOptions(options))
}

func (c *Client) revertKeys(ctx context.Context, copied write, version Version, options revertOptions) (total RevertResult, err error) {
	if options.destination != nil {
		if copied.destination = *options.destination; copied.destination == copied.key {
			return total, newError(CodeInvalidArgument, "source and destination are both %q", copied.key)
		}
	}
	if err := api.ValidateBatchedRevert(copied.key, copied.destination, false); options.isBatched && err != nil {
		return total, convertError(err)
	}
	for start := []byte(nil); ; {
		copied.past = &quirev1.PastSource{Version: version, Batched: options.isBatched, Start: start}
		decision, err := c.commitRevert(ctx, copied)
		if err != nil {
			return total, err
		}
		total.Version = decision.Outcome.Version
		total.ObjectCount += int64(decision.Revert.GetObjectCount())
		total.WrittenCount += int64(decision.Revert.GetWrittenCount())
		total.DeletedCount += int64(decision.Revert.GetDeletedCount())
		if decision.Revert == nil && options.isBatched {
			// The answer to a resend may lack the end of the batch. Repeating a batch is harmless.
			continue
		}
		if start = decision.Revert.GetNextStart(); len(start) == 0 {
			return total, nil
		}
	}
}

func (c *Client) commitRevert(ctx context.Context, copied write) (*quirev1.CommitResponse, error) {
	var lastAttempt *Tx
	run := &transactCall{client: c, function: func(tx *Tx) error {
		lastAttempt = tx
		tx.addWrite(copied)
		return nil
	}}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		run.retries.Timeout = c.timeout
	}
	if _, err := c.runTransaction(ctx, run, nil); err != nil {
		return nil, err
	}
	return lastAttempt.decision, nil
}

// isSourceTooOld reports whether commitErr refuses the version to which t reverts, which no retry can change.
func (t *Tx) isSourceTooOld(commitErr error) bool {
	return len(t.writes) == 1 && t.writes[0].past != nil && t.decision == nil && errors.Is(commitErr, ErrSnapshotTooOld)
}
