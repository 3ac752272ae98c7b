package backup

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// writer saves the objects of one snapshot.
type writer struct {
	*updater
	// The pin of snapshot covers no hidden key. recordSnapshot has the same version, and pins those.
	snapshot, recordSnapshot *quire.Snapshot
	bodies                   snapshotBodies
	// remoteBodies has the files of the large bodies at the start. It is nil for a local backup, whose files are read again.
	remoteBodies map[digest]bool

	// Only the goroutine that lists the snapshot writes these.
	manifest    manifest
	largeBodies map[digest]bool
	probe       revertProbe
}

// saveContents writes every file that the manifest names. With a hold, the listing does not wait for
// the transfers: it spools the references of the bodies, and then closes the snapshot.
func (w *writer) saveContents(ctx context.Context) (err error) {
	if w.bodies, err = holdBodies(ctx, w.snapshot, w.options.Warn); err != nil {
		return err
	}
	defer w.bodies.releaseHold()
	if w.bodies.hold == nil {
		return w.options.runTransfers(ctx, func(ctx context.Context, submit transferSubmitter) error {
			return w.readSnapshot(ctx, func(job *packJob) { w.submitJob(ctx, submit, job) })
		})
	}
	jobs := newSpool(maxSpoolMemoryBytes)
	defer func() { jobs.db.removeFiles(w.options.Warn) }()
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return w.spoolJobs(groupContext, jobs) })
	group.Go(func() error {
		return w.options.runTransfers(groupContext, func(ctx context.Context, submit transferSubmitter) error {
			return jobs.visitItems(ctx, func(item []byte) error {
				job, err := decodePackJob(item)
				if err == nil {
					w.submitJob(ctx, submit, job)
				}
				return err
			})
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return w.bodies.hold.Confirm(ctx)
}

// spoolJobs closes the snapshots once nothing needs their pins.
func (w *writer) spoolJobs(ctx context.Context, jobs *spool) error {
	err := w.options.runTransfers(ctx, func(ctx context.Context, submit transferSubmitter) error {
		return w.readSnapshot(ctx, func(job *packJob) {
			submit(workersPerStream*workerMemoryBytes, func() (err error) {
				if job.references, err = w.bodies.hold.GetReferences(ctx, listKeys(job.listObjects())); err != nil {
					return err
				}
				return jobs.addItem(job.encodeJob())
			})
		})
	})
	if err != nil {
		return err
	}
	jobs.endInput()
	return errors.Join(w.snapshot.Close(), w.recordSnapshot.Close())
}

// readSnapshot passes the objects to addJob, and saves the history and the outcomes.
func (w *writer) readSnapshot(ctx context.Context, addJob func(*packJob)) error {
	history := newHistoryWriter(w)
	defer func() { history.db.removeFiles(w.options.Warn) }()
	if err := history.spoolRows(ctx); err != nil {
		return err
	}
	if err := w.listRemoteBodies(); err != nil {
		return err
	}
	if err := w.listObjects(ctx, func(objects table, overlapping []savedPack) error {
		if job := w.planJob(objects, overlapping); job != nil {
			addJob(job)
		}
		return history.markSaved(objects...)
	}); err != nil {
		return err
	}
	if err := w.checkRevertProbe(); err != nil {
		return err
	}
	if err := history.saveHistory(ctx); err != nil {
		return err
	}
	return w.saveOutcomes(ctx, w.client)
}

// listRemoteBodies replaces a request for each large body. Only this writer removes files, and only after its snapshot.
func (w *writer) listRemoteBodies() error {
	if !w.IsRemote() {
		return nil
	}
	names, err := w.List(bodiesName)
	w.remoteBodies = make(map[digest]bool, len(names))
	for _, fileName := range names {
		if name, isValid := parseFileName(fileName); isValid {
			w.remoteBodies[name] = true
		}
	}
	return err
}

// lookUpRemoteBody reports whether the listing of bodiesName had the file name, or lacked it.
// Neither holds for a local backup, or for a file whose removal may still take effect.
func (w *writer) lookUpRemoteBody(name digest) (isListed, isUnlisted bool) {
	return w.remoteBodies[name] && !w.HasPendingRemoval(formatFileName(bodiesName, name)), w.remoteBodies != nil && !w.remoteBodies[name]
}

// listObjects passes each table of the snapshot to addTable, with the saved packs that overlap it.
func (w *writer) listObjects(ctx context.Context, addTable func(objects table, overlapping []savedPack) error) error {
	totalObjects, totalBytes, err := w.countObjects(ctx)
	if err != nil {
		return err
	}
	w.options.Progress.StartPhase("Backing up", totalObjects, totalBytes)
	saved, err := w.loadSavedPacks(ctx)
	if err != nil {
		return err
	}
	finishTable := func(objects table) error {
		if len(objects) == 0 {
			return nil
		}
		return addTable(objects, saved.findOverlapping(objects[0].Key))
	}
	var objects table
	var packBytes int64
	versions := versionWriter{writer: w}
	for item, err := range scanSavedKeys(ctx, w.client, w.snapshot, w.recordSnapshot) {
		if err == nil && !keyspace.IsHidden(item.Key) {
			w.probe.addObject(&item.ObjectInfo)
			err = versions.addObject(&item.ObjectInfo)
		}
		itemBytes := getPackedBytes(&item.ObjectInfo)
		isFirstRecord := keyspace.IsHidden(item.Key) && !objects.hasHiddenRecords()
		isFull := func() bool { return len(objects) == maxPackObjectCount || packBytes+itemBytes > maxPackBytes }
		if err == nil && isFull() && saved.isWithinPack(item.Key) {
			// A pack that stayed full would leave another small one at each update that inserts into it.
			firstHalf := slices.Clone(objects[:len(objects)/2])
			objects, err = objects[len(firstHalf):], finishTable(firstHalf)
			for index := range firstHalf {
				packBytes -= getPackedBytes(&firstHalf[index])
			}
		}
		if err == nil && (isFirstRecord || isFull() || saved.hasBoundaryBefore(item.Key)) {
			objects, packBytes, err = nil, 0, finishTable(objects)
		}
		if err != nil {
			return err
		}
		saved.advanceTo(item.Key)
		objects, packBytes = append(objects, item.ObjectInfo), packBytes+itemBytes
	}
	if err := finishTable(objects); err != nil {
		return err
	}
	return versions.finishPage()
}

func (w *writer) countObjects(ctx context.Context) (objectCount, byteCount int64, err error) {
	if !w.options.ShouldCountObjects {
		return 0, 0, nil
	}
	counters := w.options.Progress
	counters.StartPhase("Listing", 0, 0)
	for item, err := range w.snapshot.Scan(ctx, "", quire.Recursive()) {
		if err != nil {
			return 0, 0, err
		}
		counters.AddDone(1, item.Size)
	}
	return counters.DoneObjects.Load(), counters.DoneBytes.Load(), nil
}
