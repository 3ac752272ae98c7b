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
	steps   []step
	highest keyspace.Version
}

// New returns the Map that assigns version to every key.
func New(version keyspace.Version) Map { return Map{}.Set(keyspace.FullRange, version) }

// NumberSets returns the Map that assigns to each key the index of its set plus 1. The sets are disjoint.
func NumberSets(sets []keyspace.RangeSet) Map { return numberSetsFrom(sets, 1) }

func numberSetsFrom(sets []keyspace.RangeSet, firstNumber keyspace.Version) Map {
	switch middle := len(sets) / 2; len(sets) {
	case 0:
		return Map{}
	case 1:
		return Map{}.Update(sets[0], func(keyspace.Version) keyspace.Version { return firstNumber })
	default:
		return numberSetsFrom(sets[:middle], firstNumber).Raise(numberSetsFrom(sets[middle:], firstNumber+keyspace.Version(middle)))
	}
}

// Span assigns Version to Range.
type Span struct {
	Range   keyspace.Range
	Version keyspace.Version
}

// BuildFromSpans returns the Map of ascending, disjoint spans.
func BuildFromSpans(spans []Span) Map {
	var built Map
	for _, span := range spans {
		for _, next := range [...]step{{span.Range.Start, span.Version}, {span.Range.End, 0}} {
			if count := len(built.steps); count > 0 && built.steps[count-1].start == next.start {
				built.steps = built.steps[:count-1]
			}
			built.steps = append(built.steps, next)
		}
	}
	return built.Raise(Map{})
}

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
	if keyRange == keyspace.FullRange {
		return m.highest
	}
	var highest keyspace.Version
	for _, next := range m.steps[max(m.countStepsThrough(keyRange.Start)-1, 0):] {
		if next.start >= keyRange.End {
			break
		}
		highest = max(highest, next.version)
	}
	return highest
}

// GetMaxOfSet returns the highest version in ranges, or 0 if that is empty.
func (m Map) GetMaxOfSet(ranges keyspace.RangeSet) (highest keyspace.Version) {
	for _, keyRange := range ranges {
		highest = max(highest, m.GetMax(keyRange))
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
	return m.Combine(newMask(ranges), func(version, isSelected keyspace.Version) keyspace.Version {
		if isSelected != 0 {
			return change(version)
		}
		return version
	})
}

// Restrict returns m with 0 assigned to every key outside ranges.
func (m Map) Restrict(ranges keyspace.RangeSet) Map {
	var restricted Map
	var previous keyspace.Version
	addStep := func(next step) {
		if next.version != previous && next.start < keyspace.MaxBound {
			restricted.steps, restricted.highest, previous = append(restricted.steps, next), max(restricted.highest, next.version), next.version
		}
	}
	for _, keyRange := range ranges {
		index := m.countStepsThrough(keyRange.Start)
		if index > 0 {
			addStep(step{keyRange.Start, m.steps[index-1].version})
		}
		for ; index < len(m.steps) && m.steps[index].start < keyRange.End; index++ {
			addStep(m.steps[index])
		}
		addStep(step{start: keyRange.End})
	}
	return restricted
}

// GroupRanges returns the keys of each version but 0.
func (m Map) GroupRanges() map[keyspace.Version]keyspace.RangeSet {
	groups := map[keyspace.Version]keyspace.RangeSet{}
	for index, next := range m.steps {
		if next.version != 0 {
			groups[next.version] = append(groups[next.version], keyspace.Range{Start: next.start, End: getFirstStart(m.steps[index+1:])})
		}
	}
	return groups
}

// newMask returns an argument of Combine that is 1 in ranges.
func newMask(ranges keyspace.RangeSet) Map {
	mask := Map{steps: make([]step, 0, 2*len(ranges))}
	for _, keyRange := range ranges {
		mask.steps = append(mask.steps, step{keyRange.Start, 1}, step{keyRange.End, 0})
	}
	return mask
}

// Raise returns the Map that assigns to each key the higher of its versions in m and other.
func (m Map) Raise(other Map) Map {
	return m.Combine(other, func(a, b keyspace.Version) keyspace.Version { return max(a, b) })
}

// Combine returns the Map that assigns to each key the result of merge for its versions in m and other.
func (m Map) Combine(other Map, merge func(a, b keyspace.Version) keyspace.Version) Map {
	combined := Map{steps: slices.Grow([]step(nil), max(len(m.steps), len(other.steps)))}
	var a, b, previous keyspace.Version
	for start, first, second := "", m.steps, other.steps; start < keyspace.MaxBound; start = min(getFirstStart(first), getFirstStart(second)) {
		if getFirstStart(first) == start {
			a, first = first[0].version, first[1:]
		}
		if getFirstStart(second) == start {
			b, second = second[0].version, second[1:]
		}
		if version := merge(a, b); version != previous {
			combined.steps, combined.highest, previous = append(combined.steps, step{start, version}), max(combined.highest, version), version
		}
	}
	return combined
}

func getFirstStart(steps []step) string {
	if len(steps) == 0 {
		return keyspace.MaxBound
	}
	return steps[0].start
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
		decoded.steps, decoded.highest = append(decoded.steps, next), max(decoded.highest, next.version)
		previous = next
	}
	return decoded, reader.Finish()
}
