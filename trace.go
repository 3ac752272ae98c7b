package quire

import (
	"time"

	"github.com/palisade-docs/quire/internal/base/tracing"
)

// WithTrace sets Result.Trace, also if Transact fails. The nodes then report their stages with each reply.
func WithTrace() TransactOption { return func(options *transactOptions) { options.isTraced = true } }

// Trace tells where one call of Transact spent its time, over all its attempts.
type Trace struct{ spans []tracing.Span }

// Stage is the time that a transaction spent in one kind of work or wait on one node.
// The names are listed in docs/monitoring.md, and may change between releases.
type Stage struct {
	Name string
	// NodeID is 0 for the client, and for a call that no node has reported on.
	NodeID   uint64
	Duration time.Duration
}

// GetStages returns the stages in the order of their starts. Their durations add up to that of the call: of two
// concurrent stages, the slower counts only for the time by which it outlasts the other.
func (t *Trace) GetStages() []Stage {
	attributed := tracing.AttributeTime(t.spans)
	stages := make([]Stage, len(attributed))
	for index, stage := range attributed {
		stages[index] = Stage(stage)
	}
	return stages
}

// startTrace returns nil unless the options ask for a trace.
func (o transactOptions) startTrace() *tracing.Trace {
	if !o.isTraced {
		return nil
	}
	return tracing.NewTrace(0)
}

// finishTrace sets the Trace of r, unless trace is nil.
func (r *Result) finishTrace(trace *tracing.Trace) {
	if trace != nil {
		r.Trace = &Trace{spans: trace.Finish("client")}
	}
}
