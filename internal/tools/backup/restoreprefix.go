package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// prefixRestorer restores into a prefix of a running cluster. The fence keeps other clients out, and its source
// identifies the restore. Each transaction depends on the restore's record, which ends before the fence does.
type prefixRestorer struct {
	*restorer
	destination string
}

// The space-separated fields of the source of a fence. Release 0.5.0 wrote only those before sourceIDField.
const (
	sourceVersionField = iota
	sourceClusterField
	sourcePrefixField
	sourceIDField
	// sourceTimeField has Options.Time.
	sourceTimeField
)

// formatCopiedState returns the fields before sourceIDField.
func (r prefixRestorer) formatCopiedState() string {
	return fmt.Sprintf("%d %s %x", r.point.version, r.point.base.clusterID, hashKey(r.options.Prefix))
}

func (r prefixRestorer) formatTimeField() string {
	return strconv.FormatUint(encodeTime(r.options.Time), 10)
}

func (r prefixRestorer) isSameState(source string) bool {
	return strings.HasPrefix(source+" ", r.formatCopiedState()+" ")
}

// isSameCommand reports whether a run with r.options would have resumed the restore with source.
func (r prefixRestorer) isSameCommand(source string) bool {
	own, fields := strings.Split(r.formatCopiedState(), " "), strings.Split(source, " ")
	if len(fields) < sourceIDField || fields[sourceClusterField] != own[sourceClusterField] || fields[sourcePrefixField] != own[sourcePrefixField] {
		return false
	}
	return r.isSameState(source) || r.options.Version == 0 && r.isSameTime(source)
}

// isSameTime reports whether r.options has no time, or that of the restore with source.
func (r prefixRestorer) isSameTime(source string) bool {
	return r.options.Time.IsZero() || keyspace.HasRestoreID(source) && strings.Split(source, " ")[sourceTimeField] == r.formatTimeField()
}

func restorePrefix(ctx context.Context, base *restorer) (Summary, error) {
	r := prefixRestorer{restorer: base, destination: base.options.getDestination()}
	activeSource, err := r.client.GetRestoreFence(ctx, r.destination)
	if err != nil {
		return Summary{}, err
	}
	selection := r.options
	if selection.Version == 0 && r.isSameTime(activeSource) {
		// An unfinished restore continues at its version, although the backup may have advanced.
		_, _ = fmt.Sscan(activeSource, &selection.Version)
		selection.Time = time.Time{}
	}
	if r.point, err = r.selectPoint(selection); err != nil {
		return Summary{}, err
	}
	if r.isSameState(activeSource) {
		r.fenceSource = activeSource
	}
	holdPrefix := formatHoldPrefix(r.point.base.version) + r.client.GetClusterID()
	holdName := fmt.Sprintf("%s.%x", holdPrefix, hashKey(r.destination))
	r.holdVersion(holdName)
	if err = r.beginOrJoinFence(ctx); err == nil {
		// A refused run may have removed the hold.
		r.holdVersion(holdName)
		err = r.completeRestore(ctx)
	}
	var version quire.Version
	if repeated, isRepeated := errors.AsType[*RepeatedRestoreError](err); isRepeated {
		version, err = r.confirmPrefix(ctx, repeated)
	} else if err == nil {
		if version, err = readVersion(ctx, r.client); err != nil {
			err = fmt.Errorf("%w: %w", ErrUnfinished, err)
		}
	}
	// All runs into the destination share the hold.
	if !errors.Is(err, ErrUnfinished) && !errors.Is(err, quire.ErrOutcomeUnknown) {
		if source, fenceErr := r.client.GetRestoreFence(ctx, r.destination); fenceErr == nil && source == "" {
			r.removeHold(holdName)
			// Release 0.5.0 truncates the hash.
			r.removeHold(fmt.Sprintf("%s.%.8x", holdPrefix, hashKey(r.destination)))
		}
	}
	if err != nil {
		return Summary{}, err
	}
	return r.buildRestoreSummary(version), nil
}

