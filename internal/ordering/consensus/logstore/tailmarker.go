package logstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// After a power loss, the wal cannot tell damage to its last records from a torn write. So no entry is reported as synced
// before a tail marker in another file names it. A marker that is synced concurrently with its batch has a copy
// of that batch, from which Open completes the log. Any other is synced afterward, so a log that ends before it is damaged.

const (
	// maxCopiedBytes bounds the records in a marker.
	maxCopiedBytes = 256 << 10
	// tailHeaderBytes is the size of a marker's length and CRC-32C, which precede it.
	tailHeaderBytes = 8
)

// tailFiles overwrites two files in turn, so that a torn write leaves the previous marker. They are siblings of
// the log's directory, and outlast its loss. It is not safe for concurrent use.
type tailFiles struct {
	fs           vfs.FS
	logDirectory string
	// files are nil until their first write.
	files [2]vfs.File
	// sequence is that of the newest stored marker.
	sequence uint64
	// lastEntry is that of the last marker that was written since Open, or nil.
	lastEntry *consensuspb.Position
}

func (t *tailFiles) getPath(fileIndex uint64) string {
	return fmt.Sprint(t.logDirectory, ".tail", fileIndex)
}

// readMarker returns the newest intact marker, or nil.
func (t *tailFiles) readMarker() (newest *consensuspb.TailMarker, err error) {
	for fileIndex := range uint64(len(t.files)) {
		var content []byte
		file, err := t.fs.Open(t.getPath(fileIndex))
		if err == nil {
			content, err = io.ReadAll(file)
			err = errors.Join(err, file.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
			return nil, err
		}
		reader, marker := codec.NewReader(content), &consensuspb.TailMarker{}
		length, checksum := reader.ReadUint32(), reader.ReadUint32()
		encoded := reader.ReadFixed(int(length))
		if reader.Err() == nil && codec.ComputeChecksum(encoded) == checksum && marker.UnmarshalVT(encoded) == nil && marker.Sequence > t.sequence {
			newest, t.sequence = marker, marker.Sequence
		}
	}
	return newest, nil
}

// writeMarker makes marker durable. The first write of a file replaces it, since it may be unreadable.
func (t *tailFiles) writeMarker(marker *consensuspb.TailMarker) error {
	t.sequence++
	marker.Sequence, t.lastEntry = t.sequence, marker.LastEntry
	fileIndex := t.sequence % uint64(len(t.files))
	if t.files[fileIndex] == nil {
		file, err := t.fs.Create(t.getPath(fileIndex), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		t.files[fileIndex] = file
		if err := durable.SyncDirectory(t.fs, t.fs.PathDir(t.logDirectory)); err != nil {
			return err
		}
	}
	content := make([]byte, tailHeaderBytes+marker.SizeVT())
	encoded := content[tailHeaderBytes:]
	if _, err := marker.MarshalToSizedBufferVT(encoded); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(content, uint32(len(encoded)))
	binary.LittleEndian.PutUint32(content[4:], codec.ComputeChecksum(encoded))
	if _, err := t.files[fileIndex].WriteAt(content, 0); err != nil {
		return err
	}
	return t.files[fileIndex].SyncData()
}

func (t *tailFiles) closeFiles() (err error) {
	for fileIndex, file := range t.files {
		if t.files[fileIndex] = nil; file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// buildTailMarker returns the marker after the appended writes, or nil if they change only the hard state. It copies
// their entries if those are small, and only extend a log that ended at previous, which may be nil.
func buildTailMarker(previous *consensuspb.Position, writes []Write) *consensuspb.TailMarker {
	marker := &consensuspb.TailMarker{PreviousEntry: previous, LastEntry: &consensuspb.Position{Index: previous.GetIndex()}}
	last, isCopied, copiedBytes := marker.LastEntry, previous != nil, 0
	for _, write := range writes {
		if write.Base != nil {
			last.Term, last.Index, isCopied = write.Base.Term, write.Base.Index, false
		}
		for i, entry := range write.Entries {
			copiedBytes += len(entry.Data) + wal.RecordOverheadBytes
			if isCopied = isCopied && entry.GetIndex() == last.Index+1 && copiedBytes <= maxCopiedBytes; isCopied {
				marker.Records = append(marker.Records, append(appendRecordHeader(nil, newEntryRecord(entry, write.State)), entry.Data...))
			}
			last.Term, last.Index, marker.Segment, marker.Offset = entry.GetTerm(), entry.GetIndex(), write.positions[i].Segment, write.positions[i].Offset
		}
	}
	if last.Term == 0 {
		return nil
	}
	if !isCopied {
		marker.PreviousEntry, marker.Records = nil, nil
	}
	return marker
}

// syncWrites makes the appended writes and their marker durable.
func (f *Files) syncWrites(writes []Write) error {
	marker := buildTailMarker(f.tail.lastEntry, writes)
	if len(marker.GetRecords()) > 0 {
		markerErr := make(chan error, 1)
		go func() { markerErr <- f.tail.writeMarker(marker) }()
		return errors.Join(f.wal.Sync(), <-markerErr)
	}
	if err := f.wal.Sync(); err != nil || marker == nil {
		return err
	}
	return f.tail.writeMarker(marker)
}

func (l *Log) getLastPosition() *consensuspb.Position {
	return &consensuspb.Position{Term: l.GetTerm(l.lastIndex), Index: l.lastIndex}
}

// listMissingRecords returns the records of marker that follow last, or nil if marker does not continue a log that ends there.
func listMissingRecords(marker *consensuspb.TailMarker, last *consensuspb.Position) [][]byte {
	if marker.PreviousEntry != nil && comparePositions(marker.PreviousEntry, last) == 0 {
		return marker.Records
	}
	index := slices.IndexFunc(marker.Records, func(payload []byte) bool {
		decoded, err := decodeRecord(payload)
		return err == nil && decoded.term == last.Term && decoded.index == last.Index
	})
	if index < 0 {
		return nil
	}
	return marker.Records[index+1:]
}

// applyTailMarker completes the replayed log from the stored marker, or else notes the damage if it lacks the marker's entry.
func (r *replayer) applyTailMarker(files *Files) error {
	marker, last := r.tailMarker, r.log.getLastPosition()
	if marker == nil {
		return nil
	}
	r.mergeVote(HardState{Term: marker.LastEntry.Term})
	if r.damage != nil || r.isInterrupted() {
		return nil
	}
	payloads := listMissingRecords(marker, last)
	if len(payloads) == 0 {
		// A later record may have replaced the marker's entry.
		isRecordMissing := cmp.Or(cmp.Compare(r.lastRecord.Segment, marker.Segment), cmp.Compare(r.lastRecord.Offset, marker.Offset)) < 0
		if isRecordMissing && comparePositions(last, marker.LastEntry) < 0 {
			r.noteDamage(fmt.Errorf("the log ends at index %d, but was synced through index %d: %w", last.Index, marker.LastEntry.Index, wal.ErrCorrupt))
		}
		return nil
	}
	for _, payload := range payloads {
		position, err := files.wal.Append(payload)
		if err == nil {
			err = r.replayRecord(position, payload)
		}
		if err != nil {
			return err
		}
	}
	// copyLog needs an empty segment.
	_, err := files.wal.Rotate()
	return err
}

// updateTailMarker makes a marker cover the replayed entries, since the node may acknowledge them without another write.
func (r *replayer) updateTailMarker(files *Files) error {
	last := r.log.getLastPosition()
	if r.damage != nil && (r.tailMarker == nil || comparePositions(last, r.tailMarker.LastEntry) <= 0) {
		return nil
	}
	return files.tail.writeMarker(&consensuspb.TailMarker{LastEntry: last, Segment: r.lastRecord.Segment, Offset: r.lastRecord.Offset})
}
