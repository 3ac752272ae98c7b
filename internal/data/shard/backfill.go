package shard

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"syscall"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// The replica's own journal has a range only from its transfer, or from the last damage. A backfill
// is a further journal with the earlier retained commits of some ranges, copied from a peer. The store
// never depends on a backfill, so a range is held before its backfill exists.

const (
	backfillDirectory = "backfills"
	// backfillSegmentDivisor makes the segments small enough that each of many backfills can lose only its oldest commits.
	backfillSegmentDivisor = 256
)

var allKeys = keyspace.RangeSet{keyspace.FullRange}

type backfill struct {
	*changejournal.Journal
	path   string
	ranges keyspace.RangeSet
}

// getStart needs only one range, since every block has all of them.
func (b backfill) getStart() keyspace.Version { return b.GetStart(b.ranges[:1]) }

// backfillState is immutable. After recovery, only runBackfills replaces it.
type backfillState struct {
	// backfills are in descending order of their last versions.
	backfills []backfill
	// layers divide backfills into groups with disjoint ranges, and keep the order of those that overlap.
	layers []backfillLayer
	// evictedThrough is the highest version that was dropped for getMaxCombinedJournalBytes.
	evictedThrough keyspace.Version
	// lostGaps is the part of getJournalGaps that every other member lacked at the last attempt.
	lostGaps versionmap.Map
	// hasSkippedBackfill is set if EIO hid the range of a stored backfill from recoverBackfills.
	hasSkippedBackfill bool
}

// backfillLayer lets one pass over the keys account for hundreds of backfills.
type backfillLayer struct {
	backfills []backfill
	// numbers maps each key to the index of its backfill plus 1, or to 0.
	numbers versionmap.Map
}

func buildBackfillLayers(backfills []backfill) (layers []backfillLayer) {
	// The ranges of a layer are sorted and disjoint, and may touch.
	var layerRanges []keyspace.RangeSet
	for _, b := range backfills {
		index := len(layers)
		for index > 0 && !slices.ContainsFunc(b.ranges, layerRanges[index-1].Overlaps) {
			index--
		}
		if index == len(layers) {
			layers, layerRanges = append(layers, backfillLayer{}), append(layerRanges, nil)
		}
		layers[index].backfills = append(layers[index].backfills, b)
		for _, keyRange := range b.ranges {
			position, _ := slices.BinarySearchFunc(layerRanges[index], keyRange, func(a, b keyspace.Range) int { return cmp.Compare(a.Start, b.Start) })
			layerRanges[index] = slices.Insert(layerRanges[index], position, keyRange)
		}
	}
	for index, layer := range layers {
		sets := make([]keyspace.RangeSet, len(layer.backfills))
		for position, b := range layer.backfills {
			sets[position] = b.ranges
		}
		layers[index].numbers = versionmap.NumberSets(sets)
	}
	return layers
}

func (r *Replica) updateBackfills(change func(next *backfillState)) {
	next := *r.backfills.Load()
	next.backfills = slices.Clone(next.backfills)
	change(&next)
	slices.SortFunc(next.backfills, func(a, b backfill) int { return cmp.Compare(b.GetThrough(), a.GetThrough()) })
	next.layers = buildBackfillLayers(next.backfills)
	r.backfills.Store(&next)
}

// getMaxCombinedJournalBytes bounds the journal and the backfills together. It exceeds JournalMaxBytes, because each
// backfill repeats the headers of the commits that it shares with others.
func (r *Replica) getMaxCombinedJournalBytes() int64 {
	return r.options.JournalMaxBytes * 3 / 2
}

// getJournalFloor returns the version through which commits have expired or exceeded a byte limit.
func (r *Replica) getJournalFloor() keyspace.Version {
	return max(keyspace.InitialVersion, r.env.View.GetState().Watermarks.JournalFloor, r.journal.GetEvictedThrough(), r.backfills.Load().evictedThrough)
}

