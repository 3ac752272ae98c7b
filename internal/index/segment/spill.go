package segment

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// defaultSpillBytes is the memory that one document may add to a Writer before it is spilled.
	defaultSpillBytes = 32 << 20
	// maxBufferBytes keeps the buffer's offsets within 32 bits if the caller does not call Finish.
	maxBufferBytes = 1 << 30
	// maxRunCount bounds the open spill files.
	maxRunCount = 64
)

// SetSpill makes the writer move the postings of a large document to temporary files in directory,
// which it creates on demand, so that its memory stays bounded. The files are named spill-*.tmp.
// Those left by a crash may be deleted.
func (w *Writer) SetSpill(fs vfs.FS, directory string) {
	w.spillFS, w.spillDirectory = fs, directory
}

func (w *Writer) newSpillOutput() MergeOutput {
	if w.spillFS == nil {
		return MergeOutput{}
	}
	path := w.spillFS.PathJoin(w.spillDirectory, fmt.Sprintf("spill-%016x.tmp", rand.Uint64()))
	return MergeOutput{FS: w.spillFS, Path: path, isTemporary: true}
}

// spillBuffer encodes the buffer as a run. The last document stays open and continues in the next.
func (w *Writer) spillBuffer() {
	if len(w.ids) == 0 {
		return
	}
	run, err := w.encodeBuffer(w.newSpillOutput())
	if err == nil && len(w.runs) == maxRunCount {
		var merged *Segment
		if merged, err = mergeInputs(context.Background(), w.runs, w.newSpillOutput()); err == nil {
			w.releaseRuns()
			w.addRun(merged)
		}
	}
	if run != nil {
		w.addRun(run)
	}
	if err != nil {
		w.err = fmt.Errorf("spill postings to %q: %w", w.spillDirectory, err)
		return
	}
	last := len(w.ids) - 1
	id, position := w.ids[last], uint64(w.tokenCounts[last])
	if last == 0 {
		position += w.firstPosition
	}
	w.clearBuffer()
	w.ids, w.tokenCounts = append(w.ids, id), append(w.tokenCounts, 0)
	w.firstPosition, w.documentStartBytes = position, 0
}

func (w *Writer) addRun(run *Segment) {
	w.runs = append(w.runs, mergeInput{segment: run, keep: run.documents.Clone()})
}

func (w *Writer) releaseRuns() {
	for _, run := range w.runs {
		run.segment.Release()
	}
	w.runs = nil
}
