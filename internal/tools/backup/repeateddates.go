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
