package outcomestore

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

const (
	writeBufferBytes = 64 << 10
	// writebackBytes spreads the writeback of a large run, so that it delays no log sync for long.
	writebackBytes = 256 << 10
)

// runWriter encodes ascending items into a run file. output keeps the first write error.
type runWriter struct {
	info             *certifierpb.OutcomeRun
	output           *bufio.Writer
	block, index     []byte
	blockCount       uint64
	previousSnapshot uint64
	// sectionChecksum covers the bytes since the last finishSection.
	sectionChecksum uint32
}

// writeRun creates, syncs and opens a run of the items that produce adds. The caller sets the level
// and the version bounds of info. The file of a failed call stays until the next Open.
func (s *Store) writeRun(info *certifierpb.OutcomeRun, produce func(*runWriter) error) (*run, error) {
	info.FileNumber = s.allocateFileNumber()
	err := s.createFile(info.FileNumber, func(file vfs.File) error {
		writer := &runWriter{info: info, output: bufio.NewWriterSize(file, writeBufferBytes)}
		if err := produce(writer); err != nil {
			return err
		}
		return writer.finish(s.fileSystem, s.getPath(info.FileNumber))
	})
	if err != nil {
		return nil, err
	}
	return s.openRun(info)
}

func (s *Store) createFile(fileNumber uint64, write func(vfs.File) error) error {
	path := s.getPath(fileNumber)
	file, err := s.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create outcome run %s: %w", path, err)
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes, NoSyncOnClose: true})
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write outcome run %s: %w", path, err)
	}
	return nil
}

func (w *runWriter) add(it item) {
	if len(w.block) == 0 {
		w.index = binary.LittleEndian.AppendUint64(binary.AppendUvarint(w.index, it.key.snapshot), it.key.high)
		w.index = binary.AppendUvarint(w.index, it.key.low)
		w.previousSnapshot = it.key.snapshot
	}
	w.block = appendItem(w.block, it, w.previousSnapshot, w.info.MinVersion)
	w.previousSnapshot = it.key.snapshot
	w.info.OutcomeCount++
	if it.key.isChosen() {
		w.info.ChosenIdCount++
	} else if w.info.MaxSnapshot = it.key.snapshot; w.info.MinSnapshot == 0 {
		w.info.MinSnapshot = it.key.snapshot
	}
	if len(w.block) >= targetBlockBytes {
		w.finishBlock()
	}
}

func (w *runWriter) finishBlock() {
	w.index = binary.AppendUvarint(w.index, uint64(len(w.block)+checksumBytes))
	w.blockCount++
	w.writeBytes(w.block)
	w.finishSection()
	w.block = w.block[:0]
}

func (w *runWriter) writeBytes(content []byte) {
	w.info.FileBytes += uint64(len(content))
	w.info.FileChecksum = codec.UpdateChecksum(w.info.FileChecksum, content)
	w.sectionChecksum = codec.UpdateChecksum(w.sectionChecksum, content)
	_, _ = w.output.Write(content) // Flush reports the error.
}

func (w *runWriter) finishSection() {
	w.writeBytes(binary.LittleEndian.AppendUint32(nil, w.sectionChecksum))
	w.sectionChecksum = 0
}

// finish writes the metadata. path names the file of output.
func (w *runWriter) finish(fileSystem vfs.FS, path string) error {
	if len(w.block) > 0 {
		w.finishBlock()
	}
	w.info.MetadataOffset = w.info.FileBytes
	filterBytes := computeFilterBytes(w.info.ChosenIdCount)
	w.writeBytes(binary.AppendUvarint([]byte{runFormatVersion}, w.blockCount))
	w.writeBytes(w.index)
	w.writeBytes(binary.AppendUvarint(nil, filterBytes))
	if filterBytes > 0 {
		if err := w.writeFilter(fileSystem, path, filterBytes); err != nil {
			return err
		}
	}
	w.finishSection()
	return w.output.Flush()
}

// writeFilter reads the chosen ids back from the file at path, so that one block of the filter is in memory at a time.
func (w *runWriter) writeFilter(fileSystem vfs.FS, path string, filterBytes uint64) error {
	if err := w.output.Flush(); err != nil {
		return err
	}
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	cursor := runCursor{run: &run{info: w.info, path: path, file: file}, handles: codec.NewReader(w.index)}
	var block filterBlock
	for offset, hasItem := uint64(0), cursor.advance(); offset < filterBytes; offset += filterBlockBytes {
		clear(block[:])
		for ; hasItem && cursor.item.key.isChosen() && getFilterOffset(cursor.item.key, filterBytes) == offset; hasItem = cursor.advance() {
			block.add(cursor.item.key)
		}
		w.writeBytes(block[:])
	}
	return errors.Join(cursor.err, file.Close())
}
