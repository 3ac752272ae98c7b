package shard

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/changejournal"
)

// readChanges long-polls the journal. options.MaxBytes is positive.
func (r *Replica) readChanges(ctx context.Context, keyRange keyspace.Range, after keyspace.Version, options ChangeOptions) (changejournal.Page, error) {
	if !r.ranges.Load().tracked.Covers(keyRange) {
		return changejournal.Page{}, r.newNotHeldError(keyRange)
	}
	deadline, knownVersion := time.Now().Add(options.MaxWait), r.env.View.GetState().Watermarks.Version
	isUrgent := options.AwaitedVersion > after
	// waitedVersion is the version without which the answer would hide that the replica is stalled.
	for waitedVersion := after; ; {
		if err := r.waitForVersion(ctx, waitedVersion); err != nil {
			return changejournal.Page{}, err
		}
		page, err := r.readJournals(keyRange, after, options.MaxBytes)
		if err != nil || len(page.Commits) > 0 || isUrgent && page.Through >= options.AwaitedVersion {
			return page, err
		}
		after = page.Through
		if r.progress.waitForVersion(ctx, after+1, time.Until(deadline), isUrgent) && time.Now().Before(deadline) {
			continue
		}
		if waitedVersion < knownVersion && r.progress.getApplied() < knownVersion {
			waitedVersion = knownVersion
			continue
		}
		if r.isStalled.Load() {
			return page, errcode.New(errcode.Unavailable, "node %d cannot advance past version %d", r.env.NodeID, after)
		}
		return page, nil
	}
}
