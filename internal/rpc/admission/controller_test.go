package admission

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	modelCapacity    = 2000
	modelBaseLatency = 20 * time.Millisecond
)

// bottleneck is a server with an unbounded queue that completes all work, also what its callers have given up.
type bottleneck struct {
	mutex    sync.Mutex
	freeTime time.Time
	// getExtraDelay returns a latency that no load causes. It runs under mutex.
	getExtraDelay func(elapsed time.Duration) time.Duration
	startTime     time.Time
	// latencies has the successes by the second of their arrival.
	latencies map[int][]time.Duration
}

func (b *bottleneck) serveRequest(ctx context.Context) bool {
	b.mutex.Lock()
	if b.freeTime = b.freeTime.Add(time.Second / modelCapacity); b.freeTime.Before(time.Now()) {
		b.freeTime = time.Now()
	}
	duration := time.Until(b.freeTime) + modelBaseLatency
	if b.getExtraDelay != nil {
		duration += b.getExtraDelay(time.Since(b.startTime))
	}
	b.mutex.Unlock()
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// offerLoad sends ratesPerSecond[i] requests in second i, spread over controllerCount controllers.
func (b *bottleneck) offerLoad(controllerCount int, timeout time.Duration, isDeadlineKnown bool, ratesPerSecond []int) {
	b.startTime, b.latencies = time.Now(), map[int][]time.Duration{}
	var controllers []*Controller
	for range controllerCount {
		controllers = append(controllers, NewController("model", 1280, 0))
	}
	var callers sync.WaitGroup
	for second, rate := range ratesPerSecond {
		for index := range rate {
			controller, arrivalTime := controllers[index%controllerCount], time.Now()
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				defer cancel()
				var deadline time.Time
				if isDeadlineKnown {
					deadline = arrivalTime.Add(timeout)
				}
				ticket, err := controller.WaitWithDeadline(ctx, Flow{}, 1, deadline)
				if err != nil {
					return
				}
				defer controller.ReleaseAfterCall(ctx, ticket)
				if startTime := time.Now(); b.serveRequest(ctx) {
					controller.RecordLatency(startTime)
					b.mutex.Lock()
					defer b.mutex.Unlock()
					b.latencies[second] = append(b.latencies[second], time.Since(arrivalTime))
				} else {
					controller.RecordTimeout(startTime)
				}
			})
			time.Sleep(time.Second / time.Duration(rate))
		}
	}
	callers.Wait()
	// The expiry timers end.
	time.Sleep(2 * maxControllerExpiry)
}

func (b *bottleneck) countSuccesses(fromSecond, toSecond int) (count int) {
	for second := fromSecond; second < toSecond; second++ {
		count += len(b.latencies[second])
	}
	return count
}

func TestControllerKeepsGoodputThroughAnOverload(t *testing.T) {
	const normalRate, startSecond, endSecond = modelCapacity * 7 / 10, 2, 14
	for name, testCase := range map[string]struct {
		controllerCount int
		timeout         time.Duration
		isDeadlineKnown bool
	}{
		"short deadline":         {1, 250 * time.Millisecond, true},
		"unknown short deadline": {1, 250 * time.Millisecond, false},
		"long deadline":          {1, 4 * time.Second, true},
		"several controllers":    {4, 250 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var server bottleneck
				server.offerLoad(testCase.controllerCount, testCase.timeout, testCase.isDeadlineKnown, slices.Concat(
					slices.Repeat([]int{normalRate}, startSecond), slices.Repeat([]int{3 * modelCapacity}, endSecond-startSecond), slices.Repeat([]int{normalRate}, 6)))
				if rate := server.countSuccesses(startSecond+5, endSecond) / (endSecond - startSecond - 5); rate < modelCapacity*9/10 {
					t.Errorf("%d requests of each second succeeded, expected 90%% of the capacity of %d", rate, modelCapacity)
				}
				if last := server.latencies[endSecond+5]; len(last) < normalRate || slices.Max(last) > 2*modelBaseLatency {
					t.Errorf("5 s after the overload %d of %d requests succeeded, within %v; expected all within %v", len(last), normalRate, slices.Max(append(last, 0)), 2*modelBaseLatency)
				}
			})
		})
	}
}

