package transport

import (
	"errors"
	"fmt"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// The dialing side detects failures. While it expects bytes it ticks; the first tick without any
// sends a ping. Silence is counted in ticks, not elapsed time, so a process that was itself paused
// does not blame its peers. A ping may queue behind a large request, so the server also sends a
// pong unasked whenever it has been receiving for a tick without sending.
const (
	tickInterval = 250 * time.Millisecond
	// After unhealthyTickCount silent ticks the peer is not healthy. After closeTickCount the
	// connection closes; this is also the dial timeout.
	unhealthyTickCount = 4
	closeTickCount     = 12
	// idleTimeout is how long the dialing side keeps an unused connection.
	idleTimeout = 2 * time.Minute
	// A connection in use pings at least every keepaliveTickCount ticks, so that a server may drop
	// any connection that sends nothing for serverReadTimeout.
	keepaliveTickCount = 240
	serverReadTimeout  = 5 * time.Minute
	// uncheckedSendDuration after a receive, a method WithReceiverTimeout expects bytes like any other.
	uncheckedSendDuration = 2 * time.Second
)

var (
	errSilent = fmt.Errorf("nothing received for %v", closeTickCount*tickInterval)
	errIdle   = errors.New("connection idle")
)

type livenessState struct {
	// timer fires by deadline, which is that of the next tick if isTicking, and otherwise the end of idleTimeout.
	timer     *time.Timer
	isTicking bool
	deadline  time.Time
	// isExpectingBytes is true if something was sent after the last receive.
	isExpectingBytes bool
	// hasReceived is true if something was received after the last tick.
	hasReceived     bool
	silentTickCount int
	tickCount       int
	// waitingCallCount is the number of calls that wait to be queued.
	waitingCallCount int
}

// addWaitingCalls changes waitingCallCount. Such calls must detect a silent peer even if all queued ones were abandoned.
func (c *clientConnection) addWaitingCalls(difference int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.liveness.waitingCallCount += difference; difference > 0 {
		c.expectBytesLocked()
	}
}

// WithReceiverTimeout marks a one-way method whose protocol detects a loss by a timeout of its own. Its connection then
// needs one ping in uncheckedSendDuration instead of a pong in each tick, and finds a silent peer that much later.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) WithReceiverTimeout() Method[Request, Response, RequestPointer, ResponsePointer] {
	m.info.hasReceiverTimeout = true
	return m
}

func (c *clientConnection) expectBytesForSend(method methodInfo) {
	receiveTime := time.Duration(c.lastReceiveTime.Load())
	if method.hasReceiverTimeout && receiveTime != 0 && time.Since(c.creationTime)-receiveTime < uncheckedSendDuration {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expectBytesLocked()
}

// expectBytesLocked records that the peer must show a sign of life.
func (c *clientConnection) expectBytesLocked() {
	state := &c.liveness
	state.isExpectingBytes = true
	if state.isTicking || c.closeCause != nil {
		return
	}
	state.isTicking, state.hasReceived = true, false
	c.scheduleTickLocked()
}

// scheduleTickLocked sets the timer to an instant that all connections share. Only a tick that counts
// as silent waits for its deadline.
func (c *clientConnection) scheduleTickLocked() {
	state := &c.liveness
	state.deadline = time.Now().Add(tickInterval)
	if delay := lifetime.GetTimeUntilTick(tickInterval); state.timer == nil {
		state.timer = time.AfterFunc(delay, c.handleLivenessTimer)
	} else {
		state.timer.Reset(delay)
	}
}

func (c *clientConnection) stopLivenessTimerLocked() {
	if c.liveness.timer != nil {
		c.liveness.timer.Stop()
	}
}

func (c *clientConnection) recordReceive() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordReceiveLocked()
}

func (c *clientConnection) recordReceiveLocked() {
	c.liveness.hasReceived, c.liveness.isExpectingBytes, c.liveness.silentTickCount = true, false, 0
	c.isSilent.Store(false)
	if !c.peer.suspicion.recordReceive(&c.peer.pool.pingDelay) {
		c.lastReceiveTime.Store(int64(time.Since(c.creationTime)))
	}
}

func (c *clientConnection) handleLivenessTimer() {
	c.mutex.Lock()
	shouldPing, closeCause := c.advanceLivenessLocked()
	if closeCause != nil {
		socket := c.closeLocked(closeCause)
		c.mutex.Unlock()
		if socket != nil {
			closeSocket(socket)
		}
		return
	}
	c.mutex.Unlock()
	if shouldPing {
		c.queue.enqueueControl(kindPing, 0)
	}
}

// advanceLivenessLocked handles one expiry of the timer, and rearms it unless it returns a cause.
func (c *clientConnection) advanceLivenessLocked() (shouldPing bool, closeCause error) {
	state := &c.liveness
	if c.closeCause != nil {
		return false, c.closeCause
	}
	if c.isRetired && len(c.calls) == 0 {
		return false, errIdle
	}
	if !state.isExpectingBytes && len(c.calls) == 0 && state.waitingCallCount == 0 {
		if state.isTicking {
			state.isTicking, state.deadline = false, time.Now().Add(idleTimeout)
		}
		remaining := time.Until(state.deadline)
		if remaining <= 0 {
			return false, errIdle
		}
		state.timer.Reset(remaining)
		return false, nil
	}
	if !state.hasReceived {
		if remaining := time.Until(state.deadline); remaining > 0 {
			state.timer.Reset(remaining)
			return false, nil
		}
		state.silentTickCount++
	}
	state.hasReceived = false
	if state.silentTickCount >= closeTickCount {
		return false, errSilent
	}
	if state.silentTickCount >= unhealthyTickCount {
		c.isSilent.Store(true)
	}
	c.scheduleTickLocked()
	state.tickCount++
	shouldPing = c.socket != nil && (state.silentTickCount == 1 || state.tickCount%keepaliveTickCount == 0)
	state.isExpectingBytes = state.isExpectingBytes || shouldPing
	return shouldPing, nil
}