func readVersion(ctx context.Context, client *quire.Client) (quire.Version, error) {
	results, err := client.Read(ctx, quire.Reads{})
	if err != nil {
		return 0, err
	}
	return results.Version, nil
}

// RepeatedRestoreError refuses a command whose restore has finished before. It wraps ErrAlreadyRestored.
type RepeatedRestoreError struct {
	Prefix string
	// EndVersion is the lowest Options.RepeatAfter that permits another restore.
	EndVersion quire.Version
}

func (e *RepeatedRestoreError) Error() string {
	return fmt.Sprintf("%v into prefix %q at version %d, and the prefix now differs from the backup", ErrAlreadyRestored, e.Prefix, e.EndVersion)
}

func (e *RepeatedRestoreError) Unwrap() error { return ErrAlreadyRestored }

// confirmPrefix writes nothing. It returns refusal unless the destination equals the selected state.
func (r prefixRestorer) confirmPrefix(ctx context.Context, refusal error) (version quire.Version, err error) {
	if r.manifest == nil {
		err = r.loadState(ctx)
	}
	if err == nil {
		version, err = readVersion(ctx, r.client)
	}
	if err == nil {
		err = r.compareListing(ctx)
	}
	if errors.Is(err, ErrClusterChanged) {
		return 0, refusal
	}
	return version, err
}

// checkStart returns the refusal of a new restore into the state of reader.
func (r prefixRestorer) checkStart(ctx context.Context, reader quire.Reader) error {
	repeated := &RepeatedRestoreError{Prefix: r.destination}
	for item, err := range reader.Scan(ctx, keyspace.FormatRestoreRecordPrefix(r.destination), quire.Recursive()) {
		if err != nil {
			return err
		}
		if record, isValid := keyspace.ParseRestoreRecord(item.Key, item.Metadata); isValid && record.State == keyspace.RestoreFinished && r.isSameCommand(record.Source) {
			repeated.EndVersion = max(repeated.EndVersion, record.EndVersion)
		}
	}
	if repeated.EndVersion > r.options.RepeatAfter {
		return repeated
	} else if r.options.CanOverwrite {
		return nil
	}
	listing, err := reader.List(ctx, r.destination, quire.Recursive(), quire.WithLimit(1))
	if err == nil && len(listing.Entries) > 0 {
		return fmt.Errorf("%w: it has key %q", ErrPrefixNotEmpty, listing.Entries[0].Key)
	}
	return err
}

// checkOrJoin sets fenceSource if another run has begun this restore. Otherwise it returns a version that precedes checkStart.
func (r prefixRestorer) checkOrJoin(ctx context.Context) (quire.Version, error) {
	if r.fenceSource != "" {
		return 0, nil
	}
	snapshot, err := readVersion(ctx, r.client)
	if err != nil {
		return 0, err
	} else if r.options.RepeatAfter > snapshot {
		return 0, fmt.Errorf("%w: the version to repeat after is %d, and the cluster is only at version %d", quire.ErrInvalidArgument, r.options.RepeatAfter, snapshot)
	}
	refusal := r.checkStart(ctx, r.client)
	source, err := r.client.GetRestoreFence(ctx, r.destination)
	if err != nil {
		return 0, err
	} else if r.isSameState(source) {
		r.fenceSource, refusal = source, nil
	}
	return snapshot, refusal
}

// verifyObjects runs behind the fence, so that no write is accepted during it and then undone.
func (r prefixRestorer) verifyObjects(ctx context.Context) error {
	err := r.loadVerifiedState(ctx)
	if err == nil && r.manifest.objectCount == 0 {
		return fmt.Errorf("%w under prefix %q at version %d", ErrNoObjects, r.options.Prefix, r.point.version)
	}
	return err
}

