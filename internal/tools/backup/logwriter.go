package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	// segmentInterval is the least time between two segments, unless the first was full.
	segmentInterval = time.Second
	// maxSegmentBytes bounds the estimated memory of a segment's commits. As much again may wait for the next one.
	maxSegmentBytes       = 64 << 20
	changeOverheadBytes   = 200
	maxPendingCommitCount = 1 << 17
	// repinInterval is how often the pin of the log's position advances.
	repinInterval = 10 * time.Second
	// After a pause of minRevertDuration between two events, the watch may have reconnected to a reverted cluster.
	minRevertDuration = 200 * time.Millisecond
)

// errLogGap reports that only a new snapshot can continue the backup.
var errLogGap = errors.New("the log cannot be continued")

// logWriter saves the commits after a version as segments.
type logWriter struct {
	*updater
	// next has the after and isFirst of the next segment.
	next segment
	// onSaved receives each version through which all commits are saved.
	onSaved      func(quire.Version)
	pending      chan quire.WatchEvent
	pendingBytes *semaphore.Weighted
	// pin keeps the bodies of unsaved commits readable. It may be nil.
	pin *quire.Snapshot
	// lastCommitTimeMs is the time through which the outages are saved, or 0 if that is unknown.
	lastCommitTimeMs uint64

	outcomes outcomeExporter
	// lacksOutcomeExport is set if a node of release 0.5.0 has answered the last export.
	lacksOutcomeExport bool
	// savedLastOutcomes is the payload that this writer last wrote after its last segment, or nil.
	savedLastOutcomes []byte
}

// writeLog returns only with an error. mark is that of the last saved commit. It closes pin, which may be nil.
func (u *updater) writeLog(ctx context.Context, next segment, mark commitMark, pin *quire.Snapshot, onSaved func(quire.Version)) error {
	l := &logWriter{
		updater: u, next: next, onSaved: onSaved, pin: pin, lastCommitTimeMs: mark.getTimeMs(),
		pending: make(chan quire.WatchEvent, maxPendingCommitCount), pendingBytes: semaphore.NewWeighted(2 * maxSegmentBytes),
	}
	group, ctx := errgroup.WithContext(ctx)
	var gapErr error
	watchContext := l.sharePin(ctx)
	group.Go(func() error {
		err := l.receiveCommits(watchContext, next.after, mark)
		if !errors.Is(err, errLogGap) {
			return err
		}
		// The commits before the gap are still saved.
		gapErr = err
		close(l.pending)
		return nil
	})
	group.Go(func() error { return l.saveCommits(ctx) })
	err := group.Wait()
	return cmp.Or(err, gapErr)
}

func estimateCommitBytes(commit quire.WatchEvent) (byteCount int64) {
	for _, change := range commit.Changes {
		if byteCount += changeOverheadBytes + int64(len(change.Key)+len(change.MovedFrom)); change.Object != nil {
			byteCount += getAttributeBytes(change.Object)
		}
	}
	return min(byteCount, maxSegmentBytes)
}

