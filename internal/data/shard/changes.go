package shard

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/changejournal"
)

// readChanges long-polls the journal. options.MaxBytes is positive.
func (r *Replica) readChanges(ctx context.Context, ranges keyspace.RangeSet, after keyspace.Version, options ChangeOptions) (changejournal.Page, error) {
	if !r.ranges.Load().tracked.CoversSet(ranges) {
		return changejournal.Page{}, r.newNotHeldError(ranges.GetEnvelope())
	}
	deadline, knownVersion := time.Now().Add(options.MaxWait), r.env.View.GetState().Watermarks.Version
	isUrgent, stallCount := options.AwaitedVersion > after, r.stallCount.Load()
	var subscription *changejournal.Subscription
	defer func() { subscription.Close() }()
	// waitedVersion is the version without which the answer would hide that the replica is stalled.
	for waitedVersion := after; ; {
		if err := r.waitForVersion(ctx, waitedVersion); err != nil {
			return changejournal.Page{}, err
		}
		page, err := r.readJournalsPaced(ctx, ranges, after, options.MaxBytes)
		if err := checkPageSize(page, options.SizeLimit); err != nil {
			return changejournal.Page{}, err
		}
		if err != nil || len(page.Commits) > 0 || isUrgent && page.Through >= options.AwaitedVersion {
			return page, err
		}
		after = page.Through
		timeout, hasStalled := time.Until(deadline), r.stallCount.Load() != stallCount
		switch canWait := timeout > 0 && ctx.Err() == nil && !hasStalled; {
		case canWait && isUrgent:
			r.progress.waitForVersion(ctx, after+1, timeout, !options.IsSpeculative)
		case canWait:
			if subscription == nil {
				subscription = r.journal.Subscribe(ranges)
			}
			var isWoken bool
			if after, isWoken = subscription.WaitForCommit(ctx, after, timeout); isWoken {
				subscription.Close()
				subscription = nil
			}
		case !hasStalled && waitedVersion < knownVersion && r.progress.getApplied() < knownVersion:
			waitedVersion = knownVersion
		case hasStalled || r.isStalled.Load():
			return page, errcode.New(errcode.Unavailable, "node %d cannot advance past version %d", r.env.NodeID, after)
		default:
			return page, nil
		}
	}
}

func checkPageSize(page changejournal.Page, sizeLimit int) error {
	if sizeLimit == 0 {
		return nil
	}
	if byteCount := changejournal.SumCommitBytes(page.Commits); byteCount > sizeLimit {
		return &PageSizeError{ByteCount: byteCount}
	}
	return nil
}

func (r *Replica) readJournalsPaced(ctx context.Context, ranges keyspace.RangeSet, after keyspace.Version, maxBytes int) (changejournal.Page, error) {
	if r.isCurrentReader(after) {
		return r.readJournals(ctx, ranges, after, maxBytes)
	}
	if page, isFound := r.readCachedChanges(ranges, after, maxBytes); isFound {
		return page, nil
	}
	endRead, err := r.beginPacedRead(ctx, ranges)
	if err != nil {
		return changejournal.Page{}, err
	}
	defer endRead()
	if r.journal.IsInMemory(after) {
		return r.readJournals(ctx, ranges, after, maxBytes)
	}
	// Another reader may have added the page during the wait.
	if page, isFound := r.readCachedChanges(ranges, after, maxBytes); isFound {
		return page, nil
	}
	readAheadBytes := r.changeCache.reserveReadAhead(ranges, after)
	defer r.changeCache.releaseReadAhead(readAheadBytes)
	page, err := r.readJournals(ctx, ranges, after, max(maxBytes, readAheadBytes))
	if err == nil {
		r.changeCache.addPage(ranges, after, page)
	}
	return slicePage(page, after, maxBytes), err
}

// readCachedChanges returns a cached page. If that has room and reaches the commits in memory, it continues with those,
// unless they are many.
func (r *Replica) readCachedChanges(ranges keyspace.RangeSet, after keyspace.Version, maxBytes int) (page changejournal.Page, isFound bool) {
	if page, isFound = r.changeCache.findPage(ranges, after, maxBytes); !isFound || after < r.getJournalFloor() {
		return changejournal.Page{}, false
	}
	if maxBytes -= changejournal.SumCommitBytes(page.Commits); maxBytes > 0 && r.isCurrentReader(page.Through) {
		recent, err := r.journal.Read(ranges, page.Through, maxBytes)
		return changejournal.Page{Commits: slices.Concat(page.Commits, recent.Commits), Through: recent.Through}, err == nil
	}
	return page, true
}

// detectStalls fails the long polls whenever the replica has been stalled or behind for versionTimeout,
// so that their callers turn to another replica however long they were prepared to wait. It also expires cached pages.
func (r *Replica) detectStalls(ctx context.Context) {
	for {
		knownVersion, applied, wasStalled := r.env.View.GetState().Watermarks.Version, r.progress.getApplied(), r.isStalled.Load()
		if !lifetime.Sleep(ctx, versionTimeout) {
			return
		}
		r.changeCache.removeExpiredPages()
		if r.progress.getApplied() == applied && (applied < knownVersion || wasStalled && r.isStalled.Load()) {
			r.stallCount.Add(1)
			r.journal.WakeSubscriptions()
		}
	}
}
