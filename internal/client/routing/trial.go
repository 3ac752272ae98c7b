package routing

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// A trial is a hedge of a call whose bytes are flowing: one attempt, with a timeout. It wins if the
// bottleneck is the link of one gateway, and wastes bandwidth if it is the link of the client.
const (
	// trialCooldownFactor multiplies the duration of a trial to give the time in which no other starts.
	trialCooldownFactor = 8
	// trialTimeoutDivisor divides the transfer time of a call to give the timeout of its trial.
	trialTimeoutDivisor = 4
	maxExtraTrialCount  = 63
	// A trial outlasts its timeout while it transfers over trialSpeedFactor times the bytes of the attempts that it hedges.
	trialSpeedFactor = 2
	// slowLinkDuration is how long a gateway that lost to a trial is not probed. A probe is too small
	// to detect a slow link.
	slowLinkDuration = 15 * time.Second
)

// trialLimiter bounds the fraction of time in which a client has trials in flight.
type trialLimiter struct {
	mutex         sync.Mutex
	inFlightCount int
	// extraCount is the number of trials allowed beside the first: one for each consecutive win.
	extraCount      int
	cooldownEndTime time.Time
}

// admitTrial must be followed by endTrial if it returns true.
func (l *trialLimiter) admitTrial() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.inFlightCount > l.extraCount || time.Now().Before(l.cooldownEndTime) {
		return false
	}
	l.inFlightCount++
	return true
}

func (l *trialLimiter) endTrial(duration time.Duration, hasWon bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.inFlightCount--
	if hasWon {
		l.extraCount = min(l.extraCount+1, maxExtraTrialCount)
	} else {
		l.extraCount = 0
	}
	if endTime := time.Now().Add(trialCooldownFactor * duration); endTime.After(l.cooldownEndTime) {
		l.cooldownEndTime = endTime
	}
}

// startTrialIfDue requires c.mutex.
func (c *call[Request, Response]) startTrialIfDue() {
	if c.transferTime < c.options.HedgeDelay || c.hasTrialInFlight {
		return
	}
	target := c.router.pickBest(func(candidate *Gateway) bool {
		return candidate.isCommitGateway() && !candidate.isReported() && candidate.peer.IsHealthy() && !candidate.hasRecentOverload() && c.findRecord(candidate) < 0
	})
	if target == nil || !c.router.trials.admitTrial() {
		return
	}
	c.hasTrialInFlight = true
	hedged := slices.Clone(c.records)
	c.beginAttempt(target)
	timeout := min(max(c.options.HedgeDelay, c.transferTime/trialTimeoutDivisor), c.router.timeout/2)
	c.hedges.Go(func() { c.runTrial(target, hedged, timeout) })
}

// waitWhileFaster returns when ctx ends, or after the first interval in which target is not clearly faster than hedged.
// It reports whether target was faster in the last complete interval.
func (c *call[Request, Response]) waitWhileFaster(ctx context.Context, target *Gateway, hedged []attemptRecord, interval time.Duration) (isFaster bool) {
	measureLead := func() int64 {
		leadBytes := int64(c.meter.GetTransferredBytes(target.peer))
		for _, record := range hedged {
			leadBytes -= trialSpeedFactor * int64(c.meter.GetTransferredBytes(record.gateway.peer))
		}
		return leadBytes
	}
	for previous := measureLead(); lifetime.Sleep(ctx, interval); {
		current := measureLead()
		if current <= previous {
			return false
		}
		previous, isFaster = current, true
	}
	return isFaster
}

func (c *call[Request, Response]) runTrial(target *Gateway, hedged []attemptRecord, timeout time.Duration) {
	ctx, cancel := context.WithCancel(transport.WithRetireOnCancel(c.ctx))
	startTime, isFaster := time.Now(), make(chan bool, 1)
	go func() {
		defer cancel()
		isFaster <- c.waitWhileFaster(ctx, target, hedged, timeout)
	}()
	response, err := c.send(ctx, target.peer, c.request)
	cancel()
	wastedTime := time.Since(startTime)
	if <-isFaster && (err == nil || c.ctx.Err() != nil) {
		wastedTime = 0
	}
	c.router.trials.endTrial(wastedTime, err == nil)
	c.endOptionalAttempt(target, response, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasTrialInFlight, c.hedgeTime = false, time.Now(); err == nil {
		for _, record := range c.records[:c.findRecord(target)] {
			record.gateway.lostTrialTime.Store(new(time.Now()))
		}
	}
}
