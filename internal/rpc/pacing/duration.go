package pacing

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// An interval grows to keep at most pipelineDepth batches in flight, up to maxIntervalFactor times its base.
	pipelineDepth     = 3
	maxIntervalFactor = 4
)

// MeanDuration is a moving average of the duration of a batch. Concurrent calls may lose a sample.
type MeanDuration struct{ nanoseconds atomic.Int64 }

// AddSample records the duration of one batch.
func (m *MeanDuration) AddSample(duration time.Duration) {
	mean := cmp.Or(m.GetMean(), duration)
	m.nanoseconds.Store(int64(mean + (duration-mean)/8))
}

// GetMean returns 0 before the first sample.
func (m *MeanDuration) GetMean() time.Duration { return time.Duration(m.nanoseconds.Load()) }

// StretchInterval returns the interval of spacing, or more while batches are slow. A congested cluster thus gets fewer and larger ones.
func (m *MeanDuration) StretchInterval(spacing Spacing) time.Duration {
	minInterval := spacing.Interval
	if spacing.SavesCPU {
		minInterval *= 2
	}
	return min(max(minInterval, m.GetMean()/pipelineDepth), maxIntervalFactor*spacing.Interval)
}
