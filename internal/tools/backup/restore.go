package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

type restorer struct {
	store
	options          Options
	client           *quire.Client
	manifest         *manifest
	markerKey        string
	streamLimit      *semaphore.Weighted
	transferredBytes atomic.Int64
	// latestSecond is the latest Unix change time of the objects, once restoreObjects has run.
	latestSecond int64
}

// Restore writes every object of the backup to an empty cluster, or resumes an unfinished restore of
// the same backup. Other clients get ErrUnavailable until it ends; client ignores restore fences from now on.
func Restore(ctx context.Context, client *quire.Client, options Options) (Summary, error) {
	r := &restorer{store: store{options.FS, options.Directory}, options: options, client: client, streamLimit: options.newStreamLimit()}
	client.IgnoreRestoreFences()
	foundMarkerKey, err := findMarkerKey(ctx, client)
	if err != nil {
		return Summary{}, err
	}
	if r.manifest, err = r.selectRestoredManifest(foundMarkerKey); err != nil {
		return Summary{}, err
	}
	if r.markerKey = foundMarkerKey; !r.manifest.matchesMarkerKey(foundMarkerKey) {
		r.markerKey = r.manifest.formatMarkerKey()
	}
	// BeginRestore repeats this check.
	isResumed, err := r.checkDestination(ctx, client)
	if errors.Is(err, ErrClusterNotEmpty) && r.hasFile(r.getFinalHoldPath()) {
		return r.confirmCompletion(ctx, err)
	} else if err != nil {
		return Summary{}, err
	}
	if !isResumed {
		r.removeHold(r.getFinalHoldPath())
	}
	holdPath := r.generateHoldPath(isResumed)
	r.holdVersion(holdPath)
	if err = r.verifyFiles(ctx, r.manifest, options); err == nil && !isResumed {
		_, err = client.BeginRestore(ctx, r.manifest.version, r.manifest.hasOutcomes())
	}
	if err != nil {
		if !isResumed && !errors.Is(err, quire.ErrOutcomeUnknown) {
			r.removeHold(holdPath)
		}
		return Summary{}, err
	}
	var result quire.Result
	if !isResumed {
		err = r.prepareDestination(ctx)
	}
	if err == nil {
		err = r.restoreContents(ctx)
	}
	if err == nil {
		err = r.deleteKeys(ctx, r.getReceiptPrefix(), nil)
	}
	if err == nil {
		// holdVersion has warned about a read-only backup.
		_ = r.writeHold(r.getFinalHoldPath())
		result, err = client.Delete(ctx, r.markerKey)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("%w: %w", ErrUnfinished, err)
	}
	return r.finishRestore(ctx, result.Version), nil
}

// restoreContents does the steps that the marker does not show as done. The fence ends before the import of the
// outcomes, so that the version of each outcome is readable.
func (r *restorer) restoreContents(ctx context.Context) error {
	results, err := r.client.Read(ctx, quire.Reads{Stats: []string{r.markerKey}})
	if err == nil && (results.Stats[0] == nil || !isCompared(results.Stats[0])) {
		err = r.restoreKeys(ctx)
	}
	if err == nil {
		_, err = r.client.EndRestoreFence(ctx, "", wholeStoreSource)
	}
	if err == nil {
		err = r.restoreOutcomes(ctx)
	}
	return err
}

