package certifier

import (
	"bytes"
	"slices"
	"sort"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/pintable"
)

// Every heartbeat reply carries the pins in the watermarks, so these are a summary of bounded size. A new
// pin extends it at once. To drop the pins that have ended, a sweep of the table builds the next summary
// in small steps. See journal/pins.md for the rebuild in one step that this replaced.
const (
	maxPinSummaryCount = 256
	// A sweep visits pinSweepStepCount extents in each pinSweepIntervalMs of log time.
	pinSweepStepCount  = 128
	pinSweepIntervalMs = 50
)

func encodeExtent(extent pintable.Extent) *topologypb.Pin {
	return &topologypb.Pin{Version: extent.Version, Range: topology.EncodeRange(extent.Range)}
}

// publishExtent also extends the next summary, since the sweep may have passed extent.
func (s *state) publishExtent(extent pintable.Extent) {
	added := encodeExtent(extent)
	s.Watermarks.Pins = extendPinSummary(s.Watermarks.Pins, added)
	if s.PinSweepCursor != nil {
		s.NextPinSummary = extendPinSummary(s.NextPinSummary, added)
	}
}

func (s *state) advancePinSweep() {
	cursor := pintable.Extent{Range: topology.DecodeRange(s.PinSweepCursor.GetRange()), Version: s.PinSweepCursor.GetVersion()}
	visitedCount := 0
	for extent := range s.pins.ListExtents(cursor) {
		if visitedCount++; visitedCount > pinSweepStepCount {
			s.PinSweepCursor = encodeExtent(extent)
			return
		}
		s.NextPinSummary = extendPinSummary(s.NextPinSummary, encodeExtent(extent))
	}
	s.Watermarks.Pins, s.NextPinSummary, s.PinSweepCursor = s.NextPinSummary, nil, nil
}

// extendPinSummary returns a summary that covers summary and added, and modifies neither. Above
// maxPinSummaryCount entries it joins the adjacent two with the longest common prefix, so the many pins
// of one tenant are joined with each other before any is joined with a pin of another.
func extendPinSummary(summary []*topologypb.Pin, added *topologypb.Pin) []*topologypb.Pin {
	index := sort.Search(len(summary), func(index int) bool { return bytes.Compare(summary[index].Range.Start, added.Range.Start) > 0 })
	if index > 0 && coversPin(summary[index-1], added) {
		return summary
	}
	summary = slices.Concat(summary[:index], []*topologypb.Pin{added}, summary[index:])
	if len(summary) <= maxPinSummaryCount {
		return summary
	}
	joinIndex, maxSharedLength := 0, 0
	for index, next := range summary[1:] {
		if sharedLength := keyspace.GetCommonPrefixLength(summary[index].Range.Start, next.Range.Start); sharedLength > maxSharedLength {
			joinIndex, maxSharedLength = index, sharedLength
		}
		if bytes.Equal(summary[index].Range.Start, next.Range.Start) {
			joinIndex = index
			break
		}
	}
	first, second := summary[joinIndex], summary[joinIndex+1]
	return slices.Replace(summary, joinIndex, joinIndex+2, &topologypb.Pin{
		Version: min(first.Version, second.Version),
		Range:   &topologypb.KeyRange{Start: first.Range.Start, End: slices.MaxFunc([][]byte{first.Range.End, second.Range.End}, bytes.Compare)},
	})
}

func coversPin(outer, inner *topologypb.Pin) bool {
	return outer.Version <= inner.Version && bytes.Compare(outer.Range.Start, inner.Range.Start) <= 0 && bytes.Compare(inner.Range.End, outer.Range.End) <= 0
}
