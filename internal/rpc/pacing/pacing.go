// Package pacing decides when the next batch of a shared operation starts.
//
// A batch costs several messages, syncs and thread wakeups whatever its size. Starting the next one
// the moment the previous one ends spends every idle core on tiny batches, and waiting for its end
// adds a whole round trip on a slow network. So a batch starts one interval after the previous
// one, or, while batches are small, as soon as the previous one has ended. A lone caller never waits.
package pacing

import "time"

// minBusySize is the batch size from which waiting is expected to collect more callers.
const minBusySize = 8

// minAmortizedSize is the batch size from which a longer interval saves too little for its latency.
const minAmortizedSize = 16

// Spacing is the distance of batches under load.
type Spacing struct {
	Interval time.Duration
	// SavesCPU doubles Interval after a small batch, and applies it to all but a lone caller. It suits a fast network, where latency has
	// room and small batches would otherwise follow each other closely. See journal/primary-gateway.md.
	SavesCPU bool
}

// Batch is the part of a started batch that paces the next one. The zero value delays nothing.
type Batch struct {
	StartedAt time.Time
	Size      int
	Done      <-chan struct{}
}

// WaitForNext returns when the batch after b may start. Once filled is closed, that is at the end of b at the latest.
func (b Batch) WaitForNext(spacing Spacing, duration *MeanDuration, filled <-chan struct{}) {
	spacing.SavesCPU = spacing.SavesCPU && b.Size < minAmortizedSize
	remaining := duration.StretchInterval(spacing) - time.Since(b.StartedAt)
	if remaining <= 0 {
		return
	}
	timer := time.NewTimer(remaining)
	defer timer.Stop()
	if b.Size >= minBusySize || spacing.SavesCPU && b.Size > 1 {
		select {
		case <-filled:
		case <-timer.C:
			return
		}
	}
	select {
	case <-b.Done:
	case <-timer.C:
	}
}
