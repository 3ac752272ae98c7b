package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// writer saves the objects of one snapshot.
type writer struct {
	*updater
	snapshot    *quire.Snapshot
	streamLimit *semaphore.Weighted

	// Only the goroutine that lists the snapshot writes these.
	manifest    manifest
	largeBodies map[digest]bool
	probe       revertProbe
}

func (w *writer) saveObjects(ctx context.Context, client *quire.Client) error {
	// The pin of w.snapshot covers no hidden key.
	recordSnapshot, err := client.SnapshotAt(w.snapshot.ShareWith(ctx), w.snapshot.Version(), quire.PinOnlyPrefix(keyspace.HiddenPrefix))
	if err != nil {
		return err
	}
	defer recordSnapshot.Close()
	totalObjects, totalBytes, err := w.countObjects(ctx)
	if err != nil {
		return err
	}
	w.options.Progress.StartPhase("Backing up", totalObjects, totalBytes)
	saved, err := w.loadSavedPacks(ctx)
	if err != nil {
		return err
	}
	return w.options.runWorkers(ctx, func(ctx context.Context, submit func(func() error)) error {
		var objects table
		var packBytes int64
		versions := versionWriter{writer: w}
		for item, err := range scanSavedKeys(ctx, client, w.snapshot, recordSnapshot) {
			if err == nil && !keyspace.IsHidden(item.Key) {
				w.probe.addObject(&item.ObjectInfo)
				err = versions.addObject(&item.ObjectInfo)
			}
			if err != nil {
				return err
			}
			itemBytes := getPackedBytes(&item.ObjectInfo)
			isFirstRecord := keyspace.IsHidden(item.Key) && !objects.hasHiddenRecords()
			isFull := func() bool { return len(objects) == maxPackObjectCount || packBytes+itemBytes > maxPackBytes }
			if isFull() && saved.isWithinPack(item.Key) {
				// A pack that stayed full would leave another small one at each update that inserts into it.
				firstHalf := slices.Clone(objects[:len(objects)/2])
				w.submitObjects(ctx, submit, firstHalf, saved)
				objects = objects[len(firstHalf):]
				for index := range firstHalf {
					packBytes -= getPackedBytes(&firstHalf[index])
				}
			}
			if isFirstRecord || isFull() || saved.hasBoundaryBefore(item.Key) {
				w.submitObjects(ctx, submit, objects, saved)
				objects, packBytes = nil, 0
			}
			saved.advanceTo(item.Key)
			objects, packBytes = append(objects, item.ObjectInfo), packBytes+itemBytes
		}
		w.submitObjects(ctx, submit, objects, saved)
		return versions.finishPage()
	})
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

// submitObjects adds a pack to the manifest, and submits it and its new large bodies.
func (w *writer) submitObjects(ctx context.Context, submit func(func() error), objects table, saved *savedPackCursor) {
	if len(objects) == 0 {
		return
	}
	encodedTable, overlapping := objects.encodeTable(), saved.findOverlapping(objects[0].Key)
	w.manifest.packs = append(w.manifest.packs, sha256.Sum256(encodedTable))
	submit(func() error {
		defer w.options.Progress.AddDone(objects.countPacked())
		return w.savePack(ctx, objects, encodedTable, overlapping)
	})
	if objects.hasHiddenRecords() {
		return
	}
	for index := range objects {
		info := &objects[index]
		w.manifest.objectCount++
		w.manifest.byteCount += info.Size
		switch {
		case isPacked(info):
		case w.largeBodies[info.SHA256]:
			w.options.Progress.AddDone(1, info.Size)
		default:
			w.largeBodies[info.SHA256] = true
			submit(func() error {
				defer w.options.Progress.AddDone(1, 0)
				return bodyTransfer{w.updater, w.snapshot, info, w.options.Progress}.saveBody(ctx, w.streamLimit)
			})
		}
	}
}

// savePack reads from the cluster only the bodies that no overlapping pack has. It downloads no remote pack.
func (w *writer) savePack(ctx context.Context, objects table, encodedTable []byte, overlapping []savedPack) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	name, needed := sha256.Sum256(encodedTable), objects.listPackedBodies()
	bodies := make(map[digest][]byte, len(needed))
	if w.IsRemote() {
		if slices.ContainsFunc(overlapping, func(pack savedPack) bool { return pack.name == name }) && !w.HasPendingRemoval(formatFileName(packsName, name)) {
			return nil
		}
		overlapping = nil
	}
	for _, pack := range overlapping {
		_, savedBodies, err := w.readPack(pack.name)
		switch {
		case errors.Is(err, ErrDamaged):
			w.options.Warn(err.Error() + "; reading its objects again")
		case err != nil:
			return err
		case pack.name == name:
			return nil
		}
		for _, info := range needed {
			if body, isSaved := savedBodies[info.SHA256]; isSaved {
				bodies[info.SHA256] = body
			}
		}
	}
	var missingKeys []string
	for _, info := range needed {
		if _, isSaved := bodies[info.SHA256]; !isSaved && info.Size > 0 {
			missingKeys = append(missingKeys, info.Key)
		}
	}
	if len(missingKeys) > 0 {
		results, err := w.snapshot.Read(ctx, quire.Reads{Gets: missingKeys})
		if err != nil {
			return err
		}
		for index, object := range results.Gets {
			if object == nil {
				return fmt.Errorf("key %q is listed at version %d, but a read at that version did not find it", missingKeys[index], results.Version)
			}
			bodies[object.SHA256] = object.Body
			w.transferredBytes.Add(object.Size)
		}
	}
	return w.writePack(objects, encodedTable, bodies)
}
