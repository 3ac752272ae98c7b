package builder

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"time"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/index/attributes"
	"github.com/palisade-docs/quire/internal/index/bindings"
)

const (
	// The time between two generations of a builder that has caught up is at least roundInterval. It
	// rises with the cluster's commit rate to maxRoundInterval at fullLoadCommitRate commits per second,
	// since larger rounds share more terms and page copies. See journal/index-tuning.md.
	roundInterval      = 50 * time.Millisecond
	maxRoundInterval   = 300 * time.Millisecond
	fullLoadCommitRate = 6000
	idlePollTimeout    = 2 * time.Second
	// A page of changes takes about pageExpansionFactor times its size while it is applied.
	minPageBytes, maxPageBytes = 256 << 10, 16 << 20
	pageExpansionFactor        = 4
	// A builder waits for the replicas to copy changes that they lack about as long as a scan takes, within these bounds.
	// The node that has them may never return, and during a load its stripes move on before the copy has finished.
	minGapDuration, maxGapDuration = time.Second, 10 * time.Second
	scanDurationPerKey             = 10 * time.Microsecond
	// A builder scans instead of replaying if it lacks more commits than this, and than its keys divided by keysPerReplayedCommit.
	maxAlwaysReplayedCount = 20_000
	keysPerReplayedCommit  = 2
)

// followJournal keeps the bindings current until ctx ends.
func (l *lineage) followJournal(ctx context.Context) {
	if l.host.config.Feed != nil {
		l.feedTail = l.host.config.Feed.NewTail()
	}
	var retries backoff
	var changes []bindings.Change
	// gapTime is the time of the first ErrJournalGap since the last success, or zero.
	var gapTime time.Time
	for needsScan := l.getCheckpoint().Bindings == nil || hasUnreadPDF(l.getCheckpoint().Bindings) || l.isScanCheaper(ctx); ctx.Err() == nil; {
		var err error
		if needsScan {
			err = l.scanSnapshot(ctx)
			needsScan = err != nil
		} else {
			changes, err = l.runRound(ctx, changes)
			hasGap := errors.Is(err, shard.ErrJournalGap)
			if hasGap && gapTime.IsZero() {
				gapTime = time.Now()
			}
			gapDuration := min(max(time.Duration(l.getObjectCount())*scanDurationPerKey, minGapDuration), maxGapDuration)
			if needsScan = errcode.Has(err, errcode.JournalTruncated) || hasGap && time.Since(gapTime) >= gapDuration; needsScan {
				l.partition.logger.Info("the change journals have a gap; comparing the index with a snapshot", "cause", err)
			}
		}
		if l.readFailureTimer.setCondition(err != nil); err == nil {
			retries, gapTime = backoff{}, time.Time{}
			l.cancelUnboundJobsIfDue()
		} else if retries.sleep(ctx) {
			l.partition.logger.Warn("the index cannot advance", "through", l.getThrough(), "error", err)
		}
	}
}

// hasUnreadPDF reports whether set binds a declared PDF file to no document, as release 0.5.0 does if it took the body for
// binary. A new extraction.Version replaces only the segments, so such a key needs a scan.
func hasUnreadPDF(set *bindings.Set) (isFound bool) {
	_, version := set.GetInterval()
	encodedType := []byte(attributes.EncodeContentType(contenttype.PDF))
	set.GetView(version, keyspace.FullRange).VisitEntries("", func(entry bindings.Entry) bool {
		isFound = entry.GetDocument() == 0 && bytes.HasPrefix(entry.GetAttributes(), encodedType)
		return !isFound
	})
	return isFound
}

// isScanCheaper reports whether a scan reads less than a replay would.
// The range lies on most nodes, so a replay decodes the journals of about all commits in the cluster.
func (l *lineage) isScanCheaper(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, idlePollTimeout)
	defer cancel()
	version, err := l.host.config.Sequencer.ReadVersion(ctx)
	loaded := l.getCheckpoint()
	maxReplayedCount := max(maxAlwaysReplayedCount, loaded.Bindings.GetCount()/keysPerReplayedCommit)
	return err == nil && version > loaded.Through+maxReplayedCount
}

func (h *Host) getMaxPageBytes() int {
	return int(min(max(h.getBufferShareBytes()/pageExpansionFactor, minPageBytes), maxPageBytes))
}

func (l *lineage) readChanges(ctx context.Context, after uint64, options shard.ChangeOptions) (shard.Changes, error) {
	options.OmittedRanges = l.partition.lostRanges
	return l.host.config.Shards.FollowChanges(ctx, l.feedTail, l.keyRange, after, options)
}

// runRound applies one page of the journal, and then waits for the next round unless it is behind.
// buffer is empty scratch space, which it returns for reuse.
func (l *lineage) runRound(ctx context.Context, buffer []bindings.Change) ([]bindings.Change, error) {
	if !l.waitForSegmentBudget(ctx) {
		return buffer, ctx.Err()
	}
	if err := l.waitForPageMemory(ctx); err != nil {
		return buffer, err
	}
	previous := l.getCheckpoint()
	knownVersion := l.host.config.View.GetState().Watermarks.Version
	// AwaitedVersion ends the poll at a commit in any range, since queries use the minimum over partitions.
	options := shard.ChangeOptions{AwaitedVersion: previous.Through + 1, IsSpeculative: true, MaxWait: idlePollTimeout, MaxBytes: l.host.getMaxPageBytes()}
	if previous.SourceNodes == nil {
		options.MaxWait = 0
	}
	page, err := l.readChanges(ctx, previous.Through, options)
	if err != nil {
		return buffer, err
	}
	if page.Through <= previous.Through {
		if !maps.Equal(page.SourceNodes, previous.SourceNodes) {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.finishRoundLocked(previous.Bindings, page.SourceNodes, 0)
		}
		return nil, nil
	}
	startTime := time.Now()
	l.host.timeline.recordVersion(page.Through, startTime)
	interval := computeRoundInterval(page.Through-previous.Through, startTime.Sub(l.roundStartTime))
	l.roundStartTime = startTime
	if buffer, err = l.applyPage(buffer, previous.Bindings, page); err == nil && page.Through >= knownVersion {
		lifetime.Sleep(ctx, interval-time.Since(startTime))
	}
	return buffer, err
}

// computeRoundInterval returns the interval after a round that covered commitCount commits in elapsed.
func computeRoundInterval(commitCount uint64, elapsed time.Duration) time.Duration {
	commitRate := float64(commitCount) / max(elapsed, roundInterval).Seconds()
	return max(roundInterval, time.Duration(min(1, commitRate/fullLoadCommitRate)*float64(maxRoundInterval)))
}

// applyPage publishes the successor of set.
func (l *lineage) applyPage(buffer []bindings.Change, set *bindings.Set, page shard.Changes) ([]bindings.Change, error) {
	startTime, lease := time.Now(), l.host.config.Processors.NewLease()
	defer lease.Release()
	changes, replacements, err := l.bindCommits(buffer, page.Commits, lease.Acquire)
	if err != nil {
		return nil, err
	}
	set = set.ApplyInSteps(changes, page.Through, lease.Acquire).ReplaceDocuments(replacements)
	l.runLocked(func() { l.finishRoundLocked(set, page.SourceNodes, len(changes)) })
	l.host.metrics.applySeconds.Observe(time.Since(startTime).Seconds())
	clear(changes)
	return changes[:0], nil
}