func (l *logWriter) receiveCommits(ctx context.Context, after quire.Version, lastCommit commitMark) error {
	lastEvent, receivedAt := lastCommit, clock.Instant{}
	for commit, err := range watchAllKeys(ctx, l.client, after) {
		if errors.Is(err, quire.ErrJournalTruncated) {
			return fmt.Errorf("%w: %w", errLogGap, err)
		} else if err == nil {
			err = checkOrdinaryCommit(commit)
		}
		if err == nil && commit.Version > after && clock.Clock(nil).GetAge(receivedAt) >= minRevertDuration {
			err = checkCommitMarks(ctx, l.client, lastCommit, lastEvent)
		}
		if err != nil {
			return err
		} else if commit.Version > after {
			after, lastEvent, receivedAt = commit.Version, newCommitMark(commit), clock.Clock(nil).ReadInstant()
		}
		if len(commit.Changes) > 0 {
			lastCommit = lastEvent
		}
		for index, change := range commit.Changes {
			if keyspace.IsHidden(change.Key) && change.Object != nil && !isHiddenRecord(change.Object) {
				commit.Changes[index] = quire.Change{Key: change.Key}
			}
		}
		if err := l.pendingBytes.Acquire(ctx, estimateCommitBytes(commit)); err != nil {
			return err
		}
		select {
		case l.pending <- commit:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (l *logWriter) saveCommits(ctx context.Context) error {
	repinTicker := time.NewTicker(repinInterval)
	defer repinTicker.Stop()
	outcomeTicker := time.NewTicker(segmentInterval)
	defer outcomeTicker.Stop()
	defer l.replacePin(nil)
	position := l.next.after
	for l.pinVersion(ctx, position); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-repinTicker.C:
			l.pinVersion(ctx, position)
			if err := l.saveLogEnd(); err != nil {
				return err
			}
		case <-outcomeTicker.C:
			if err := l.saveLogEnd(); err != nil {
				return err
			}
			// A failed call only delays the skipped times until the next one.
			times, _ := l.client.ListSkippedTimes(ctx)
			if err := cmp.Or(l.saveSkippedTimes(times), l.saveLastOutcomes(ctx, position)); err != nil {
				return err
			}
			outcomeTicker.Reset(segmentInterval)
		case first, isOpen := <-l.pending:
			if !isOpen {
				return nil
			}
			startTime := time.Now()
			commits, byteCount := l.takePending(first)
			position = commits[len(commits)-1].Version
			if err := l.saveSegment(ctx, commits); err != nil {
				return err
			}
			if l.next.after == position {
				// The next segment of a busy cluster has the later decisions.
				outcomeTicker.Reset(segmentInterval * 3 / 2)
			}
			l.pendingBytes.Release(byteCount)
			if l.onSaved(position); byteCount < maxSegmentBytes {
				lifetime.Sleep(ctx, segmentInterval-time.Since(startTime))
			}
		}
	}
	return ctx.Err()
}

// pinVersion ignores a failure, which matters only if a later read finds a body expired.
func (l *logWriter) pinVersion(ctx context.Context, version quire.Version) {
	if l.pin != nil && l.pin.Version() == version {
		return
	}
	if pin, err := l.client.SnapshotAt(api.WithHistorySnapshot(l.sharePin(ctx), version), version); err == nil {
		l.replacePin(pin)
	}
}

// sharePin returns a context whose reads ignore the purges since the first pin, which would otherwise end the log.
func (l *logWriter) sharePin(ctx context.Context) context.Context {
	if l.pin == nil {
		return ctx
	}
	return l.pin.ShareWith(ctx)
}

func (l *logWriter) replacePin(pin *quire.Snapshot) {
	if l.pin != nil {
		_ = l.pin.Close()
	}
	l.pin = pin
}

func (l *logWriter) takePending(first quire.WatchEvent) (commits []quire.WatchEvent, byteCount int64) {
	for commit := first; ; commit = <-l.pending {
		commits, byteCount = append(commits, commit), byteCount+estimateCommitBytes(commit)
		if byteCount >= maxSegmentBytes || len(l.pending) == 0 {
			return commits, byteCount
		}
	}
}

// saveSegment writes the bodies of events, and then their segment. It writes nothing for progress events alone.
func (l *logWriter) saveSegment(ctx context.Context, events []quire.WatchEvent) (err error) {
	name := l.next
	name.through = events[len(events)-1].Version
	content := segmentContent{commits: slices.DeleteFunc(events, func(event quire.WatchEvent) bool { return len(event.Changes) == 0 })}
	if len(content.commits) == 0 {
		return nil
	}
	name.timeMs = cmp.Or(encodeTime(content.commits[len(content.commits)-1].Time), encodeTime(time.Now()))
	export := lagSample{time.Now(), name.through}
	if content.outcomes, err = l.outcomes.exportOutcomes(ctx, l.client, name); err != nil {
		return err
	}
	if content.lastSharedVersions, err = listLastSharedVersions(ctx, l.client, name); err != nil {
		return err
	}
	if times, err := l.client.ListSkippedTimes(ctx); err != nil {
		return err
	} else if err := l.saveSkippedTimes(times); err != nil {
		return err
	}
	content.outages = listOutages(l.sharePin(ctx), l.client, l.lastCommitTimeMs, content.commits)
	if content.parts, err = l.saveLogBodies(l.sharePin(ctx), name, content.commits); err != nil {
		return err
	}
	payload, err := compressData(content.encodeSegment(name))
	if err == nil {
		err = l.writeVerifiedFile(name.formatName(), durable.EncodeFile(segmentFormat, payload))
	}
	if err == nil {
		l.next, l.lacksOutcomeExport = segment{after: name.through}, content.outcomes == nil
		l.lastCommitTimeMs = name.timeMs
		l.logEnd.segmentVersion.Store(name.through)
		l.savedExport.Store(&export)
		l.logPosition.Store(name.through)
		l.logBytes.Add(int64(len(payload)))
		err = l.removeLastOutcomes(name)
	}
	return err
}
