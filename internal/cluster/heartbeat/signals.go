package heartbeat

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/outlier"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	// A sampleWindow has the samples of the last windowDuration, and older ones up to a total weight of
	// minWindowWeight. It is emptied after sampleTimeout without a sample.
	windowDuration  = 1100 * time.Millisecond
	minWindowWeight = 3
	sampleTimeout   = 2 * time.Second
	// roundTripWindowDuration is shorter, since all of its samples must be slow for a mark.
	roundTripWindowDuration = 650 * time.Millisecond
	// The syncs of an interval have weight 1 if together they took fullWeightSyncTime. A few slow syncs of
	// a nearly idle disk may be chance.
	fullWeightSyncTime = 100 * time.Millisecond
	minSyncWeight      = 3.0 / 16

	timerProbeInterval = 20 * time.Millisecond
	// Each probe costs several thread wake-ups. So one stands for a random number of intervals, from
	// sparseProbeSpacing to twice that, except for denseProbeFactor times the length of the last pause.
	sparseProbeSpacing = 4
	denseProbeFactor   = 16
	// The short window detects frequent pauses quickly, and the long one those that are seconds apart.
	timerProbeCount     = 64
	longTimerProbeCount = 256
	// minPause is the time slice of the Go scheduler. A timer of a running process can be that late.
	minPause = 10 * time.Millisecond
	// minSyncPause is the shortest pause that discards a sample of the sync latency.
	minSyncPause = 50 * time.Millisecond
	// minLongPause is the shortest pause that counts in the long window.
	minLongPause = 200 * time.Millisecond
)

type sample struct {
	value time.Duration
	time  time.Time
	// weight is above 0 and at most 1.
	weight float64
}

// sampleWindow is in ascending order of time.
type sampleWindow []sample

func (w sampleWindow) isExpired(now time.Time) bool {
	return len(w) == 0 || now.Sub(w[len(w)-1].time) > sampleTimeout
}

func (w sampleWindow) hasMinWeight() bool {
	var totalWeight float64
	for _, sample := range w {
		totalWeight += sample.weight
	}
	return totalWeight >= minWindowWeight
}

func (w sampleWindow) addSample(value time.Duration, weight float64, now time.Time) sampleWindow {
	if w.isExpired(now) {
		w = nil
	}
	return append(w, sample{value, now, weight}).dropOldSamples(windowDuration, now)
}

func (w sampleWindow) dropOldSamples(maxAge time.Duration, now time.Time) sampleWindow {
	for now.Sub(w[0].time) > maxAge && w[1:].hasMinWeight() {
		w = w[1:]
	}
	return w
}

// getQuantileMs returns 0 if the window has too few samples, and otherwise a positive value.
func (w sampleWindow) getQuantileMs(quantile float64, now time.Time) float32 {
	if !w.hasMinWeight() || w.isExpired(now) {
		return 0
	}
	values := make([]time.Duration, len(w))
	for index, sample := range w {
		values[index] = max(sample.value, time.Microsecond)
	}
	slices.Sort(values)
	return float32(values[int(quantile*float64(len(w)))]) / float32(time.Millisecond)
}

// signalMeter measures the NodeSignals of this node. Low quantiles ignore bursts and queueing, which
// delay only some samples.
type signalMeter struct {
	mutex      sync.Mutex
	roundTrips map[topology.NodeID]sampleWindow
	// syncLatencies has the mean of each heartbeat interval, and cpuTimes the process's total.
	syncLatencies, cpuTimes sampleWindow
	schedulerDelays         sampleWindow
	// pauses is a ring buffer with the lateness of each timer probe, or 0 if that was below minPause.
	pauses         [longTimerProbeCount]time.Duration
	nextPauseIndex int
	// recentPauses has the longest pause of the current and of the previous heartbeat interval.
	recentPauses [2]time.Duration
}

func newSignalMeter() *signalMeter {
	return &signalMeter{roundTrips: map[topology.NodeID]sampleWindow{}}
}

