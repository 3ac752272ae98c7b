package builder

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/palisade-docs/quire/internal/errcode"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/contenttable"
	"github.com/palisade-docs/quire/internal/lifetime"
	"github.com/palisade-docs/quire/internal/object"
	"github.com/palisade-docs/quire/internal/shard"
)

const (
	// roundInterval is the shortest time between two generations of a builder that has caught up.
	roundInterval   = 50 * time.Millisecond
	idlePollTimeout = 2 * time.Second
	maxPageBytes    = 16 << 20
)

var errIDsExhausted = errors.New("the lineage has no document ids left and waits for its replacement")

// followJournal keeps the bindings current until ctx ends.
func (l *lineage) followJournal(ctx context.Context) {
	var retries backoff
	var changes []bindings.Change
	for needsScan := l.getCheckpoint().Bindings == nil; ctx.Err() == nil; {
		var err error
		if needsScan {
			err = l.scanSnapshot(ctx)
			needsScan = err != nil
		} else {
			changes, err = l.runRound(ctx, changes)
			if needsScan = errcode.Has(err, errcode.JournalTruncated); needsScan {
				l.partition.logger.Info("the change journals have a gap; comparing the index with a snapshot", "cause", err)
			}
		}
		if err == nil {
			retries = backoff{}
		} else if retries.sleep(ctx) {
			l.partition.logger.Warn("the index cannot advance", "through", l.getThrough(), "error", err)
		}
	}
}

// runRound applies one page of the journal, and then waits for the next round unless it is behind.
// buffer is empty scratch space, which it returns for reuse.
func (l *lineage) runRound(ctx context.Context, buffer []bindings.Change) ([]bindings.Change, error) {
	previous := l.getCheckpoint()
	knownVersion := l.host.config.View.GetState().Watermarks.Version
	// Wanted ends the poll at a commit in any range, since queries use the minimum over partitions.
	options := shard.ChangeOptions{Wanted: previous.Through + 1, MaxWait: idlePollTimeout, MaxBytes: maxPageBytes}
	if previous.SourceNodes == nil {
		options.MaxWait = 0
	}
	page, err := l.host.config.Shards.ReadChanges(ctx, l.keyRange, previous.Through, options)
	if err != nil {
		return buffer, err
	}
	startTime := time.Now()
	if page.Through > previous.Through {
		l.host.timeline.recordVersion(page.Through, startTime)
		if buffer, err = l.bindCommits(buffer, page.Commits); err != nil {
			return nil, err
		}
		set := previous.Bindings.Apply(buffer, page.Through)
		l.mutex.Lock()
		l.finishRoundLocked(set, page.SourceNodes, len(buffer))
		l.mutex.Unlock()
		l.host.metrics.applySeconds.Observe(time.Since(startTime).Seconds())
	} else if buffer = nil; !maps.Equal(page.SourceNodes, previous.SourceNodes) {
		l.mutex.Lock()
		l.finishRoundLocked(previous.Bindings, page.SourceNodes, 0)
		l.mutex.Unlock()
	}
	clear(buffer)
	if page.Through >= knownVersion && page.Through > previous.Through {
		lifetime.Sleep(ctx, roundInterval-time.Since(startTime))
	}
	return buffer[:0], nil
}

// bindCommits appends the changes of commits, and queues the bodies that the lineage has not seen.
func (l *lineage) bindCommits(changes []bindings.Change, commits []object.Commit) ([]bindings.Change, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkIDSupplyLocked(); err != nil {
		return nil, err
	}
	defer l.startTokenizerLocked()
	initialCount := len(changes)
	isMemoryFull := l.getSegmentMemoryBytesLocked() > maxSegmentMemoryBytes
	for _, commit := range commits {
		for _, mutation := range commit.Mutations {
			change := bindings.Change{Binding: bindings.Binding{Key: mutation.Key, Version: commit.Version}, IsDelete: mutation.IsDelete()}
			if !change.IsDelete {
				isNew, err := l.bindDescriptorLocked(&change.Binding, mutation.Descriptor)
				if err != nil {
					return nil, err
				}
				job := tokenizerJob{document: change.Document, size: change.Size, descriptor: mutation.Descriptor}
				if isNew && (isMemoryFull || !l.queue.pushJob(job)) {
					l.tracker.MarkMissing(job.document)
					l.backfillSignal.send()
				}
			}
			changes = append(changes, change)
		}
	}
	l.host.metrics.appliedChanges.Add(float64(len(changes) - initialCount))
	return changes, nil
}

func (l *lineage) checkIDSupplyLocked() error {
	remainingCount := l.tracker.GetRemainingIDCount()
	if remainingCount < lowIDCount {
		l.partition.rebuildSignal.send()
	}
	if remainingCount < reservedIDCount {
		return errIDsExhausted
	}
	return nil
}

// bindDescriptorLocked sets the size and document of binding, and reports whether the document is new.
func (l *lineage) bindDescriptorLocked(binding *bindings.Binding, encoded []byte) (isNew bool, err error) {
	var descriptor object.Descriptor
	if err := descriptor.DecodeHeader(encoded); err != nil {
		return false, fmt.Errorf("key %q at version %d: %w", binding.Key, binding.Version, err)
	}
	if binding.Size = descriptor.Size; descriptor.IsText {
		binding.Document, isNew = l.tracker.BindContent(contenttable.ComputeContentID(&descriptor))
	}
	if isNew {
		l.changeCount++
		l.documentCount++
	}
	return isNew, nil
}
