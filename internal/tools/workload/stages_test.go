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

func TestLatencyLimitFollowsTheRoundTrip(t *testing.T) {
	for roundTrip, expected := range map[*Milliseconds]Milliseconds{nil: 25, new(Milliseconds(1.6)): 25, new(Milliseconds(2.5)): 37.5} {
		if actual := getLatencyLimit(roundTrip); actual != expected {
			t.Errorf("got limit %v, expected %v", actual, expected)
		}
	}
}
