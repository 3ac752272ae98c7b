package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// skippedTimesName has each quire.SkippedTime of the source, and exists only if there is one. It is no part of a segment, because
// the clocks can be corrected after the last commit. Its name makes a copy of `manifest*` include it.
const (
	skippedTimesName   = manifestName + "-skipped-times"
	skippedTimesFormat = 1
)

// skippedTimesCache has the content of skippedTimesName, once an updater has needed it.
type skippedTimesCache struct {
	mutex sync.Mutex
	times []quire.SkippedTime
}

// saveSkippedTimes adds times to the file, which keeps those that the cluster has forgotten.
func (u *updater) saveSkippedTimes(times []quire.SkippedTime) error {
	u.skippedTimes.mutex.Lock()
	defer u.skippedTimes.mutex.Unlock()
	if !slices.ContainsFunc(times, func(skipped quire.SkippedTime) bool { return !slices.Contains(u.skippedTimes.times, skipped) }) {
		return nil
	}
	merged, err := u.readSkippedTimes()
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	for _, skipped := range times {
		if !slices.Contains(merged, skipped) {
			merged = append(merged, skipped)
		}
	}
	var payload []byte
	for _, skipped := range merged {
		payload = appendUvarints(payload, encodeTime(skipped.After), encodeTime(skipped.Before))
	}
	if err = u.writeVerifiedFile(skippedTimesName, durable.EncodeFile(skippedTimesFormat, payload)); err == nil {
		u.skippedTimes.times = merged
	}
	return err
}

func (s store) readSkippedTimes() (times []quire.SkippedTime, err error) {
	payload, _, err := s.readVersionedFile(skippedTimesName, skippedTimesFormat, skippedTimesFormat)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for values := decodeUvarints(payload); len(values) >= 2; values = values[2:] {
		times = append(times, quire.SkippedTime{After: time.UnixMilli(int64(values[0])).UTC(), Before: time.UnixMilli(int64(values[1])).UTC()})
	}
	return times, err
}

// checkTimeNotSkipped refuses instant if a commit of segments that has a later time may have been made before it.
func (s store) checkTimeNotSkipped(segments []segment, instant time.Time) error {
	if !slices.ContainsFunc(segments, func(name segment) bool { return name.timeMs > encodeTime(instant) }) {
		return nil
	}
	times, err := s.readSkippedTimes()
	for _, skipped := range times {
		if instant.After(skipped.After) && instant.Before(skipped.Before) {
			return fmt.Errorf("%w: the cluster's clocks stepped from %s to %s and back, so no commit has the time %s; select a version, or omit the time for the latest state",
				quire.ErrInvalidArgument, skipped.After.Format(time.RFC3339), skipped.Before.Format(time.RFC3339), instant.UTC().Format(time.RFC3339Nano))
		}
	}
	return err
}

// recordSkippedTimes makes the cluster refuse the skipped times in the restored history. A damaged file stops no restore.
func (r *restorer) recordSkippedTimes(ctx context.Context) error {
	times, err := r.readSkippedTimes()
	if errors.Is(err, ErrDamaged) {
		r.options.Warn(fmt.Sprintf("%v; a time that a step of the source's clocks has skipped may select an earlier version of the restored history", err))
		return nil
	} else if err != nil || len(times) == 0 {
		return err
	}
	var records table
	for _, skipped := range times {
		records = append(records, newHiddenRecord(keyspace.FormatSkippedTimesKey(encodeTime(skipped.After), encodeTime(skipped.Before))))
	}
	return r.writeRecords(ctx, records)
}
