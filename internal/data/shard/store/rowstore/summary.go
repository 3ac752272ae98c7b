package rowstore

import (
	"encoding/binary"
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

// extent identifies and authenticates bytes of a run.
type extent struct {
	offset, length uint64
	checksum       uint32
}

func appendExtent(buffer []byte, e extent) []byte {
	return binary.LittleEndian.AppendUint32(binary.AppendUvarint(binary.AppendUvarint(buffer, e.offset), e.length), e.checksum)
}

func readExtent(reader *codec.Reader) extent {
	return extent{offset: reader.ReadUvarint(), length: reader.ReadUvarint(), checksum: reader.ReadUint32()}
}

// summary bounds the rows of a block, whose content they are, or of a section, whose content is the summaries of its blocks.
type summary struct {
	firstKey, lastKey      string
	minVersion, maxVersion keyspace.Version
	minTimeMs, maxTimeMs   uint64
	// weight sums store.Config.GetRowWeight.
	weight  uint64
	content extent
}

// addBounds widens the versions and times of s to those of other. No row has version 0.
func (s *summary) addBounds(other *summary) {
	if s.maxVersion == 0 {
		s.minVersion, s.minTimeMs = other.minVersion, other.minTimeMs
	}
	s.minVersion, s.maxVersion = min(s.minVersion, other.minVersion), max(s.maxVersion, other.maxVersion)
	s.minTimeMs, s.maxTimeMs = min(s.minTimeMs, other.minTimeMs), max(s.maxTimeMs, other.maxTimeMs)
}

func appendSummary(buffer []byte, s *summary) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, s.firstKey), s.lastKey)
	for _, value := range [...]uint64{s.minVersion, s.maxVersion - s.minVersion, s.minTimeMs, s.maxTimeMs - s.minTimeMs, s.weight} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return appendExtent(buffer, s.content)
}

// readSummary returns keys that alias the input.
func readSummary(reader *codec.Reader) summary {
	s := summary{firstKey: viewAsString(reader.ReadBytes()), lastKey: viewAsString(reader.ReadBytes()), minVersion: reader.ReadUvarint()}
	s.maxVersion, s.minTimeMs = s.minVersion+reader.ReadUvarint(), reader.ReadUvarint()
	s.maxTimeMs, s.weight, s.content = s.minTimeMs+reader.ReadUvarint(), reader.ReadUvarint(), readExtent(reader)
	return s
}

// getErasureBounds returns the lowest and the highest version that erased has for the keys of s.
func (s *summary) getErasureBounds(erased versionmap.Map) (lowest, highest keyspace.Version) {
	last, others := erased.Get(s.lastKey), keyspace.Range{Start: s.firstKey, End: s.lastKey}
	if others.IsEmpty() {
		return last, last
	}
	return min(last, erased.GetMin(others)), max(last, erased.GetMax(others))
}

// matchRows reports whether s may have a selected row that is not erased, and whether it has only such rows.
func (s *summary) matchRows(selection *store.RowSelection, erased versionmap.Map) (hasAny, hasOnly bool) {
	start, end := selection.Range.Start, selection.Range.End
	if s.lastKey < start || s.lastKey == start && s.maxVersion <= selection.StartAfter || s.firstKey >= end ||
		s.maxVersion <= selection.After || s.minVersion > selection.Through {
		return false, false
	}
	lowest, highest := s.getErasureBounds(erased)
	isInRange := (s.firstKey > start || s.firstKey == start && s.minVersion > selection.StartAfter) && s.lastKey < end
	return s.maxVersion > lowest, isInRange && s.minVersion > max(selection.After, highest) && s.maxVersion <= selection.Through
}

// section is the part of a run's index that stays in memory.
type section struct {
	summary
	// timeline has the distinct versions of the rows in ascending order, each with its time and weight. A run in memory has none.
	timeline  extent
	byteCount uint64
}

// estimateLiveBytes assumes that the first and last keys of s are typical, and that its versions are uniform.
func (s *section) estimateLiveBytes(erased versionmap.Map) uint64 {
	var liveFraction float64
	for _, key := range [...]string{s.firstKey, s.lastKey} {
		through := min(max(erased.Get(key), s.minVersion-1), s.maxVersion)
		liveFraction += float64(s.maxVersion-through) / float64(s.maxVersion-s.minVersion+1) / 2
	}
	return uint64(liveFraction * float64(s.byteCount))
}

// viewAsString returns a string that is valid until data changes.
func viewAsString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func getRowTime(value []byte) uint64 {
	timeMs, _ := binary.Uvarint(value)
	return timeMs
}
