package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	maxWatchWaitMs = 30_000
	// A wait of over minWatchWaitMs ends after the journal retention divided by watchRetentionDivisor, so that
	// the position of a call that fails is still retained.
	minWatchWaitMs        = 2000
	watchRetentionDivisor = 10
	// maxWatchBytes ends a response after the transaction that reaches it.
	maxWatchBytes = 512 << 10
)

// Watch returns the transactions that write under a prefix after a version, and waits if there are none.
func (g *Gateway) Watch(ctx context.Context, request *quirev1.WatchRequest) (*quirev1.WatchResponse, error) {
	if err := keyspace.ValidatePrefix(request.Prefix); err != nil {
		return nil, err
	}
	after, err := g.ChooseSnapshot(ctx, request.After)
	if errcode.Has(err, errcode.SnapshotTooOld) {
		truncated := *errcode.From(err)
		truncated.Code = errcode.JournalTruncated
		return nil, &truncated
	} else if err != nil {
		return nil, err
	}
	if request.After == 0 && request.MaxWaitMs == 0 {
		return &quirev1.WatchResponse{Through: after}, nil
	}
	retentionMs := g.config.View.GetState().Map.Settings.GetJournalRetentionMs()
	waitMs := min(request.MaxWaitMs, maxWatchWaitMs, max(minWatchWaitMs, retentionMs/watchRetentionDivisor))
	if waitMs > minWatchWaitMs {
		var release func()
		ctx, release = g.probe.deriveContext(ctx, g.config.Sequencer)
		defer release()
	}
	changes, err := g.config.Shards.ReadChanges(ctx, keyspace.NewPrefixRange(request.Prefix), after, shard.ChangeOptions{
		MaxWait: time.Duration(waitMs) * time.Millisecond, MaxBytes: maxWatchBytes,
	})
	if len(changes.Commits) == 0 && errors.Is(context.Cause(ctx), errQuorumLost) {
		return nil, errQuorumLost
	} else if err != nil {
		return nil, err
	}
	response := &quirev1.WatchResponse{Through: max(after, changes.Through), Transactions: make([]*quirev1.WatchedTransaction, len(changes.Commits))}
	for index, commit := range changes.Commits {
		if response.Transactions[index], err = convertCommit(commit); err != nil {
			return nil, err
		}
	}
	return response, nil
}

func convertCommit(commit object.Commit) (*quirev1.WatchedTransaction, error) {
	transaction := &quirev1.WatchedTransaction{Version: commit.Version, Changes: make([]*quirev1.Change, len(commit.Mutations))}
	for index, mutation := range commit.Mutations {
		transaction.Changes[index] = &quirev1.Change{Key: mutation.Key}
		if mutation.IsDelete() {
			continue
		}
		var descriptor object.Descriptor
		if err := descriptor.DecodeHeader(mutation.Descriptor); err != nil {
			return nil, err
		}
		transaction.Changes[index].Object = new(objectInfo).fill(object.Entry{Key: mutation.Key, Version: commit.Version}, &descriptor)
	}
	return transaction, nil
}
