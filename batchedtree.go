package quire

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/api"
)

const (
	firstTreeBatchCount = 1000
	maxTreeBatchCount   = 10_000
	// treeBatchDuration is the duration above which a batch that had conflicts shrinks, since it may delay other writers.
	treeBatchDuration = 500 * time.Millisecond
)

// TreeResult describes the batches that MovePrefixInBatches or DeletePrefixInBatches has committed.
type TreeResult struct {
	// Version is that of the last batch. After a success, the source prefix is empty at that version.
	Version     Version `json:"version"`
	ObjectCount int64   `json:"object_count"`
}

// MovePrefixInBatches is Tx.MovePrefix for any number of objects, in many transactions. Each object exists exactly once
// at every version. After a failure or a crash, the same call continues. Neither prefix may contain the other.
// It fails with ErrNotFound if both are empty, and moves 0 objects if only from is.
// onProgress, unless it is nil, is called after each batch.
func (c *Client) MovePrefixInBatches(ctx context.Context, from, to string, onProgress func(TreeResult), options ...TransferOption) (TreeResult, error) {
	if strings.HasPrefix(from, to) || strings.HasPrefix(to, from) {
		return TreeResult{}, newError(CodeInvalidArgument,
			"one of the prefixes %q and %q contains the other, so a batch could move an object twice; move to a separate prefix first", from, to)
	}
	return treeWrite{client: c, kind: writeMove, from: from, to: to, options: options}.commitBatches(ctx, onProgress)
}

// DeletePrefixInBatches is Tx.DeletePrefix for any number of objects, in the manner of MovePrefixInBatches.
func (c *Client) DeletePrefixInBatches(ctx context.Context, prefix string, onProgress func(TreeResult), options ...TransferOption) (TreeResult, error) {
	return treeWrite{client: c, kind: writeDelete, from: prefix, options: options}.commitBatches(ctx, onProgress)
}

// treeWrite is a recursive move or delete in batches. The keys that remain under from are its only state.
type treeWrite struct {
	client   *Client
	kind     writeKind
	from, to string
	options  []TransferOption
}

// commitBatches passes over the source in key order, and again until one batch covers all that remains.
func (w treeWrite) commitBatches(ctx context.Context, onProgress func(TreeResult)) (total TreeResult, err error) {
	if err := applyOptions(w.options).scope.ValidateOperands(w.from, w.to, true, w.kind == writeMove); err != nil {
		return total, convertError(err)
	}
	for start, limit, maxLimit := "", firstTreeBatchCount, maxTreeBatchCount; ; {
		var listing *Listing
		startTime := time.Now()
		// The dependency keeps a late request of a killed caller from overwriting a newer object.
		result, err := w.client.Transact(api.WithWriteDependency(ctx), func(tx *Tx) (err error) {
			if listing, err = tx.List(ctx, w.from, Recursive(), StartingAt(max(start, w.from)), WithLimit(limit)); err != nil {
				return err
			}
			if w.kind == writeMove && total.ObjectCount == 0 && len(listing.Entries) == 0 {
				return w.checkDestinationExists(ctx, tx)
			}
			w.addWrites(tx, listing.Entries, start == "" && listing.NextStart == "")
			return nil
		}, LimitRetriesToTimeout())
		if (errors.Is(err, ErrTooLarge) || errors.Is(err, ErrConflict) || errors.Is(err, ErrSnapshotTooOld)) && limit > 1 {
			limit, maxLimit = limit/2, limit/2
			continue
		} else if err != nil {
			return total, err
		}
		total = TreeResult{Version: result.Version, ObjectCount: total.ObjectCount + int64(len(listing.Entries))}
		if onProgress != nil {
			onProgress(total)
		}
		if start == "" && listing.NextStart == "" {
			return total, nil
		}
		// After a refusal, the limit recovers slowly.
		start, maxLimit = listing.NextStart, min(maxLimit+maxLimit/16+1, maxTreeBatchCount)
		if result.Attempts > 1 && time.Since(startTime) > treeBatchDuration {
			limit = max(1, limit/2)
		} else {
			limit = min(2*limit, maxLimit)
		}
	}
}

// addWrites makes the last batch a recursive write, whose tombstone aborts the late writes of absent keys.
func (w treeWrite) addWrites(tx *Tx, entries []ObjectInfo, isLastBatch bool) {
	switch {
	case isLastBatch && len(entries) == 0:
		tx.addWrite(write{kind: writeDelete, isRecursive: true, key: w.from, transferOptions: transferOptions{scope: applyOptions(w.options).scope}})
	case isLastBatch:
		tx.addWrite(newTransferWrite(w.kind, true, w.from, w.to, w.options))
	case w.kind == writeDelete:
		for _, entry := range entries {
			tx.Delete(entry.Key)
		}
	default:
		for _, entry := range entries {
			tx.Move(entry.Key, w.to+entry.Key[len(w.from):], w.options...)
		}
	}
}

// checkDestinationExists tells the repetition of a finished move from a wrong source.
func (w treeWrite) checkDestinationExists(ctx context.Context, tx *Tx) error {
	listing, err := tx.List(ctx, w.to, Recursive(), WithLimit(1))
	if err == nil && len(listing.Entries) == 0 {
		return newError(CodeNotFound, "no key starts with %q at version %d", w.from, listing.Version)
	}
	return err
}
