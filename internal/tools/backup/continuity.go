package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// commitMark identifies the commit of a version. A cluster that was reverted to a copy of its disks reuses the version
// for another commit.
type commitMark struct {
	version quire.Version
	// value is unknownMark, noCommitMark, or the time of the commit plus firstTimeMark.
	value uint64
	// latestTime is not before that commit. It stands in for an unknown value.
	latestTime time.Time
}

const (
	unknownMark = iota
	noCommitMark
	firstTimeMark
)

func newCommitMark(event quire.WatchEvent) commitMark {
	if len(event.Changes) == 0 {
		return commitMark{version: event.Version, value: noCommitMark}
	}
	return commitMark{version: event.Version, value: firstTimeMark + encodeTime(event.Time)}
}

func (m *manifest) getCommitMark() commitMark { return commitMark{m.version, m.commitMark, m.time} }

// matchesValue reports whether the known value may be that of m. A reverted cluster has assigned the version after latestTime.
func (m commitMark) matchesValue(value uint64) bool {
	if m.value == unknownMark {
		return value == noCommitMark || value-firstTimeMark <= encodeTime(m.latestTime)
	}
	return value == m.value
}

func watchAllKeys(ctx context.Context, client *quire.Client, after quire.Version) iter.Seq2[quire.WatchEvent, error] {
	return client.Watch(ctx, "", quire.AfterVersion(after), quire.WithProgressEvents(), quire.WithHiddenKeys())
}

// readCommitMark returns the value of the mark of version, which the cluster must have reached. It is unknownMark past
// the journal retention.
func readCommitMark(ctx context.Context, client *quire.Client, version quire.Version) (uint64, error) {
	if version <= keyspace.InitialVersion {
		return unknownMark, nil
	}
	for event, err := range watchAllKeys(ctx, client, version-1) {
		switch {
		case errors.Is(err, quire.ErrJournalTruncated):
		case err != nil:
			return unknownMark, err
		case event.Version == version:
			return newCommitMark(event).value, nil
		case event.Version > version:
			return noCommitMark, nil
		}
	}
	return unknownMark, nil
}

// checkCommitMarks returns errLogGap if the cluster has another commit at the version of one of marks.
func checkCommitMarks(ctx context.Context, client *quire.Client, marks ...commitMark) error {
	for _, mark := range slices.Compact(marks) {
		if value, err := readCommitMark(ctx, client, mark.version); err != nil {
			return err
		} else if value != unknownMark && !mark.matchesValue(value) {
			return fmt.Errorf("%w: the cluster has another commit at version %d than the backup, so it was reverted", errLogGap, mark.version)
		}
	}
	return nil
}

// checkOrdinaryCommit returns errLogGap if event is part of a whole restore. The history and the outcomes that a restore
// imports are in no commit, so only a snapshot saves them.
func checkOrdinaryCommit(event quire.WatchEvent) error {
	for _, change := range event.Changes {
		if change.Object != nil && keyspace.IsRestoreKey(change.Key) {
			return fmt.Errorf("%w: a restore has begun at version %d", errLogGap, event.Version)
		} else if isMarkerKey(change.Key) {
			return fmt.Errorf("%w: a restore has ended at version %d", errLogGap, event.Version)
		}
	}
	return nil
}

// pinOldestVersion keeps what is readable now from expiring while a follower finds the end of its log. It returns nil
// after a failure, which matters only if a later read finds a body expired.
func pinOldestVersion(ctx context.Context, client *quire.Client) *quire.Snapshot {
	current, err := client.Read(ctx, quire.Reads{})
	if err != nil {
		return nil
	}
	// These calls read no object. A fresh history_snapshot would exclude the nodes of release 0.5.0.
	ctx = api.WithHistorySnapshot(ctx, keyspace.InitialVersion)
	expired, readable := current.Version-min(current.Version, keyspace.MinVersionJump), current.Version
	for readable-expired > 1 {
		middle := expired + (readable-expired)/2
		if _, err := client.ReadAt(ctx, middle, quire.Reads{}); err == nil {
			readable = middle
		} else if errors.Is(err, quire.ErrSnapshotTooOld) {
			expired = middle
		} else {
			return nil
		}
	}
	// The read window advances meanwhile.
	const stepCount = 16
	for step := range uint64(stepCount) {
		if pin, err := client.SnapshotAt(ctx, readable+(current.Version-readable)*step/stepCount); !errors.Is(err, quire.ErrSnapshotTooOld) {
			return pin
		}
	}
	return nil
}