func TestControllerAdmitsAllDespiteLatencyThatNoLoadCauses(t *testing.T) {
	const rate, startSecond, secondCount = modelCapacity * 7 / 10, 2, 20
	random := rand.New(rand.NewPCG(1, 0))
	var pauseEnd, nextPause time.Duration
	// Bit i of an element is set if voter i runs in that millisecond.
	runningMasks := make([]uint, (secondCount+15)*1000)
	for voter := range 5 {
		for start, bit := 0, uint(0); start < len(runningMasks); bit ^= 1 << voter {
			for end := min(start+1+random.IntN(100), len(runningMasks)); start < end; start++ {
				runningMasks[start] |= bit
			}
		}
	}
	for name, getDelay := range map[string]func(time.Duration) time.Duration{
		"constant":       func(time.Duration) time.Duration { return 200 * time.Millisecond },
		"small constant": func(time.Duration) time.Duration { return 60 * time.Millisecond },
		"a third stalls": func(time.Duration) time.Duration {
			return time.Duration(random.IntN(3)/2) * 3 * time.Second
		},
		// A commit needs 25 ms in which the leader and two of four followers run, and each is paused half of the time.
		"pauses of all voters": func(elapsed time.Duration) time.Duration {
			end := int(elapsed / time.Millisecond)
			for neededMs := 25; neededMs > 0; end++ {
				if runningCount := bits.OnesCount(runningMasks[end]); runningMasks[end]&1 != 0 && runningCount >= 3 {
					neededMs--
				}
			}
			return time.Duration(end)*time.Millisecond - elapsed
		},
		"long pauses": func(elapsed time.Duration) time.Duration {
			for elapsed >= nextPause {
				pauseEnd = nextPause + time.Duration(random.IntN(400))*time.Millisecond
				nextPause = pauseEnd + time.Duration(random.IntN(100))*time.Millisecond
			}
			return max(0, pauseEnd-elapsed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random, pauseEnd, nextPause = rand.New(rand.NewPCG(1, 0)), 0, 0
				server := bottleneck{getExtraDelay: func(elapsed time.Duration) time.Duration {
					if elapsed < startSecond*time.Second {
						return 0
					}
					return getDelay(elapsed)
				}}
				server.offerLoad(1, 10*time.Second, true, slices.Repeat([]int{rate}, secondCount))
				if count := server.countSuccesses(0, secondCount); count < rate*secondCount {
					t.Errorf("%d of %d requests succeeded, expected all", count, rate*secondCount)
				}
				for second := startSecond + 5; second < secondCount; second++ {
					sorted := slices.Sorted(slices.Values(server.latencies[second]))
					if median := sorted[len(sorted)/2]; median > 500*time.Millisecond {
						t.Errorf("the median of second %d is %v, expected no backlog", second, median)
					}
				}
			})
		})
	}
}

func TestControllerKeepsTheOrderOfCallersThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController("model", minLimit, 0)
		var mutex sync.Mutex
		var order []int
		var callers sync.WaitGroup
		for index := range 20 * minLimit {
			callers.Go(func() {
				ticket, err := controller.WaitForAdmission(t.Context(), Flow{}, 1)
				if err != nil {
					t.Error(err)
				}
				mutex.Lock()
				order = append(order, index)
				mutex.Unlock()
				time.Sleep(100 * time.Millisecond)
				controller.ReleaseAfterCall(t.Context(), ticket)
			})
			time.Sleep(time.Microsecond)
		}
		if callers.Wait(); !slices.IsSorted(order) {
			t.Errorf("callers without deadlines were admitted in the order %v, expected that of their arrival", order)
		}
		time.Sleep(2 * maxControllerExpiry)
	})
}
