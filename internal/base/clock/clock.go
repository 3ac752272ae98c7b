package clock

import "time"

// MaxInactiveDuration is the longest gap in its own execution after which a node trusts its memory. A
// suspend, a pause and a forward step of the wall clock all look like a revert to a machine snapshot.
// A lower limit would turn more stalls into a wait for a voter that is down.
const MaxInactiveDuration = 5 * time.Second

// Clock reads the wall clock. The nil Clock reads that of the operating system.
type Clock func() time.Time

// Instant is one reading of the monotonic clock and the wall clock. The zero value has the maximum age.
type Instant struct {
	monotonic       time.Time
	wallNanoseconds int64
}

// ReadInstant returns the current Instant.
func (c Clock) ReadInstant() Instant {
	now := time.Now()
	if c == nil {
		return Instant{now, now.UnixNano()}
	}
	return Instant{now, c().UnixNano()}
}

// GetAge returns the time since instant.
func (c Clock) GetAge(instant Instant) time.Duration { return c.ReadInstant().Sub(instant) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration {
	return max(i.monotonic.Sub(earlier.monotonic), time.Duration(i.wallNanoseconds-earlier.wallNanoseconds))
}

// IsAfter reports whether i was read after other.
func (i Instant) IsAfter(other Instant) bool { return i.monotonic.After(other.monotonic) }

// GetUnixMilli returns the reading of the wall clock.
func (i Instant) GetUnixMilli() int64 { return i.wallNanoseconds / int64(time.Millisecond) }
