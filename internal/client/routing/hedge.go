package routing

import (
	"time"
)

func (c *call[Request, Response]) getCheckInterval(now time.Time) time.Duration {
	if !c.earlyCheckTime.IsZero() {
		return min(c.earlyCheckTime.Sub(now), earlyCheckInterval)
	}
	if now.Before(c.earlyCheckEndTime) {
		return earlyCheckInterval
	}
	return checkInterval
}

// checkProgress runs on the timer's goroutine, and continues as a hedge if one is due.
func (c *call[Request, Response]) checkProgress() {
	if target := c.beginHedge(); target != nil {
		defer c.hedges.Done()
		c.runAttempts(target)
	}
}

// beginHedge enforces the deadline, and returns the gateway of a new hedge or nil.
func (c *call[Request, Response]) beginHedge() *Gateway {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return nil
	}
	now := time.Now()
	isTransferring := c.discountTransferTime(now)
	if progress := c.options.Progress; progress != nil && progress.Load() != c.seenProgress {
		c.seenProgress, c.deadline = progress.Load(), now.Add(c.router.timeout)
	}
	remainingTime := c.getRemainingTime(now)
	if remainingTime <= 0 {
		c.cancel()
		return nil
	}
	if !c.earlyCheckTime.IsZero() && !now.Before(c.earlyCheckTime) {
		c.startEarlyHedgeIfDue(now)
	}
	c.timer.Reset(min(c.getCheckInterval(now), remainingTime))
	isDue := c.isHedgeDue(now)
	if c.isGivingUp(now) {
		return nil
	}
	if !isDue {
		if isTransferring {
			c.startTrialIfDue()
		}
		return nil
	}
	target := c.beginNextAttempt()
	if target != nil {
		c.hedges.Add(1)
		// Doubling bounds the chains of one call by the logarithm of the timeout.
		c.hedgeTime, c.options.HedgeDelay = now, 2*c.options.HedgeDelay
	}
	return target
}

// discountTransferTime stops the timeout and the hedge delay while the call's bytes, or those ahead of them,
// are flowing. A hedge may share the same link, so such a call gets only trials. It requires c.mutex.
func (c *call[Request, Response]) discountTransferTime(now time.Time) (isTransferring bool) {
	discount := transferTimeFactor * c.meter.TakeTransferTime(c.router.timeout+c.options.ServerWait)
	c.deadline = c.deadline.Add(min(discount, now.Add(c.router.timeout+c.options.ServerWait).Sub(c.deadline)))
	discount = min(discount, now.Sub(c.hedgeTime))
	c.hedgeTime = c.hedgeTime.Add(discount)
	if c.transferTime += discount; discount > 0 && c.transferTime >= c.router.timeout {
		c.router.slowTransferTime.Store(new(now))
	}
	return discount > 0
}

// getAllowedGap returns how long the call may lack progress because of a slow link. A bulk call beside or
// just after a slow transfer may wait that long for its first packets. It requires c.mutex.
func (c *call[Request, Response]) getAllowedGap(now time.Time) time.Duration {
	if slowTime := c.router.slowTransferTime.Load(); slowTime != nil && now.Sub(*slowTime) < 2*maxTransferGap && c.options.HedgeDelay >= TransferHedgeDelay {
		return maxTransferGap
	}
	return min(c.transferTime, maxTransferGap)
}

// isHedgeDue reports whether the newest attempt has stalled. It requires c.mutex.
func (c *call[Request, Response]) isHedgeDue(now time.Time) bool {
	newest := c.records[len(c.records)-1]
	if successCount := newest.gateway.successCount.Load(); successCount != c.seenSuccessCount {
		c.seenSuccessCount, c.busyTime = successCount, now
	}
	isSmall := !c.earlyCheckEndTime.IsZero()
	if isSmall {
		newest.gateway.peer.PingIfSilent()
	}
	switch elapsed := now.Sub(c.hedgeTime); {
	case !newest.isInFlight || c.hasTrialInFlight || elapsed < c.getAllowedGap(now):
		return false
	case isSmall && !c.busyTime.Equal(now) && !newest.gateway.IsUsable() && c.hasUsableAlternative():
		return true
	case now.Sub(c.busyTime) < checkInterval-earlyCheckInterval:
		return elapsed >= c.options.ServerWait+busyHedgeFactor*c.options.HedgeDelay && c.router.Budget.TakeAttempt()
	case !newest.gateway.peer.IsHealthy():
		return elapsed >= c.options.HedgeDelay/4
	default:
		return elapsed >= c.options.ServerWait+c.options.HedgeDelay && c.router.Budget.TakeAttempt()
	}
}

// hasUsableAlternative reports whether a usable commit gateway is untried, and at least half of them are usable.
// Otherwise the newest gateway is no worse than its peers. It requires c.mutex.
func (c *call[Request, Response]) hasUsableAlternative() bool {
	preferred, usableCount, hasUntried := c.router.list.Load().preferred, 0, false
	for _, candidate := range preferred {
		if candidate.IsUsable() {
			usableCount, hasUntried = usableCount+1, hasUntried || c.findRecord(candidate) < 0
		}
	}
	return hasUntried && 2*usableCount >= len(preferred)
}
