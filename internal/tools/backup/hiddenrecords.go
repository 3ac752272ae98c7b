package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// A hidden record is an empty hidden key in which the S3 gateway records a bucket, a stated date or a
// completed upload. The records have packs of their own after those of the objects, and no total counts them.

func isHiddenRecord(info *quire.ObjectInfo) bool {
	uploadDirectories := []string{keyspace.S3UploadsDirectory, keyspace.S3PartsDirectory, keyspace.S3StampsDirectory}
	return info.Size == 0 && !slices.ContainsFunc(uploadDirectories, func(directory string) bool { return strings.Contains(info.Key, directory) })
}

func (t table) hasHiddenRecords() bool { return len(t) > 0 && keyspace.IsHidden(t[0].Key) }

// scanSavedKeys yields the objects and then the hidden records, which is their key order. It adds a record for each
// forced recovery and each backward step of the clocks, because the versions that show one do not survive a restore.
func scanSavedKeys(ctx context.Context, client *quire.Client, objectReader, recordReader *quire.Snapshot) iter.Seq2[quire.ListItem, error] {
	return func(yield func(quire.ListItem, error) bool) {
		periods, err := readClosedPeriods(ctx, recordReader)
		if err != nil {
			yield(quire.ListItem{}, err)
			return
		}
		steps, err := readClockSteps(ctx, client)
		if err != nil {
			yield(quire.ListItem{}, err)
			return
		}
		survivors := keyspace.SurvivorSeconds{}
		for item, err := range scanSavedObjects(ctx, objectReader) {
			if !yield(item, err) || err != nil {
				return
			}
			periods.addObject(&item.ObjectInfo)
			steps.addObject(&item.ObjectInfo)
			if !keyspace.IsSameHistory(item.Version, objectReader.Version()) {
				survivors.AddObject(item.Version, item.ChangeTime.Unix())
			}
		}
		pendingKeys := listDroppedDatesKeys(survivors, periods, steps)
		corrections, err := listFenceCorrections(ctx, client, recordReader)
		if err != nil {
			yield(quire.ListItem{}, err)
			return
		}
		correctionsByKey := map[string]quire.ObjectInfo{}
		for _, info := range corrections {
			pendingKeys, correctionsByKey[info.Key] = append(pendingKeys, info.Key), info
		}
		slices.Sort(pendingKeys)
		yieldCorrected := func(item quire.ListItem) bool {
			if info, isCorrected := correctionsByKey[item.Key]; isCorrected {
				item.ObjectInfo = info
			}
			return yield(item, nil)
		}
		// yieldPendingRecords yields those below nextKey, or all if it is empty. It omits one that is stored as nextKey.
		yieldPendingRecords := func(nextKey string) bool {
			for ; len(pendingKeys) > 0 && (nextKey == "" || pendingKeys[0] <= nextKey); pendingKeys = pendingKeys[1:] {
				if pendingKeys[0] != nextKey && !yieldCorrected(quire.ListItem{ObjectInfo: newHiddenRecord(pendingKeys[0])}) {
					return false
				}
			}
			return true
		}
		for item, err := range recordReader.Scan(ctx, keyspace.HiddenPrefix, quire.Recursive()) {
			if err != nil {
				yield(item, err)
				return
			}
			if isHiddenRecord(&item.ObjectInfo) && (!yieldPendingRecords(item.Key) || !yieldCorrected(item)) {
				return
			}
		}
		yieldPendingRecords("")
	}
}

// listDroppedDatesKeys returns the sorted keys of the dates that a version may have had which a forced recovery
// has dropped, or a write with no later date has replaced.
func listDroppedDatesKeys(survivors keyspace.SurvivorSeconds, periods closedPeriods, steps clockSteps) []string {
	keys := append(periods.listRepeatedDatesKeys(), steps.listRepeatedDatesKeys()...)
	for _, second := range survivors {
		keys = append(keys, keyspace.FormatDroppedDatesKey(second-keyspace.MaxCommitDelaySeconds, second))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func newHiddenRecord(key string) quire.ObjectInfo {
	return quire.ObjectInfo{Key: key, SHA256: sha256.Sum256(nil)}
}

// restoreHiddenRecords runs after restoreObjects, because an S3 gateway removes the date records of absent objects.
func (r *restorer) restoreHiddenRecords(ctx context.Context) error {
	for _, name := range slices.Backward(r.manifest.packs) {
		records, err := r.readTable(name)
		if err != nil || !records.hasHiddenRecords() {
			return err
		}
		if err := r.writeRecords(ctx, records); err != nil {
			return err
		}
	}
	return nil
}

// recordDroppedDates records the dates that were still current at the backup's snapshot, or that the cluster's clock
// has yet to pass, if an object has one.
func (r *restorer) recordDroppedDates(ctx context.Context) error {
	marker, err := r.client.Stat(ctx, r.markerKey)
	if err != nil {
		return fmt.Errorf("read the marker key %q: %w", r.markerKey, err)
	}
	snapshotSecond := cmp.Or(int64(r.manifest.snapshotSecond), r.latestSecond)
	firstSecond := min(snapshotSecond, marker.ChangeTime.Unix()) - keyspace.MaxCommitDelaySeconds
	if snapshotSecond == 0 || r.latestSecond < firstSecond {
		return nil
	}
	return r.writeRecords(ctx, table{newHiddenRecord(keyspace.FormatDroppedDatesKey(firstSecond, r.latestSecond))})
}

// writeRecords halves records while they exceed a node's memory for one request.
func (r *restorer) writeRecords(ctx context.Context, records table) error {
	_, err := r.client.Transact(ctx, func(tx *quire.Tx) error { return r.putMissingRecords(ctx, tx, records) })
	if !errors.Is(err, quire.ErrTooLarge) || len(records) == 1 {
		return err
	}
	if err := r.writeRecords(ctx, records[:len(records)/2]); err != nil {
		return err
	}
	return r.writeRecords(ctx, records[len(records)/2:])
}

func (r *restorer) putMissingRecords(ctx context.Context, tx *quire.Tx, records table) error {
	keys := make([]string, len(records))
	for index := range records {
		keys[index] = records[index].Key
	}
	stats, err := r.statWithMarker(ctx, tx, keys)
	for index, stored := range stats {
		if stored == nil {
			tx.Put(keys[index], nil, quire.RestoreAttributes(records[index]))
		}
	}
	return err
}

// scanSavedObjects omits the marker and the receipts of a restore that checkRestoreState has accepted, which are no objects of the backup.
func scanSavedObjects(ctx context.Context, snapshot *quire.Snapshot) iter.Seq2[quire.ListItem, error] {
	return func(yield func(quire.ListItem, error) bool) {
		markerKey := ""
		for item, err := range snapshot.Scan(ctx, "", quire.Recursive()) {
			if isMarkerKey(item.Key) {
				markerKey = item.Key
			}
			isSkipped := err == nil && markerKey != "" && (item.Key == markerKey || strings.HasPrefix(item.Key, markerKey+"/"))
			if !isSkipped && !yield(item, err) {
				return
			}
		}
	}
}
