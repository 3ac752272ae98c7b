// Package heapsize sets the garbage collector's target in a process whose live heap is small beside
// its allocation rate. Requests are slower while the collector marks, so the share of the time in
// which it does must be small beside the 1% that p99 ignores. See journal/heap.md.
package heapsize

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// ballastPerProcessor follows the processor count because the allocation rate does.
	ballastPerProcessor = 32 << 20
	maxBallastBytes     = 1 << 30

	// The target rises from minPercent to maxPercent so that collections are targetInterval apart,
	// while the garbage stays within 1/memoryDivisor of the memory limit.
	minPercent     = 100
	maxPercent     = 400
	percentStep    = 50
	targetInterval = 10 * time.Second
	memoryDivisor  = 16
	// Near heapLimitEighths of the memory limit, the runtime collects earlier than the target and returns
	// free pages. The rest is for the shard store, whose buffers are outside the heap, and for the kernel.
	heapLimitEighths = 5
	// tuningInterval is also the least time between two changes, each of which stops the world.
	tuningInterval = time.Second
)

// ballast has no pointers and is never written, so it is neither scanned nor resident.
var ballast []byte

// StartTuning adjusts the heap of this process until stop is called. It does nothing if GOGC or
// GOMEMLIMIT is set.
func StartTuning() (stop func()) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return func() {}
	}
	ballast = make([]byte, min(runtime.GOMAXPROCS(0)*ballastPerProcessor, maxBallastBytes))
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	state := tuner{memoryLimit: GetMemoryLimit(), allocatedBytes: samples[0].Value.Uint64(), percent: minPercent}
	var heapLimit int64
	tasks := lifetime.NewGroup()
	tasks.StartPeriodic(tuningInterval, func(context.Context) {
		metrics.Read(samples)
		if state.updatePercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()) {
			debug.SetGCPercent(state.percent)
		}
		if next := computeHeapLimit(state.memoryLimit, int64(samples[1].Value.Uint64())); next != heapLimit {
			heapLimit = next
			debug.SetMemoryLimit(heapLimit + int64(len(ballast)))
		}
	})
	return tasks.Stop
}

// computeHeapLimit returns the runtime's soft limit, in eighths of memoryLimit. It stays at least a
// quarter above liveBytes, since the collector would otherwise run without a pause.
func computeHeapLimit(memoryLimit, liveBytes int64) int64 {
	stepBytes := memoryLimit / 8
	return max(heapLimitEighths, (liveBytes+liveBytes/4)/stepBytes+1) * stepBytes
}

// tuner chooses the collector's percentage from one sample per tuningInterval.
type tuner struct {
	memoryLimit    int64
	allocatedBytes uint64
	// neededBytes is a moving average of the bytes allocated per targetInterval.
	neededBytes float64
	percent     int
}

// updatePercent takes the total of allocated bytes and the live heap, and reports whether percent changed.
func (t *tuner) updatePercent(allocatedBytes, liveBytes uint64) (isChanged bool) {
	t.neededBytes += (float64(allocatedBytes-t.allocatedBytes)*float64(targetInterval/tuningInterval) - t.neededBytes) / 4
	t.allocatedBytes = allocatedBytes
	garbageBytes := min(t.neededBytes, float64(t.memoryLimit/memoryDivisor))
	percent := int(max(minPercent, min(100*garbageBytes/float64(max(liveBytes, 1)), maxPercent)))
	// The step exceeds the rounding, so that a steady load causes no changes.
	if percent < t.percent || percent >= min(t.percent+percentStep*3/2, maxPercent) {
		percent, t.percent = t.percent, percent-percent%percentStep
		return percent != t.percent
	}
	return false
}
