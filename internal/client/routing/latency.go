package routing

import (
	"math"
	"math/rand/v2"
	"time"
)

// CallKind groups the calls whose durations are compared between gateways. See journal/slow-gateways.md.
type CallKind int

// The duration of a KindUnmeasured call depends on its size, or on a wait that it requests.
const (
	KindUnmeasured CallKind = iota
	KindRead
	KindCommit
	// The first read of a transaction is one call of KindTurn, or one of KindReplica beside one of KindSnapshot.
	KindTurn
	KindReplica
	KindSnapshot
	callKindCount
)

const (
	// A gateway keeps all its calls up to slowLatencyFactor times the latency of their alternative, plus latencyTolerance.
	slowLatencyFactor = 2
	latencyTolerance  = 2 * time.Millisecond
	// Above that limit, it keeps the fraction (limit / latency) ^ sheddingExponent.
	sheddingExponent = 4
)

// bypassSlowGateway returns first, or the other commit gateway that selector chooses if first is much slower for kind.
// A saturated gateway thus keeps the share of its calls that it can serve.
func (r *Router) bypassSlowGateway(first *Gateway, kind CallKind, selector uint64) *Gateway {
	preferred := r.list.Load().preferred
	if len(preferred) < 2 {
		return first
	}
	alternative, now := preferred[selector%uint64(len(preferred)-1)], time.Now()
	if alternative == first {
		alternative = preferred[len(preferred)-1]
	}
	latency, alternativeLatency := first.latencies[kind].GetEstimate(now), alternative.latencies[kind].GetEstimate(now)
	limit := slowLatencyFactor*alternativeLatency + latencyTolerance
	// An estimate of 0 means that the gateway had no recent call.
	if latency <= limit || alternativeLatency == 0 || !alternative.IsUsable() || rand.Float64() < math.Pow(float64(limit)/float64(latency), sheddingExponent) {
		return first
	}
	return alternative
}

// measureAttempts is runAttempts for the first chain. A call that another gateway answered counts as slow at first.
func (c *call[Request, Response]) measureAttempts(first *Gateway, kind CallKind) {
	if kind == KindUnmeasured {
		c.runAttempts(first)
		return
	}
	latency, startTime := &first.latencies[kind], time.Now()
	latency.BeginCall(startTime)
	c.runAttempts(first)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.response == nil || c.options.Gateway == first:
		latency.EndCall(time.Since(startTime))
	case c.options.Gateway == c.earlyTarget:
		// The attempt was canceled, and would have taken longer.
		latency.EndCall(2 * time.Since(startTime))
	default:
		latency.FailCall()
	}
}

// recordLatency takes an attempt that has succeeded. It requires c.mutex.
func (c *call[Request, Response]) recordLatency(record *attemptRecord) {
	if !c.earlyCheckEndTime.IsZero() && c.options.ServerWait == 0 {
		c.router.policies[c.options.Kind].RecordLatency(time.Since(record.startTime))
		c.router.answerTime.Store(int64(time.Since(c.router.readSliceOrigin)))
	}
}