// restoreKeys writes and compares the objects and the hidden records, behind the fence.
func (r *restorer) restoreKeys(ctx context.Context) error {
	steps := []func(context.Context) error{r.beginFence, r.restoreObjects, r.restoreHiddenRecords, r.recordDroppedDates, r.compareListing, r.recordComparison}
	for _, runStep := range steps {
		if err := runStep(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) beginFence(ctx context.Context) error {
	_, err := r.client.BeginRestoreFence(ctx, "", wholeStoreSource)
	return err
}

// confirmCompletion ends a restore that was interrupted after it had sent the delete of its marker.
// It returns refusal if the cluster differs from the backup.
func (r *restorer) confirmCompletion(ctx context.Context, refusal error) (Summary, error) {
	current, err := r.client.Read(ctx, quire.Reads{})
	if err == nil {
		err = r.compareListing(ctx)
	}
	if errors.Is(err, ErrClusterChanged) {
		return Summary{}, fmt.Errorf("%w; an earlier run restored all of this version, and the cluster has changed since", refusal)
	} else if err != nil {
		return Summary{}, err
	}
	return r.finishRestore(ctx, current.Version), nil
}

// finishRestore runs once version includes the delete of the marker.
func (r *restorer) finishRestore(ctx context.Context, version quire.Version) Summary {
	r.releaseVersion()
	if key, _ := findMarkerKey(ctx, r.client); key != "" {
		r.options.Warn(fmt.Sprintf("objects may be missing: key %q shows that the backup was made during an unfinished restore", key))
	}
	if !r.manifest.hasOutcomes() || r.manifest.hasSuspensionPage() {
		r.options.Warn("the backup has no transaction outcomes for some or all of its objects, so the cluster refuses chosen ids and idempotency keys for its outcome retention; " +
			"if no client will resend a transaction from before the backup, end that with `quire outcome --accept-lost`")
	}
	summary := r.manifest.buildSummary()
	summary.Version, summary.BackupVersion, summary.TransferredByteCount = version, r.manifest.version, r.transferredBytes.Load()
	return summary
}

// prepareDestination deletes the hidden keys, which describe the previous history, and then puts the marker.
func (r *restorer) prepareDestination(ctx context.Context) error {
	if err := r.beginFence(ctx); err != nil {
		return err
	}
	if err := r.deleteKeys(ctx, keyspace.HiddenPrefix, CheckNoRestore); err != nil {
		return err
	}
	for hasMarker := false; !hasMarker; {
		if _, err := r.client.Transact(ctx, func(tx *quire.Tx) (err error) {
			hasMarker, err = r.putMarker(ctx, tx)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// putMarker deletes a page of the date periods that an S3 gateway has closed again, and puts the marker with the last page.
// Only a finished restore ends the refusal of chosen ids, so the marker is put also beside another client's write.
func (r *restorer) putMarker(ctx context.Context, tx *quire.Tx) (hasMarker bool, err error) {
	if markerKey, err := findMarkerKey(ctx, tx); err != nil || markerKey == r.markerKey {
		return err == nil, err
	} else if markerKey != "" {
		return false, newOtherRestoreError(markerKey)
	}
	periods, err := tx.List(ctx, keyspace.DatePeriodsPrefix, quire.Recursive(), quire.WithLimit(deletePageCount))
	if err != nil {
		return false, err
	}
	for _, entry := range periods.Entries {
		tx.Delete(entry.Key)
	}
	if periods.NextStart != "" {
		return false, nil
	}
	tx.Put(r.markerKey, r.formatMarkerBody())
	return true, nil
}

func newOtherRestoreError(markerKey string) error {
	return fmt.Errorf("%w: key %q marks an unfinished restore of another backup", ErrClusterNotEmpty, markerKey)
}

// checkDestination fails unless the cluster is empty or has the marker.
func (r *restorer) checkDestination(ctx context.Context, reader quire.Reader) (hasMarker bool, err error) {
	for _, prefix := range []string{r.markerKey, markerPrefix, ""} {
		listing, err := reader.List(ctx, prefix, quire.Recursive(), quire.WithLimit(1))
		switch {
		case err != nil:
			return false, err
		case len(listing.Entries) == 0:
		case listing.Entries[0].Key == r.markerKey:
			return true, nil
		case strings.HasPrefix(listing.Entries[0].Key, markerPrefix):
			return false, newOtherRestoreError(listing.Entries[0].Key)
		default:
			return false, fmt.Errorf("%w: it has key %q", ErrClusterNotEmpty, listing.Entries[0].Key)
		}
	}
	return false, nil
}

// largeObject is an object with a large body that a worker is restoring.
type largeObject struct {
	key string
	// restored is closed once the object is in the cluster.
	restored chan struct{}
}

func (r *restorer) restoreObjects(ctx context.Context) error {
	r.options.Progress.StartPhase("Restoring", r.manifest.objectCount, r.manifest.byteCount)
	// originals has the first large object for each combination of body and attributes.
	originals := make(map[digest]largeObject)
	return r.options.runWorkers(ctx, func(ctx context.Context, submit func(func() error)) error {
		return r.visitTables(ctx, r.manifest, func(name digest, objects table) error {
			if objects.hasHiddenRecords() {
				return nil
			}
			submit(func() error { return r.restorePack(ctx, name) })
			for index := range objects {
				info := &objects[index]
				r.latestSecond = max(r.latestSecond, r.completeAttributes(*info).ChangeTime.Unix())
				if isPacked(info) {
					continue
				}
				attributes := sha256.Sum256(appendAttributes(nil, info))
				if original, isDuplicate := originals[attributes]; isDuplicate {
					submit(func() error { return r.copyLargeObject(ctx, original, info) })
					continue
				}
				original := largeObject{info.Key, make(chan struct{})}
				originals[attributes] = original
				submit(func() error {
					err := r.uploadLargeObject(ctx, info)
					if err == nil {
						close(original.restored)
					}
					return err
				})
			}
			return nil
		})
	})
}

// findMissing returns the objects that the cluster lacks. It fails if the marker is absent or a key
// has another object or was deleted, so a transaction that calls it cannot replace another client's write.
func (r *restorer) findMissing(ctx context.Context, reader *quire.Tx, objects ...*quire.ObjectInfo) ([]*quire.ObjectInfo, error) {
	var keys []string
	for _, info := range objects {
		keys = append(keys, info.Key)
	}
	stats, err := r.statWithMarker(ctx, reader, keys)
	if err != nil {
		return nil, err
	}
	var missing []*quire.ObjectInfo
	var overwrittenKey string
	for index, stored := range stats {
		if stored == nil {
			missing = append(missing, objects[index])
		} else if !isSameObject(stored, objects[index]) {
			overwrittenKey = stored.Key
		}
	}
	if len(missing) > 0 || overwrittenKey != "" {
		if err := r.checkReceipt(ctx, reader, r.formatReceiptKey(objects), missing, overwrittenKey); err != nil {
			return nil, err
		}
	}
	return missing, nil
}

type writeFunc func(*quire.Tx, *quire.ObjectInfo) error

// writeMissing commits write for each of objects that the cluster lacks.
func (r *restorer) writeMissing(ctx context.Context, write writeFunc, objects ...*quire.ObjectInfo) (writtenBytes int64, err error) {
	_, err = r.client.Transact(ctx, func(tx *quire.Tx) error {
		missing, err := r.findMissing(ctx, tx, objects...)
		writtenBytes = 0
		for _, info := range missing {
			if err := write(tx, info); err != nil {
				return err
			}
			writtenBytes += info.Size
		}
		if len(missing) > 0 {
			tx.Put(r.formatReceiptKey(objects), nil)
		}
		return err
	})
	if errors.Is(err, errGroupSplit) || errors.Is(err, quire.ErrTooLarge) && len(objects) > 1 {
		return r.writeHalves(ctx, write, objects)
	}
	return writtenBytes, err
}

// writeHalves is writeMissing for objects whose metadata exceeds a node's memory for one request.
func (r *restorer) writeHalves(ctx context.Context, write writeFunc, objects []*quire.ObjectInfo) (int64, error) {
	if _, err := r.client.Transact(ctx, func(tx *quire.Tx) error {
		_, err := r.statWithMarker(ctx, tx, nil)
		tx.Put(r.formatReceiptKey(objects)+splitSuffix, nil)
		return err
	}); err != nil {
		return 0, err
	}
	firstBytes, err := r.writeMissing(ctx, write, objects[:len(objects)/2]...)
	if err != nil {
		return 0, err
	}
	secondBytes, err := r.writeMissing(ctx, write, objects[len(objects)/2:]...)
	return firstBytes + secondBytes, err
}

// completeAttributes adds the change time that an object of release 0.2.0 or earlier has.
func (r *restorer) completeAttributes(info quire.ObjectInfo) quire.ObjectInfo {
	if r.manifest.clusterID == "" {
		info.ChangeTime = cmp.Or(info.ChangeTime, info.WriteTime)
	}
	return info
}

func (r *restorer) restorePack(ctx context.Context, name digest) error {
	objects, bodies, err := r.readPack(name)
	if err != nil {
		return err
	}
	var packed []*quire.ObjectInfo
	for index := range objects {
		if isPacked(&objects[index]) {
			packed = append(packed, &objects[index])
		}
	}
	if len(packed) == 0 {
		return nil
	}
	writtenBytes, err := r.writeMissing(ctx, func(tx *quire.Tx, info *quire.ObjectInfo) error {
		tx.Put(info.Key, bodies[info.SHA256], quire.RestoreAttributes(r.completeAttributes(*info)))
		return nil
	}, packed...)
	r.transferredBytes.Add(writtenBytes)
	r.options.Progress.AddDone(objects.countPacked())
	return err
}

func (r *restorer) uploadLargeObject(ctx context.Context, info *quire.ObjectInfo) error {
	defer r.options.Progress.AddDone(1, 0)
	var missing []*quire.ObjectInfo
	if _, err := r.client.Transact(ctx, func(tx *quire.Tx) (err error) {
		missing, err = r.findMissing(ctx, tx, info)
		return err
	}); err != nil || len(missing) == 0 {
		r.options.Progress.AddDone(0, info.Size)
		return err
	}
	if err := r.streamLimit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.streamLimit.Release(1)
	file, _, err := r.openFile(r.getFilePath(bodiesName, info.SHA256))
	if err != nil {
		return err
	}
	defer file.Close()
	upload, err := r.client.Upload(ctx, io.TeeReader(file, r.options.Progress.NewWriter(ctx)), quire.ExpectSize(info.Size), quire.ExpectSHA256(info.SHA256))
	if err != nil {
		return fmt.Errorf("upload the body of key %q: %w", info.Key, err)
	}
	defer upload.Release()
	r.transferredBytes.Add(info.Size)
	_, err = r.writeMissing(ctx, func(tx *quire.Tx, info *quire.ObjectInfo) error {
		tx.PutUpload(info.Key, upload, quire.RestoreAttributes(r.completeAttributes(*info)))
		return nil
	}, info)
	return err
}

// copyLargeObject shares the body of original. That was submitted earlier, so it has a worker.
func (r *restorer) copyLargeObject(ctx context.Context, original largeObject, info *quire.ObjectInfo) error {
	select {
	case <-original.restored:
	case <-ctx.Done():
		return ctx.Err()
	}
	_, err := r.writeMissing(ctx, func(tx *quire.Tx, info *quire.ObjectInfo) error {
		source, err := tx.Stat(ctx, original.key)
		if source.Key = info.Key; errors.Is(err, quire.ErrNotFound) || err == nil && !isSameObject(&source, info) {
			return newChangedError(original.key, "was written by another client")
		}
		tx.Copy(original.key, info.Key, quire.RestoreChangeTime(r.completeAttributes(*info)))
		return err
	}, info)
	r.options.Progress.AddDone(1, info.Size)
	return err
}

// compareListing checks that one snapshot has the marker, the objects of the backup and no others.
func (r *restorer) compareListing(ctx context.Context) error {
	r.options.Progress.StartPhase("Comparing", r.manifest.objectCount, r.manifest.byteCount)
	pullItem, stop := iter.Pull2(r.client.Scan(ctx, "", quire.Recursive()))
	defer stop()
	receiptPrefix := r.getReceiptPrefix()
	// readStored returns an empty key at the end.
	readStored := func() (quire.ListItem, error) {
		item, err, _ := pullItem()
		for item.Key == r.markerKey || strings.HasPrefix(item.Key, receiptPrefix) {
			item, err, _ = pullItem()
		}
		return item, err
	}
	err := r.visitTables(ctx, r.manifest, func(_ digest, objects table) error {
		if objects.hasHiddenRecords() {
			return nil
		}
		for index := range objects {
			expected := &objects[index]
			switch stored, err := readStored(); {
			case err != nil:
				return err
			case stored.Key == "" || stored.Key > expected.Key:
				return newChangedError(expected.Key, "is absent")
			case stored.Key < expected.Key:
				return newChangedError(stored.Key, "is not in the backup")
			case !isSameObject(&stored.ObjectInfo, expected):
				return newChangedError(stored.Key, "has another object")
			}
			r.options.Progress.AddDone(1, expected.Size)
		}
		return nil
	})
	if err != nil {
		return err
	}
	stored, err := readStored()
	if stored.Key != "" {
		return newChangedError(stored.Key, "is not in the backup")
	}
	return err
}

func newChangedError(key, difference string) error {
	return fmt.Errorf("%w: key %q %s", ErrClusterChanged, key, difference)
}
