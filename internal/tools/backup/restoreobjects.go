package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/backup/storage"
)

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
	return r.options.runTransfers(ctx, func(ctx context.Context, submit transferSubmitter) error {
		return r.visitTables(ctx, r.manifest, func(name digest, objects table) error {
			if objects.hasHiddenRecords() {
				return nil
			}
			submit(workerMemoryBytes, func() error { return r.restorePack(ctx, name) })
			for index := range objects {
				info := &objects[index]
				r.latestSecond = max(r.latestSecond, r.completeAttributes(*info).ChangeTime.Unix())
				if isPacked(info) {
					continue
				}
				attributes := sha256.Sum256(appendAttributes(nil, info))
				if original, isDuplicate := originals[attributes]; isDuplicate {
					submit(workerMemoryBytes, func() error { return r.copyLargeObject(ctx, original, info) })
					continue
				}
				original := largeObject{info.Key, make(chan struct{})}
				originals[attributes] = original
				submit(estimateStreamMemory(info), func() error {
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
	stats, err := r.statWhileRestoring(ctx, reader, listKeys(objects))
	if err != nil {
		return nil, err
	}
	var missing []*quire.ObjectInfo
	var overwrittenKey string
	for index, stored := range stats {
		if stored == nil || r.options.CanOverwrite && r.options.isPartial() && !r.isRestoredObject(stored, objects[index]) {
			missing = append(missing, objects[index])
		} else if !r.isRestoredObject(stored, objects[index]) {
			overwrittenKey = stored.Key
		}
	}
	if r.options.isPartial() && overwrittenKey != "" {
		return nil, newChangedError(overwrittenKey, "has another object")
	} else if !r.options.isPartial() && (len(missing) > 0 || overwrittenKey != "") {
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
		if len(missing) > 0 && !r.options.isPartial() {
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
		if r.options.isPartial() {
			return nil // It has no receipts.
		}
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
	if r.options.isPartial() {
		// The cluster states the current time, because its clients may have cached a later object.
		info.ChangeTime = time.Time{}
	} else if r.manifest.clusterID == "" {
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
	return r.uploadBody(ctx, info, func(upload *quire.Upload) error {
		_, err := r.writeMissing(ctx, func(tx *quire.Tx, info *quire.ObjectInfo) error {
			tx.PutUpload(info.Key, upload, quire.RestoreAttributes(r.completeAttributes(*info)))
			return nil
		}, info)
		return err
	})
}

// uploadBody passes an upload of the large body of info to commit.
func (r *restorer) uploadBody(ctx context.Context, info *quire.ObjectInfo, commit func(*quire.Upload) error) error {
	name := formatFileName(bodiesName, info.SHA256)
	file, err := r.Open(name)
	if err != nil {
		return r.classifyReadError(name, err)
	}
	defer file.Close()
	upload, err := r.client.Upload(ctx, io.TeeReader(file, r.options.Progress.NewWriter(ctx)), quire.ExpectSize(info.Size), quire.ExpectSHA256(info.SHA256))
	if errors.Is(err, quire.ErrChecksumMismatch) || errors.Is(err, storage.ErrCorrupt) {
		return r.newDamageError(name, "is not the body of key %q: %v", info.Key, err)
	} else if err != nil {
		return fmt.Errorf("upload the body of key %q: %w", info.Key, err)
	}
	defer upload.Release()
	r.transferredBytes.Add(info.Size)
	return commit(upload)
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
		if source.Key = info.Key; errors.Is(err, quire.ErrNotFound) || err == nil && !r.isRestoredObject(&source, info) {
			return newChangedError(original.key, "was written by another client")
		}
		tx.Copy(original.key, info.Key, quire.Overwrite(), quire.RestoreChangeTime(r.completeAttributes(*info)))
		return err
	}, info)
	r.options.Progress.AddDone(1, info.Size)
	return err
}
