package s3gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/daterecord"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// A caller can hold the date of a later version only if it got that date while a write could still be stamped with it.
// Deletes and native writes leave no trace of what they replace, so the gateway commits a date record
// before it states such a date. The record is removed unless a later version has the same date or an earlier one.
const (
	// openDateDuration covers a commit that was delayed after its stamp, and a node with a slow clock.
	openDateDuration = maxClockSkew
	// currentDateDuration is the second of a date, and one more for ordinary commits in flight.
	currentDateDuration = 2 * time.Second
	// dateRecordTimeout bounds the delay of a read while commits are unavailable.
	dateRecordTimeout = 2 * time.Second
	// dateRecordRetention outlasts every commit that was stamped with the record's date.
	dateRecordRetention     = openDateDuration + time.Minute
	dateRemovalInterval     = time.Minute
	maxDateRecordBatchCount = 500
	maxCachedDateCount      = 100_000
)

func getObjectIdentity(info *quire.ObjectInfo) string {
	return daterecord.FormatIdentity(info.ChangeTime.UnixMilli(), info.SHA256[:])
}

func newDateRecord(key string, info *quire.ObjectInfo) daterecord.Record {
	return daterecord.Record{Key: key, Version: info.Version, Second: info.ChangeTime.Unix(), Identity: getObjectIdentity(info)}
}

// coversDate reports whether record shows that a caller may have date from a version before current.
func coversDate(record daterecord.Record, current *quire.ObjectInfo, date time.Time) bool {
	return record.Version < current.Version && record.Second >= date.Unix() && record.Identity != getObjectIdentity(current)
}

// dateCache holds the latest record of each object that this gateway has committed. Its entries have a fixed size.
type dateCache struct {
	mutex            sync.Mutex
	datesByKeyDigest map[[sha256.Size]byte]cachedDate
}

type cachedDate struct {
	version quire.Version
	second  int64
}

// impliesRecord reports whether a committed record has the second of record and no later version of the same history.
func (c *dateCache) impliesRecord(record daterecord.Record) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.datesByKeyDigest[sha256.Sum256([]byte(record.Key))]
	return cached.second == record.Second && cached.version <= record.Version && keyspace.IsSameHistory(cached.version, record.Version)
}

func (c *dateCache) addRecord(record daterecord.Record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.datesByKeyDigest == nil || len(c.datesByKeyDigest) >= maxCachedDateCount {
		c.datesByKeyDigest = map[[sha256.Size]byte]cachedDate{}
	}
	c.datesByKeyDigest[sha256.Sum256([]byte(record.Key))] = cachedDate{record.Version, record.Second}
}

// recordOpenDates must precede a response with the dates of objects, whose keys lack keyPrefix. If it
// cannot commit a record, as on full disks, it backdates a current ChangeTime by a second, which no condition accepts.
func (r *request) recordOpenDates(keyPrefix string, objects ...*quire.ObjectInfo) {
	var openObjects, oldObjects []*quire.ObjectInfo
	for _, info := range objects {
		// The read may have been answered long before it returned, but not before the request began.
		if r.startTime.Sub(getLastModified(info)) >= openDateDuration {
			oldObjects = append(oldObjects, info)
		} else {
			openObjects = append(openObjects, info)
		}
	}
	records := map[*quire.ObjectInfo]daterecord.Record{}
	for _, info := range append(openObjects, r.selectUncoveredObjects(keyPrefix, oldObjects)...) {
		if record := newDateRecord(keyPrefix+info.Key, info); !r.server.recordedDates.impliesRecord(record) {
			records[info] = record
		}
	}
	if len(records) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, dateRecordTimeout)
	defer cancel()
	_, err := r.server.callers.root.Transact(ctx, func(tx *quire.Tx) error {
		for _, record := range records {
			tx.Put(record.FormatKey(), nil, quire.WithContentType(uploadContentType), quire.WithMetadata(record.FormatMetadata()))
		}
		return nil
	})
	for info, record := range records {
		if err == nil {
			r.server.recordedDates.addRecord(record)
		} else if r.startTime.Sub(getLastModified(info)) < currentDateDuration {
			info.ChangeTime = info.ChangeTime.Add(-time.Second)
		}
	}
}