func (m *signalMeter) runTimerProbes(ctx context.Context) {
	for denseProbeCount := 0; ; denseProbeCount-- {
		intervalCount := 1
		if denseProbeCount <= 0 {
			intervalCount = sparseProbeSpacing + rand.IntN(sparseProbeSpacing)
		}
		dueTime := time.Now().Add(time.Duration(intervalCount) * timerProbeInterval)
		if !lifetime.Sleep(ctx, time.Until(dueTime)) {
			return
		}
		wakeTime := time.Now()
		// A goroutine that a timer wakes runs next. One that yields waits in the run queue, like a socket's reader.
		runtime.Gosched()
		now, lateness := time.Now(), wakeTime.Sub(dueTime)
		for range intervalCount - 1 {
			m.recordTimerProbe(0, now.Sub(wakeTime), now)
		}
		if m.recordTimerProbe(lateness, now.Sub(wakeTime), now); lateness >= minPause {
			denseProbeCount = max(denseProbeCount, min(int(denseProbeFactor*lateness/timerProbeInterval), longTimerProbeCount))
		}
	}
}

func (m *signalMeter) recordTimerProbe(lateness, schedulerDelay time.Duration, now time.Time) {
	if lateness < minPause {
		lateness = 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.schedulerDelays = m.schedulerDelays.addSample(schedulerDelay, 1, now)
	m.pauses[m.nextPauseIndex], m.recentPauses[0] = lateness, max(m.recentPauses[0], lateness)
	m.nextPauseIndex = (m.nextPauseIndex + 1) % longTimerProbeCount
}

func (m *signalMeter) recordRoundTrip(voter topology.NodeID, roundTrip time.Duration, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.roundTrips[voter] = m.roundTrips[voter].addSample(roundTrip, 1, now).dropOldSamples(roundTripWindowDuration, now)
}

// takeSignals ends a heartbeat interval.
func (m *signalMeter) takeSignals(syncs disk.SyncTotals, cpuTime time.Duration, now time.Time) *topologypb.NodeSignals {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A sync that spans a pause of the process includes it. Such a pause ends when the sync does, or one interval earlier.
	pause := max(m.recentPauses[0], m.recentPauses[1])
	if m.recentPauses = [2]time.Duration{0, m.recentPauses[0]}; syncs.Count > 0 && (pause < minSyncPause || syncs.Duration > time.Duration(syncs.Count)*2*pause) {
		weight := min(max(minSyncWeight, float64(syncs.Duration)/float64(fullWeightSyncTime)), 1)
		m.syncLatencies = m.syncLatencies.addSample(syncs.Duration/time.Duration(syncs.Count), weight, now)
	}
	signals := &topologypb.NodeSignals{SyncLatencyMs: m.syncLatencies.getQuantileMs(0.25, now), SchedulerDelayMs: m.schedulerDelays.getQuantileMs(0.5, now)}
	for voter, window := range m.roundTrips {
		if window.isExpired(now) {
			delete(m.roundTrips, voter)
		} else if minimumMs := window.getQuantileMs(0, now); minimumMs > 0 {
			signals.RoundTrips = append(signals.RoundTrips, &topologypb.RoundTrip{VoterId: voter, MinimumMs: minimumMs})
		}
	}
	m.cpuTimes = m.cpuTimes.addSample(cpuTime, 1, now)
	if oldest := m.cpuTimes[0]; now.After(oldest.time) {
		signals.CpuUtilization = min(1, float32(cpuTime-oldest.value)/float32(now.Sub(oldest.time))/float32(runtime.GOMAXPROCS(0)))
	}
	// Timers are also late while the process itself occupies every core.
	idleFraction := max(0, 1-signals.CpuUtilization/outlier.BusyUtilization)
	signals.PausedFraction = min(max(m.computePausedFraction(timerProbeCount, minPause), m.computePausedFraction(longTimerProbeCount, minLongPause)), idleFraction)
	return signals
}

// computePausedFraction counts the pauses of at least minDuration among the last probeCount probes.
func (m *signalMeter) computePausedFraction(probeCount int, minDuration time.Duration) float32 {
	var pausedTime, longestPause time.Duration
	for age := 1; age <= probeCount; age++ {
		if pause := m.pauses[(m.nextPauseIndex+len(m.pauses)-age)%len(m.pauses)]; pause >= minDuration {
			pausedTime, longestPause = pausedTime+pause, max(longestPause, pause)
		}
	}
	// One pause predicts no other, so the longest does not count.
	pausedTime -= longestPause
	return float32(pausedTime) / float32(pausedTime+time.Duration(probeCount)*timerProbeInterval)
}
