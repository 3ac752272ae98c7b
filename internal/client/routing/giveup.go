package routing

import (
	"errors"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// After a lasting refusal a call starts no attempt in the last giveUpMargin of its timeout, or in the
// last five sixths of a shorter one. Those in flight get lastAttemptTimeout to end, so that none is
// abandoned with an unknown effect. With the default timeout that is a definite refusal within 5 s,
// also after a slow read of the same transaction.
const (
	giveUpMargin       = 8200 * time.Millisecond
	lastAttemptTimeout = 2200 * time.Millisecond
	// recentOutageMargin applies while all lasting refusals are recent. Such a node refuses within half of it.
	recentOutageMargin = time.Second
)

// isReply reports whether a node's handler returned err.
func isReply(err error) bool {
	return err != nil && !errors.Is(err, transport.ErrNotSent) && !errors.Is(err, transport.ErrNoReply)
}

// isLasting reports whether err is a reason to give up early. A client that can reach every node outlasts a recent
// outage, such as a restart of all of them.
func (r *Router) isLasting(err error) bool {
	return err != nil && errcode.From(err).IsLasting && (!errcode.From(err).IsRecent || !r.isDiscovering.Load())
}

// isOutageLasting reports whether every reachable gateway of the call, and at least one, has given a
// lasting refusal. Otherwise those that did may merely be isolated. It requires c.mutex.
func (c *call[Request, Response]) isOutageLasting() bool {
	if c.lastingRefusalTime.IsZero() {
		return false
	}
	for _, record := range c.records {
		isAwaited := record.err == nil && record.gateway.peer.IsHealthy()
		if isAwaited || errcode.Has(record.err, errcode.Overloaded) || isReply(record.err) && !c.router.isLasting(record.err) {
			return false
		}
	}
	return true
}

// isCongested reports whether the failure of an ended call may be due to load. Saturated nodes do not only
// answer overloaded: their own calls time out, and so do their replies.
func (c *call[Request, Response]) isCongested() bool {
	return c.finalErr == nil && !c.router.IsClosed() && !c.isOutageLasting() && slices.ContainsFunc(c.records, func(record attemptRecord) bool {
		isLasting := c.router.isLasting(record.err) || errcode.Has(record.err, errcode.Internal)
		return !isLasting && (isReply(record.err) || !errors.Is(record.err, transport.ErrNotSent) && record.gateway.peer.IsHealthy())
	})
}

// getGiveUpTime returns the time after which a call with a lasting refusal starts no attempt.
func (c *call[Request, Response]) getGiveUpTime() time.Time {
	margin := lastAttemptTimeout
	if c.isOutageLasting() {
		margin = giveUpMargin
	} else if !slices.ContainsFunc(c.records, func(record attemptRecord) bool { return c.router.isLasting(record.err) }) {
		margin = recentOutageMargin
	}
	return c.deadline.Add(-min(margin, c.router.timeout*5/6))
}

func (c *call[Request, Response]) isGivingUp(now time.Time) bool {
	return !c.lastingRefusalTime.IsZero() && now.After(c.getGiveUpTime())
}

// getRemainingTime returns the time until the attempts in flight are abandoned.
func (c *call[Request, Response]) getRemainingTime(now time.Time) time.Duration {
	if !c.isOutageLasting() {
		return c.deadline.Sub(now)
	}
	return min(c.deadline.Sub(now), max(c.getGiveUpTime().Sub(now), c.lastingRefusalTime.Sub(now))+lastAttemptTimeout)
}
