package retention

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// A query of a range ends at the first key after one of these limits.
const (
	maxQueryRowCount = 1 << 17
	maxChangeCount   = 1000
	maxChangeBytes   = 1 << 20
)

// RunQuery answers query for keyRange, which is not empty and starts its range.
func (r Reader) RunQuery(keyRange keyspace.Range, query *retentionpb.Query) (result *retentionpb.Result, err error) {
	// Every purge applies, since query.Through is a bound that the caller chooses, and no open snapshot.
	r.PurgeSnapshot = 0
	switch kind := query.Kind.(type) {
	case *retentionpb.Query_EventLimit:
		if result, err = r.findMovedObject(keyRange.Start, query.Through); result == nil && err == nil {
			result, err = r.listEvents(keyRange.Start, query.Through, max(int(kind.EventLimit), 1))
		}
	case *retentionpb.Query_ChangesAfter:
		if query.FindsUnusedHorizon {
			result, err = r.findUnusedHorizon(keyRange, kind.ChangesAfter, query.Through)
		} else if result, err = r.listChanges(keyRange, kind.ChangesAfter, query.Through); err == nil {
			err = r.addHeaders(result)
		}
	case *retentionpb.Query_ListsDeletes:
		result, err = r.listDeletes(keyRange, query.Through)
	case *retentionpb.Query_VersionScan:
		result, err = r.scanVersions(keyRange, query.Through, kind.VersionScan)
	case *retentionpb.Query_WriteScan:
		result, err = r.scanWrites(keyRange, query.Through, kind.WriteScan)
	case *retentionpb.Query_ExportsAfter:
		result, err = r.exportArchive(keyRange, kind.ExportsAfter, query.Through)
	case *retentionpb.Query_TimesAround:
		result, err = r.findTimesAround(keyRange, kind.TimesAround, query.Through)
	default:
		result, err = r.resolveTime(keyRange, query.GetResolveTimeMs(), query.Through)
	}
	if errors.Is(err, ErrNoRetention) {
		return nil, errcode.New(errcode.SnapshotTooOld, "no retention covers all of %q, so it has no history", keyRange.Start)
	}
	return result, err
}

// resolveTime returns the version before the first write in keyRange after timeMs, and at most through. Of all
// versions with the state at timeMs, the horizon passes that one last.
func (r Reader) resolveTime(keyRange keyspace.Range, timeMs uint64, through keyspace.Version) (*retentionpb.Result, error) {
	firstVersion, err := r.Rows.FindFirstVersion(keyRange, timeMs)
	if err != nil {
		return nil, err
	}
	covered, err := r.Table.findCoverage(keyRange, r.NowMs)
	if err == nil && timeMs < covered.TimeMs {
		err = covered.newTooOldError("time " + FormatTime(timeMs))
	}
	return &retentionpb.Result{Version: max(min(firstVersion-1, through), covered.Version)}, err
}

// listChanges returns the last write in (after, through] of each key. Its MovedFrom is that of the last move
// into the key that no delete followed.
func (r Reader) listChanges(keyRange keyspace.Range, after, through keyspace.Version) (*retentionpb.Result, error) {
	result := &retentionpb.Result{}
	return result, r.readRetained(keyRange, after, func() (uint64, error) {
		var change *retentionpb.Event
		endTimeMs, rowCount := uint64(math.MaxUint64), 0
		err := r.visitRows(store.RowSelection{Range: keyRange, After: after, Through: through}, func(key string, next *row) string {
			isNewKey := key != change.GetKey()
			if rowCount++; isNewKey && (rowCount > maxQueryRowCount || len(result.Events) == maxChangeCount) {
				result.NextStart = []byte(key)
				return keyspace.MaxBound
			}
			if endTimeMs = min(endTimeMs, next.timeMs); isNewKey {
				change = &retentionpb.Event{Key: strings.Clone(key), WasPresent: next.previous.Exists()}
				result.Events = append(result.Events, change)
			}
			updateChange(change, next)
			return ""
		})
		return endTimeMs, err
	})
}

