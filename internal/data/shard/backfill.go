package shard

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// The replica's own journal has a range only from its transfer, or from the last damage. A backfill
// is a further journal with the earlier retained commits of one range, copied from a peer. The store
// never depends on a backfill, so a range is held before its backfill exists.

const (
	backfillDirectory = "backfills"
	// maxBackfillDelay bounds the delay between attempts at a gap that no peer has filled.
	maxBackfillDelay = time.Minute
)

type backfill struct {
	*changejournal.Journal
	path     string
	keyRange keyspace.Range
}

func (b backfill) getStart() keyspace.Version { return b.GetStarts().GetMax(b.keyRange) }

// backfillState is immutable. After recovery, only runBackfills replaces it.
type backfillState struct {
	// backfills are in descending order of their last versions.
	backfills []backfill
	// evictedThrough is the highest version that was dropped for getMaxBackfillBytes.
	evictedThrough keyspace.Version
	// lostGaps is the part of getJournalGaps that every other member lacked at the last attempt.
	lostGaps versionmap.Map
	// hasSkippedBackfill is set if EIO hid the range of a stored backfill from recoverBackfills.
	hasSkippedBackfill bool
}

func (r *Replica) updateBackfills(change func(next *backfillState)) {
	next := *r.backfills.Load()
	next.backfills = slices.Clone(next.backfills)
	change(&next)
	slices.SortFunc(next.backfills, func(a, b backfill) int { return cmp.Compare(b.GetThrough(), a.GetThrough()) })
	r.backfills.Store(&next)
}

func (r *Replica) getMaxBackfillBytes() int64 {
	return r.options.JournalMaxBytes / 2
}

// getJournalFloor returns the version through which commits have expired or exceeded a byte limit.
func (r *Replica) getJournalFloor() keyspace.Version {
	return max(keyspace.InitialVersion, r.env.View.GetState().Watermarks.JournalFloor, r.journal.GetEvictedThrough(), r.backfills.Load().evictedThrough)
}

// getJournalStarts maps each key to the version after which the journal and the backfills have all its commits.
func (r *Replica) getJournalStarts() versionmap.Map {
	starts := r.journal.GetStarts()
	for _, b := range r.backfills.Load().backfills {
		oldest, through := b.getStart(), b.GetThrough()
		starts = starts.Update(keyspace.RangeSet{b.keyRange}, func(start keyspace.Version) keyspace.Version {
			if start > through {
				return start
			}
			return min(start, oldest)
		})
	}
	return starts
}

// getJournalGaps is getJournalStarts for the held keys that lack commits above the floor, and 0 for the others.
func (r *Replica) getJournalGaps() versionmap.Map {
	starts := r.getJournalStarts()
	// The set is computed from starts, so that it excludes a range that was released meanwhile.
	followed := starts.GetRangesBelow(math.MaxUint64).Intersect(r.ranges.Load().held)
	return starts.Restrict(followed.Subtract(starts.GetRangesBelow(r.getJournalFloor() + 1)))
}

func (r *Replica) openBackfill(name string) (backfill, error) {
	b := backfill{path: r.env.FS.PathJoin(r.getPath(backfillDirectory), name)}
	config := changejournal.Config{FS: r.env.FS, Directory: b.path, Logger: r.env.Logger, MaxBytes: r.getMaxBackfillBytes(), MemoryBytes: 1}
	var err error
	b.Journal, err = changejournal.Open(config, math.MaxUint64, nil)
	return b, err
}

// recoverBackfills opens the stored backfills. An unfinished one is valid as far as it reaches.
func (r *Replica) recoverBackfills(ctx context.Context) error {
	if err := durable.MakeDirectory(r.env.FS, r.getPath(backfillDirectory)); err != nil {
		return err
	}
	names, err := r.env.FS.List(r.getPath(backfillDirectory))
	if err != nil {
		return err
	}
	for _, name := range names {
		b, err := r.openBackfill(name)
		if err != nil {
			return err
		}
		if err := b.IndexOlderSegments(ctx); err != nil {
			return errors.Join(err, b.Close())
		}
		if ranges := b.GetStarts().GetRangesBelow(math.MaxUint64); len(ranges) == 1 {
			b.keyRange = ranges[0]
			r.updateBackfills(func(next *backfillState) { next.backfills = append(next.backfills, b) })
		} else if errors.Is(b.GetSegmentDamage(), syscall.EIO) {
			// The next start may be able to read it.
			r.updateBackfills(func(next *backfillState) { next.hasSkippedBackfill = true })
			if err := b.Close(); err != nil {
				return err
			}
		} else if err := r.removeBackfill(b); err != nil {
			return err
		}
	}
	return nil
}

func (r *Replica) removeBackfill(b backfill) error {
	return errors.Join(b.Close(), r.env.FS.RemoveAll(b.path))
}

