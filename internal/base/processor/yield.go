package processor

import (
	"hash"
	"iter"
	"runtime"
	"runtime/metrics"
)

// StepBytes of a large buffer take about 0.2 ms to hash, encrypt or send.
const StepBytes = 256 << 10

// countIdleProcessors returns a negative number while goroutines wait for a processor.
func countIdleProcessors() int {
	samples := []metrics.Sample{{Name: "/sched/gomaxprocs:threads"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64() - samples[1].Value.Uint64() - samples[2].Value.Uint64())
}

// Yield lets the runnable goroutines, and those whose sockets have become ready, run before the caller continues.
// A long computation calls it between its steps, without holding a lock that requests need.
func Yield() {
	// runtime.Gosched starts a thread for an idle processor, which then polls the network. Without an idle
	// processor it is insufficient, since the runtime polls only when no goroutine is runnable.
	if countIdleProcessors() > 0 || !waitForNetworkPoll() {
		runtime.Gosched()
	}
}

// SplitIntoSteps returns data in slices of up to StepBytes, and calls Yield between them.
func SplitIntoSteps(data []byte) iter.Seq[[]byte] {
	return func(runStep func([]byte) bool) {
		remaining := data
		for ; len(remaining) > StepBytes; remaining = remaining[StepBytes:] {
			if !runStep(remaining[:StepBytes]) {
				return
			}
			Yield()
		}
		runStep(remaining)
	}
}

// HashInSteps adds data to digest, and calls Yield after each StepBytes.
func HashInSteps(digest hash.Hash, data []byte) {
	for step := range SplitIntoSteps(data) {
		digest.Write(step)
	}
}

// ByteCounter calls Yield once for each StepBytes that a loop processes.
type ByteCounter struct{ byteCount int }

// AddBytes counts byteCount processed bytes.
func (c *ByteCounter) AddBytes(byteCount int) {
	if c.byteCount += byteCount; c.byteCount >= StepBytes {
		c.byteCount = 0
		Yield()
	}
}

// YieldPeriodically calls Yield after each interval iterations of a loop, whose index starts at 0.
func YieldPeriodically(index, interval int) {
	if index%interval == interval-1 {
		Yield()
	}
}
