package certifier

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// The clock spans tell which wall times have had commits, and so which of them a backward step of the clocks repeats.
// No decision depends on them. See journal/bugs/bug-W8-unrecorded-date.md.
const (
	// clockToleranceMs covers the order of concurrent proposals, and the skew of synchronized clocks.
	clockToleranceMs = 2000
	// maxSpanGapMs is the longest time without a commit that extends a span. A wrong forward step thus adds none of the times that it skips.
	maxSpanGapMs      = 60_000
	maxClockSpanCount = 64
)

// recordWallTime follows an entry with wallTimeMs that began at previousVersion. It reports whether the repeated times may have changed.
func (s *state) recordWallTime(wallTimeMs, previousVersion uint64) (isChanged bool) {
	if wallTimeMs == 0 {
		return false
	}
	if len(s.ClockSpans) == 0 {
		// Keys that have been written are from release 0.4.0 or earlier.
		if s.resetClockSpans(); s.WrittenKeyCount == 0 {
			s.ClockSpans[0].FirstMs = wallTimeMs
		}
	}
	version, last := s.Watermarks.Version, s.ClockSpans[len(s.ClockSpans)-1]
	if last.FirstMs == 0 && last.LastMs != 0 {
		last.LastMs = max(last.LastMs, s.Map.GetLegacyEndMs())
	}
	switch {
	case last.LastMs == 0:
		last.LastMs, last.LastVersion = wallTimeMs, version
		return true
	case wallTimeMs+clockToleranceMs < last.LastMs:
	case version == previousVersion:
		return false
	case wallTimeMs <= last.LastMs+maxSpanGapMs:
		isChanged = wallTimeMs < last.FirstMs
		last.FirstMs, last.LastMs, last.LastVersion = min(last.FirstMs, wallTimeMs), max(last.LastMs, wallTimeMs), version
		return isChanged
	}
	if len(s.ClockSpans) == maxClockSpanCount {
		s.ClockSpans = mergeClockSpans(s.ClockSpans)
	}
	s.ClockSpans = append(s.ClockSpans, &certifierpb.ClockSpan{FirstMs: wallTimeMs, LastMs: wallTimeMs, LastVersion: version})
	return true
}

// resetClockSpans allows for objects with any time before that of the current entry, as after an upgrade or in a restore.
func (s *state) resetClockSpans() { s.ClockSpans = []*certifierpb.ClockSpan{{}} }

// mergeClockSpans merges the consecutive pair with the shortest forward gap, or else the oldest. Each repeated time stays one.
func mergeClockSpans(spans []*certifierpb.ClockSpan) []*certifierpb.ClockSpan {
	mergeIndex, minGapMs := 0, uint64(0)
	for index, next := range spans[1:] {
		if lastMs := spans[index].LastMs; !spans[index].HasBackwardStep && lastMs < next.FirstMs && (minGapMs == 0 || next.FirstMs-lastMs < minGapMs) {
			mergeIndex, minGapMs = index, next.FirstMs-lastMs
		}
	}
	merged, next := spans[mergeIndex], spans[mergeIndex+1]
	if merged.FirstMs, merged.LastMs = min(merged.FirstMs, next.FirstMs), max(merged.LastMs, next.LastMs); minGapMs != 0 {
		merged.LastVersion = next.LastVersion
	} else {
		merged.HasBackwardStep = true
	}
	return slices.Delete(spans, mergeIndex+1, mergeIndex+2)
}

// findRepeatedTimes returns the part of each span that is not before a later span.
func findRepeatedTimes(spans []*certifierpb.ClockSpan) (repeated []*quirev1.RepeatedTime) {
	for index, span := range spans {
		restartMs := span.LastMs
		if span.HasBackwardStep {
			restartMs = span.FirstMs
		}
		for _, later := range spans[index+1:] {
			restartMs = min(restartMs, later.FirstMs)
		}
		if restartMs+clockToleranceMs < span.LastMs {
			firstMs := max(span.FirstMs, restartMs)
			repeated = append(repeated, &quirev1.RepeatedTime{
				FirstMs: firstMs - min(firstMs, keyspace.MaxCommitDelaySeconds*1000), LastMs: span.LastMs + clockToleranceMs, LastVersion: span.LastVersion,
			})
		}
	}
	return repeated
}

// ListRepeatedTimes returns the times that backward steps of the clocks have repeated. The elements are immutable.
func (m *Machine) ListRepeatedTimes() *quirev1.ListRepeatedTimesResponse {
	// An entry publishes its times before its version.
	version := m.GetVersion()
	return &quirev1.ListRepeatedTimesResponse{Version: version, Times: *m.repeatedTimes.Load()}
}

func (m *Machine) publishRepeatedTimes() {
	m.repeatedTimes.Store(new(findRepeatedTimes(m.state.ClockSpans)))
}