// runBackfills fills new gaps at once, retries the others with a growing delay, and trims the backfills.
func (r *Replica) runBackfills(ctx context.Context) error {
	var retryDelay time.Duration
	var retryTime time.Time
	var unfilledGaps versionmap.Map
	for ; ctx.Err() == nil; r.backfillSignal.WaitWithTimeout(ctx, maintenanceInterval) {
		if err := r.trimBackfills(); err != nil {
			return err
		}
		gaps := r.getJournalGaps()
		if !gaps.Equal(unfilledGaps) {
			retryDelay = 0
		} else if time.Now().Before(retryTime) {
			continue
		}
		exhausted, err := r.fillGaps(ctx, gaps)
		if err != nil {
			return err
		}
		// A gap that appeared during the attempt is still new.
		unfilledGaps = r.getJournalGaps().Combine(gaps, func(a, b keyspace.Version) keyspace.Version { return min(a, b) })
		r.updateBackfills(func(next *backfillState) { next.lostGaps = unfilledGaps.Restrict(exhausted) })
		retryDelay = min(max(2*retryDelay, maintenanceInterval), maxBackfillDelay)
		retryTime = time.Now().Add(retryDelay)
	}
	return nil
}

// trimBackfills drops the commits through the floor, and the oldest backfills beyond getMaxBackfillBytes.
func (r *Replica) trimBackfills() error {
	floor, remainingBytes := r.getJournalFloor(), r.getMaxBackfillBytes()
	for _, b := range r.backfills.Load().backfills {
		if err := b.Trim(floor, math.MaxUint64); err != nil {
			return err
		}
		if remainingBytes -= b.GetDiskBytes(); remainingBytes >= 0 && b.GetThrough() > floor {
			continue
		}
		r.updateBackfills(func(next *backfillState) {
			next.backfills = slices.DeleteFunc(next.backfills, func(other backfill) bool { return other == b })
			next.evictedThrough = max(next.evictedThrough, b.GetThrough())
		})
		if err := r.removeBackfill(b); err != nil {
			return err
		}
	}
	return nil
}

// fillGaps asks each candidate in turn for the commits that are still missing. It returns the ranges
// for which every other member has supplied all that it has, and only errors of local storage.
func (r *Replica) fillGaps(ctx context.Context, gaps versionmap.Map) (exhausted keyspace.RangeSet, err error) {
	c := &reconciler{Replica: r, clusterMap: r.env.View.GetState().Map}
	for _, part := range c.splitByShard(gaps.GetNonzeroRanges()) {
		answered := []topology.NodeID{r.env.NodeID}
		for _, id := range c.listCandidates(part, true) {
			through := r.getJournalGaps().GetMax(part.keyRange)
			if through == 0 || ctx.Err() != nil {
				break
			}
			err := c.backfillFromPeer(ctx, id, part.keyRange, through)
			if failure, isSourceError := errors.AsType[sourceError](err); isSourceError {
				r.env.Logger.Debug("journal backfill failed", "source", id, "range", part.keyRange, "error", failure.error)
			} else if err = cmp.Or(err, r.trimBackfills()); err != nil {
				return nil, err
			} else {
				answered = append(answered, id)
			}
		}
		if !slices.ContainsFunc(c.clusterMap.Nodes, func(node *topologypb.Node) bool { return !slices.Contains(answered, node.Id) }) {
			exhausted = exhausted.Union(keyspace.RangeSet{part.keyRange})
		}
	}
	return exhausted, nil
}

// backfillFromPeer is copyBackfill, except that a source that holds no key of keyRange is no error.
func (c *reconciler) backfillFromPeer(ctx context.Context, source topology.NodeID, keyRange keyspace.Range, through keyspace.Version) error {
	response, err := c.probePeer(ctx, source, keyRange, 0)
	if err != nil {
		return sourceError{err}
	} else if len(response.HeldRanges) == 0 {
		return nil
	}
	return c.copyBackfill(ctx, source, keyRange, through)
}

// copyBackfill stores the commits of keyRange through the given version, from the oldest that source retains.
func (r *Replica) copyBackfill(ctx context.Context, source topology.NodeID, keyRange keyspace.Range, through keyspace.Version) error {
	var b backfill
	var err error
	for after := r.getJournalFloor(); after < through && err == nil; {
		options := ChangeOptions{AwaitedVersion: through, MaxWait: versionTimeout, MaxBytes: r.options.TransferPageBytes}
		page, callErr := callReadChanges(ctx, r.env.Peers.GetPeer(source), keyRange, after, options)
		if start := getJournalStart(callErr); start > after {
			after = start
			continue
		}
		if callErr != nil || page.Through <= after {
			err = sourceError{cmp.Or(callErr, errors.New("the source's journal does not advance"))}
			break
		}
		if b.Journal == nil {
			if b, err = r.openBackfill(rand.Text()); err != nil {
				return err
			}
		}
		block := changejournal.Block{After: after, Through: min(page.Through, through), Ranges: keyspace.RangeSet{keyRange}}
		block.Commits, _ = changejournal.SplitCommits(page.Commits, through)
		after, err = block.Through, r.appendToBackfill(ctx, b, block)
	}
	if b.Journal == nil {
		return err
	}
	if err == nil {
		_, err = b.Sync()
	}
	if err != nil || b.GetThrough() != through {
		return cmp.Or(r.removeBackfill(b), err)
	}
	b.keyRange = keyRange
	r.updateBackfills(func(next *backfillState) {
		next.backfills, next.evictedThrough = append(next.backfills, b), max(next.evictedThrough, b.GetEvictedThrough())
	})
	return nil
}

