package tracing

import (
	"context"
	"sync"
	"time"
)

const (
	// The time of the spans beyond maxSpanCount is attributed to those that enclose them.
	maxSpanCount = 1024
	// initialSpanCapacity covers a call at a node other than a commit's gateway.
	initialSpanCapacity = 8
)

// Span is one stage of a request. Its times are on the clock of the process that holds it.
type Span struct {
	Name string
	// NodeID is 0 for a client.
	NodeID             uint64
	StartTime, EndTime time.Time
}

// Trace collects the spans of one request. It is safe for concurrent use.
type Trace struct {
	nodeID    uint64
	startTime time.Time

	mutex      sync.Mutex
	isFinished bool
	spans      []Span
	// lastEndTime is the end of the span that was added last, or startTime.
	lastEndTime time.Time
	// members is set only in the Trace of a Group, and receives its spans.
	members []*Trace
}

// NewTrace returns a Trace that starts now, in the process of nodeID.
func NewTrace(nodeID uint64) *Trace {
	now := time.Now()
	return &Trace{nodeID: nodeID, startTime: now, lastEndTime: now}
}

// GetStartTime returns the zero time for a nil Trace.
func (t *Trace) GetStartTime() time.Time {
	if t == nil {
		return time.Time{}
	}
	return t.startTime
}

type contextKey struct{}

// GetTrace returns the Trace of ctx, or nil.
func GetTrace(ctx context.Context) *Trace {
	trace, _ := ctx.Value(contextKey{}).(*Trace)
	return trace
}

// Attach returns ctx with t, or ctx itself if t is nil.
func (t *Trace) Attach(ctx context.Context) context.Context {
	if t == nil {
		return ctx
	}
	return context.WithValue(ctx, contextKey{}, t)
}

// AddSpan records a stage of this process.
func (t *Trace) AddSpan(name string, startTime, endTime time.Time) {
	if t != nil && !startTime.IsZero() && !endTime.Before(startTime) {
		t.addSpans(Span{Name: name, NodeID: t.nodeID, StartTime: startTime, EndTime: endTime})
	}
}

// AddSpanSinceLast records a stage from the end of the span that was added last, or from the start of t, until now.
func (t *Trace) AddSpanSinceLast(name string) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	startTime := t.lastEndTime
	t.mutex.Unlock()
	t.AddSpan(name, startTime, time.Now())
}

func (t *Trace) addSpans(spans ...Span) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isFinished {
		return
	}
	t.lastEndTime = spans[len(spans)-1].EndTime
	for _, member := range t.members {
		member.addSpans(spans...)
	}
	if t.members == nil {
		if t.spans == nil {
			t.spans = make([]Span, 0, initialSpanCapacity)
		}
		t.spans = append(t.spans, spans[:min(len(spans), maxSpanCount-1-len(t.spans))]...)
	}
}

// Finish ends t with a span that covers all of it. It returns the spans, with that one last. Later calls return the same.
func (t *Trace) Finish(name string) []Span {
	if t == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isFinished {
		t.isFinished = true
		t.spans = append(t.spans, Span{Name: name, NodeID: t.nodeID, StartTime: t.startTime, EndTime: time.Now()})
	}
	return t.spans
}

// Timer is a running span. The zero value records nothing.
type Timer struct {
	trace     *Trace
	name      string
	startTime time.Time
}

// StartSpan starts a span of the Trace of ctx.
func StartSpan(ctx context.Context, name string) Timer { return GetTrace(ctx).StartSpan(name) }

// StartSpan returns a Timer that any goroutine may end.
func (t *Trace) StartSpan(name string) Timer {
	if t == nil {
		return Timer{}
	}
	return Timer{trace: t, name: name, startTime: time.Now()}
}

// End records the span.
func (t Timer) End() {
	if t.trace != nil {
		t.trace.AddSpan(t.name, t.startTime, time.Now())
	}
}

// Group is the traced requests that share one operation, such as a batch. The zero value is empty. Its owner
// orders the calls: each AddMember precedes Attach, and Attach precedes Finish.
type Group struct{ shared *Trace }

// AddMember gives member, which may be nil, the spans of the operation.
func (g *Group) AddMember(member *Trace) {
	if member == nil {
		return
	}
	if g.shared == nil {
		g.shared = NewTrace(member.nodeID)
	}
	g.shared.members = append(g.shared.members, member)
}

// Attach returns the context of the operation, which is ctx itself if no member is traced.
func (g *Group) Attach(ctx context.Context) context.Context { return g.shared.Attach(ctx) }

// Finish drops the later spans, such as those of the calls that outlast a quorum, for which no member waits.
func (g *Group) Finish() { g.shared.Finish("") }

// MeteredStage is observed in a histogram for every request, and is a span of the traced ones.
type MeteredStage struct {
	ObserveSeconds func(float64)
	SpanName       string
}

// StageTimer measures one pass through a MeteredStage.
type StageTimer struct {
	stage     MeteredStage
	trace     *Trace
	StartTime time.Time
}

// StartTimer uses the trace of ctx, if any.
func (s MeteredStage) StartTimer(ctx context.Context) StageTimer {
	return StageTimer{s, GetTrace(ctx), time.Now()}
}

// Stop records the duration.
func (t StageTimer) Stop() {
	now := time.Now()
	t.stage.ObserveSeconds(now.Sub(t.StartTime).Seconds())
	t.trace.AddSpan(t.stage.SpanName, t.StartTime, now)
}
