package segment

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// TermsVersion identifies the mapping from bodies to terms. A file of another version is refused, and so rebuilt.
const TermsVersion = analysis.Version + ", " + extraction.Version

// ErrCorrupt reports a segment file that is damaged or has another format or tokenizer version.
var ErrCorrupt = errors.New("corrupt text segment")

const (
	formatVersion = 4
	footerBytes   = 16
	pageBytes     = 4096
	// flushBytes is the unit of file writes and of throttling.
	flushBytes = 256 << 10
	// writebackBytes bounds dirty pages, so that the final sync does not stall other writers.
	writebackBytes = 1 << 20
)

func (s *Segment) newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w %q: %s", ErrCorrupt, s.path, fmt.Sprintf(format, arguments...))
}

// Open reads and verifies the metadata of a segment file. The body is verified as it is read.
func Open(fs vfs.FS, path string) (*Segment, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	s := &Segment{file: file, path: path}
	if err := s.loadMetadata(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.initialize()
	return s, nil
}

// minSlowReadDuration exceeds the latency of a working disk.
const minSlowReadDuration = 50 * time.Millisecond

// SumSlowReadDurations returns the total duration of the finished reads of segments that took at least minSlowReadDuration.
func SumSlowReadDurations(segments []*Segment) (total time.Duration) {
	for _, s := range segments {
		total += time.Duration(s.slowReadNanoseconds.Load())
	}
	return total
}

func (s *Segment) readFile(buffer []byte, offset int64) error {
	startTime := time.Now()
	count, err := s.file.ReadAt(buffer, offset)
	if duration := time.Since(startTime); duration >= minSlowReadDuration {
		s.slowReadNanoseconds.Add(int64(duration))
	}
	switch {
	case count == len(buffer):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return s.newCorruptionError("the file ends before offset %d", offset+int64(len(buffer)))
	}
	return fmt.Errorf("read text segment %q at offset %d: %w", s.path, offset, durable.ClassifyReadError(err, ErrCorrupt))
}

func (s *Segment) loadMetadata() error {
	info, err := s.file.Stat()
	if err != nil {
		return err
	}
	if s.fileBytes = info.Size(); s.fileBytes < footerBytes {
		return s.newCorruptionError("the file has only %d bytes", s.fileBytes)
	}
	var footer [footerBytes]byte
	if err := s.readFile(footer[:], s.fileBytes-footerBytes); err != nil {
		return err
	}
	if version := binary.LittleEndian.Uint32(footer[8:]); version != formatVersion {
		return s.newCorruptionError("format version %d, expected %d", version, formatVersion)
	}
	s.bodyBytes = int64(binary.LittleEndian.Uint64(footer[:]))
	if s.bodyBytes < 0 || s.bodyBytes > s.fileBytes-footerBytes {
		return s.newCorruptionError("body length %d in a file of %d bytes", s.bodyBytes, s.fileBytes)
	}
	tail := make([]byte, s.fileBytes-s.bodyBytes)
	if err := s.readFile(tail, s.bodyBytes); err != nil {
		return err
	}
	if codec.ComputeChecksum(tail[:len(tail)-4]) != binary.LittleEndian.Uint32(footer[12:]) {
		return s.newCorruptionError("metadata checksum mismatch")
	}
	if err := s.decodeMetadata(tail[:len(tail)-footerBytes]); err != nil {
		return s.newCorruptionError("metadata: %v", err)
	}
	return nil
}

func (s *Segment) decodeMetadata(metadata []byte) error {
	reader := codec.NewReader(metadata)
	if version := string(reader.ReadBytes()); version != TermsVersion {
		return fmt.Errorf("tokenizer version %.200q, expected %q", version, TermsVersion)
	}
	documentCount := reader.ReadCount()
	ids, tokenCounts := make([]uint32, documentCount), make([]uint32, documentCount)
	var id uint64
	for ordinal := range ids {
		delta := reader.ReadUvarint()
		if (delta == 0 && ordinal > 0) || delta > math.MaxUint32-id {
			return codec.ErrMalformed
		}
		id += delta
		ids[ordinal], tokenCounts[ordinal] = uint32(id), saturateUint32(reader.ReadUvarint())
	}
	s.setDocuments(ids, tokenCounts)
	s.blocks = make([]dictionaryBlock, reader.ReadCount())
	var end int64
	for index := range s.blocks {
		s.firstTerms = append(s.firstTerms, reader.ReadBytes()...)
		extent, byteCount, summaryBytes := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
		if extent > uint64(s.bodyBytes-end) || byteCount > min(extent, math.MaxUint16) || byteCount == 0 || summaryBytes > min(extent-byteCount, math.MaxUint16) {
			return codec.ErrMalformed
		}
		end += int64(extent)
		s.blocks[index] = dictionaryBlock{end: end, firstTermEnd: int64(len(s.firstTerms)), byteCount: uint32(byteCount), summaryBytes: uint32(summaryBytes)}
	}
	s.readTableMetadata(&reader)
	s.pageChecksums = make([]uint32, (s.bodyBytes+pageBytes-1)/pageBytes)
	for index := range s.pageChecksums {
		s.pageChecksums[index] = reader.ReadUint32()
	}
	return reader.Finish()
}

// encodeTail returns the metadata and the footer.
func (s *Segment) encodeTail(pageChecksums []uint32) []byte {
	tail := binary.AppendUvarint(codec.AppendBytes(nil, TermsVersion), uint64(s.GetDocumentCount()))
	previousID, tokenCounts := uint32(0), s.GetTokenCounts()
	for ordinal, id := range s.GetIDs() {
		tail = binary.AppendUvarint(binary.AppendUvarint(tail, uint64(id-previousID)), uint64(tokenCounts[ordinal]))
		previousID = id
	}
	tail = binary.AppendUvarint(tail, uint64(len(s.blocks)))
	var previousEnd int64
	for index, block := range s.blocks {
		tail = codec.AppendBytes(tail, s.getFirstTerm(index))
		tail = binary.AppendUvarint(binary.AppendUvarint(tail, uint64(block.end-previousEnd)), uint64(block.byteCount))
		tail, previousEnd = binary.AppendUvarint(tail, uint64(block.summaryBytes)), block.end
	}
	tail = s.appendTableMetadata(tail)
	for _, checksum := range pageChecksums {
		tail = binary.LittleEndian.AppendUint32(tail, checksum)
	}
	tail = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(tail, uint64(s.bodyBytes)), formatVersion)
	return binary.LittleEndian.AppendUint32(tail, codec.ComputeChecksum(tail))
}

