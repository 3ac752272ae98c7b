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
	writebackBytes = 1 << 20
)

// runWriter encodes ascending items into a run file. output keeps the first write error.
type runWriter struct {
	info             *certifierpb.OutcomeRun
	output           *bufio.Writer
	block, index     []byte
	blockCount       uint64
	previousSnapshot uint64
	filter           filter
}

// writeRun creates, syncs and opens a run of the items that produce adds. The caller sets the level
// and the version bounds of info. The file of a failed call stays until the next Open.
func (s *Store) writeRun(info *certifierpb.OutcomeRun, maxChosenIDCount uint64, produce func(*runWriter) error) (*run, error) {
	info.FileNumber = s.allocateFileNumber()
	err := s.createFile(info.FileNumber, func(file vfs.File) error {
		writer := &runWriter{info: info, output: bufio.NewWriterSize(file, writeBufferBytes), filter: newFilter(maxChosenIDCount)}
		if err := produce(writer); err != nil {
			return err
		}
		return writer.finish()
	})
	if err != nil {
		return nil, err
	}
	return openRun(s.fileSystem, s.getPath(info.FileNumber), info)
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
		w.filter.add(it.key)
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
	w.writeSection(w.block)
	w.block = w.block[:0]
}

func (w *runWriter) writeSection(section []byte) {
	section = binary.LittleEndian.AppendUint32(section, codec.ComputeChecksum(section))
	w.info.FileBytes += uint64(len(section))
	w.info.FileChecksum = codec.UpdateChecksum(w.info.FileChecksum, section)
	_, _ = w.output.Write(section) // Flush reports the error.
}

func (w *runWriter) finish() error {
	if len(w.block) > 0 {
		w.finishBlock()
	}
	w.info.MetadataOffset = w.info.FileBytes
	metadata := append(binary.AppendUvarint([]byte{runFormatVersion}, w.blockCount), w.index...)
	w.writeSection(codec.AppendBytes(metadata, w.filter))
	return w.output.Flush()
}
