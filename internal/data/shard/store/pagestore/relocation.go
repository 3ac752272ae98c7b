package pagestore

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

// A pin may retain a few old values in each of many files. Their source pages are then copied, so that those files can be released.
// Other records hold the addresses of the following ones, so a record gets its new source in place.

const (
	// The varints of a source are padded to these lengths, which fit 2 million files of 256 MiB.
	sourceFileBytes   = 3
	sourceOffsetBytes = 4
	// relocationPercent of FileBytes bounds the sources and the live data of a file whose sources are copied.
	relocationPercent = 50
)

// appendSource is appendLocation with a length that does not depend on where the page is stored.
func appendSource(buffer []byte, source location) []byte {
	buffer = appendPaddedUvarint(appendPaddedUvarint(buffer, source.file, sourceFileBytes), source.offset, sourceOffsetBytes)
	return binary.LittleEndian.AppendUint32(binary.AppendUvarint(buffer, uint64(source.length)), source.checksum)
}

func appendPaddedUvarint(buffer []byte, value uint32, minBytes int) []byte {
	for range minBytes - 1 {
		buffer, value = append(buffer, byte(value)|0x80), value>>7
	}
	return binary.AppendUvarint(buffer, uint64(value))
}

// visitSources calls visit for each old value in records that has a source, with the encoding of that source.
func visitSources(records []byte, visit func(source location, encoded []byte)) {
	var reader recordReader
	for record := getRecord(records); record != nil; record = getRecord(records) {
		reader.openRecord(record)
		for value, isFound := reader.readValue(); isFound; value, isFound = reader.readValue() {
			if value.source.file != 0 {
				visit(value.source, reader.encodedSource)
			}
		}
		records = records[len(record):]
	}
}

// measureSources returns the value of segment.sourceBytes.
func measureSources(records []byte) map[uint32]int64 {
	sourceBytes, isCounted := map[uint32]int64{}, map[location]bool{}
	visitSources(records, func(source location, _ []byte) {
		if !isCounted[source] {
			isCounted[source] = true
			sourceBytes[source.file] += int64(source.length)
		}
	})
	return sourceBytes
}

// replaceRecords is rewriteSegment for records that may have other sources than before.
func (s *Store) replaceRecords(target *segment, records []byte) error {
	if err := s.rewriteSegment(target, records); err != nil || len(target.referencedFiles) == 0 {
		return err
	}
	target.sourceBytes = measureSources(records)
	for _, number := range target.referencedFiles {
		if _, isReferenced := target.sourceBytes[number]; !isReferenced {
			s.garbageBytes.Add(int64(s.options.FileBytes))
		}
	}
	target.referencedFiles = slices.Sorted(maps.Keys(target.sourceBytes))
	return nil
}

// relocateSources copies up to FileBytes of one segment's sources out of sparse files.
func (s *Store) relocateSources() (hasMore bool, err error) {
	s.ioLock.acquire()
	defer s.ioLock.release()
	segments := s.history.listSegments(0, s.history.sealedNumber.Load())
	// See reclaimHistory for the order.
	floors := s.GetFloors()
	// An urgent checkpoint frees the space for further copies.
	if !slices.ContainsFunc(segments, func(next *segment) bool { return len(next.sourceBytes) > 0 }) || s.isCheckpointFinishing.Load() || s.isCompactionUrgent() {
		return false, nil
	}
	isSparse := s.findSparseSourceFiles(segments)
	for _, next := range segments {
		var numbers fileNumbers
		var copiedBytes int64
		for _, number := range next.referencedFiles {
			if byteCount := next.sourceBytes[number]; byteCount > 0 && isSparse[number] && copiedBytes+byteCount <= int64(s.options.FileBytes) {
				numbers, copiedBytes = append(numbers, number), copiedBytes+byteCount
			}
		}
		if len(numbers) > 0 && s.config.Disk.HasRoomForCopy(s.config.Disk.GetPendingBytes()+2*copiedBytes+int64(s.options.SegmentBytes)) {
			s.hasGarbage.Store(true)
			err := s.copySources(next, floors, numbers)
			return err == nil, ignoreNoSpace(err)
		}
	}
	return false, nil
}

// findSparseSourceFiles returns the full files whose live data and sources are below relocationPercent.
func (s *Store) findSparseSourceFiles(segments []*segment) map[uint32]bool {
	fileBytes, retainedBytes, isSparse := int64(s.options.FileBytes), map[uint32]int64{}, map[uint32]bool{}
	for _, next := range segments {
		for _, number := range next.referencedFiles {
			if retainedBytes[number] += next.sourceBytes[number]; next.sourceBytes == nil {
				retainedBytes[number] += fileBytes
			}
		}
	}
	for _, usage := range *s.fileUsages.Load() {
		isSparse[usage.number] = usage.liveBytes+retainedBytes[usage.number] < fileBytes*relocationPercent/100
	}
	return isSparse
}

// copySources makes the records of target refer to copies of their sources in the files numbers. The caller holds ioLock.
func (s *Store) copySources(target *segment, floors versionmap.Map, numbers fileNumbers) error {
	records, _, _, err := s.readRetainedRecords(target, floors)
	if err != nil {
		return err
	}
	copies, isPadded := map[location]location{}, true
	visitSources(records, func(source location, encoded []byte) {
		if err != nil || !isPadded || !slices.Contains(numbers, source.file) {
			return
		}
		if _, isCopied := copies[source]; !isCopied {
			copies[source], err = s.copyStoredPage(source)
		}
		// Release 0.4.0 wrote no padding.
		replacement := appendSource(nil, copies[source])
		if isPadded = len(replacement) == len(encoded); isPadded {
			copy(encoded, replacement)
		}
	})
	if err != nil || !isPadded {
		target.sourceBytes = nil
		return err
	}
	return s.replaceRecords(target, records)
}

func (s *Store) copyStoredPage(source location) (location, error) {
	data, err := s.files.read(source, s.ioBuffer)
	if err != nil {
		return location{}, err
	}
	written, err := s.files.write(pageStream, data)
	return written.locatePart(0, data), err
}
