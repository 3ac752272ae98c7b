package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
)

// A backup has the fences of prefix restores as their keyspace.RestoreRecords, which are hidden records like any other.

func encodeRestoreRecord(record keyspace.RestoreRecord) quire.ObjectInfo {
	info := newHiddenRecord(record.FormatKey())
	info.Metadata = record.FormatMetadata()
	return info
}

// listFenceCorrections returns the records that a snapshot needs in place of the stored ones, because a
// client has begun or ended a fence without its record.
func listFenceCorrections(ctx context.Context, client *quire.Client, snapshot *quire.Snapshot) (corrections table, err error) {
	list, err := client.ListRestoreFences(ctx)
	if err != nil || list.ClusterVersion == 0 {
		return nil, err
	}
	unrecorded := slices.DeleteFunc(list.Fences, func(fence quire.RestoreFence) bool {
		return fence.Prefix == "" || snapshot.Version() < fence.StartVersion || fence.EndVersion != 0 && fence.EndVersion <= snapshot.Version()
	})
	covering := slices.Clone(unrecorded)
	for item, err := range snapshot.Scan(ctx, keyspace.RestoreRecordPrefix, quire.Recursive()) {
		if err != nil {
			return nil, err
		}
		record, isValid := keyspace.ParseRestoreRecord(item.Key, item.Metadata)
		isOwnFence := func(fence quire.RestoreFence) bool {
			return fence.Prefix == record.Prefix && fence.StartVersion <= record.StartVersion
		}
		if !isValid {
			continue
		} else if unrecorded = slices.DeleteFunc(unrecorded, isOwnFence); record.State == keyspace.RestoreRunning && !slices.ContainsFunc(covering, isOwnFence) {
			// The map may have dropped a fence that has ended since the snapshot.
			current, err := readRecord(ctx, client, record.Prefix, record.Source)
			if err != nil {
				return nil, err
			} else if current.State == keyspace.RestoreRunning {
				record.State, record.EndVersion = keyspace.RestoreStopped, record.StartVersion
				corrections = append(corrections, encodeRestoreRecord(record))
			}
		}
	}
	for _, fence := range unrecorded {
		// A restore with an id writes nothing before its record.
		if fence.EndVersion == 0 && !hasRestoreID(fence.Source) {
			corrections = append(corrections, encodeRestoreRecord(keyspace.RestoreRecord{
				Prefix: fence.Prefix, Source: fence.Source, State: keyspace.RestoreRunning, StartVersion: fence.StartVersion,
			}))
		}
	}
	return corrections, nil
}

// fencePrefixes start the hidden records from which listRestoreRecords reads.
var fencePrefixes = []string{keyspace.ActionPrefix, keyspace.RestoreRecordPrefix}

