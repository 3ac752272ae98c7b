package rowstore

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// The rows of one commit are mostly neighbors, so a search of recentVersionCount points keeps most duplicates out of a timeline.
const recentVersionCount = 16

// timelinePoint describes the rows that one commit has in a section.
type timelinePoint struct {
	version        keyspace.Version
	timeMs, weight uint64
}

// timelineBuilder has points in the order of their rows.
type timelineBuilder struct {
	points        []timelinePoint
	selectedIndex int
}

func (t *timelineBuilder) selectVersion(version keyspace.Version, timeMs uint64) {
	for index := len(t.points) - 1; index >= max(len(t.points)-recentVersionCount, 0); index-- {
		if t.points[index].version == version {
			t.selectedIndex = index
			return
		}
	}
	t.selectedIndex, t.points = len(t.points), append(t.points, timelinePoint{version: version, timeMs: timeMs})
}

// finishTimeline empties t. It appends each version's differences to the previous version and time, and its weight.
func (t *timelineBuilder) finishTimeline(buffer []byte) []byte {
	slices.SortFunc(t.points, func(a, b timelinePoint) int { return cmp.Compare(a.version, b.version) })
	var previous timelinePoint
	for index, next := range t.points {
		if index+1 < len(t.points) && t.points[index+1].version == next.version {
			t.points[index+1].weight += next.weight
			continue
		}
		buffer = binary.AppendVarint(binary.AppendUvarint(buffer, next.version-previous.version), int64(next.timeMs-previous.timeMs))
		buffer, previous = binary.AppendUvarint(buffer, next.weight), next
	}
	t.points = t.points[:0]
	return buffer
}

func decodeTimeline(encoded []byte) iter.Seq[timelinePoint] {
	return func(yield func(timelinePoint) bool) {
		var point timelinePoint
		for reader := codec.NewReader(encoded); len(reader.GetRemaining()) > 0; {
			if point = (timelinePoint{point.version + reader.ReadUvarint(), point.timeMs + readDifference(&reader), reader.ReadUvarint()}); !yield(point) {
				return
			}
		}
	}
}