// beginOrJoinFence sets fenceSource. A run that has seen the fence of its restore never begins one.
func (r prefixRestorer) beginOrJoinFence(ctx context.Context) error {
	for overlapErr := error(nil); ; {
		snapshot, err := r.checkOrJoin(ctx)
		if err != nil || r.fenceSource != "" {
			return err
		} else if overlapErr != nil {
			return overlapErr
		}
		source := fmt.Sprintf("%s %s %s", r.formatCopiedState(), rand.Text(), r.formatTimeField())
		switch err := r.client.BeginRestoreFenceAt(ctx, r.destination, source, snapshot); {
		case err == nil:
			r.fenceSource = source
		case errors.Is(err, quire.ErrAlreadyExists):
			overlapErr = err
		case !errors.Is(err, quire.ErrPreconditionFailed):
			return err
		}
	}
}

// completeRestore does the steps that the record does not show as done, and ends the fence.
func (r prefixRestorer) completeRestore(ctx context.Context) error {
	verificationErr := r.verifyObjects(ctx)
	record, refusal, err := r.startRecord(ctx, verificationErr)
	if err == nil && record.State == keyspace.RestoreRunning {
		if err = verificationErr; err == nil {
			err = r.writePrefix(ctx)
		}
		if err == nil {
			record, err = endRecord(ctx, r.client, record, keyspace.RestoreFinished)
		}
	}
	if err != nil {
		// Another run may have caused the error by ending the restore.
		if stored, readErr := readRecord(ctx, r.client, r.destination, r.fenceSource); readErr == nil && stored.EndVersion != 0 {
			record, err = stored, nil
		}
	}
	if err == nil {
		_, err = r.client.EndRestoreFence(ctx, r.destination, r.fenceSource)
	}
	switch {
	case errors.Is(err, ErrRestoreEnded):
		return err
	case err != nil:
		return fmt.Errorf("%w: %w", ErrUnfinished, err)
	case refusal != nil || verificationErr != nil:
		return cmp.Or(refusal, verificationErr)
	case record.State != keyspace.RestoreFinished:
		return ErrRestoreEnded
	}
	return nil
}

// startRecord returns the record of the fence. If it has none, one transaction decides for all runs whether the restore
// starts, and so only a restore without any write is stopped by a refusal or by verificationErr.
func (r prefixRestorer) startRecord(ctx context.Context, verificationErr error) (record keyspace.RestoreRecord, refusal, err error) {
	_, err = r.client.Transact(ctx, func(tx *quire.Tx) error {
		refusal = nil
		snapshot, err := tx.GetSnapshot(ctx)
		if err == nil {
			record, err = readRecord(ctx, tx, r.destination, r.fenceSource)
		}
		// Without an id, the source of an ended record may be that of a later fence too.
		if err != nil || record.State == keyspace.RestoreRunning || record.State != "" && keyspace.HasRestoreID(r.fenceSource) {
			return err
		}
		if err := r.checkFence(ctx); err != nil {
			return err
		}
		record.State, record.StartVersion, record.EndVersion = keyspace.RestoreRunning, snapshot, 0
		if keyspace.HasRestoreID(r.fenceSource) {
			if err := r.checkStart(ctx, tx); verificationErr != nil || errors.Is(err, ErrAlreadyRestored) || errors.Is(err, ErrPrefixNotEmpty) {
				refusal, record.State, record.EndVersion = cmp.Or(verificationErr, err), keyspace.RestoreStopped, snapshot
			} else if err != nil {
				return err
			}
		} else if verificationErr != nil {
			return verificationErr
		}
		if tx.Put(record.FormatKey(), nil, quire.WithMetadata(record.FormatMetadata())); refusal != nil {
			return nil
		}
		return r.restoreBucketSettings(ctx, tx)
	})
	return record, refusal, err
}

// readRecord returns a record without a state if there is none.
func readRecord(ctx context.Context, reader quire.Reader, prefix, source string) (keyspace.RestoreRecord, error) {
	absent := keyspace.RestoreRecord{Prefix: prefix, Source: source}
	results, err := reader.Read(ctx, quire.Reads{Stats: []string{absent.FormatKey()}})
	if err != nil || results.Stats[0] == nil {
		return absent, err
	}
	record, isValid := keyspace.ParseRestoreRecord(absent.FormatKey(), results.Stats[0].Metadata)
	if !isValid {
		return absent, nil
	}
	return record, nil
}

