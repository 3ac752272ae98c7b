package workload

import (
	"math"
	"testing"
	"time"
)

func TestSlowestStagesCoverOnlyTheSlowestTransactions(t *testing.T) {
	const unit = time.Millisecond
	histogram := StageHistogram{}
	for range 198 {
		histogram.addResult(0, 2*unit, result{attemptCount: 1, firstReadAt: unit, lastReadAt: unit})
	}
	histogram.addResult(10*unit, 110*unit, result{attemptCount: 3, startedAt: 20 * unit, firstReadAt: 40 * unit, lastReadAt: 70 * unit})
	// A failure ranks above every success, however short it is.
	histogram.addResult(unit, unit, result{err: errDropped})
	expected := StageTimes{Count: 2, Queue: 5, Read: 10, Retry: 15, Commit: 20, AttemptCount: 1.5}
	if actual := histogram.getSlowestMeans(slowestFraction); *actual != expected {
		t.Errorf("got %+v, expected %+v", *actual, expected)
	}
	if actual := histogram.getSlowestMeans(1).Commit; math.Abs(float64(actual)-(198+40)/200.0) > 1e-9 {
		t.Errorf("the mean commit stage is %v ms, expected 1.19", actual)
	}
}

func TestTracesAttributeTheSlowestTransactionsToTheirNode(t *testing.T) {
	const unit = time.Millisecond
	part, merged := TraceHistogram{}, TraceHistogram{}
	for index := range uint64(99) {
		part.addResult(3*unit, result{stages: []TracedStage{{Name: "read", NodeID: index + 1, Duration: 2 * unit}}})
	}
	part.addResult(100*unit, result{stages: []TracedStage{{Name: "read", NodeID: 1, Duration: 2 * unit}, {Name: "sync", NodeID: 7, Duration: 97 * unit}}})
	merged.addHistogram(part)
	merged.addHistogram(part)
	if typical := merged.getMeans(0.25, 0.75).ByStage; math.Abs(float64(typical["read"])-2) > 1e-9 || math.Abs(float64(typical["generator"])-1) > 1e-9 || len(typical) != 2 {
		t.Errorf("the middle half has the stages %v, expected read 2 and generator 1", typical)
	}
	if first := merged.getMeans(0.99, 1).ListNodeStages()[0]; first.Name != "sync" || first.NodeID != 7 || math.Abs(float64(first.Time)-97) > 1e-9 {
		t.Errorf("the slowest 1%% begin with %+v, expected 97 ms of sync on node 7", first)
	}
}
