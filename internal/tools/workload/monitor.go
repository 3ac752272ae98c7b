package workload

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	statusTimeout = 2 * time.Second
	// A status call is followed by a pause of at least statusPauseFactor times its duration, so that a slow leader gets fewer.
	statusPauseFactor = 4
	// lagGrowthLimit exceeds the noise that the age of the nodes' reports adds to the lag.
	lagGrowthLimit Milliseconds = 500
)

// costMonitor accumulates the costs of the measured interval from periodic samples.
type costMonitor struct {
	previousNodes map[uint64]NodeStatus
	// total sums the increase of every node's counters between the first and the last sample.
	total       NodeStatus
	first, last statusSample
	sampleCount int
	lags        []lagSample

	clientCPUTime     time.Duration
	clientCommitCount int64
}

type statusSample struct {
	offset  time.Duration
	version uint64
	// commitCount counts the folder transactions acknowledged to this part.
	commitCount int64
}

type lagSample struct {
	offset time.Duration
	lag    Milliseconds
}

// monitorCosts samples once a second, from the start to the end of the measured interval. Only the first part requests the status.
func (r *runner) monitorCosts(ctx context.Context) {
	if !lifetime.Sleep(ctx, r.options.Warmup-r.getElapsed()) {
		return
	}
	startCPUTime, startCommitCount := getProcessCPUTime(), r.commitCount.Load()
	source, hasStatus := r.backend.(StatusSource)
	var nextStatusOffset time.Duration
	for offset := r.options.Warmup; lifetime.Sleep(ctx, offset-r.getElapsed()); {
		r.costs.clientCPUTime = getProcessCPUTime() - startCPUTime
		r.costs.clientCommitCount = r.commitCount.Load() - startCommitCount
		if callOffset := r.getElapsed(); hasStatus && r.options.Part.Index == 0 && (callOffset >= nextStatusOffset || offset == r.end) {
			statusCtx, cancel := context.WithTimeout(ctx, statusTimeout)
			// The counters are cumulative, so the next sample makes up for a failed one.
			if status, err := source.GetStatus(statusCtx); err == nil {
				r.costs.addStatus(status, r.getElapsed(), r.commitCount.Load())
			}
			cancel()
			nextStatusOffset = r.getElapsed() + statusPauseFactor*(r.getElapsed()-callOffset)
		}
		if offset == r.end {
			return
		}
		offset = min(r.end, max(offset+time.Second, r.getElapsed()))
	}
}

func (m *costMonitor) addStatus(status ServerStatus, offset time.Duration, commitCount int64) {
	m.last = statusSample{offset: offset, version: status.Version, commitCount: commitCount}
	if m.sampleCount++; m.sampleCount == 1 {
		m.first, m.previousNodes = m.last, map[uint64]NodeStatus{}
	}
	slowestVersion := status.Version
	for _, node := range status.Nodes {
		m.addNode(node)
		if node.AppliedVersion != 0 {
			slowestVersion = min(slowestVersion, node.AppliedVersion)
		}
	}
	if status.Version > m.first.version {
		// The lag in versions becomes a time at the mean commit rate.
		lag := float64(status.Version-slowestVersion) / float64(status.Version-m.first.version) * float64(offset-m.first.offset)
		m.lags = append(m.lags, lagSample{offset: offset, lag: toMilliseconds(time.Duration(lag))})
	}
}

func (m *costMonitor) addNode(node NodeStatus) {
	if node == (NodeStatus{ID: node.ID}) {
		return // The node has not reported to this leader yet.
	}
	previous, isKnown := m.previousNodes[node.ID]
	hasDecreased := node.CPUSeconds < previous.CPUSeconds || node.DiskBytes < previous.DiskBytes || node.LogBytes < previous.LogBytes
	switch {
	case !isKnown:
		previous = node
	case hasDecreased && (node.CPUSeconds < previous.CPUSeconds/2 || node.CPUSeconds > previous.CPUSeconds):
		previous = NodeStatus{} // The process restarted, and its counters with it.
	case hasDecreased:
		return // A new leader holds a slightly older report of the same process.
	}
	m.previousNodes[node.ID] = node
	m.total.CPUSeconds += node.CPUSeconds - previous.CPUSeconds
	m.total.DiskBytes += node.DiskBytes - previous.DiskBytes
	m.total.LogBytes += node.LogBytes - previous.LogBytes
}

// fillReport sets the cost and lag fields. One part of a split run knows only its own commits, so
// it divides the servers' costs by the increase of the version.
func (m *costMonitor) fillReport(report *Report, isSplit bool) {
	if m.clientCPUTime > 0 && m.clientCommitCount > 0 {
		report.ClientCPUMicrosecondsPerCommit = new(float64(m.clientCPUTime.Microseconds()) / float64(m.clientCommitCount))
	}
	commitCount := float64(m.last.commitCount - m.first.commitCount)
	if isSplit {
		commitCount = float64(m.last.version) - float64(m.first.version)
	}
	if commitCount > 0 && m.total != (NodeStatus{}) {
		report.ServerCPUMicrosecondsPerCommit = new(m.total.CPUSeconds * 1e6 / commitCount)
		report.DiskBytesPerCommit = new(float64(m.total.DiskBytes) / commitCount)
		report.LogBytesPerCommit = new(float64(m.total.LogBytes) / commitCount)
	}
	if len(m.lags) > 0 {
		report.ApplyLagP99 = new(getLagPercentile(m.lags, 0.99))
	}
	report.IsLagGrowing = isLagGrowing(m.lags)
}

// isLagGrowing compares the medians of the first and the last third of samples, which are in time order.
func isLagGrowing(samples []lagSample) bool {
	third := len(samples) / 3
	if third == 0 {
		return false
	}
	lastLag := getLagPercentile(samples[len(samples)-third:], 0.5)
	return lastLag == InfiniteLatency || lastLag > getLagPercentile(samples[:third], 0.5)+lagGrowthLimit
}

func getLagPercentile(samples []lagSample, fraction float64) Milliseconds {
	lags := make([]Milliseconds, len(samples))
	for index, sample := range samples {
		lags[index] = sample.lag
	}
	slices.Sort(lags)
	return lags[int(math.Ceil(fraction*float64(len(lags))))-1]
}