// endRecord gives the record with the prefix and source of named that state, unless it has ended. It returns the stored record.
func endRecord(ctx context.Context, client *quire.Client, named keyspace.RestoreRecord, state keyspace.RestoreState) (record keyspace.RestoreRecord, err error) {
	_, err = client.Transact(ctx, func(tx *quire.Tx) error {
		snapshot, err := tx.GetSnapshot(ctx)
		if err == nil {
			record, err = readRecord(ctx, tx, named.Prefix, named.Source)
		}
		if err != nil || record.EndVersion != 0 {
			return err
		} else if record.State == "" {
			record.StartVersion = snapshot
		}
		record.State, record.EndVersion = state, snapshot
		tx.Put(record.FormatKey(), nil, quire.WithMetadata(record.FormatMetadata()))
		return nil
	})
	return record, err
}

// abandonPrefixRestore ends the record first, so that no run writes after the end of the fence.
func abandonPrefixRestore(ctx context.Context, client *quire.Client, prefix string) (wasUnfinished bool, err error) {
	source, err := client.GetRestoreFence(ctx, prefix)
	if source != "" {
		// A restore that has filled the disks must be able to end. Its runs also check the fence.
		if _, err = endRecord(ctx, client, keyspace.RestoreRecord{Prefix: prefix, Source: source}, keyspace.RestoreStopped); errors.Is(err, quire.ErrNoSpace) {
			err = nil
		}
	}
	if err != nil {
		return false, err
	}
	return client.EndRestoreFence(ctx, prefix, source)
}

func (r prefixRestorer) writePrefix(ctx context.Context) error {
	err := r.restoreObjects(ctx)
	if err == nil && r.options.CanOverwrite {
		err = r.deleteExtraKeys(ctx)
	}
	if err == nil {
		err = r.compareListing(ctx)
	}
	return err
}

// deleteExtraKeys deletes the keys of the destination that the backup lacks.
func (r prefixRestorer) deleteExtraKeys(ctx context.Context) error {
	var keys []string
	deletePage := func() error {
		_, err := r.client.Transact(ctx, func(tx *quire.Tx) error {
			_, err := r.statWhileRestoring(ctx, tx, keys)
			for _, key := range keys {
				tx.Delete(key)
			}
			return err
		})
		keys = nil
		return err
	}
	err := r.visitExtraKeys(ctx, func(key string) error {
		if keys = append(keys, key); len(keys) < maxPackObjectCount {
			return nil
		}
		return deletePage()
	})
	if err != nil {
		return err
	}
	return deletePage()
}

// statWhileRestoring returns the object or nil for each of keys. It fails if the restore had ended or was abandoned
// at the snapshot of tx, and tx conflicts with a later end, so it cannot replace a write of another client.
func (r *restorer) statWhileRestoring(ctx context.Context, tx *quire.Tx, keys []string) ([]*quire.ObjectInfo, error) {
	if !r.options.isPartial() {
		return r.statWithMarker(ctx, tx, keys)
	}
	recordKey := keyspace.RestoreRecord{Prefix: r.options.getDestination(), Source: r.fenceSource}.FormatKey()
	results, err := tx.Read(ctx, quire.Reads{Stats: append(slices.Clip(keys), recordKey)})
	if err != nil {
		return nil, err
	}
	var record keyspace.RestoreRecord
	if stored := results.Stats[len(keys)]; stored != nil {
		record, _ = keyspace.ParseRestoreRecord(recordKey, stored.Metadata)
	}
	if record.State != keyspace.RestoreRunning {
		return nil, ErrRestoreEnded
	}
	return results.Stats[:len(keys)], r.checkFence(ctx)
}

// checkFence detects an end of the fence by a client that does not end the record, such as one of release 0.5.0.
func (r *restorer) checkFence(ctx context.Context) error {
	source, err := r.client.GetRestoreFence(ctx, r.options.getDestination())
	if err == nil && source != r.fenceSource {
		return ErrRestoreEnded
	}
	return err
}