// findUnusedHorizon returns the first retained write of keyRange in (after, through], or else a horizon that none of those writes follows.
// Its time is at least that of its version, since a sweep merges a purge into the retentions that have passed its time.
func (r Reader) findUnusedHorizon(keyRange keyspace.Range, after, through keyspace.Version) (*retentionpb.Result, error) {
	covered, err := r.Table.findCoverage(keyRange, r.NowMs)
	if err != nil {
		return nil, err
	}
	result, horizon, rowCount, currentKey := &retentionpb.Result{}, covered.Horizon, 0, ""
	err = r.visitRows(store.RowSelection{Range: keyRange, After: min(max(after, covered.Version), through), Through: through}, func(key string, next *row) string {
		if rowCount++; key != currentKey {
			if currentKey = strings.Clone(key); rowCount > maxQueryRowCount {
				result.NextStart = []byte(key)
				return keyspace.MaxBound
			}
		}
		if covered.retainsRow(next) {
			result.Events = []*retentionpb.Event{next.buildEvent(currentKey)}
			return keyspace.MaxBound
		}
		horizon.Version = max(horizon.Version, next.version)
		return ""
	})
	// A sweep may have erased rows during the scan.
	covered, coverageErr := r.Table.findCoverage(keyRange, r.NowMs)
	horizon.raiseTo(covered.Horizon)
	result.HorizonVersion, result.HorizonTimeMs = horizon.Version, horizon.TimeMs
	return result, cmp.Or(err, coverageErr)
}

// listDeletes returns the delete of each key that is absent at through, if the object that it deleted, or an earlier one, is retained.
func (r Reader) listDeletes(keyRange keyspace.Range, through keyspace.Version) (*retentionpb.Result, error) {
	var currentKey string
	// hasObject is set if a row of the current key has replaced an object that is not erased.
	var hasObject bool
	// finalCount is the number of events of the keys before the current one.
	result, rowCount, finalCount := &retentionpb.Result{}, 0, 0
	err := r.visitRows(store.RowSelection{Range: keyRange, Through: through}, func(key string, next *row) string {
		if rowCount++; key != currentKey {
			if currentKey, finalCount = strings.Clone(key), len(result.Events); rowCount > maxQueryRowCount || finalCount == maxChangeCount {
				result.NextStart = []byte(key)
				return keyspace.MaxBound
			}
			hasObject = false
		}
		switch hasObject = hasObject || next.previous.Exists() && next.flags&flagPreviousErased == 0; {
		case next.flags&flagDelete == 0:
			result.Events = result.Events[:finalCount]
		case next.previous.Exists() && hasObject:
			result.Events = append(result.Events[:finalCount], next.buildEvent(currentKey))
		}
		return ""
	})
	result.Events = slices.DeleteFunc(result.Events, r.hasExpired)
	return result, err
}

// addHeaders sets the headers of changes, and truncates them at maxChangeBytes.
func (r Reader) addHeaders(changes *retentionpb.Result) error {
	byteCount := 0
	for index, change := range changes.Events {
		if byteCount >= maxChangeBytes {
			changes.Events, changes.NextStart = changes.Events[:index], []byte(change.Key)
			break
		}
		if !change.IsDelete {
			entry, err := r.GetEntry(change.Version, change.Key)
			if err != nil {
				return err
			}
			change.Header = slices.Clone(object.GetHeader(entry.Descriptor))
		}
		byteCount += change.SizeVT()
	}
	return nil
}

func updateChange(change *retentionpb.Event, next *row) {
	change.Version, change.TimeMs, change.IsDelete = next.version, next.timeMs, next.flags&flagDelete != 0
	if change.Principal != string(next.principal) {
		change.Principal = string(next.principal)
	}
	if next.flags&(flagDelete|flagMove) != 0 {
		change.MovedFrom, change.MoveVersion = next.getMoveSource(change.Key), next.version
	}
}

