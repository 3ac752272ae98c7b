package workload

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// maxReportedNodeStageCount bounds the size of a report. The omitted entries of a bucket are its smallest.
const maxReportedNodeStageCount = 24

// TracedStage is the time that one transaction spent in one stage on one node.
type TracedStage struct {
	Name string
	// NodeID is 0 for the client.
	NodeID   uint64
	Duration time.Duration
}

// TraceTimes divides the latency of traced folder transactions. ByStage adds up to it.
type TraceTimes struct {
	Count   float64                 `json:"count"`
	ByStage map[string]Milliseconds `json:"by_stage_ms"`
	// ByNode is keyed by stage and node id, and has only the largest entries.
	ByNode map[string]map[uint64]Milliseconds `json:"by_node_ms"`
}

// NodeStage is one entry of TraceTimes.ByNode.
type NodeStage struct {
	Name   string
	NodeID uint64
	Time   Milliseconds
}

func (t *TraceTimes) addNodeStage(added NodeStage) {
	if t.ByNode == nil {
		t.ByNode = map[string]map[uint64]Milliseconds{}
	}
	if t.ByNode[added.Name] == nil {
		t.ByNode[added.Name] = map[uint64]Milliseconds{}
	}
	t.ByNode[added.Name][added.NodeID] += added.Time
}

// addScaled adds weight times each field of other.
func (t *TraceTimes) addScaled(other *TraceTimes, weight float64) {
	t.Count += weight * other.Count
	for name, duration := range other.ByStage {
		addToEntry(&t.ByStage, name, Milliseconds(weight)*duration)
	}
	for _, entry := range other.ListNodeStages() {
		entry.Time *= Milliseconds(weight)
		t.addNodeStage(entry)
	}
}

// ListNodeStages returns the largest entries of ByNode, in descending order.
func (t *TraceTimes) ListNodeStages() (entries []NodeStage) {
	for name, durations := range t.ByNode {
		for nodeID, duration := range durations {
			entries = append(entries, NodeStage{Name: name, NodeID: nodeID, Time: duration})
		}
	}
	slices.SortFunc(entries, func(a, b NodeStage) int {
		return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(a.Name, b.Name), cmp.Compare(a.NodeID, b.NodeID))
	})
	return entries[:min(len(entries), maxReportedNodeStageCount)]
}

// TraceHistogram maps the index of a bucket of StageHistogram to the sums of its traced transactions.
type TraceHistogram map[int]*TraceTimes

// addResult attributes the time outside the store's client to the stage "generator".
func (h TraceHistogram) addResult(latency time.Duration, outcome result) {
	sums := getOrInsert(h, getBucketIndex(latency, outcome))
	sums.Count++
	for _, stage := range outcome.stages {
		latency -= stage.Duration
		addToEntry(&sums.ByStage, stage.Name, toMilliseconds(stage.Duration))
		if stage.NodeID != 0 {
			sums.addNodeStage(NodeStage{Name: stage.Name, NodeID: stage.NodeID, Time: toMilliseconds(stage.Duration)})
		}
	}
	addToEntry(&sums.ByStage, "generator", toMilliseconds(latency))
}

func (h TraceHistogram) addHistogram(other TraceHistogram) {
	for index, sums := range other {
		getOrInsert(h, index).addScaled(sums, 1)
	}
}

// getMeans returns the means of the transactions between two quantiles of the latency, or nil without any.
func (h TraceHistogram) getMeans(lowerQuantile, upperQuantile float64) *TraceTimes {
	var totalCount, rank float64
	for _, sums := range h {
		totalCount += sums.Count
	}
	if totalCount == 0 {
		return nil
	}
	means, lowerRank, upperRank := &TraceTimes{}, lowerQuantile*totalCount, upperQuantile*totalCount
	for _, index := range slices.Sorted(maps.Keys(h)) {
		if count := min(upperRank, rank+h[index].Count) - max(lowerRank, rank); count > 0 {
			means.addScaled(h[index], count/h[index].Count/(upperRank-lowerRank))
		}
		rank += h[index].Count
	}
	trimmed := &TraceTimes{}
	trimmed.addScaled(means, 1)
	trimmed.Count = upperRank - lowerRank
	return trimmed
}
