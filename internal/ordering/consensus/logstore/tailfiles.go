package logstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// tailFiles overwrites two files in turn, so that a torn write leaves the previous marker. They are siblings of
// the log's directory, and outlast its loss. It is not safe for concurrent use.
type tailFiles struct {
	fs           vfs.FS
	logDirectory string
	// files are nil until their first write.
	files [2]vfs.File
	// capacityBytes is the length of the durable, valid sectors of each of files.
	capacityBytes [2]int
	// sequence is that of the newest stored marker.
	sequence uint64
	// lastEntry is that of the last marker that was written since Open, or nil.
	lastEntry *consensuspb.Position
	encoder   markerEncoder
}

// storedTail is the content of both marker files.
type storedTail struct {
	// tailMarker is the newest marker with a readable header, or nil.
	tailMarker *consensuspb.TailMarker
	// markerDamage and markerLoss describe the files in the states markerDamaged and markerUnreadable, or are nil.
	markerDamage, markerLoss error
}

func (t *tailFiles) getPath(fileIndex uint64) string {
	return fmt.Sprint(t.logDirectory, ".tail", fileIndex)
}

func (t *tailFiles) readMarkers() (stored storedTail, _ error) {
	for fileIndex := range uint64(len(t.files)) {
		var content []byte
		path := t.getPath(fileIndex)
		file, err := t.fs.Open(path)
		if err == nil {
			content, err = io.ReadAll(file)
			err = errors.Join(err, file.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
			return stored, err
		}
		marker, state := decodeMarker(content)
		switch state {
		case markerDamaged:
			stored.markerDamage = fmt.Errorf("tail marker %s is damaged: %w", path, cmp.Or(err, wal.ErrCorrupt))
		case markerUnreadable:
			stored.markerLoss = fmt.Errorf("tail marker %s is unreadable: %w", path, cmp.Or(err, wal.ErrCorrupt))
		}
		if marker.GetSequence() > t.sequence {
			stored.tailMarker, t.sequence = marker, marker.Sequence
		}
	}
	return stored, nil
}

// writeMarker makes marker durable.
func (t *tailFiles) writeMarker(marker *consensuspb.TailMarker) error {
	t.sequence++
	marker.Sequence, t.lastEntry = t.sequence, marker.LastEntry
	content, err := t.encoder.encodeMarker(marker)
	if err != nil {
		return err
	}
	fileIndex := t.sequence % uint64(len(t.files))
	if len(content) > t.capacityBytes[fileIndex] {
		// The second copy only provides valid sectors for larger markers.
		return t.replaceFile(fileIndex, bytes.Repeat(content, 2))
	}
	if _, err := t.files[fileIndex].WriteAt(content, 0); err != nil {
		return err
	}
	return t.files[fileIndex].SyncData()
}

// writeBothFiles leaves no damaged or missing file.
func (t *tailFiles) writeBothFiles(marker *consensuspb.TailMarker) error {
	if err := t.writeMarker(marker); err != nil {
		return err
	}
	return t.writeMarker(marker)
}

func (t *tailFiles) replaceFile(fileIndex uint64, content []byte) error {
	if err := durable.ReplaceFileInPages(t.fs, t.getPath(fileIndex), content); err != nil {
		return err
	}
	file, err := t.fs.OpenReadWrite(t.getPath(fileIndex), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	previous := t.files[fileIndex]
	if t.files[fileIndex], t.capacityBytes[fileIndex] = file, len(content); previous == nil {
		return nil
	}
	return previous.Close()
}

func (t *tailFiles) closeFiles() (err error) {
	for fileIndex, file := range t.files {
		if t.files[fileIndex], t.capacityBytes[fileIndex] = nil, 0; file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
