package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// A peer is suspected while a ping is overdue that a waiting caller has asked for. That is ten times sooner than
// it is unhealthy, and more often wrong, so it only steers requests that another peer can serve. See journal/failover.md.
const (
	// SilenceBeforePing is how long a caller waits for any byte of a peer before it has that peer pinged.
	SilenceBeforePing = 40 * time.Millisecond
	// A ping is overdue after minPingTimeout, or after twice the slowest answer of the last pingDelayLifetime.
	minPingTimeout    = 48 * time.Millisecond
	pingDelayLifetime = 30 * time.Second
	// An answer after maxPingDelay ends a fault, and says nothing about the next one.
	maxPingDelay = 300 * time.Millisecond
	// Answers of two peers that are late by up to maxSharedPingDelay raise the timeout of all peers for sharedDelayLifetime.
	maxSharedPingDelay  = 600 * time.Millisecond
	sharedDelayLifetime = 5 * time.Second
	// maxSuspicionAge is the age of a ping at which a silent peer is unhealthy.
	maxSuspicionAge = (unhealthyTickCount + 2) * tickInterval
	// silenceCheckCount bounds the checks of one call. Later calls detect a later failure.
	silenceCheckCount = 4
)

// suspicionState is the state of the pings of one Peer.
type suspicionState struct {
	// pingTime is nil unless a ping is unanswered.
	pingTime                    atomic.Pointer[time.Time]
	latestAnswer, slowestAnswer atomic.Pointer[pingAnswer]
	// isRepeated is true if the latest ping replaced an unanswered one, so that its delay is unknown.
	isRepeated atomic.Bool
}

type pingAnswer struct {
	time  time.Time
	delay time.Duration
}

// sharedPingDelay is the delay that the recent pings of two different peers have reached. Its cause is then
// this process, the network or the load of the whole cluster, and no other peer would be faster.
type sharedPingDelay struct {
	shared atomic.Pointer[pingAnswer]

	mutex       sync.Mutex
	slowest     pingAnswer
	slowestPeer *suspicionState
}

func (d *sharedPingDelay) getDelay() time.Duration {
	if shared := d.shared.Load(); shared != nil && time.Since(shared.time) < sharedDelayLifetime {
		return shared.delay
	}
	return 0
}

func (d *sharedPingDelay) recordAnswer(peer *suspicionState, answer pingAnswer) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if answer.time.Sub(d.slowest.time) >= sharedDelayLifetime {
		d.slowest.delay = 0
	}
	if delay := min(answer.delay, d.slowest.delay); peer != d.slowestPeer && delay >= d.getDelay() {
		d.shared.Store(&pingAnswer{answer.time, delay})
	}
	if answer.delay >= d.slowest.delay {
		d.slowest, d.slowestPeer = answer, peer
	}
}

func (s *suspicionState) getPingTimeout() time.Duration {
	if slowest := s.slowestAnswer.Load(); slowest != nil && time.Since(slowest.time) < pingDelayLifetime {
		return 2 * slowest.delay
	}
	return minPingTimeout
}

// recordReceive reports whether the received bytes answer a ping.
func (s *suspicionState) recordReceive(shared *sharedPingDelay) bool {
	pingTime := s.pingTime.Load()
	if pingTime == nil {
		return false
	}
	answer := &pingAnswer{time.Now(), time.Since(*pingTime)}
	if s.latestAnswer.Store(answer); !s.isRepeated.Load() {
		if answer.delay <= maxPingDelay && 2*answer.delay >= s.getPingTimeout() {
			s.slowestAnswer.Store(answer)
		}
		if answer.delay <= maxSharedPingDelay {
			shared.recordAnswer(s, *answer)
		}
	}
	return s.pingTime.CompareAndSwap(pingTime, nil)
}

// IsSuspected reports whether a ping is overdue.
func (p *Peer) IsSuspected() bool {
	pingTime := p.suspicion.pingTime.Load()
	if pingTime == nil {
		return false
	}
	age := time.Since(*pingTime)
	return age >= max(p.suspicion.getPingTimeout(), 2*p.pool.pingDelay.getDelay()) && age < maxSuspicionAge
}

// HasReceivedWithin reports whether the peer has answered anything within duration. A local peer always has.
func (p *Peer) HasReceivedWithin(duration time.Duration) bool {
	for lane := range p.connections {
		if c := p.connections[lane].Load(); c != nil && c.isEstablished.Load() && time.Since(c.creationTime)-time.Duration(c.lastReceiveTime.Load()) < duration {
			return true
		}
	}
	return p.local != nil
}

// PingIfSilent is Ping for a peer that has sent nothing for SilenceBeforePing.
func (p *Peer) PingIfSilent() {
	if answer := p.suspicion.latestAnswer.Load(); (answer == nil || time.Since(answer.time) >= SilenceBeforePing) && !p.HasReceivedWithin(SilenceBeforePing) {
		p.Ping()
	}
}

// IsSilentSince reports whether the peer has sent nothing since a call of Ping at pingTime.
func (p *Peer) IsSilentSince(pingTime time.Time) bool {
	answer := p.suspicion.latestAnswer.Load()
	return p.suspicion.pingTime.Load() != nil && (answer == nil || answer.time.Before(pingTime))
}

// Ping makes a connected peer send something. Concurrent callers share one ping.
func (p *Peer) Ping() {
	previous := p.suspicion.pingTime.Load()
	if previous != nil && time.Since(*previous) < maxSuspicionAge {
		return
	}
	for lane := range p.connections {
		if connection := p.connections[lane].Load(); connection != nil {
			if p.suspicion.pingTime.CompareAndSwap(previous, new(time.Now())) {
				p.suspicion.isRepeated.Store(previous != nil)
				connection.sendPing()
			}
			return
		}
	}
}

// sendPing sends nothing during the handshake, whose end is an answer too.
func (c *clientConnection) sendPing() {
	c.mutex.Lock()
	c.expectBytesLocked()
	c.mutex.Unlock()
	if c.isEstablished.Load() {
		c.queue.enqueueControl(kindPing, 0)
	}
}

// WatchSilence pings the peer if it is silent early in the call of ctx. The caller stops the timer.
func (p *Peer) WatchSilence(ctx context.Context) *time.Timer {
	return time.AfterFunc(SilenceBeforePing, func() {
		for range silenceCheckCount {
			if p.PingIfSilent(); !lifetime.Sleep(ctx, max(minPingTimeout, p.pool.pingDelay.getDelay())) {
				return
			}
		}
	})
}
