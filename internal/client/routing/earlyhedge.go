package routing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/hedge"
)

// A small call is hedged within milliseconds if its node alone has stalled: the call is late, its node then answers no ping
// for two round trips, and another node has answered meanwhile. A slow leader, a busy folder and a pause of the client
// itself thus cause no hedge. See journal/one-hedger.md.

// Waits for folders raise the tail of the latency, so a call is also late after pingFactor times the median.
const pingFactor = 2

// getPingDelay returns the age at which a call of kind is late.
func (r *Router) getPingDelay(kind CallKind) time.Duration {
	policy := &r.policies[kind]
	return min(policy.GetDelay(), max(pingFactor*policy.GetMedian(), hedge.MinDelay))
}

// getSilenceTimeout takes the round trip from the fastest kind of call.
func (r *Router) getSilenceTimeout() time.Duration {
	timeout := r.policies[KindUnmeasured].GetSilenceTimeout()
	for kind := range r.policies {
		timeout = min(timeout, r.policies[kind].GetSilenceTimeout())
	}
	return timeout
}

// startEarlyHedgeIfDue runs at earlyCheckTime or later, and sets the next one. It requires c.mutex.
func (c *call[Request, Response]) startEarlyHedgeIfDue(now time.Time) {
	first := c.records[0]
	switch silence := now.Sub(c.pingTime); {
	case len(c.records) > 1 || first.err != nil || !now.Before(c.earlyCheckEndTime):
		c.earlyCheckTime = time.Time{}
	case c.pingTime.IsZero():
		c.pingTime, c.earlyCheckTime = now, now.Add(c.router.getSilenceTimeout())
		first.gateway.peer.Ping()
	case !first.gateway.peer.IsSilentSince(c.pingTime):
		c.pingTime, c.earlyCheckTime = time.Time{}, now.Add(now.Sub(first.startTime))
	case time.Since(c.router.readSliceOrigin)-time.Duration(c.router.answerTime.Load()) > silence/2:
		c.earlyCheckTime = now.Add(hedge.MinDelay + silence/4)
	default:
		c.earlyCheckTime = time.Time{}
		if target := c.pickEarlyTarget(first.gateway); target != nil && c.router.Budget.TakeAttempt() {
			c.beginAttempt(target)
			c.earlyTarget = target
			c.hedges.Go(func() {
				response, err := c.send(c.ctx, target.peer, c.request)
				c.endOptionalAttempt(target, response, err)
			})
		}
	}
}

// pickEarlyTarget returns another replica than first, or the faster of two other commit gateways. It may return nil.
func (c *call[Request, Response]) pickEarlyTarget(first *Gateway) (target *Gateway) {
	list, kind := c.router.list.Load(), c.options.Kind
	if kind == KindReplica {
		return c.router.selectReplica(c.options.Folder, first)
	}
	candidates, now := list.preferred, time.Now()
	for index, offset, foundCount := 0, rand.IntN(len(candidates)+1), 0; index < len(candidates) && foundCount < 2; index++ {
		candidate := candidates[(offset+index)%len(candidates)]
		if candidate == first || !candidate.IsUsable() || candidate.hasRecentOverload() {
			continue
		}
		if foundCount++; target == nil || candidate.latencies[kind].GetEstimate(now) < target.latencies[kind].GetEstimate(now) {
			target = candidate
		}
	}
	return target
}

// endOptionalAttempt ends an early hedge or a trial. Its failure leaves the call to the earlier attempt, and target available for a failover.
func (c *call[Request, Response]) endOptionalAttempt(target *Gateway, response *Response, err error) {
	if err == nil {
		c.endAttempt(target, response, nil)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.options.HasUnknownEffect = c.options.HasUnknownEffect || hasUnknownEffect(err)
	index := c.findRecord(target)
	if c.records = slices.Delete(c.records, index, index+1); c.earlyTarget == target && c.response == nil {
		c.earlyTarget = nil
	}
}
