package s3gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// A backward step of the cluster's clocks can repeat any date. So the gateway closes the period of a date before it
// omits or removes the date record of an object. One record thus stands for those of all objects of its period.
const (
	// periodCloseTimeout bounds the delay of a read while commits are unavailable.
	periodCloseTimeout = time.Second
	// periodRetryDelay is the time after a failure in which requests leave their periods to the background task.
	periodRetryDelay = 10 * time.Second
)

var errRestoreInProgress = errors.New("a restore is in progress")

type periodStatus int

const (
	// periodPending has no known record.
	periodPending periodStatus = iota
	// periodOpen has a record whose change time was too early to close it.
	periodOpen
	periodClosed
)

// periodState is the result of a read at snapshot, which ended at readTime.
type periodState struct {
	status   periodStatus
	snapshot quire.Version
	readTime time.Time
}

// periodCache holds the periods that this gateway has tried to close.
type periodCache struct {
	mutex       sync.Mutex
	states      map[keyspace.DatePeriod]periodState
	failureTime time.Time
}

// getState ignores a state from before the history of version, whose restore or forced recovery may have dropped the record.
func (c *periodCache) getState(period keyspace.DatePeriod, version quire.Version) periodState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state := c.states[period]; keyspace.IsSameHistory(state.snapshot, max(state.snapshot, version)) {
		return state
	}
	return periodState{}
}

func (c *periodCache) setState(period keyspace.DatePeriod, state periodState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.states == nil || len(c.states) >= maxCachedDateCount {
		c.states = map[keyspace.DatePeriod]periodState{}
	}
	c.states[period] = state
}

func (c *periodCache) listUnclosedPeriods() (periods []keyspace.DatePeriod) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for period, state := range c.states {
		if state.status != periodClosed {
			periods = append(periods, period)
		}
	}
	return periods
}

func (c *periodCache) recordFailure() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failureTime = time.Now()
}

func (c *periodCache) hasRecentFailure() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.failureTime) < periodRetryDelay
}

func (s *Server) getPeriodState(date time.Time, version quire.Version) periodState {
	return s.periods.getState(keyspace.GetDatePeriod(date), max(version, s.knownVersion.Load()))
}

// checkNoRestore returns errRestoreInProgress if a restore has yet to write objects with old dates.
func checkNoRestore(ctx context.Context, reader quire.Reader) error {
	for item, err := range reader.Scan(ctx, keyspace.RestoreMarkerPrefix, quire.Recursive()) {
		if err != nil {
			return err
		} else if keyspace.IsRestoreMarker(item.Key) {
			return errRestoreInProgress
		}
	}
	return nil
}

// closePeriods commits the missing records of periods, which may have duplicates, and caches their states.
func (s *Server) closePeriods(ctx context.Context, periods []keyspace.DatePeriod) error {
	for batch := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(periods))), maxDateRecordBatchCount) {
		var reads quire.Reads
		for _, period := range batch {
			reads.Stats = append(reads.Stats, period.FormatKey())
		}
		_, err := s.callers.root.Transact(ctx, func(tx *quire.Tx) error {
			results, err := tx.Read(ctx, reads)
			if err != nil {
				return err
			}
			for index, record := range results.Stats {
				if record == nil || !batch[index].IsClosedAt(record.ChangeTime) {
					tx.Put(reads.Stats[index], nil, quire.WithContentType(uploadContentType))
				}
			}
			return checkNoRestore(ctx, tx)
		})
		if err != nil {
			return err
		}
		results, err := s.callers.root.Read(ctx, reads)
		if err != nil {
			return err
		}
		for index, record := range results.Stats {
			state := periodState{status: periodOpen, snapshot: results.Version, readTime: time.Now()}
			if record != nil && batch[index].IsClosedAt(record.ChangeTime) {
				state.status = periodClosed
			}
			s.periods.setState(batch[index], state)
		}
	}
	return nil
}

// closePendingPeriods closes the periods of objects. After a failure it leaves them in the cache for the background task.
func (r *request) closePendingPeriods(ctx context.Context, objects []*quire.ObjectInfo) {
	var periods []keyspace.DatePeriod
	for _, info := range objects {
		if period := keyspace.GetDatePeriod(info.ChangeTime); r.server.getPeriodState(info.ChangeTime, info.Version).status == periodPending {
			periods = append(periods, period)
			r.server.periods.setState(period, periodState{})
		}
	}
	if !r.server.periods.hasRecentFailure() && r.server.closePeriods(ctx, periods) != nil {
		r.server.periods.recordFailure()
	}
}

// selectUncoveredObjects takes objects whose dates are old by the gateway's clock, and whose keys lack
// keyPrefix. It closes their periods, and returns those that need a date record nevertheless. It modifies objects.
func (r *request) selectUncoveredObjects(keyPrefix string, objects []*quire.ObjectInfo) (uncovered []*quire.ObjectInfo) {
	objects = slices.DeleteFunc(objects, func(info *quire.ObjectInfo) bool {
		state := r.server.getPeriodState(info.ChangeTime, info.Version)
		return state.status == periodClosed && state.readTime.Before(r.startTime)
	})
	if len(objects) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, periodCloseTimeout)
	defer cancel()
	r.closePendingPeriods(ctx, objects)
	// A record that is newer than the read of an object does not cover a write between the two.
	var unverified []*quire.ObjectInfo
	var keys []string
	for _, info := range objects {
		if status := r.server.getPeriodState(info.ChangeTime, info.Version).status; status == periodOpen {
			uncovered = append(uncovered, info)
		} else if status == periodClosed {
			unverified, keys = append(unverified, info), append(keys, keyPrefix+info.Key)
		}
	}
	if len(keys) == 0 {
		return uncovered
	}
	results, err := r.server.callers.root.Read(ctx, quire.Reads{Stats: keys})
	for index, info := range unverified {
		if err != nil || results.Stats[index] == nil || results.Stats[index].Version != info.Version {
			uncovered = append(uncovered, info)
		}
	}
	return uncovered
}

// isWrittenAfterPeriod reports whether the period of date was closed before the write of info.
func (r *request) isWrittenAfterPeriod(info *quire.ObjectInfo, date time.Time) (bool, error) {
	period := keyspace.GetDatePeriod(date)
	results, err := r.server.callers.root.Read(r.ctx, quire.Reads{Stats: []string{period.FormatKey()}})
	if err != nil {
		return false, err
	}
	record := results.Stats[0]
	return record != nil && period.IsClosedAt(record.ChangeTime) && record.Version < info.Version, nil
}
