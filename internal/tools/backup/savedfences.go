package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/palisade-docs/quire"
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
		if fence.EndVersion == 0 && !keyspace.HasRestoreID(fence.Source) {
			corrections = append(corrections, encodeRestoreRecord(keyspace.RestoreRecord{
				Prefix: fence.Prefix, Source: fence.Source, State: keyspace.RestoreRunning, StartVersion: fence.StartVersion,
			}))
		}
	}
	return corrections, nil
}

// listRestoreRecords returns the restores of prefixes in p, in key order. It needs p.records.
func (p *restorePoint) listRestoreRecords() []keyspace.RestoreRecord {
	var collector keyspace.RestoreCollector
	for _, key := range slices.Sorted(maps.Keys(p.records)) {
		collector.AddKey(key, p.records[key].Metadata)
	}
	return collector.ListRecords(p.version)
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
	isActive, err := r.waitForClusterVersion(ctx, release.ClusterVersion6)
	if err == nil && !isActive {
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
