package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
)

// packJob is the part of a snapshot that one table lists, and that the backup may lack.
type packJob struct {
	objects      table
	encodedTable []byte
	// isPackSaved is set if a remote pack has the same table. Otherwise overlappingPacks are the local ones that may have its bodies.
	isPackSaved      bool
	overlappingPacks []digest
	// bodyIndexes has the index in objects of each distinct body to save, in ascending order.
	bodyIndexes []int
	// references has the one for each of bodyIndexes. They are nil without a hold.
	references []quire.BodyReference
}

func (j *packJob) listObjects() []*quire.ObjectInfo {
	objects := make([]*quire.ObjectInfo, len(j.bodyIndexes))
	for position, index := range j.bodyIndexes {
		objects[position] = &j.objects[index]
	}
	return objects
}

func (j *packJob) encodeJob() []byte {
	encoded := []byte{0}
	if j.isPackSaved {
		encoded[0] = 1
	}
	encoded = binary.AppendUvarint(appendDigests(codec.AppendBytes(encoded, j.encodedTable), j.overlappingPacks), uint64(len(j.bodyIndexes)))
	for position, index := range j.bodyIndexes {
		encoded = codec.AppendBytes(binary.AppendUvarint(encoded, uint64(index)), []byte(j.references[position]))
	}
	return encoded
}

func decodePackJob(encoded []byte) (job *packJob, err error) {
	reader := codec.NewReader(encoded)
	job = &packJob{isPackSaved: reader.ReadUint8() == 1, encodedTable: reader.ReadBytes(), overlappingPacks: readDigests(&reader)}
	for range reader.ReadCount() {
		job.bodyIndexes, job.references = append(job.bodyIndexes, int(reader.ReadUvarint())), append(job.references, reader.ReadBytes())
	}
	job.objects, err = decodeTable(job.encodedTable)
	return job, errors.Join(reader.Finish(), err)
}

// submitJob submits the pack of job and each of its large bodies.
func (w *writer) submitJob(ctx context.Context, submit transferSubmitter, job *packJob) {
	if !job.isPackSaved {
		submit(workerMemoryBytes, func() error {
			defer w.options.Progress.AddDone(job.objects.countPacked())
			return w.savePack(ctx, job)
		})
	}
	for position, info := range job.listObjects() {
		if isPacked(info) {
			continue
		}
		transfer := bodyTransfer{updater: w.updater, info: info, stream: w.bodies.newStream(info.Key, job.references[position]), counters: w.options.Progress}
		_, transfer.isAbsent = w.lookUpRemoteBody(info.SHA256)
		submit(estimateStreamMemory(info), func() error {
			defer w.options.Progress.AddDone(1, 0)
			return transfer.saveBody(ctx)
		})
	}
}

// savePack reads from the cluster only the bodies that no overlapping pack has.
func (w *writer) savePack(ctx context.Context, job *packJob) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	name, objects := sha256.Sum256(job.encodedTable), job.listObjects()
	bodies := make(map[digest][]byte, len(objects))
	for _, overlapping := range job.overlappingPacks {
		_, savedBodies, err := w.readPack(overlapping)
		switch {
		case errors.Is(err, ErrDamaged):
			w.options.Warn(err.Error() + "; reading its objects again")
		case err != nil:
			return err
		case overlapping == name:
			return nil
		}
		for _, info := range objects {
			if body, isSaved := savedBodies[info.SHA256]; isSaved {
				bodies[info.SHA256] = body
			}
		}
	}
	var missing []*quire.ObjectInfo
	var references []quire.BodyReference
	for position, info := range objects {
		if _, isSaved := bodies[info.SHA256]; !isSaved && isPacked(info) {
			missing, references = append(missing, info), append(references, job.references[position])
		}
	}
	if len(missing) > 0 {
		fetched, err := w.bodies.readBodies(ctx, missing, references)
		if err != nil {
			return err
		}
		for index, info := range missing {
			bodies[info.SHA256] = fetched[index]
			w.transferredBytes.Add(info.Size)
		}
	}
	return w.writePack(job.objects, job.encodedTable, bodies)
}

// planJob adds objects to the manifest, and returns their job without references. That is nil if the backup has all their files.
func (w *writer) planJob(objects table, overlapping []savedPack) *packJob {
	job := &packJob{objects: objects, encodedTable: objects.encodeTable()}
	name := sha256.Sum256(job.encodedTable)
	w.manifest.packs = append(w.manifest.packs, name)
	for _, pack := range overlapping {
		job.overlappingPacks = append(job.overlappingPacks, pack.name)
	}
	if w.IsRemote() {
		job.isPackSaved = slices.Contains(job.overlappingPacks, name) && !w.HasPendingRemoval(formatFileName(packsName, name))
		if job.overlappingPacks = nil; job.isPackSaved {
			w.options.Progress.AddDone(objects.countPacked())
		}
	}
	smallBodies := make(map[digest]bool, len(objects))
	for index := 0; index < len(objects) && !objects.hasHiddenRecords(); index++ {
		info, isNeeded := &objects[index], false
		w.manifest.objectCount++
		w.manifest.byteCount += info.Size
		if isPacked(info) {
			isNeeded, smallBodies[info.SHA256] = !job.isPackSaved && info.Size > 0 && !smallBodies[info.SHA256], true
		} else {
			isSaved, _ := w.lookUpRemoteBody(info.SHA256)
			if isNeeded, w.largeBodies[info.SHA256] = !isSaved && !w.largeBodies[info.SHA256], true; !isNeeded {
				w.options.Progress.AddDone(1, info.Size)
			}
		}
		if isNeeded {
			job.bodyIndexes = append(job.bodyIndexes, index)
		}
	}
	if job.references = make([]quire.BodyReference, len(job.bodyIndexes)); job.isPackSaved && len(job.bodyIndexes) == 0 {
		return nil
	}
	return job
}