// appendToBackfill writes block at the rate of background work. After a gap, b restarts with block.
func (r *Replica) appendToBackfill(ctx context.Context, b backfill, block changejournal.Block) error {
	if b.GetThrough() != block.After {
		if err := b.Restart(block.After); err != nil {
			return err
		}
	}
	if err := b.Append(block); err != nil {
		return err
	}
	if err := r.waitForBackfillBytes(ctx, b.GetPendingBytes()); err != nil {
		return sourceError{err}
	}
	return cmp.Or(b.Flush(), b.Trim(0, math.MaxUint64))
}

// readJournals is changejournal.Journal.Read on the journal and the backfills together. It returns
// JournalTruncated for commits that are below the floor or that no member has. For others that it has
// not copied or cannot read it returns Unavailable, from which getJournalStart reads the end of the gap.
func (r *Replica) readJournals(ctx context.Context, keyRange keyspace.Range, after keyspace.Version, maxBytes int) (changejournal.Page, error) {
	page, err := r.journal.Read(keyRange, after, maxBytes)
	if errcode.Has(err, errcode.JournalTruncated) {
		if !r.waitForOlderChanges(ctx) {
			return page, errcode.New(errcode.Unavailable, "node %d has started, and has not yet indexed the changes after version %d", r.env.NodeID, after)
		}
		page, err = r.journal.Read(keyRange, after, maxBytes)
	}
	if !errcode.Has(err, errcode.JournalTruncated) {
		return page, err
	}
	state, floor := r.backfills.Load(), r.getJournalFloor()
	// This precedes the computation of start, which a successful reread lowers.
	isUnreadable := r.hasUnreadableCommits(state, after)
	start := min(r.getJournalStarts().GetMax(keyRange), errcode.From(err).OldestVersion)
	if after < floor || !isUnreadable && after < min(start, state.lostGaps.GetMax(keyRange)) {
		return page, changejournal.NewTruncatedError(keyRange, after, max(start, floor))
	}
	page = changejournal.Page{Through: math.MaxUint64}
	for remaining := keyRange; !remaining.IsEmpty() && after >= start; {
		journal, end := r.selectJournal(remaining, after)
		part, err := journal.Read(keyspace.Range{Start: remaining.Start, End: end}, after, maxBytes)
		if err != nil {
			break
		}
		page.Through = min(page.Through, part.Through)
		page.Commits, _ = changejournal.SplitCommits(mergeCommits(page.Commits, part.Commits), page.Through)
		if remaining.Start = end; remaining.IsEmpty() {
			return page, nil
		}
	}
	gapErr := errcode.New(errcode.Unavailable, "node %d has not yet copied the changes of range %v after version %d", r.env.NodeID, keyRange, after)
	if isUnreadable {
		gapErr = errcode.New(errcode.Unavailable, "the disk of node %d returns EIO for the changes of range %v after version %d", r.env.NodeID, keyRange, after)
	}
	gapErr.OldestVersion = start
	return changejournal.Page{}, gapErr
}

// hasUnreadableCommits reports whether EIO may hide commits above after in the journal or a backfill.
func (r *Replica) hasUnreadableCommits(state *backfillState, after keyspace.Version) bool {
	return state.hasSkippedBackfill || r.journal.HasUnreadableCommits(after) ||
		slices.ContainsFunc(state.backfills, func(b backfill) bool { return b.HasUnreadableCommits(after) })
}

// getJournalStart returns the version after which the replica that returned err has all changes of
// the requested range, or 0 if err is nil or does not state one.
func getJournalStart(err error) keyspace.Version {
	if err == nil {
		return 0
	}
	return errcode.From(err).OldestVersion
}

// selectJournal returns the journal that has the commits that follow after in [keyRange.Start, end).
func (r *Replica) selectJournal(keyRange keyspace.Range, after keyspace.Version) (journal *changejournal.Journal, end string) {
	end = keyRange.End
	for _, b := range r.backfills.Load().backfills {
		if after < b.getStart() || after >= b.GetThrough() {
			continue
		}
		if b.keyRange.Contains(keyRange.Start) {
			return b.Journal, min(keyRange.End, b.keyRange.End)
		} else if b.keyRange.Start > keyRange.Start {
			end = min(end, b.keyRange.Start)
		}
	}
	return r.journal, end
}
