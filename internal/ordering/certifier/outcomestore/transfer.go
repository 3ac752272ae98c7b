package outcomestore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// verifyingReader passes the bytes of one run file through. It fails instead of returning the last
// of them if the checksum is wrong.
type verifyingReader struct {
	source    io.Reader
	name      string
	info      *certifierpb.OutcomeRun
	byteCount uint64
	checksum  uint32
}

func (r *verifyingReader) Read(buffer []byte) (int, error) {
	if r.byteCount == r.info.FileBytes {
		return 0, io.EOF
	}
	count, err := r.source.Read(buffer[:min(uint64(len(buffer)), r.info.FileBytes-r.byteCount)])
	r.byteCount += uint64(count)
	r.checksum = codec.UpdateChecksum(r.checksum, buffer[:count])
	switch isComplete := r.byteCount == r.info.FileBytes; {
	case isComplete && r.checksum != r.info.FileChecksum:
		return 0, newCorruptError(r.name, "fails its file checksum")
	case isComplete:
		return count, nil
	case errors.Is(err, io.EOF):
		return 0, newCorruptError(r.name, "ends after %d of %d bytes", r.byteCount, r.info.FileBytes)
	}
	return count, durable.ClassifyReadError(err, durable.ErrCorrupt)
}

// runStream is the concatenation of some open run files.
type runStream struct {
	io.Reader
	files []vfs.File
}

func (s *runStream) Close() error {
	var err error
	for _, file := range s.files {
		err = errors.Join(err, file.Close())
	}
	s.files = nil
	return err
}

// OpenRuns returns a verified stream of the decisions of the given runs from firstVersion on. The caller ensures that they are
// the last committed list during the call. The stream stays readable when they are removed later.
func (s *Store) OpenRuns(infos []*certifierpb.OutcomeRun, firstVersion keyspace.Version) (io.ReadCloser, error) {
	stream := &runStream{}
	var readers []io.Reader
	for _, info := range infos {
		if info.MaxVersion < firstVersion {
			continue
		}
		path := s.getPath(info.FileNumber)
		file, err := s.fileSystem.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			err = newCorruptError(path, "is missing")
		}
		if err != nil {
			return nil, errors.Join(err, stream.Close())
		}
		stream.files = append(stream.files, file)
		if info.MinVersion < firstVersion {
			readers = append(readers, &suffixReader{run: &run{info: info, path: path, file: file, cache: &s.pages}, firstVersion: firstVersion})
		} else {
			readers = append(readers, &verifyingReader{source: file, name: path, info: info})
		}
	}
	stream.Reader = io.MultiReader(readers...)
	return stream, nil
}

// Restore replaces the floors, and the decisions from firstVersion on, with those in source, a stream from OpenRuns of
// another store. The runs must hold all earlier decisions that are visible at floors. It calls
// commit like Flush, with local file numbers. If it fails before that, the store is unchanged.
// It is not concurrent with Put, Freeze or Advance.
func (s *Store) Restore(source io.Reader, infos []*certifierpb.OutcomeRun, firstVersion keyspace.Version, floors Floors, commit func([]*certifierpb.OutcomeRun) error) (err error) {
	previousRuns := s.runs
	var runs []*run
	defer func() {
		err = errors.Join(err, s.releaseRuns(slices.Concat(previousRuns, subtractRuns(runs, previousRuns))))
	}()
	for _, info := range infos {
		if info.MaxVersion < firstVersion {
			continue
		}
		received, err := s.receiveRun(source, info, firstVersion)
		if err != nil {
			return errors.Join(err, s.removeUnusedFiles())
		}
		runs = append(runs, received)
	}
	keptRuns, err := s.selectRunsBefore(firstVersion)
	if runs = append(keptRuns, runs...); err != nil {
		return errors.Join(fmt.Errorf("%w: %w", ErrOwnRun, err), s.removeUnusedFiles())
	}
	// A concurrent Get must not take the absence of a dropped decision for "undecided".
	if err := s.commitRuns(runs, func(infos []*certifierpb.OutcomeRun) error {
		err := commit(infos)
		if err == nil {
			s.raiseFloors(floors)
		}
		return err
	}); err != nil {
		return err
	}
	s.resetTables(runs, floors)
	return s.removeUnusedFiles()
}

func (s *Store) receiveRun(source io.Reader, remoteInfo *certifierpb.OutcomeRun, firstVersion keyspace.Version) (*run, error) {
	if remoteInfo.MinVersion < firstVersion {
		return s.receiveSuffix(source, remoteInfo, firstVersion)
	}
	info := remoteInfo.CloneVT()
	info.FileNumber = s.allocateFileNumber()
	if err := s.createFile(info.FileNumber, func(file vfs.File) error {
		name := fmt.Sprintf("%d of the snapshot", remoteInfo.FileNumber)
		_, err := io.Copy(file, &verifyingReader{source: source, name: name, info: info})
		return err
	}); err != nil {
		return nil, err
	}
	return s.openRun(info)
}
