package pagestore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/rowstore"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	manifestName = "manifest"
	// formatVersion versions the manifest and everything that it refers to.
	formatVersion = 1
	// rowRunsMarker would otherwise refer to file 0, which does not exist.
	rowRunsMarker = "\x00\x00"
)

// manifest is the root of a checkpoint.
type manifest struct {
	metadata       []byte
	floors         versionmap.Map
	appliedVersion keyspace.Version
	lastSegment    uint64
	// groups locates the directory groups in key order. It is empty after a reset.
	groups   []location
	segments []segmentSummary
	// rowRuns is the state of the row store. Unless it is empty, it ends the encoding, after rowRunsMarker.
	rowRuns []byte
}

type segmentSummary struct {
	number     uint64
	maxVersion keyspace.Version
	stored     storedSegment
	// referencedFiles precede the other fields in the encoding. Each follows a 0, which is no segment number.
	referencedFiles fileNumbers
}

func (m manifest) encode() []byte {
	buffer := codec.AppendBytes(codec.AppendBytes(nil, m.metadata), m.floors.Append(nil))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, m.appliedVersion), m.lastSegment)
	buffer = binary.AppendUvarint(buffer, uint64(len(m.groups)))
	for _, next := range m.groups {
		buffer = appendLocation(buffer, next)
	}
	for _, next := range m.segments {
		for _, number := range next.referencedFiles {
			buffer = binary.AppendUvarint(append(buffer, 0), uint64(number))
		}
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, next.number), next.maxVersion)
		buffer = binary.AppendUvarint(appendLocation(buffer, next.stored.table), uint64(next.stored.blocksBytes))
	}
	if len(m.rowRuns) > 0 {
		buffer = append(append(buffer, rowRunsMarker...), m.rowRuns...)
	}
	return buffer
}

func decodeManifest(encoded []byte) (m manifest, err error) {
	reader := codec.NewReader(encoded)
	m.metadata = append(m.metadata, reader.ReadBytes()...)
	m.floors, err = versionmap.Decode(reader.ReadBytes())
	m.appliedVersion, m.lastSegment = reader.ReadUvarint(), reader.ReadUvarint()
	for range reader.ReadCount() {
		m.groups = append(m.groups, readLocation(&reader))
	}
	for len(reader.GetRemaining()) > 0 {
		if rowRuns, isLast := bytes.CutPrefix(reader.GetRemaining(), []byte(rowRunsMarker)); isLast {
			m.rowRuns = rowRuns
			return m, err
		}
		next := segmentSummary{number: reader.ReadUvarint()}
		for ; next.number == 0 && reader.Err() == nil; next.number = reader.ReadUvarint() {
			next.referencedFiles.addNumber(uint32(reader.ReadUvarint()))
		}
		next.maxVersion = reader.ReadUvarint()
		next.stored = storedSegment{table: readLocation(&reader), blocksBytes: uint32(reader.ReadUvarint())}
		m.segments = append(m.segments, next)
	}
	return m, errors.Join(err, reader.Finish())
}

func (s *Store) getManifestPath() string {
	return s.config.FS.PathJoin(s.config.Directory, manifestName)
}

func (s *Store) writeManifest(target vfs.FS, m manifest) error {
	return durable.WriteFile(target, s.getManifestPath(), formatVersion, m.encode())
}

// readManifest returns the zero manifest for a store that has had no checkpoint.
func (s *Store) readManifest() (m manifest, err error) {
	encoded, err := durable.ReadFile(s.config.FS, s.getManifestPath(), formatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	} else if err == nil {
		m, err = decodeManifest(encoded)
	}
	if errors.Is(err, durable.ErrCorrupt) || errors.Is(err, codec.ErrMalformed) {
		err = fmt.Errorf("%w: %w", store.ErrCorrupt, err)
	}
	return m, err
}

// encodeGroup returns the stored form of pages in the given states.
func encodeGroup(pages []*page, images []pageImage) []byte {
	buffer := codec.AppendBytes(make([]byte, 0, 64*len(pages)), pages[0].keyRange.Start)
	for index, p := range pages {
		sharedLength := keyspace.GetCommonPrefixLength(p.keyRange.Start, p.keyRange.End)
		buffer = codec.AppendBytes(binary.AppendUvarint(buffer, uint64(sharedLength)), p.keyRange.End[sharedLength:])
		image := &images[index]
		buffer = appendLink(binary.AppendUvarint(buffer, p.generation), image.head)
		if image.patch == "" {
			buffer = appendLocation(buffer, image.location)
		} else {
			buffer = appendLocation(appendLocation(buffer, patchedLocation), image.location)
			buffer = codec.AppendBytes(binary.AppendUvarint(buffer, uint64(image.size)), image.patch)
		}
	}
	return buffer
}

