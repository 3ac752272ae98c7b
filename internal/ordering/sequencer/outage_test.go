package sequencer

import (
	"testing"
	"time"
)

func TestCallTimeoutEndsWhenTheOutageBecomesLasting(t *testing.T) {
	for _, testCase := range []struct{ stallDuration, timeoutDuration, expected time.Duration }{
		{0, 0, callTimeout},
		{3 * time.Second, 0, time.Second},
		{time.Minute, time.Minute, lastingCallTimeout},
		// Log time advances, because the node learns it from another voter.
		{0, 3 * time.Second, time.Second},
		{0, lastingOutage - time.Millisecond, lastingCallTimeout},
		{0, lastingOutage + time.Second, lastingCallTimeout},
		// A leader that needs over lastingCallTimeout for an answer must become reachable again.
		{0, lastingOutage + callTimeout, callTimeout},
	} {
		if actual := computeCallTimeout(testCase.stallDuration, testCase.timeoutDuration); actual != testCase.expected {
			t.Errorf("computeCallTimeout(%v, %v) = %v, expected %v", testCase.stallDuration, testCase.timeoutDuration, actual, testCase.expected)
		}
	}
}
