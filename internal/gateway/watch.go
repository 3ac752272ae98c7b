package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/rpc/admission"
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
	// A page of changes above maxUnreservedPageBytes is loaded only once its memory is reserved.
	maxUnreservedPageBytes = 4 << 10
	// changeCopyCount covers a page of changes and the messages that describe it.
	changeCopyCount = 4
	// memoryRetryDelay is the pause after a refused reservation, while the request's wait lasts.
	memoryRetryDelay = 250 * time.Millisecond
)

// ReadJournal returns the transactions that write under a prefix after a version, and waits if there are none.
func (g *Gateway) ReadJournal(ctx context.Context, request *quirev1.WatchRequest) (*quirev1.WatchResponse, error) {
	keyRange, err := getWatchRange(request)
	if err != nil {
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
	// One commit wakes thousands of watches, so none gets the allowance of maxUnreservedBytes.
	memory := &memoryMeter{ctx: ctx, key: request.Prefix, usedBytes: maxUnreservedBytes - maxUnreservedPageBytes}
	changes, err := g.readChanges(ctx, memory, keyRange, after, time.Duration(waitMs)*time.Millisecond)
	if len(changes.Commits) == 0 && errors.Is(context.Cause(ctx), errQuorumLost) {
		return nil, errQuorumLost
	} else if err != nil {
		return nil, err
	}
	if len(changes.Commits) == 0 && waitMs <= minWatchWaitMs {
		if err := g.probe.checkQuorum(ctx, g.config.Sequencer); err != nil {
			return nil, err
		}
	}
	if changes.Through = max(after, changes.Through); request.StartKey != "" {
		if changes.Through == after {
			return nil, errcode.New(errcode.Unavailable, "version %d, which start_key continues, has not reached the replica yet", after+1)
		}
		// Later transactions may have changes below the start key.
		changes.Through = min(changes.Through, after+1)
		changes.Commits, _ = changejournal.SplitCommits(changes.Commits, changes.Through)
	}
	return buildWatchResponse(ctx, memory, changes, request)
}

// readChanges learns the size of a large page first, and holds no data while it waits for the memory.
func (g *Gateway) readChanges(ctx context.Context, memory *memoryMeter, keyRange keyspace.Range, after keyspace.Version, maxWait time.Duration) (shard.Changes, error) {
	deadline := time.Now().Add(maxWait)
	options := shard.ChangeOptions{MaxWait: maxWait, MaxBytes: maxWatchBytes, SizeLimit: maxUnreservedPageBytes}
	for chargedBytes := 0; ; {
		changes, err := g.config.Shards.ReadChanges(ctx, keyRange, after, options)
		excess, isExcess := errors.AsType[*shard.PageSizeError](err)
		if !isExcess {
			// SizeLimit applies to each shard, and the page may have several.
			if pageBytes := changejournal.SumCommitBytes(changes.Commits); pageBytes > options.SizeLimit {
				addedBytes := estimateChangeBytes(ctx, pageBytes) - chargedBytes
				chargedBytes, err = chargedBytes+addedBytes, memory.chargeAllocatedBytes(addedBytes)
			}
			// The estimate assumes many small changes. Where it has larger ones, it also covers their metadata.
			memory.freeBytes(chargedBytes / 2)
			return changes, err
		}
		// The margin admits the commits that arrive meanwhile.
		options.SizeLimit = excess.ByteCount + min(excess.ByteCount, maxWatchBytes)
		addedBytes := estimateChangeBytes(ctx, options.SizeLimit) - chargedBytes
		if err := chargeBeforeDeadline(memory, addedBytes, deadline); err != nil {
			return shard.Changes{}, err
		}
		chargedBytes, options.MaxWait = chargedBytes+addedBytes, max(time.Until(deadline), 0)
	}
}

// estimateChangeBytes returns the memory of a response for a page of pageBytes. It is capped at a size of
// which a flow gets one at a time, since a watch cannot get past a transaction for which it gets TooLarge.
func estimateChangeBytes(ctx context.Context, pageBytes int) int {
	return min(changeCopyCount*pageBytes+admission.EstimateResponseMemory(ctx, pageBytes), admission.GetMaxRequestMemory(ctx)/5*3)
}

func chargeBeforeDeadline(memory *memoryMeter, byteCount int, deadline time.Time) error {
	for {
		err := memory.chargeBytes(byteCount)
		if !errcode.Has(err, errcode.Overloaded) || time.Until(deadline) < memoryRetryDelay || !lifetime.Sleep(memory.ctx, lifetime.AddJitter(memoryRetryDelay)) {
			return err
		}
		memory.freeBytes(byteCount)
	}
}