// WriteFile writes the segment to path and syncs the file and its directory. The segment itself
// stays where it is; Open returns one that is backed by the new file.
func (s *Segment) WriteFile(fs vfs.FS, path string) error {
	writer, err := createFile(fs, path, false)
	if err != nil {
		return err
	}
	if err := s.visitBody(writer.writePages); err != nil {
		writer.abort()
		return err
	}
	return writer.finish(s)
}

// Verify reads the whole body and returns ErrCorrupt if a page does not match its checksum.
func (s *Segment) Verify(ctx context.Context) error {
	return s.visitBody(func([]byte) error { return ctx.Err() })
}

func (s *Segment) visitBody(visit func(pages []byte) error) error {
	var reader bodyReader
	for offset := int64(0); offset < s.bodyBytes; offset += flushBytes {
		pages, err := reader.readRange(s, offset, min(flushBytes, s.bodyBytes-offset))
		if err == nil {
			err = visit(pages)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fileWriter writes one segment file.
type fileWriter struct {
	fs            vfs.FS
	path          string
	file          vfs.File
	isTemporary   bool
	pageChecksums []uint32
	buffer        []byte
}

func createFile(fs vfs.FS, path string, isTemporary bool) (*fileWriter, error) {
	if isTemporary {
		if err := fs.MkdirAll(fs.PathDir(path), 0o700); err != nil {
			return nil, err
		}
	}
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes, NoSyncOnClose: true})
	return &fileWriter{fs: fs, path: path, file: file, isTemporary: isTemporary}, nil
}

// writePages appends whole pages of the body. Only the last call may end with a partial page.
func (w *fileWriter) writePages(pages []byte) error {
	for offset := 0; offset < len(pages); offset += pageBytes {
		w.pageChecksums = append(w.pageChecksums, codec.ComputeChecksum(pages[offset:min(offset+pageBytes, len(pages))]))
	}
	// vfs.File.Write may modify its argument, which can be the body of a live segment.
	w.buffer = append(w.buffer[:0], pages...)
	_, err := w.file.Write(w.buffer)
	return err
}

// finish appends the metadata of s and closes the file. It removes the file on failure.
func (w *fileWriter) finish(s *Segment) error {
	_, err := w.file.Write(s.encodeTail(w.pageChecksums))
	if err == nil && !w.isTemporary {
		err = w.file.Sync()
	}
	if err = errors.Join(err, w.file.Close()); err == nil && !w.isTemporary {
		err = syncDirectory(w.fs, w.fs.PathDir(w.path))
	}
	if err != nil {
		w.removeFile()
	}
	return err
}

func (w *fileWriter) abort() {
	_ = w.file.Close()
	w.removeFile()
}

// removeFile ignores errors: no manifest names the file, so its owner collects it as garbage.
func (w *fileWriter) removeFile() { _ = w.fs.Remove(w.path) }

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