// listRestoreRecords returns the restores of prefixes in p, in key order. It needs p.records. Those of release 0.5.0 have
// no record, and are derived from the audit log, which every cluster with a retention has.
func (p *restorePoint) listRestoreRecords() (records []keyspace.RestoreRecord) {
	recordsByKey, runningByPrefix := map[string]keyspace.RestoreRecord{}, map[string]keyspace.RestoreRecord{}
	for _, key := range slices.Sorted(maps.Keys(p.records)) {
		metadata := p.records[key].Metadata
		if record, isValid := keyspace.ParseRestoreRecord(key, metadata); isValid {
			recordsByKey[key] = record
			continue
		}
		var request struct {
			Prefix, Source string
			IsEnded        bool `json:"is_ended"`
		}
		// The key of an audit record has its time, and then a version that precedes the call.
		fields := strings.Split(strings.TrimPrefix(key, keyspace.ActionPrefix), "-")
		if metadata["method"] != "SetRestoreFence" || len(fields) < 2 || json.Unmarshal([]byte(metadata["request"]), &request) != nil {
			continue
		}
		version, _ := strconv.ParseUint(fields[1], 10, 64)
		running, isRunning := runningByPrefix[request.Prefix]
		isRunning = isRunning && keyspace.IsSameHistory(running.StartVersion, version)
		isApplied := metadata["result"] == "ok"
		switch {
		case request.Prefix == "" || hasRestoreID(request.Source):
		case !request.IsEnded && isApplied && !isRunning:
			runningByPrefix[request.Prefix] = keyspace.RestoreRecord{Prefix: request.Prefix, Source: request.Source, State: keyspace.RestoreRunning, StartVersion: version}
		case request.IsEnded && isRunning && (isApplied || metadata["result"] == string(errcode.OutcomeUnknown)) && cmp.Or(request.Source, running.Source) == running.Source:
			delete(runningByPrefix, request.Prefix)
			running.Source, running.State, running.EndVersion = fmt.Sprint("audited-", running.StartVersion), keyspace.RestoreStopped, version
			recordsByKey[running.FormatKey()] = running
		}
	}
	for _, running := range runningByPrefix {
		// A whole restore by release 0.5.0 has ended the fences of the earlier history.
		if stored := recordsByKey[running.FormatKey()]; stored.StartVersion < running.StartVersion && keyspace.IsSameHistory(running.StartVersion, p.version) {
			recordsByKey[running.FormatKey()] = running
		}
	}
	for _, key := range slices.Sorted(maps.Keys(recordsByKey)) {
		records = append(records, recordsByKey[key])
	}
	return records
}

// listActiveFences returns the unfinished restores of p, without one that lies under another.
func (p *restorePoint) listActiveFences() (fences []quire.RestoreFence) {
	records := p.listRestoreRecords()
	slices.SortStableFunc(records, func(a, b keyspace.RestoreRecord) int { return strings.Compare(a.Prefix, b.Prefix) })
	for _, record := range records {
		if record.State == keyspace.RestoreRunning && (len(fences) == 0 || !strings.HasPrefix(record.Prefix, fences[len(fences)-1].Prefix)) {
			fences = append(fences, quire.RestoreFence{Prefix: record.Prefix, Source: record.Source, StartVersion: record.StartVersion})
		}
	}
	return fences
}

func (p *restorePoint) describeFence(fence quire.RestoreFence) string {
	return fmt.Sprintf("at version %d, a restore into prefix %q was unfinished; it began after version %d", p.version, fence.Prefix, fence.StartVersion)
}

// checkActiveFences refuses the restore of a prefix that p has in part, and warns of each such prefix otherwise.
func (p *restorePoint) checkActiveFences(options Options) error {
	for _, fence := range p.listActiveFences() {
		if !options.isPartial() {
			options.Warn(p.describeFence(fence) + ". In a restored cluster those keys are unavailable until that restore is run again or abandoned")
		} else if strings.HasPrefix(fence.Prefix, options.Prefix) || strings.HasPrefix(options.Prefix, fence.Prefix) {
			return fmt.Errorf("%w: %s", ErrPartialState, p.describeFence(fence))
		}
	}
	return nil
}

// checkFenceImport refuses a cluster that would serve the keys of the unfinished restores of r.point.
func (r *restorer) checkFenceImport(ctx context.Context) error {
	fences := r.point.listActiveFences()
	if len(fences) == 0 {
		return nil
	}
	list, err := r.client.ListRestoreFences(ctx)
	if err == nil && list.ClusterVersion < uint32(release.ClusterVersion6) {
		return fmt.Errorf("%w: %s, and the cluster can keep that prefix unavailable only after `quire cluster finalize-upgrade`", ErrPartialState, r.point.describeFence(fences[0]))
	}
	return err
}

// restoreDerivedRecords writes the records that only the audit log of the backup has.
func (r *restorer) restoreDerivedRecords(ctx context.Context) error {
	var derived table
	for _, record := range r.point.listRestoreRecords() {
		if _, isSaved := r.point.records[record.FormatKey()]; !isSaved {
			derived = append(derived, encodeRestoreRecord(record))
		}
	}
	for page := range slices.Chunk(derived, maxPackObjectCount) {
		if err := r.writeRecords(ctx, page); err != nil {
			return err
		}
	}
	return nil
}
