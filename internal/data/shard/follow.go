package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

const (
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
	// stallWarningDelay is the duration of failures after which the replica logs one warning.
	stallWarningDelay = 10 * time.Second
	// The commits whose bundles are fetched and applied together are bounded by minApplyCommitCount
	// for the first block of a page, and by maxApplyCommitCount for all.
	minApplyCommitCount = 96
	maxApplyCommitCount = 512
	// typicalMutationCount sizes the buffer of decoded mutations.
	typicalMutationCount = 13
	// maxPendingJournalBytes bounds the commits that are applied and not yet written to the journal.
	maxPendingJournalBytes = 64 << 20
)

// errPollSuperseded reports that the tracked ranges or the applied version changed during a poll.
var errPollSuperseded = errors.New("poll was superseded")

// sourceError is a failure of the feed or the bundle source. The replica polls again.
type sourceError struct{ error }

// truncationError is the JournalTruncated error of the feed.
type truncationError struct{ error }

// followFeed applies commits until ctx ends or a local write fails.
func (r *Replica) followFeed(ctx context.Context) error {
	var stalledDuration time.Duration
	replayer := &peerReplayer{reconciler: reconciler{Replica: r, needsJournalStarts: true}, failureCounts: map[topology.NodeID]int{}}
	for retryDelay := minRetryDelay; ctx.Err() == nil; {
		startTime := time.Now()
		err := replayer.replayBacklog(ctx)
		if err == nil {
			err = r.pollAndApply(ctx)
		}
		if truncation, isTruncated := errors.AsType[truncationError](err); isTruncated {
			applied := r.progress.getApplied()
			if err = replayer.catchUp(ctx, truncation); r.progress.getApplied() > applied {
				startTime, retryDelay, stalledDuration = time.Now(), minRetryDelay, 0
			}
		}
		failure, isSourceError := errors.AsType[sourceError](err)
		switch {
		case errors.Is(err, errPollSuperseded):
		case err == nil:
			r.isStalled.Store(false)
			r.feedFloor.Store(0)
			retryDelay, stalledDuration = minRetryDelay, 0
		case isSourceError:
			r.isStalled.Store(true)
			attemptDuration := time.Since(startTime) + retryDelay
			if stalledDuration < stallWarningDelay && stalledDuration+attemptDuration >= stallWarningDelay {
				r.env.Logger.Warn("shard replica cannot advance", "applied_version", r.progress.getApplied(), "error", failure.error)
			}
			// A history that a forced recovery dropped may have reclaimed the bundles, so that only a peer has their commits.
			if version := r.getLastRetainedVersion(); stalledDuration >= stallWarningDelay && r.progress.getApplied() < version && r.feedFloor.CompareAndSwap(0, version) {
				r.reconcileSignal.Send()
			}
			lifetime.Sleep(ctx, retryDelay)
			stalledDuration += attemptDuration
			retryDelay = min(2*retryDelay, maxRetryDelay)
		default:
			return err
		}
		r.isStuck.Store(stalledDuration >= stallWarningDelay)
	}
	return nil
}

func (r *Replica) getLastRetainedVersion() keyspace.Version {
	return topology.GetLastRetainedVersion(r.env.View.GetState().Map.ClusterMap)
}

// pollAndApply applies one page of the feed.
func (r *Replica) pollAndApply(ctx context.Context) error {
	block, page, err := r.pollFeed(ctx)
	if err != nil {
		return err
	}
	if len(page.Commits) > minApplyCommitCount {
		return r.applyPipelined(ctx, block, page)
	}
	if block.Through = page.Through; block.Through <= block.After {
		return nil
	}
	return r.applyParts(ctx, r.loadPart(ctx, block, page.Commits, false))
}

// pollFeed returns the next page, and a block with the version and ranges for which it was fetched.
func (r *Replica) pollFeed(ctx context.Context) (changejournal.Block, feed.Page, error) {
	pollContext, cancel := context.WithCancel(ctx)
	defer cancel()
	demand := r.progress.beginPoll(cancel)
	block := changejournal.Block{Ranges: r.ranges.Load().tracked, After: r.progress.getApplied()}
	if len(block.Ranges) == 0 {
		<-pollContext.Done()
		return block, feed.Page{}, errPollSuperseded
	}
	page, err := r.feed.ReadPage(pollContext, feed.Request{Ranges: r.getFeedRanges(block.Ranges), After: block.After, Demand: demand, IsEager: r.isEager()})
	switch {
	case err == nil:
		if r.feedFloor.Load() != r.getLastRetainedVersion() {
			r.feedFloor.Store(0)
		}
		return block, page, nil
	case pollContext.Err() != nil:
		return block, page, errPollSuperseded
	case errcode.Has(err, errcode.JournalTruncated):
		return block, page, truncationError{err}
	}
	return block, page, sourceError{err}
}

// decodeCommits returns the commits that write into ranges, restricted to ranges, and the encoding of each.
// The journal's limits count only the mutations in
// ranges, so the results must not keep the others reachable.
func decodeCommits(references []feed.Commit, bundles [][]byte, ranges keyspace.RangeSet) (commits []object.Commit, encodings [][]byte, err error) {
	commits, encodings = make([]object.Commit, 0, len(references)), make([][]byte, 0, len(references))
	mutations := make([]object.Mutation, 0, len(references)*typicalMutationCount)
	isFiltered := !ranges.Covers(keyspace.FullRange)
	for index, reference := range references {
		offset, bundle := len(mutations), bundles[index]
		var fields codec.Fields
		if mutations, fields, err = object.DecodeBundle(mutations, bundle); err == nil && isFiltered {
			if kept := filterMutations(mutations[offset:], ranges); offset+len(kept) < len(mutations) {
				bundle = object.AppendBundle(nil, kept, fields)
				mutations, fields, err = object.DecodeBundle(mutations[:offset], bundle)
			}
		}
		if err != nil {
			return nil, nil, fmt.Errorf("commit %d: %w", reference.Version, err)
		}
		if len(mutations) > offset {
			commits = append(commits, object.Commit{Version: reference.Version, TimeMs: reference.TimeMs, Fields: fields, Mutations: mutations[offset:]})
			encodings = append(encodings, bundle)
		}
	}
	if cap(mutations) > 2*len(mutations) {
		mutations = slices.Clone(mutations)
	}
	// The commits would otherwise retain each array that mutations has outgrown.
	for index := range commits {
		count := len(commits[index].Mutations)
		commits[index].Mutations, mutations = mutations[:count:count], mutations[count:]
	}
	return commits, encodings, nil
}