// decodeGroup returns evicted pages, which must begin at start.
func decodeGroup(encoded []byte, start string) ([]*page, error) {
	reader := codec.NewReader(encoded)
	if string(reader.ReadBytes()) != start || len(reader.GetRemaining()) == 0 {
		reader.Fail()
	}
	var pages []*page
	for len(reader.GetRemaining()) > 0 {
		sharedLength := min(reader.ReadUvarint(), uint64(len(start)))
		p := &page{keyRange: keyspace.Range{Start: start, End: start[:sharedLength] + string(reader.ReadBytes())}}
		if p.keyRange.IsEmpty() {
			reader.Fail()
			break
		}
		p.envelope, p.generation, p.head, p.location = newEnvelope(p.keyRange), reader.ReadUvarint(), readLink(&reader), readLocation(&reader)
		p.size, pages, start = int(p.location.length), append(pages, p), p.keyRange.End
		if p.location == patchedLocation {
			p.location, p.size, p.patch = readLocation(&reader), int(reader.ReadUvarint()), string(reader.ReadBytes())
		}
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("%w: directory group: %w", store.ErrCorrupt, err)
	}
	return pages, nil
}

// loadCheckpoint reads the manifest and the directory. Pages and history are read on demand.
func (s *Store) loadCheckpoint() error {
	m, err := s.readManifest()
	if err != nil {
		return err
	}
	if s.rowStore, err = rowstore.Open(s.config, s.options.Rows, m.rowRuns); err != nil {
		return err
	}
	summary := newCheckpointSummary()
	groups, start := make([]*group, len(m.groups)), ""
	for index, source := range m.groups {
		encoded, err := s.files.read(source, nil)
		if err != nil {
			return err
		}
		pages, err := decodeGroup(encoded, start)
		if err != nil {
			return err
		}
		summary.addGroup(sha256.Sum256(encoded), source)
		for _, p := range pages {
			summary.addPage(p.location.file, p.size)
			s.patchBytes.Add(int64(len(p.patch)))
			s.lastGeneration = max(s.lastGeneration, p.generation)
		}
		groups[index], start = newGroup(pages), pages[len(pages)-1].keyRange.End
	}
	if len(groups) == 0 {
		groups = append(groups, newGroup([]*page{s.newEmptyPage(keyspace.FullRange)}))
	} else if start != keyspace.MaxBound {
		return fmt.Errorf("%w: the directory ends at key %q", store.ErrCorrupt, start)
	}
	segments := make([]*segment, len(m.segments))
	for index, next := range m.segments {
		segments[index] = &segment{number: next.number, maxVersion: next.maxVersion, stored: next.stored, referencedFiles: next.referencedFiles}
		summary.addSegment(next)
		s.history.maxVersion = max(s.history.maxVersion, next.maxVersion)
	}
	s.directory.replaceGroups(0, 0, groups)
	s.history.segments.Store(&segments)
	s.history.sealedNumber.Store(m.lastSegment)
	s.history.writtenNumber, s.history.evictedNumber, s.appliedVersion = m.lastSegment, m.lastSegment, m.appliedVersion
	s.floors.Store(&m.floors)
	// A new file must not take the number of a lost one, or it would look referenced.
	for number := range summary.liveBytes {
		s.files.lastNumber = max(s.files.lastNumber, number)
	}
	for number := range summary.referencedFiles {
		s.files.lastNumber = max(s.files.lastNumber, number)
	}
	s.publishFileUsages(nil)
	s.checkpoint = checkpointState{metadata: m.metadata, groups: summary.groups}
	s.storedPageBytes.Store(summary.pageBytes)
	if len(m.groups) == 0 {
		return nil // The manifest may be lost.
	}
	// Former spares and the files of an unfinished checkpoint may take the space that the next checkpoint needs.
	var garbage []uint32
	var usages []fileUsage
	for _, number := range s.files.listFullFiles() {
		if usage := summary.getFileUsage(number); usage.liveBytes > 0 || usage.isReferenced {
			usages = append(usages, usage)
		} else {
			garbage = append(garbage, number)
		}
	}
	s.publishFileUsages(usages)
	return s.files.removeFiles(s.files.releaseFiles(garbage))
}
