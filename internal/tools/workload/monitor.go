package workload

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	statusTimeout = 2 * time.Second
	// A status call is followed by a pause of at least statusPauseFactor times its duration, so that a slow leader gets fewer.
	statusPauseFactor = 4
	// partitionSampleSeconds is the interval between two requests of the index status, which visits every builder.
	partitionSampleSeconds = 10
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
	// samples is keyed by the measured second.
	samples map[int]ServerSample

	clientCPUTime     time.Duration
	clientCommitCount int64
}

// Spread describes a lag over all nodes or partitions.
type Spread struct {
	Half   Milliseconds `json:"half_ms"`
	Ninety Milliseconds `json:"ninety_ms"`
	Last   Milliseconds `json:"last_ms"`
	LastID uint64       `json:"last_id"`
}

// newSpread returns nil for an empty lagsByID.
func newSpread(lagsByID map[uint64]Milliseconds) *Spread {
	ids := slices.SortedFunc(maps.Keys(lagsByID), func(a, b uint64) int { return cmp.Compare(lagsByID[a], lagsByID[b]) })
	if len(ids) == 0 {
		return nil
	}
	lastID := ids[len(ids)-1]
	return &Spread{Half: lagsByID[ids[(len(ids)-1)/2]], Ninety: lagsByID[ids[(9*len(ids)-1)/10]], Last: lagsByID[lastID], LastID: lastID}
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
	r.costs.samples = map[int]ServerSample{}
	var nextStatusOffset time.Duration
	for offset := r.options.Warmup; lifetime.Sleep(ctx, offset-r.getElapsed()); {
		r.costs.clientCPUTime = getProcessCPUTime() - startCPUTime
		r.costs.clientCommitCount = r.commitCount.Load() - startCommitCount
		if callOffset := r.getElapsed(); hasStatus && r.options.Part.Index == 0 && (callOffset >= nextStatusOffset || offset == r.end) {
			r.sampleStatus(ctx, source)
			nextStatusOffset = r.getElapsed() + statusPauseFactor*(r.getElapsed()-callOffset)
		}
		if offset == r.end {
			return
		}
		offset = min(r.end, max(offset+time.Second, r.getElapsed()))
	}
}

// sampleStatus requests the status once. The counters are cumulative, so the next sample makes up for a failed one.
func (r *runner) sampleStatus(ctx context.Context, source StatusSource) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	callOffset, sample := r.getElapsed(), ServerSample{StatusLatency: new(InfiniteLatency)}
	if status, err := source.GetStatus(ctx); err == nil {
		sample.StatusLatency, sample.Leader = new(toMilliseconds(r.getElapsed()-callOffset)), status.Leader
		if sample.ApplyLagByNode = r.costs.addStatus(status, r.getElapsed(), r.commitCount.Load()); sample.ApplyLagByNode != nil {
			sample.ApplyLag = &sample.ApplyLagByNode.Last
		}
	}
	r.costs.samples[r.getMeasuredSecond(callOffset)] = sample
}

// monitorPartitions returns the text lag of the index partitions, by measured second.
func (r *runner) monitorPartitions(ctx context.Context) map[int]*Spread {
	source, hasPartitions := r.backend.(PartitionSource)
	spreads := map[int]*Spread{}
	for second := partitionSampleSeconds / 2; hasPartitions && r.options.Part.Index == 0; second += partitionSampleSeconds {
		if offset := r.options.Warmup + time.Duration(second)*time.Second; offset >= r.end || !lifetime.Sleep(ctx, offset-r.getElapsed()) {
			break
		}
		callCtx, cancel := context.WithTimeout(ctx, statusTimeout)
		partitions, _ := source.ListIndexPartitions(callCtx) // A failure leaves this second without a sample.
		cancel()
		lagsByID := map[uint64]Milliseconds{}
		for _, partition := range partitions {
			lagsByID[partition.ID] = partition.TextLag
		}
		spreads[second] = newSpread(lagsByID)
	}
	return spreads
}

// addStatus returns the apply lag of the nodes, or nil if it is unknown.
func (m *costMonitor) addStatus(status ServerStatus, offset time.Duration, commitCount int64) *Spread {
	m.last = statusSample{offset: offset, version: status.Version, commitCount: commitCount}
	if m.sampleCount++; m.sampleCount == 1 {
		m.first, m.previousNodes = m.last, map[uint64]NodeStatus{}
	}
	lagsByID := map[uint64]Milliseconds{}
	for _, node := range status.Nodes {
		m.addNode(node)
		if node.AppliedVersion != 0 && status.Version > m.first.version {
			// The lag in versions becomes a time at the mean commit rate.
			lagShare := float64(status.Version-min(status.Version, node.AppliedVersion)) / float64(status.Version-m.first.version)
			lagsByID[node.ID] = toMilliseconds(time.Duration(lagShare * float64(offset-m.first.offset)))
		}
	}
	spread := newSpread(lagsByID)
	if spread != nil {
		m.lags = append(m.lags, lagSample{offset: offset, lag: spread.Last})
	}
	return spread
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
