package shard

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

const (
	// maxBackfillDelay bounds the delay between attempts at a gap that no peer has filled.
	maxBackfillDelay = time.Minute
	// Searches of all members are searchDelayPerMember times their number apart. During a bulk load, some source
	// of every node has a gap itself.
	searchDelayPerMember = 50 * time.Millisecond
	// maxParallelBackfillCount hides the delays by which sources pace the reads of their journals.
	maxParallelBackfillCount = 4
)

// gapFiller finds the sources of a replica's backfills.
type gapFiller struct {
	reconciler
	nextSearchTime time.Time

	// lock serializes the changes of the backfills and of the fields below, which describe one attempt.
	lock lock
	gaps versionmap.Map
	// remaining has the keys that still have a gap, and failed those for which a source has failed.
	remaining, failed keyspace.RangeSet
}

// runBackfills fills new gaps at once, retries the others with a growing delay, and trims the backfills.
func (r *Replica) runBackfills(ctx context.Context) error {
	var retryDelay time.Duration
	var retryTime time.Time
	var unfilledGaps versionmap.Map
	for filler := (&gapFiller{reconciler: reconciler{Replica: r}, lock: newLock()}); ctx.Err() == nil; r.backfillSignal.WaitWithTimeout(ctx, maintenanceInterval) {
		if err := r.trimBackfills(); err != nil {
			return err
		}
		gaps := r.getJournalGaps(allKeys)
		if !gaps.Equal(unfilledGaps) {
			retryDelay = 0
		} else if time.Now().Before(retryTime) {
			continue
		}
		exhausted, err := filler.fillGaps(ctx, gaps)
		if err != nil {
			return err
		}
		// A gap that appeared during the attempt is still new.
		unfilledGaps = r.getJournalGaps(allKeys).Combine(gaps, func(a, b keyspace.Version) keyspace.Version { return min(a, b) })
		next := *r.backfills.Load()
		next.lostGaps = unfilledGaps.Restrict(exhausted)
		r.backfills.Store(&next)
		retryDelay = min(max(2*retryDelay, maintenanceInterval), maxBackfillDelay)
		retryTime = time.Now().Add(retryDelay)
	}
	return nil
}

// fillGaps asks the node from which each range was imported, then the replicas of its shard, and then all members. It returns
// the ranges for which every other member has supplied all that it has, and only errors of local storage.
func (f *gapFiller) fillGaps(ctx context.Context, gaps versionmap.Map) (exhausted keyspace.RangeSet, err error) {
	f.clusterMap, f.gaps, f.remaining, f.failed = f.env.View.GetState().Map, gaps, gaps.GetNonzeroRanges(), nil
	if _, err := f.copyCompleteRanges(ctx, f.listImportSources()); err != nil {
		return nil, err
	}
	for probes := range f.planProbes(f.clusterMap.SplitByShard(f.remaining), false, func() keyspace.RangeSet { return f.remaining }) {
		if _, err := f.copyCompleteRanges(ctx, probes); err != nil {
			return nil, err
		}
	}
	if len(f.remaining) > 0 && !time.Now().Before(f.nextSearchTime) {
		return f.searchMembers(ctx)
	}
	// The result of the last search holds for the gaps that it saw.
	return f.backfills.Load().lostGaps.Combine(gaps, func(lostEnd, end keyspace.Version) keyspace.Version {
		if lostEnd != end {
			return 0
		}
		return end
	}).GetNonzeroRanges(), nil
}

func (f *gapFiller) listImportSources() (probes []*probe) {
	for id, ranges := range f.ranges.Load().importSources.Restrict(f.remaining).GroupRanges() {
		if f.env.Peers.IsHealthy(id) {
			probes = append(probes, &probe{peerID: id, asked: ranges})
		}
	}
	return probes
}

