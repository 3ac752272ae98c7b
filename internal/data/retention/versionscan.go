package retention

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

const (
	// A page of a VersionScan has at most maxScanStepCount steps, each for up to maxStepEventCount writes of one key.
	maxScanStepCount  = 4096
	maxStepEventCount = 128
)

// scanVersions returns the retained writes at or below through, in key order and then newest first.
func (r Reader) scanVersions(keyRange keyspace.Range, through keyspace.Version, scan *retentionpb.VersionScan) (*retentionpb.Result, error) {
	window := &rowWindow{Rows: r.Rows, through: r.AppliedVersion}
	r.Rows = window
	// nextVersion, unless it is 0, bounds the writes of the key rest.Start.
	result, rest, nextVersion, byteCount := &retentionpb.Result{}, keyRange, min(scan.StartVersion, through), 0
	for stepCount := 0; !rest.IsEmpty(); stepCount++ {
		key, err := r.findFirstKey(window, rest)
		if err != nil {
			return nil, err
		}
		if key == rest.End {
			break
		} else if key != rest.Start {
			rest.Start, nextVersion = key, 0
		}
		remainingCount := max(int(scan.Limit), 1) - len(result.Events)
		if remainingCount <= 0 || byteCount >= maxChangeBytes || stepCount == maxScanStepCount {
			result.NextStart, result.Version = []byte(key), nextVersion
			break
		}
		step, err := r.listBoundedEvents(key, cmp.Or(nextVersion, through), through, min(remainingCount, maxStepEventCount))
		if err == nil && nextVersion == 0 && len(step.Events) == 0 {
			err = r.checkOmittedKey(key, through)
		}
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(step.Events, func(event *retentionpb.Event) bool { return !event.IsErased })
		commonPrefix := getCommonPrefix(key, scan)
		if index < 0 && (commonPrefix != "" || nextVersion == 0 && step.Version == 0) {
			step.Events = nil
		}
		if nextVersion = step.Version; index >= 0 && commonPrefix != "" {
			step.Events, rest.Start, nextVersion = step.Events[index:index+1], keyspace.NewPrefixRange(commonPrefix).End, 0
		} else if nextVersion == 0 {
			rest.Start = keyspace.GetSuccessor(key)
		}
		result.Events, byteCount = append(result.Events, step.Events...), byteCount+step.SizeVT()
	}
	// After a purge or a sweep above through, nothing shows which keys existed then, unless the only key has a write.
	covered, err := r.Table.findCoverage(keyRange, r.NowMs)
	if err == nil && through < covered.Version && (keyRange != GetKeyRange(keyRange.Start) || len(result.Events) == 0) {
		return nil, covered.newVersionError(through)
	}
	return result, err
}

// checkOmittedKey takes a key without a retained write at or below through. It returns SnapshotTooOld if key had an
// object at through, which has expired since.
func (r Reader) checkOmittedKey(key string, through keyspace.Version) error {
	endTimeMs, wasAbsent := uint64(math.MaxUint64), false
	err := r.visitRows(store.RowSelection{Range: GetKeyRange(key), After: through, Through: r.AppliedVersion}, func(_ string, first *row) string {
		endTimeMs, wasAbsent = first.timeMs, !first.previous.Exists()
		return keyspace.MaxBound
	})
	if err != nil || wasAbsent {
		return err
	}
	return r.readRetained(GetKeyRange(key), through, func() (uint64, error) { return endTimeMs, nil })
}

// listBoundedEvents is listEvents from startVersion downward, with the LastVersion of each event.
func (r Reader) listBoundedEvents(key string, startVersion, through keyspace.Version, limit int) (*retentionpb.Result, error) {
	lastVersion := through
	if startVersion < through {
		_, next, err := r.findEntry(startVersion, key)
		if err != nil {
			return nil, err
		}
		lastVersion = min(next.version-1, through)
	}
	result, err := r.listEvents(key, startVersion, limit)
	// Without a retention, the result has only the current object.
	covered, _ := r.Table.findCoverage(GetKeyRange(key), r.NowMs)
	for _, event := range result.GetEvents() {
		event.LastVersion, event.HorizonVersion, lastVersion = lastVersion, covered.Version, event.Version-1
	}
	return result, err
}

// getCommonPrefix returns key through the first delimiter after the prefix of scan, or "".
func getCommonPrefix(key string, scan *retentionpb.VersionScan) string {
	_, suffix, hasDelimiter := strings.Cut(strings.TrimPrefix(key, scan.Prefix), scan.Delimiter)
	if !hasDelimiter || scan.Delimiter == "" {
		return ""
	}
	return key[:len(key)-len(suffix)]
}

// findFirstKey returns the first key of keyRange that exists or has a row, or else keyRange.End.
func (r Reader) findFirstKey(window *rowWindow, keyRange keyspace.Range) (key string, err error) {
	if key, err = window.findFirstKey(keyRange); err != nil || key == keyRange.Start {
		return key, err
	}
	err = r.Store.Scan(r.AppliedVersion, keyspace.Range{Start: keyRange.Start, End: key}, func(live object.Entry) string {
		key = strings.Clone(live.Key)
		return keyspace.MaxBound
	})
	return key, err
}
