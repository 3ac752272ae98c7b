package heapsize

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// ballastPerProcessor follows the processor count because the allocation rate does.
	ballastPerProcessor = 32 << 20
	maxBallastBytes     = 1 << 30

	// The target rises from minPercent so that collections are targetInterval apart,
	// while the garbage stays within 1/memoryDivisor of the memory limit.
	minPercent     = 100
	percentStep    = 50
	targetInterval = 10 * time.Second
	memoryDivisor  = 16
	// Near heapLimitSixteenths of the memory limit, the runtime collects earlier than the target and returns
	// free pages. The rest is for the shard store, whose buffers are outside the heap, and for the kernel.
	heapLimitSixteenths = 9
	// tuningInterval is also the least time between two changes, each of which stops the world.
	tuningInterval = time.Second
	// A large allocation exceeds the soft limit by its size. For maxHeadroomIntervalCount intervals after
	// one, that limit is therefore lower by 1/headroomDivisor.
	maxHeadroomIntervalCount = 10
	headroomDivisor          = 3
)

// headroomIntervalCount is the number of those intervals that remain.
var headroomIntervalCount atomic.Int32

// ballast has no pointers and is never written, so it is neither scanned nor resident.
var ballast []byte

// StartTuning adjusts the heap of this process until stop is called. It does nothing if GOMEMLIMIT is
// set, and only sets the runtime's soft limit if GOGC is.
func StartTuning() (stop func()) { return StartTuningWithLimit(GetMemoryLimit()) }

// StartTuningWithLimit is StartTuning for a process that must stay within memoryLimit bytes.
func StartTuningWithLimit(memoryLimit int64) (stop func()) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return func() {}
	}
	setsPercent := os.Getenv("GOGC") == ""
	if setsPercent {
		ballast = make([]byte, computeBallastBytes(memoryLimit, runtime.GOMAXPROCS(0)))
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	state := tuner{memoryLimit: memoryLimit, allocatedBytes: samples[0].Value.Uint64(), percent: minPercent}
	softLimit := computeSoftLimit(memoryLimit, 0, int64(len(ballast)))
	debug.SetMemoryLimit(softLimit)
	// A sample includes what was allocated during its collection, so only a lasting growth raises the limit.
	var recentLiveBytes [10]int64
	tasks := lifetime.NewGroup()
	tasks.StartPeriodic(tuningInterval, func(context.Context) {
		metrics.Read(samples)
		if setsPercent && state.updatePercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()) {
			debug.SetGCPercent(state.percent)
		}
		copy(recentLiveBytes[1:], recentLiveBytes[:])
		recentLiveBytes[0] = int64(samples[1].Value.Uint64())
		availableBytes := memoryLimit
		if headroomIntervalCount.Load() > 0 {
			headroomIntervalCount.Add(-1)
			availableBytes -= memoryLimit / headroomDivisor
		}
		if next := computeSoftLimit(availableBytes, slices.Min(recentLiveBytes[:]), int64(len(ballast))); next != softLimit {
			softLimit = next
			debug.SetMemoryLimit(softLimit)
		}
	})
	return tasks.Stop
}

// computeBallastBytes follows memoryLimit too, because each byte of ballast permits one of garbage.
func computeBallastBytes(memoryLimit int64, processorCount int) int64 {
	return min(int64(processorCount)*ballastPerProcessor, maxBallastBytes, memoryLimit/memoryDivisor)
}

// computeSoftLimit returns the runtime's soft limit. Like liveBytes it includes the ballast, which is
// not resident. It stays at least an eighth above the rest of the live heap, since the collector would
// otherwise run without a pause.
func computeSoftLimit(memoryLimit, liveBytes, ballastBytes int64) int64 {
	stepBytes, residentBytes := memoryLimit/16, liveBytes-ballastBytes
	return ballastBytes + max(heapLimitSixteenths, (residentBytes+residentBytes/8)/stepBytes+1)*stepBytes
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
	percent := int(max(minPercent, 100*garbageBytes/float64(max(liveBytes, ballastPerProcessor))))
	// The step exceeds the rounding, so that a steady load causes no changes.
	if percent < t.percent || percent >= t.percent+percentStep*3/2 {
		percent, t.percent = t.percent, percent-percent%percentStep
		return percent != t.percent
	}
	return false
}

// IsLargeAllocation reports whether byteCount exceeds 1/memoryDivisor of the memory limit.
func IsLargeAllocation(byteCount int) bool { return int64(byteCount) > GetMemoryLimit()/memoryDivisor }

// PrepareAllocation returns the garbage to the operating system if IsLargeAllocation(byteCount).
// The concurrent collector cannot hold the soft limit under consecutive allocations of that size.
func PrepareAllocation(byteCount int) {
	if IsLargeAllocation(byteCount) {
		headroomIntervalCount.Store(maxHeadroomIntervalCount)
		debug.FreeOSMemory()
	}
}
