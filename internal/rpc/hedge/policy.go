package hedge

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// MinDelay bounds the delay of a hedge from below, since timers and schedulers are no more precise.
	MinDelay = 4 * time.Millisecond
	maxDelay = 2 * time.Second
	// initialLatency stands for every quantile before the first sample.
	initialLatency = 20 * time.Millisecond
	// A quantile rises by at most 1/quantileStepDivisor at each sample.
	quantileStepDivisor = 10
)

// quantile is a running estimate. Only the order of a sample matters, so an outlier moves it no more than any other.
// Concurrent calls may lose a sample.
type quantile struct{ nanoseconds atomic.Int64 }

func (q *quantile) getValue() time.Duration {
	return cmp.Or(time.Duration(q.nanoseconds.Load()), initialLatency)
}

// addSample moves the estimate to where percent of the samples lie below it.
func (q *quantile) addSample(sample time.Duration, percent time.Duration) {
	value := q.getValue()
	if step := value / quantileStepDivisor; sample > value {
		value += step * percent / 100
	} else {
		value -= step * (100 - percent) / 100
	}
	q.nanoseconds.Store(int64(min(max(value, MinDelay/4), maxDelay)))
}

// Policy measures one kind of call at all peers. The zero value is ready for use.
type Policy struct{ median, tail quantile }

// RecordLatency takes the duration of the attempt that answered a call. That of the whole call would let
// a silent peer postpone the hedges that avoid it.
func (p *Policy) RecordLatency(latency time.Duration) {
	p.median.addSample(latency, 50)
	p.tail.addSample(latency, 95)
}

// GetMedian returns the typical latency.
func (p *Policy) GetMedian() time.Duration { return p.median.getValue() }

// GetSilenceTimeout returns the time after which an unanswered ping shows a stall: about two round trips.
func (p *Policy) GetSilenceTimeout() time.Duration { return max(2*p.GetMedian(), MinDelay) }

// GetDelay returns the age at which an attempt is late.
func (p *Policy) GetDelay() time.Duration { return max(p.tail.getValue(), MinDelay) }