// getJournalStarts maps each key of ranges to the version after which the journal and the backfills have all its commits.
func (r *Replica) getJournalStarts(ranges keyspace.RangeSet) versionmap.Map {
	starts := r.journal.GetStarts().Restrict(ranges)
	for _, layer := range r.backfills.Load().layers {
		starts = starts.Combine(layer.numbers.Restrict(ranges), func(start, number keyspace.Version) keyspace.Version {
			if number == 0 || start > layer.backfills[number-1].GetThrough() {
				return start
			}
			return min(start, layer.backfills[number-1].getStart())
		})
	}
	return starts
}

// getJournalGaps is getJournalStarts for the held keys that lack commits above the floor, and 0 for the others.
func (r *Replica) getJournalGaps(ranges keyspace.RangeSet) versionmap.Map {
	floor := r.getJournalFloor()
	return r.getJournalStarts(ranges).Restrict(ranges.Intersect(r.ranges.Load().held)).Update(allKeys, func(start keyspace.Version) keyspace.Version {
		// The journal does not follow a range that was released meanwhile.
		if start <= floor || start == math.MaxUint64 {
			return 0
		}
		return start
	})
}

func (r *Replica) openBackfill(name string) (backfill, error) {
	b := backfill{path: r.env.FS.PathJoin(r.getPath(backfillDirectory), name)}
	config := changejournal.Config{
		FS: r.env.FS, Directory: b.path, Logger: r.env.Logger, MemoryBytes: 1,
		MaxBytes: r.getMaxCombinedJournalBytes(), SegmentBytes: r.options.JournalMaxBytes / backfillSegmentDivisor,
	}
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
		if ranges := b.GetStarts().GetRangesBelow(math.MaxUint64); len(ranges) > 0 {
			b.ranges = ranges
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

// trimBackfills drops the commits through the floor, and raises that while getMaxCombinedJournalBytes is exceeded.
func (r *Replica) trimBackfills() error {
	// The journal itself may exceed its limit for the store's sake, which is no reason to drop more of the backfills.
	maxBytes := r.getMaxCombinedJournalBytes() - min(r.journal.GetDiskBytes(), r.options.JournalMaxBytes)
	for {
		floor, nextFloor, byteCount := r.getJournalFloor(), keyspace.Version(math.MaxUint64), int64(0)
		for _, b := range r.backfills.Load().backfills {
			if err := b.Trim(floor, math.MaxUint64); err != nil {
				return err
			}
			if b.GetThrough() > floor {
				nextFloor, byteCount = min(nextFloor, b.GetNextSegmentEnd(floor)), byteCount+b.GetDiskBytes()
				continue
			}
			r.updateBackfills(func(next *backfillState) {
				next.backfills = slices.DeleteFunc(next.backfills, func(other backfill) bool { return other.Journal == b.Journal })
				next.evictedThrough = max(next.evictedThrough, b.GetThrough())
			})
			if err := r.removeBackfill(b); err != nil {
				return err
			}
		}
		if byteCount <= maxBytes {
			return nil
		}
		r.updateBackfills(func(next *backfillState) { next.evictedThrough = nextFloor })
	}
}

// copyBackfill stores the commits of ranges through the given version, from the oldest that source retains.
// b has no Journal if there are none to copy.
func (r *Replica) copyBackfill(ctx context.Context, source topology.NodeID, ranges keyspace.RangeSet, through keyspace.Version) (b backfill, err error) {
	for after := r.getJournalFloor(); after < through && err == nil; {
		options := ChangeOptions{AwaitedVersion: through, MaxWait: versionTimeout, MaxBytes: r.options.TransferPageBytes}
		page, callErr := callReadChanges(ctx, r.env.Peers.GetPeer(source), ranges, after, options)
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
				return backfill{}, err
			}
		}
		block := changejournal.Block{After: after, Through: min(page.Through, through), Ranges: ranges}
		block.Commits, _ = changejournal.SplitCommits(page.Commits, through)
		after, err = block.Through, r.appendToBackfill(ctx, b, block)
	}
	if b.Journal == nil {
		return b, err
	}
	if err == nil {
		_, err = b.Sync()
	}
	if err != nil || b.GetThrough() != through {
		return backfill{}, cmp.Or(r.removeBackfill(b), err)
	}
	b.ranges = ranges
	b.ReleaseBuffers()
	return b, nil
}

