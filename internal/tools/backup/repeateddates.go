package backup

import (
	"cmp"
	"context"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// closedPeriod is a period that the S3 gateway has closed at recordVersion.
type closedPeriod struct {
	period        keyspace.DatePeriod
	recordVersion quire.Version
	// objectVersion is the highest among the objects whose change time is after the preceding closed period, and not after this one.
	objectVersion quire.Version
}

// closedPeriods is sorted by period. It finds the dates that a backward step of the clocks has repeated.
type closedPeriods []closedPeriod

func readClosedPeriods(ctx context.Context, reader *quire.Snapshot) (closedPeriods, error) {
	var periods closedPeriods
	for item, err := range reader.Scan(ctx, keyspace.DatePeriodsPrefix, quire.Recursive()) {
		if err != nil {
			return nil, err
		}
		if period, isValid := keyspace.ParseDatePeriodKey(item.Key); isValid && period.IsClosedAt(item.ChangeTime) {
			periods = append(periods, closedPeriod{period: period, recordVersion: item.Version})
		}
	}
	slices.SortFunc(periods, func(a, b closedPeriod) int { return cmp.Compare(a.period, b.period) })
	return periods, nil
}

func (c closedPeriods) addObject(info *quire.ObjectInfo) {
	index, _ := slices.BinarySearchFunc(c, keyspace.GetDatePeriod(info.ChangeTime), func(closed closedPeriod, target keyspace.DatePeriod) int {
		return cmp.Compare(closed.period, target)
	})
	if index < len(c) {
		c[index].objectVersion = max(c[index].objectVersion, info.Version)
	}
}

// listRepeatedDatesKeys returns a key for each run of periods that were closed before the write of an object without a later date.
func (c closedPeriods) listRepeatedDatesKeys() (keys []string) {
	var objectVersion quire.Version
	startIndex := 0
	for index, closed := range c {
		if objectVersion = max(objectVersion, closed.objectVersion); objectVersion < closed.recordVersion {
			startIndex = index + 1
			continue
		}
		if index > startIndex {
			keys = keys[:len(keys)-1]
		}
		keys = append(keys, keyspace.FormatDroppedDatesKey(int64(c[startIndex].period), closed.period.GetLastSecond()))
	}
	return keys
}

// clockStep is a range of times that the cluster's log shows as repeated.
type clockStep struct {
	quire.RepeatedTime
	// hasLaterObject is set if an object was written after the range, and has no later date.
	hasLaterObject bool
}

type clockSteps []clockStep

func readClockSteps(ctx context.Context, client *quire.Client) (steps clockSteps, err error) {
	times, _, err := client.ListRepeatedTimes(ctx)
	for _, repeated := range times {
		steps = append(steps, clockStep{RepeatedTime: repeated})
	}
	return steps, err
}

func (c clockSteps) addObject(info *quire.ObjectInfo) {
	for index, step := range c {
		if step.LastVersion < info.Version && info.ChangeTime.Unix() <= step.Last.Unix() {
			c[index].hasLaterObject = true
		}
	}
}

func (c clockSteps) listRepeatedDatesKeys() (keys []string) {
	for _, step := range c {
		if step.hasLaterObject {
			keys = append(keys, keyspace.FormatDroppedDatesKey(step.First.Unix(), step.Last.Unix()))
		}
	}
	return keys
}
