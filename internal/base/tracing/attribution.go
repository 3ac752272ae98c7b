package tracing

import (
	"cmp"
	"slices"
	"time"
)

// Stage is the part of a request's time that the spans of one name on one node explain.
type Stage struct {
	Name     string
	NodeID   uint64
	Duration time.Duration
}

// AttributeTime divides the duration of the last span, which is the request's, among spans. The stages are in the order
// of their first instants, and their durations add up to that duration.
//
// Each instant belongs to the running span that ends first. Of nested spans, that is the innermost. Of concurrent ones,
// the slower gets only the time by which it outlasts the other.
func AttributeTime(spans []Span) []Stage {
	if len(spans) == 0 {
		return nil
	}
	type interval struct {
		start, end time.Duration
		span       *Span
	}
	request := spans[len(spans)-1]
	total := request.EndTime.Sub(request.StartTime)
	intervals := make([]interval, len(spans))
	for index := range spans {
		span := &spans[index]
		intervals[index] = interval{span.StartTime.Sub(request.StartTime), min(span.EndTime.Sub(request.StartTime), total), span}
	}
	// Of equal intervals, the inner one was added first.
	slices.SortStableFunc(intervals, func(a, b interval) int { return cmp.Or(cmp.Compare(a.end, b.end), cmp.Compare(b.start, a.start)) })
	var stages []Stage
	for instant := time.Duration(0); instant < total; {
		for intervals[0].end <= instant {
			intervals = intervals[1:]
		}
		// The owner keeps the time until it ends, or a span that ends before it starts.
		ownerIndex, limit := 0, total
		for ; intervals[ownerIndex].start > instant; ownerIndex++ {
			limit = min(limit, intervals[ownerIndex].start)
		}
		owner := intervals[ownerIndex]
		limit = min(limit, owner.end)
		stages, instant = addDuration(stages, owner.span, limit-instant), limit
	}
	return stages
}

func addDuration(stages []Stage, span *Span, duration time.Duration) []Stage {
	index := slices.IndexFunc(stages, func(stage Stage) bool { return stage.Name == span.Name && stage.NodeID == span.NodeID })
	if index < 0 {
		return append(stages, Stage{Name: span.Name, NodeID: span.NodeID, Duration: duration})
	}
	stages[index].Duration += duration
	return stages
}
