package processor

import "sync/atomic"

// Probe tells a detector of silence whether the process could have noticed an answer. A goroutine that a timer wakes runs
// before the runnable ones, so a punctual timer does not show that. The zero value is ready.
type Probe struct{ isWaiting atomic.Bool }

// Start begins to wait for a processor as the reader of a socket does, unless that wait is in progress.
func (p *Probe) Start() {
	if p.isWaiting.CompareAndSwap(false, true) {
		go func() {
			Yield()
			p.isWaiting.Store(false)
		}()
	}
}

// IsWaiting reports whether input that arrived before Start may still wait for a processor.
func (p *Probe) IsWaiting() bool { return p.isWaiting.Load() }