// isDateOfEarlierVersion reports whether a gateway has stated date, or a later one, for a version before current.
func (r *request) isDateOfEarlierVersion(current *quire.ObjectInfo, date time.Time) (bool, error) {
	for item, err := range r.server.callers.root.Scan(r.ctx, daterecord.GetRecordPrefix(current.Key), quire.Recursive()) {
		if err != nil || coversDate(daterecord.ParseRecord(item.Metadata), current, date) {
			return err == nil, err
		}
	}
	// This scan follows the other, since a purge may replace a record between the two.
	for item, err := range r.server.callers.root.Scan(r.ctx, daterecord.GetPurgedDatesPrefix(date), quire.Recursive()) {
		if err != nil || daterecord.ParsePurgedDates(item.Metadata).CoversDate(current.Key, current.Version, date) {
			return err == nil, err
		}
	}
	return false, nil
}

func (s *Server) removeDateRecordsPeriodically(ctx context.Context) {
	for lifetime.Sleep(ctx, lifetime.AddJitter(dateRemovalInterval)) {
		err := s.removeDateRecords(ctx, time.Now().Add(-dateRecordRetention))
		if err != nil && ctx.Err() == nil && !errors.Is(err, errRestoreInProgress) {
			s.logger.Warn("the removal of date records failed and will be repeated", "error", err)
		}
	}
}

// removeDateRecords deletes the records from before cutoff whose period is closed and whose date no current object has.
// It then closes the periods that requests could not.
func (s *Server) removeDateRecords(ctx context.Context, cutoff time.Time) error {
	for start := daterecord.Prefix; start != ""; {
		page, err := s.callers.root.List(ctx, daterecord.Prefix, quire.Recursive(), quire.StartingAt(start), quire.WithLimit(maxDateRecordBatchCount))
		if err != nil {
			return err
		}
		candidates := slices.DeleteFunc(page.Entries, func(stored quire.ObjectInfo) bool {
			record := daterecord.ParseRecord(stored.Metadata)
			return record.Second >= cutoff.Unix() || keyspace.ValidateKey(record.Key) != nil
		})
		if candidates, err = s.selectClosedRecords(ctx, candidates); err != nil {
			return err
		}
		if err := s.removeUnneededRecords(ctx, candidates); err != nil {
			return err
		}
		start = page.NextStart
	}
	return s.closePeriods(ctx, s.periods.listUnclosedPeriods())
}

// selectClosedRecords closes the periods of records, and returns those for which the cluster's clock allowed it.
func (s *Server) selectClosedRecords(ctx context.Context, records []quire.ObjectInfo) ([]quire.ObjectInfo, error) {
	getDate := func(stored *quire.ObjectInfo) time.Time {
		return time.Unix(daterecord.ParseRecord(stored.Metadata).Second, 0)
	}
	periods := make([]keyspace.DatePeriod, len(records))
	for index := range records {
		periods[index] = keyspace.GetDatePeriod(getDate(&records[index]))
	}
	if err := s.closePeriods(ctx, periods); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(records, func(stored quire.ObjectInfo) bool {
		return s.getPeriodState(getDate(&stored), stored.Version).status != periodClosed
	}), nil
}

// removeUnneededRecords depends on no object, because the closed period of each candidate covers every later write.
// That includes the writes of an unfinished restore, so its fence does not matter.
func (s *Server) removeUnneededRecords(ctx context.Context, candidates []quire.ObjectInfo) error {
	keys := make([]string, len(candidates))
	for index := range candidates {
		keys[index] = daterecord.ParseRecord(candidates[index].Metadata).Key
	}
	results, err := s.callers.root.Read(api.WithIgnoredRestore(ctx), quire.Reads{Stats: keys})
	if err != nil {
		return err
	}
	_, err = s.callers.root.Transact(ctx, func(tx *quire.Tx) error {
		for index, current := range results.Stats {
			if current == nil || !coversDate(daterecord.ParseRecord(candidates[index].Metadata), current, getLastModified(current)) {
				tx.Delete(candidates[index].Key)
			}
		}
		return nil
	})
	return err
}
