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
	// The target rises from minPercent so that collections are targetInterval apart,
	// while the garbage stays within 1/memoryDivisor of the memory limit.
	minPercent     = 100
	percentStep    = 50
	targetInterval = 10 * time.Second
	memoryDivisor  = 16
	// A large live heap takes long to mark. It may have largeHeapFactor times as much garbage, within 1/largeHeapDivisor of the limit.
	largeHeapFactor  = 3
	largeHeapDivisor = 6
	// A collection starts markingHeadroom before the target is reached, if an interval allocates at least
	// minEarlyCollectionBytes and a cycle lasts at least minEarlyIntervalCount intervals.
	markingHeadroom         = 500 * time.Millisecond
	minEarlyCollectionBytes = 8 << 20
	minEarlyIntervalCount   = 4
	// hugePageBytesPerProcessor is what a busy processor allocates in targetInterval.
	hugePageBytesPerProcessor = 768 << 20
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
		allocateBallast(computeBallastBytes(memoryLimit, runtime.GOMAXPROCS(0)))
		adviseHugePages(min(int64(runtime.GOMAXPROCS(0))*hugePageBytesPerProcessor, memoryLimit/memoryDivisor*3/2))
	}
	state := tuner{memoryLimit: memoryLimit, allocatedBytes: readHeapSample().allocatedBytes, percent: minPercent}
	softLimit := computeSoftLimit(memoryLimit, 0, getBallastBytes())
	debug.SetMemoryLimit(softLimit)
	// A sample includes what was allocated during its collection, so only a lasting growth raises the limit.
	var recentLiveBytes [10]int64
	tasks := lifetime.NewGroup()
	tasks.StartPeriodic(tuningInterval, func(ctx context.Context) {
		sample := readHeapSample()
		copy(recentLiveBytes[1:], recentLiveBytes[:])
		recentLiveBytes[0] = int64(sample.liveBytes)
		availableBytes := memoryLimit
		if headroomIntervalCount.Load() > 0 {
			headroomIntervalCount.Add(-1)
			availableBytes -= memoryLimit / headroomDivisor
		}
		if next := computeSoftLimit(availableBytes, slices.Min(recentLiveBytes[:]), getBallastBytes()); next != softLimit {
			softLimit = next
			debug.SetMemoryLimit(softLimit)
		}
		intervalBytes := sample.allocatedBytes - state.allocatedBytes
		delay, isDue := planCollection(sample, intervalBytes)
		switch {
		case !setsPercent:
		case state.updatePercent(sample.allocatedBytes, sample.liveBytes):
			debug.SetGCPercent(state.percent)
		case isDue && lifetime.Sleep(ctx, delay):
			// Nearer to the target, the runtime's own collection may have begun.
			if latest := readHeapSample(); latest.liveBytes == sample.liveBytes && latest.objectBytes+intervalBytes/4 < latest.goalBytes {
				runtime.GC()
			}
		}
	})
	return tasks.Stop
}

// heapSample has the runtime's heap metrics. allocatedBytes is cumulative, and liveBytes dates from the last collection.
type heapSample struct {
	allocatedBytes, liveBytes, objectBytes, goalBytes uint64
}

func readHeapSample() heapSample {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return heapSample{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()}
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
	garbageBytes := min(t.neededBytes, float64(max(t.memoryLimit/memoryDivisor, min(largeHeapFactor*int64(liveBytes), t.memoryLimit/largeHeapDivisor))))
	percent := int(max(minPercent, 100*garbageBytes/float64(max(liveBytes, ballastPerProcessor))))
	// The step exceeds the rounding, so that a steady load causes no changes.
	if percent < t.percent || percent >= t.percent+percentStep*3/2 {
		percent, t.percent = t.percent, percent-percent%percentStep
		return percent != t.percent
	}
	return false
}

// planCollection reports whether a collection should start within this interval, so that it has
// markingHeadroom. The runtime starts later, and makes requests mark whenever that turns out to be too late.
func planCollection(sample heapSample, intervalBytes uint64) (delay time.Duration, isDue bool) {
	if intervalBytes < minEarlyCollectionBytes || sample.goalBytes < sample.liveBytes+minEarlyIntervalCount*intervalBytes {
		return 0, false
	}
	intervalCount := (float64(sample.goalBytes) - float64(sample.objectBytes)) / float64(intervalBytes)
	delay = time.Duration(min(intervalCount, 2)*float64(tuningInterval)) - markingHeadroom
	return max(delay, 0), delay < tuningInterval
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