// searchMembers copies what any member has of the remaining gaps, first from those that have all commits.
func (f *gapFiller) searchMembers(ctx context.Context) (exhausted keyspace.RangeSet, err error) {
	f.nextSearchTime = time.Now().Add(time.Duration(len(f.clusterMap.Nodes)) * searchDelayPerMember)
	var probes []*probe
	for _, id := range f.listCandidates(&topologypb.Shard{}, true) {
		probes = append(probes, &probe{peerID: id, asked: f.remaining})
	}
	answers, err := f.copyCompleteRanges(ctx, probes)
	for _, answer := range answers {
		// A copy starts at the highest gap of its ranges at the source.
		for partial := answer.journalGaps.GetNonzeroRanges().Intersect(f.remaining); len(partial) > 0 && err == nil; {
			lower := partial.Intersect(answer.journalGaps.GetRangesBelow(answer.journalGaps.GetMaxOfSet(partial)))
			partial, err = lower, f.copyReachableFirst(ctx, answer, partial.Subtract(lower))
		}
	}
	if err != nil || slices.ContainsFunc(f.clusterMap.Nodes, func(node *topologypb.Node) bool {
		return node.Id != f.env.NodeID && !slices.ContainsFunc(answers, func(answer *probe) bool { return answer.peerID == node.Id })
	}) {
		return nil, err
	}
	return f.remaining.Subtract(f.failed), nil
}

// copyCompleteRanges sends probes, and copies each key from a peer that has no gap in it.
func (f *gapFiller) copyCompleteRanges(ctx context.Context, probes []*probe) (answers []*probe, err error) {
	answers = f.sendProbes(ctx, probes, 0)
	for pending := answers; len(pending) > 0 && err == nil; {
		var copies errgroup.Group
		copies.SetLimit(maxParallelBackfillCount)
		var claimed keyspace.RangeSet
		var postponed []*probe
		for _, answer := range pending {
			if ranges := answer.held.Subtract(answer.journalGaps.GetNonzeroRanges()); slices.ContainsFunc(ranges, claimed.Overlaps) {
				postponed = append(postponed, answer)
			} else if len(ranges) > 0 {
				claimed = claimed.Union(ranges)
				copies.Go(func() error { return f.copyReachableFirst(ctx, answer, ranges) })
			}
		}
		pending, err = postponed, copies.Wait()
	}
	return answers, err
}

// copyReachableFirst copies the ranges whose gaps end within the journal of source separately. A source that is
// behind the feed never reaches the ends of the others.
func (f *gapFiller) copyReachableFirst(ctx context.Context, source *probe, ranges keyspace.RangeSet) error {
	f.lock.acquire()
	reachable := ranges.Intersect(f.gaps.GetRangesBelow(source.AppliedVersion + 1))
	f.lock.release()
	if err := f.copyRanges(ctx, source.peerID, reachable); err != nil {
		return err
	}
	return f.copyRanges(ctx, source.peerID, ranges.Subtract(reachable))
}

// copyRanges adds a backfill for the part of ranges that still has a gap.
func (f *gapFiller) copyRanges(ctx context.Context, source topology.NodeID, ranges keyspace.RangeSet) error {
	f.lock.acquire()
	ranges = ranges.Intersect(f.remaining)
	through := f.gaps.GetMaxOfSet(ranges)
	f.lock.release()
	copied, err := f.copyBackfill(ctx, source, ranges, through)
	f.lock.acquire()
	defer f.lock.release()
	if failure, isSourceError := errors.AsType[sourceError](err); isSourceError {
		f.env.Logger.Debug("journal backfill failed", "source", source, "ranges", ranges, "error", failure.error)
		f.failed = f.failed.Union(ranges)
		return nil
	}
	if err != nil || copied.Journal == nil {
		return err
	}
	f.updateBackfills(func(next *backfillState) {
		next.backfills, next.evictedThrough = append(next.backfills, copied), max(next.evictedThrough, copied.GetEvictedThrough())
	})
	err = f.trimBackfills()
	f.gaps = f.getJournalGaps(f.remaining)
	f.remaining = f.gaps.GetNonzeroRanges()
	return err
}
