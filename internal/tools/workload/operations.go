package workload

import (
	"bytes"
	"context"
	"errors"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

// bodyVerificationPeriod is the mean number of reads per body that is compared with the
// generator's. Verifying every body would cost more CPU than the read itself.
const bodyVerificationPeriod = 16

// setFileLocation records that the file at key is in folder, if the mix reads files.
func (r *runner) setFileLocation(key string, folder int) {
	if r.fileLocations == nil {
		return
	}
	if file, isValid := r.layout.generated.ParseFileID(key); isValid {
		r.fileLocations[file].Store(uint32(folder) + 1)
	}
}

// readFile calls read with the key of file after the moves that have been acknowledged to this part.
func (w *worker) readFile(file int, read func(key string) error) result {
	location := w.fileLocations[file].Load()
	if location == 0 {
		return result{err: ErrNotFound}
	}
	w.byteBuffer = w.layout.generated.AppendFileName(append(w.byteBuffer[:0], w.layout.folders[location-1].prefix...), file)
	err := read(string(w.byteBuffer))
	if w.sharing != nil && errors.Is(err, ErrNotFound) {
		// The part that has moved the file reads it from now on.
		w.fileLocations[file].CompareAndSwap(location, 0)
	}
	return result{err: err}
}

func runGet(ctx context.Context, w *worker, file int) result {
	return w.readFile(file, func(key string) error {
		body, err := w.backend.Get(ctx, key)
		if err == nil && w.random.IntN(bodyVerificationPeriod) == 0 {
			w.byteBuffer = w.layout.generated.AppendNote(w.byteBuffer[:0], file)
			if !bytes.Equal(body, w.byteBuffer) {
				w.problems.addProblem("key %q returned a body that differs from the loaded one", key)
			}
		}
		return err
	})
}

func runStat(ctx context.Context, w *worker, file int) result {
	return w.readFile(file, func(key string) error { return w.backend.Stat(ctx, key) })
}

func runList(ctx context.Context, w *worker, folder int) result {
	entries, err := w.backend.List(ctx, w.layout.folders[folder].prefix, w.entryBuffer)
	w.recycleEntries(entries)
	return result{err: err}
}

// runUpload puts a new object, or overwrites one if maxUploadCount exist.
func runUpload(ctx context.Context, w *worker, folder int) result {
	return w.putUpload(ctx, w.uploads.acquireUpload(folder, maxUploadCount, w.random))
}

// runOverwrite replaces an earlier upload, or puts a new object if there is none.
func runOverwrite(ctx context.Context, w *worker, folder int) result {
	return w.putUpload(ctx, w.uploads.acquireUpload(folder, 1, w.random))
}

// runDelete deletes an earlier upload, or an absent key if there is none.
func runDelete(ctx context.Context, w *worker, folder int) result {
	before := w.uploads.acquireUpload(folder, 1, w.random)
	return w.writeUpload(ctx, before, upload{}, Write{Key: w.getUploadKey(before), IsDelete: true})
}

func (w *worker) putUpload(ctx context.Context, before upload) result {
	sequence := distribution.Sequence(w.random.Uint64())
	body := w.layout.vocabulary.AppendText(nil, w.layout.generated.Parameters.ObjectBytes, &sequence)
	after := upload{folder: before.folder, number: before.number, exists: true, checksum: GetChecksum(body)}
	return w.writeUpload(ctx, before, after, Write{Key: w.getUploadKey(before), Body: body})
}

func (w *worker) writeUpload(ctx context.Context, before, after upload, write Write) result {
	settle := w.beginUploadWrite(before, after)
	version, err := w.backend.Write(ctx, []Write{write})
	w.ledger.settleOutcome(version, err, settle)
	return result{err: err}
}
