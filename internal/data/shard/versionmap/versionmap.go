// Package versionmap assigns a version to every key, as a step function over the key space. It
// represents read floors and change journal coverage.
package versionmap

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// step assigns version to the keys from start to the start of the next step.
type step struct {
	start   string
	version keyspace.Version
}

// Map is an immutable function from keys to versions. The zero value maps every key to 0.
type Map struct {
	// steps are sorted by start, and each has a different version than the keys before it.
	steps []step
}

// New returns the Map that assigns version to every key.
func New(version keyspace.Version) Map { return Map{}.Set(keyspace.FullRange, version) }

// countStepsThrough returns the number of steps that start at or below key.
func (m Map) countStepsThrough(key string) int {
	return sort.Search(len(m.steps), func(index int) bool { return m.steps[index].start > key })
}

// Get returns the version of key.
func (m Map) Get(key string) keyspace.Version {
	if count := m.countStepsThrough(key); count > 0 {
		return m.steps[count-1].version
	}
	return 0
}

// GetMax returns the highest version in keyRange, which is not empty.
func (m Map) GetMax(keyRange keyspace.Range) keyspace.Version {
	var highest keyspace.Version
	for _, next := range m.steps[max(m.countStepsThrough(keyRange.Start)-1, 0):] {
		if next.start >= keyRange.End {
			break
		}
		highest = max(highest, next.version)
	}
	return highest
}

// GetMin returns the lowest version in keyRange, which is not empty.
func (m Map) GetMin(keyRange keyspace.Range) keyspace.Version {
	lowest := m.Get(keyRange.Start)
	for _, next := range m.steps[m.countStepsThrough(keyRange.Start):] {
		if next.start >= keyRange.End {
			break
		}
		lowest = min(lowest, next.version)
	}
	return lowest
}

// GetRangesBelow returns the keys whose version is below limit.
func (m Map) GetRangesBelow(limit keyspace.Version) keyspace.RangeSet {
	return m.Combine(Map{}, func(version, _ keyspace.Version) keyspace.Version { return limit - min(version, limit) }).GetNonzeroRanges()
}

// Equal reports whether m and other assign the same version to every key.
func (m Map) Equal(other Map) bool { return slices.Equal(m.steps, other.steps) }

// Set returns m with version assigned to keyRange.
func (m Map) Set(keyRange keyspace.Range, version keyspace.Version) Map {
	return m.Update(keyspace.NewRangeSet(keyRange), func(keyspace.Version) keyspace.Version { return version })
}

// Update returns m with change applied to the version of each key in ranges.
func (m Map) Update(ranges keyspace.RangeSet, change func(keyspace.Version) keyspace.Version) Map {
	var mask Map
	for _, keyRange := range ranges {
		mask.steps = append(mask.steps, step{keyRange.Start, 1}, step{keyRange.End, 0})
	}
	return m.Combine(mask, func(version, isSelected keyspace.Version) keyspace.Version {
		if isSelected != 0 {
			return change(version)
		}
		return version
	})
}

// Restrict returns m with 0 assigned to every key outside ranges.
func (m Map) Restrict(ranges keyspace.RangeSet) Map {
	outside := keyspace.RangeSet{keyspace.FullRange}.Subtract(ranges)
	return m.Update(outside, func(keyspace.Version) keyspace.Version { return 0 })
}

// Raise returns the Map that assigns to each key the higher of its versions in m and other.
func (m Map) Raise(other Map) Map {
	return m.Combine(other, func(a, b keyspace.Version) keyspace.Version { return max(a, b) })
}

// Combine returns the Map that assigns to each key the result of merge for its versions in m and other.
func (m Map) Combine(other Map, merge func(a, b keyspace.Version) keyspace.Version) Map {
	starts := []string{""}
	for _, next := range slices.Concat(m.steps, other.steps) {
		starts = append(starts, next.start)
	}
	slices.Sort(starts)
	var combined Map
	var previous keyspace.Version
	for _, start := range starts {
		if version := merge(m.Get(start), other.Get(start)); version != previous && start < keyspace.MaxBound {
			combined.steps = append(combined.steps, step{start, version})
			previous = version
		}
	}
	return combined
}

// GetNonzeroRanges returns the keys whose version is not 0.
func (m Map) GetNonzeroRanges() keyspace.RangeSet {
	var ranges []keyspace.Range
	for index, next := range m.steps {
		end := keyspace.MaxBound
		if index+1 < len(m.steps) {
			end = m.steps[index+1].start
		}
		if next.version != 0 {
			ranges = append(ranges, keyspace.Range{Start: next.start, End: end})
		}
	}
	return keyspace.NewRangeSet(ranges...)
}

// Append appends the encoding of m to buffer.
func (m Map) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(m.steps)))
	for _, next := range m.steps {
		buffer = binary.AppendUvarint(codec.AppendBytes(buffer, next.start), next.version)
	}
	return buffer
}

// Decode parses a value written by Map.Append.
func Decode(encoded []byte) (Map, error) {
	reader := codec.NewReader(encoded)
	var decoded Map
	var previous step
	for index := range reader.ReadCount() {
		next := step{start: string(reader.ReadBytes()), version: reader.ReadUvarint()}
		if index > 0 && next.start <= previous.start || next.start >= keyspace.MaxBound || next.version == previous.version {
			return Map{}, codec.ErrMalformed
		}
		decoded.steps = append(decoded.steps, next)
		previous = next
	}
	return decoded, reader.Finish()
}
