package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// A pin keeps the records of a segment readable by a PinnedReader after the segment's removal. It is an empty file with
// pinSuffix, and the removal renames the segment over it. So Open replays no removed segment, and needs no list of pins.
const pinSuffix = ".pinned"

type segmentPin struct {
	// fileBytes is 0 until the segment is removed.
	fileBytes int64
	// isRecyclable is false if the log has found the file unfit for reuse.
	isRecyclable bool
}

// PinSegment durably pins a segment, or returns ErrSegmentRemoved. It must not run concurrently with another
// PinSegment or UnpinSegment of that segment.
func (l *Log) PinSegment(number uint64) error {
	l.mutex.Lock()
	_, isPinned := l.pins[number]
	l.mutex.Unlock()
	if isPinned {
		return nil
	}
	// The creation may wait for the space that a removal frees, so it holds no lock.
	file, err := l.options.FS.Create(l.getPath(number, pinSuffix), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close(), durable.SyncDirectory(l.options.FS, l.options.Directory))
	}
	if err != nil {
		return fmt.Errorf("pin segment %d in %s: %w", number, l.options.Directory, err)
	}
	l.mutex.Lock()
	_, exists := l.findSegment(number)
	if exists {
		l.pins[number] = segmentPin{}
	}
	l.mutex.Unlock()
	if !exists {
		return errors.Join(ErrSegmentRemoved, l.options.FS.Remove(l.getPath(number, pinSuffix)))
	}
	return nil
}

// UnpinSegment durably removes the pin of a segment. isSuspect excludes its file from reuse.
func (l *Log) UnpinSegment(number uint64, isSuspect bool) error {
	l.recoveryLock <- struct{}{}
	defer func() { <-l.recoveryLock }()
	l.mutex.Lock()
	isRecycled := l.pins[number].isRecyclable && !isSuspect && l.needsSpare(number)
	delete(l.pins, number)
	l.mutex.Unlock()
	if err := l.removeFile(number, pinSuffix, isRecycled); err != nil {
		return l.fail(fmt.Errorf("unpin segment %d in %s: %w", number, l.options.Directory, err))
	}
	return nil
}

// ListPinnedSegments returns the pinned segments in any order. Bytes is 0 for one that has not been removed.
func (l *Log) ListPinnedSegments() []SegmentInfo {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	infos := make([]SegmentInfo, 0, len(l.pins))
	for number, pin := range l.pins {
		infos = append(infos, SegmentInfo{Number: number, Bytes: pin.fileBytes})
	}
	return infos
}

// PinnedReader reads the records of pinned segments, whether or not their Log is open. It is not safe for concurrent use.
type PinnedReader struct {
	FS        vfs.FS
	Directory string

	// file is nil, or that of segment.
	file    vfs.File
	segment uint64
}

// ReadPayload returns the payload at position. It verifies the payload's checksum, but not that the file is
// still that of the segment, so the caller must authenticate the content. A missing file is ErrCorrupt.
func (r *PinnedReader) ReadPayload(position Position) ([]byte, error) {
	if position.Length > MaxRecordBytes {
		return nil, newRecordError(position.Segment, position.Offset)
	}
	if err := r.openSegment(position.Segment); err != nil {
		return nil, err
	}
	record := make([]byte, RecordOverheadBytes+position.Length)
	byteCount, err := r.file.ReadAt(record, int64(position.Offset))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read segment %d at offset %d: %w", position.Segment, position.Offset, durable.ClassifyReadError(err, ErrCorrupt))
	}
	payload := record[RecordOverheadBytes:]
	if byteCount < len(record) || binary.LittleEndian.Uint32(record[payloadChecksumOffset:]) != codec.ComputeChecksum(payload) {
		return nil, newRecordError(position.Segment, position.Offset)
	}
	return payload, nil
}

func (r *PinnedReader) openSegment(number uint64) error {
	if r.file != nil && r.segment == number {
		return nil
	}
	r.Close()
	// A concurrent removal renames the first path to the second.
	for _, suffix := range []string{segmentSuffix, pinSuffix} {
		if file, err := r.FS.Open(r.FS.PathJoin(r.Directory, getFileName(number, suffix))); err == nil {
			r.file, r.segment = file, number
			return nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return durable.ClassifyReadError(err, ErrCorrupt)
		}
	}
	return fmt.Errorf("pinned segment %d is missing: %w", number, ErrCorrupt)
}

// Close closes the file of the last read.
func (r *PinnedReader) Close() {
	if r.file != nil {
		closeFiles([]vfs.File{r.file})
		r.file = nil
	}
}