// appendToBackfill writes block at the rate of background work. After a gap, b restarts with block.
func (r *Replica) appendToBackfill(ctx context.Context, b backfill, block changejournal.Block) error {
	// The reserve is for deletes, and for the copy of a shard that the collector needs.
	if freeBytes, reservedBytes := r.env.Disk.EstimateSpace(); freeBytes < reservedBytes {
		return sourceError{errSpaceTimeout}
	}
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
func (r *Replica) readJournals(ctx context.Context, ranges keyspace.RangeSet, after keyspace.Version, maxBytes int) (changejournal.Page, error) {
	page, err := r.journal.Read(ranges, after, maxBytes)
	if errcode.Has(err, errcode.JournalTruncated) {
		if !r.waitForOlderChanges(ctx) {
			return page, errcode.New(errcode.Unavailable, "node %d has started, and has not yet indexed the changes after version %d", r.env.NodeID, after)
		}
		page, err = r.journal.Read(ranges, after, maxBytes)
	}
	if !errcode.Has(err, errcode.JournalTruncated) {
		return page, err
	}
	state, floor := r.backfills.Load(), r.getJournalFloor()
	// This precedes the computation of start, which a successful reread lowers.
	isUnreadable := r.hasUnreadableCommits(state, after)
	start := min(r.getJournalStarts(ranges).GetMaxOfSet(ranges), errcode.From(err).OldestVersion)
	if after < floor || !isUnreadable && after < min(start, state.lostGaps.GetMaxOfSet(ranges)) {
		return page, changejournal.NewTruncatedError(ranges, after, max(start, floor))
	}
	page = changejournal.Page{Through: math.MaxUint64}
	for remaining := ranges; after >= start; {
		journal, selected := r.selectJournal(remaining, after)
		part, err := journal.Read(selected, after, maxBytes)
		if err != nil {
			break
		}
		page.Through = min(page.Through, part.Through)
		page.Commits, _ = changejournal.SplitCommits(mergeCommits(page.Commits, part.Commits), page.Through)
		if page, remaining = slicePage(page, after, maxBytes), remaining.Subtract(selected); len(remaining) == 0 {
			return page, nil
		}
	}
	gapErr := errcode.New(errcode.Unavailable, "node %d has not yet copied the changes of range %v after version %d", r.env.NodeID, ranges.GetEnvelope(), after)
	if isUnreadable {
		gapErr = errcode.New(errcode.Unavailable, "the disk of node %d returns EIO or was too full for the changes of range %v after version %d", r.env.NodeID, ranges.GetEnvelope(), after)
	}
	gapErr.OldestVersion = start
	return changejournal.Page{}, gapErr
}

// hasUnreadableCommits reports whether EIO or a skipped replay may hide commits above after in the journal or a backfill.
func (r *Replica) hasUnreadableCommits(state *backfillState, after keyspace.Version) bool {
	return state.hasSkippedBackfill || r.skipsReplay || r.journal.HasUnreadableCommits(after) ||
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

// selectJournal returns a journal, and the part of ranges in which it has the commits that follow after.
func (r *Replica) selectJournal(ranges keyspace.RangeSet, after keyspace.Version) (*changejournal.Journal, keyspace.RangeSet) {
	for _, b := range r.backfills.Load().backfills {
		if slices.ContainsFunc(b.ranges, ranges.Overlaps) && after < b.GetThrough() && after >= b.getStart() {
			return b.Journal, b.ranges.Intersect(ranges)
		}
	}
	return r.journal, ranges
}
