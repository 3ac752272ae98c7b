package tracing

import (
	"sync"
	"time"
)

// Two clocks drift apart by at most 1/clockDriftDivisor of the elapsed time.
const clockDriftDivisor = 10_000

// ClockOffset estimates how far a server's clock is ahead, in order to divide the transit time of a call between its
// request and its reply. Like NTP, it takes the fastest recent call to be symmetric. The zero value has no estimate.
type ClockOffset struct {
	mutex sync.Mutex
	// offset was within maxError of the true value at sampleTime.
	offset, maxError time.Duration
	sampleTime       time.Time
}

// estimateRequestDelay returns the part of transitDuration that the request took. arrivalTime is on the server's clock.
func (c *ClockOffset) estimateRequestDelay(sendTime, arrivalTime time.Time, transitDuration time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	apparentDelay, maxError := arrivalTime.Sub(sendTime), c.maxError+sendTime.Sub(c.sampleTime)/clockDriftDivisor
	delay := apparentDelay - c.offset
	hasClockStepped := delay < -maxError || delay > transitDuration+maxError
	if c.sampleTime.IsZero() || hasClockStepped || transitDuration/2 <= maxError {
		c.offset, c.maxError, c.sampleTime = apparentDelay-transitDuration/2, transitDuration/2, sendTime
		return transitDuration / 2
	}
	return min(max(delay, 0), transitDuration)
}