// findMovedObject is listEvents with a limit of 1, for an object that the next commit removed, and that was created at key or
// moved there. Otherwise it returns nil. It reads two runs of the store instead of all, for each step along an object's moves.
func (r Reader) findMovedObject(key string, through keyspace.Version) (result *retentionpb.Result, err error) {
	var removed row
	err = r.visitRows(store.RowSelection{Range: GetKeyRange(key), After: through, Through: min(through+1, r.AppliedVersion)}, func(_ string, next *row) string {
		removed.flags, removed.previous = next.flags, object.Entry{Version: next.previous.Version, Descriptor: slices.Clone(object.GetHeader(next.previous.Descriptor))}
		return ""
	})
	if err != nil || !removed.previous.Exists() || removed.flags&flagPreviousErased != 0 {
		return nil, err
	}
	err = r.visitRows(store.RowSelection{Range: GetKeyRange(key), After: removed.previous.Version - 1, Through: removed.previous.Version}, func(_ string, first *row) string {
		if event := first.buildEvent(key); !event.WasPresent && !r.hasExpired(event) {
			event.Header, event.IsErased = removed.previous.Descriptor, false
			result = &retentionpb.Result{Events: []*retentionpb.Event{event}, Version: first.version - 1}
		}
		return ""
	})
	return result, err
}

// listEvents returns the newest retained writes of key at or below through. The last page ends with the write
// of the value that the key had at the horizon. Without a retention, that is the live value.
func (r Reader) listEvents(key string, through keyspace.Version, limit int) (*retentionpb.Result, error) {
	value, next, err := r.findEntry(through, key)
	if err != nil {
		return nil, err
	}
	rows, hasOlderRows, err := r.findLastRows(key, through, limit)
	if err != nil {
		return nil, err
	}
	covered, err := r.Table.findCoverage(GetKeyRange(key), r.NowMs)
	if err != nil {
		covered.Version = r.AppliedVersion
	}
	result := &retentionpb.Result{}
	if !covered.retainsRow(&next) {
		return result, nil
	}
	for _, current := range slices.Backward(rows) {
		if !covered.retainsRow(&current) {
			hasOlderRows = false
			break
		}
		event := current.buildEvent(key)
		// The row that replaced an object decides, since a restore by release 0.5.0 may have flagged that of a current one.
		event.Header, event.IsErased = object.GetHeader(value.Descriptor), event.IsDelete && event.IsErased || next.flags&flagPreviousErased != 0
		if event.IsErased && !event.IsDelete {
			event.WasVisible = hasKnownPromotion(event.Header)
		}
		result.Events = append(result.Events, event)
		value, next = current.previous, current
	}
	if hasOlderRows {
		result.Version = rows[0].version - 1
	} else if value.Exists() {
		event := &retentionpb.Event{Key: key, Version: value.GetOriginalVersion(), Header: object.GetHeader(value.Descriptor), IsErased: next.flags&flagPreviousErased != 0}
		event.WasVisible = event.IsErased && hasKnownPromotion(event.Header)
		result.Events = append(result.Events, event)
	}
	return result, nil
}

// findLastRows returns up to limit of the last rows of key at or below through, in ascending order, with only the headers of
// their descriptors. The store scans only forward, so it bisects the versions until few enough rows remain.
func (r Reader) findLastRows(key string, through keyspace.Version, limit int) (rows []row, hasOlderRows bool, err error) {
	// Once low is not 0, there are rows both at or below it and above it, and none above high.
	for low, after, high := keyspace.Version(0), keyspace.Version(0), through; ; after = low + (high-low)/2 {
		hasMore := false
		rows = rows[:0]
		err := r.visitRows(store.RowSelection{Range: GetKeyRange(key), After: after, Through: high}, func(_ string, next *row) string {
			if hasMore = len(rows) == limit; hasMore {
				return keyspace.MaxBound
			}
			copied := *next
			copied.principal, copied.sourcePrefix = slices.Clone(next.principal), slices.Clone(next.sourcePrefix)
			copied.previous.Descriptor = slices.Clone(object.GetHeader(next.previous.Descriptor))
			rows = append(rows, copied)
			return ""
		})
		switch {
		case err == nil && hasMore:
			low = rows[limit-1].version
		case err == nil && len(rows) == 0 && after > low:
			high = after
		default:
			return rows, low > 0 && len(rows) > 0, err
		}
	}
}