// addRetentionRange returns the ranges whose commits a replica receives and journals if it tracks the given ones.
func addRetentionRange(tracked keyspace.RangeSet) keyspace.RangeSet {
	if tracked.Covers(keyspace.RetentionRange) {
		return tracked
	}
	return tracked.Union(keyspace.RangeSet{keyspace.RetentionRange})
}

// feedRanges is an argument of addRetentionRange with its result.
type feedRanges struct{ tracked, received keyspace.RangeSet }

// getFeedRanges is addRetentionRange in constant time while tracked is unchanged.
func (r *Replica) getFeedRanges(tracked keyspace.RangeSet) keyspace.RangeSet {
	cached := r.feedRanges.Load()
	if cached == nil || !cached.tracked.IsEqual(tracked) {
		cached = &feedRanges{tracked, addRetentionRange(tracked)}
		r.feedRanges.Store(cached)
	}
	return cached.received
}

// applyCommits applies commits, which are restricted to addRetentionRange(tracked), to the retentions and the store.
func (r *Replica) applyCommits(commits []object.Commit, tracked keyspace.RangeSet) error {
	previousImport := r.retentions.GetImport()
	if r.retentions.ApplyCommits(commits) {
		if r.hasImportAfter(previousImport.GetStartVersion()) {
			r.dropRows(keyspace.RangeSet{keyspace.FullRange})
			r.sweeper.hasErasedRows.Store(true)
		}
		// The journal shares commits.
		commits = slices.Clone(commits)
		for index := range commits {
			commits[index].Mutations = filterMutations(slices.Clone(commits[index].Mutations), tracked)
		}
	}
	return errors.Join(r.store.Apply(commits), r.store.GetRows().AddRows(r.retentions.ListImportedRows(commits)))
}

// filterMutations removes, in place, the mutations outside ranges.
func filterMutations(mutations []object.Mutation, ranges keyspace.RangeSet) []object.Mutation {
	if last := len(mutations) - 1; last >= 0 && ranges.Contains(mutations[last].Key) && ranges.Covers(keyspace.Range{Start: mutations[0].Key, End: mutations[last].Key}) {
		return mutations
	}
	return slices.DeleteFunc(mutations, func(mutation object.Mutation) bool { return !ranges.Contains(mutation.Key) })
}

func (r *Replica) isJournalBacklogged() bool {
	return r.journal.GetPendingBytes() > heapsize.LimitCacheBytes(maxPendingJournalBytes)
}

func (r *Replica) hasOutdatedRanges(block changejournal.Block) bool {
	return !r.ranges.Load().tracked.IsEqual(block.Ranges)
}

func (r *Replica) isSuperseded(block changejournal.Block) bool {
	return r.progress.getApplied() != block.After || r.hasOutdatedRanges(block)
}

// delayBlock waits while isBlocked holds. It fails once the tracked ranges change, or the replica needs a reset.
// It ignores block.After, since a prefetched block begins above the applied version.
func (r *Replica) delayBlock(ctx context.Context, block changejournal.Block, isBlocked func() bool) error {
	for isBlocked() {
		if r.hasOutdatedRanges(block) {
			return errPollSuperseded
		}
		if r.needsResetForSpace() {
			return sourceError{errBehindFeed}
		}
		if !lifetime.Sleep(ctx, minRetryDelay) {
			return ctx.Err()
		}
	}
	return nil
}

// applyBlock journals and applies block, and publishes its version.
func (r *Replica) applyBlock(ctx context.Context, block changejournal.Block) error {
	if err := r.delayBlock(ctx, block, func() bool { return r.isBlockedByDamage() || r.isJournalBacklogged() }); err != nil {
		return err
	}
	if len(block.Commits) > 0 {
		if err := r.waitForStoreMemory(ctx, block); err != nil {
			return err
		}
	}
	startTime := time.Now()
	err := r.writeLock.run(ctx, func() error {
		if r.isSuperseded(block) {
			return errPollSuperseded
		}
		if err := r.applyCommits(block.Commits, block.Ranges); err != nil {
			return err
		}
		if err := r.journal.Append(block); err != nil {
			return err
		}
		r.progress.publish(block.Through)
		return nil
	})
	if err != nil {
		return err
	}
	r.appendSignal.Send()
	if len(block.Commits) == 0 {
		return nil
	}
	byteCount := 0
	for _, commit := range block.Commits {
		byteCount += changejournal.GetCommitBytes(commit)
	}
	if hasPuts(block.Commits) {
		r.countAppliedPuts(byteCount)
	}
	if total := r.appendedBytes.Add(int64(byteCount)); total%journalFlushBytes < int64(byteCount) {
		r.flushSignal.Send()
	}
	r.metrics.appliedCommits.Add(float64(len(block.Commits)))
	r.metrics.applySeconds.Observe(time.Since(startTime).Seconds())
	return nil
}
