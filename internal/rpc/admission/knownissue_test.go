package admission

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

const slowdownMessage = "the neighbor raised the others' p99"

// requireSlowdownWithin compares the p99 of a load of the given utilization before and after startNeighbor.
func requireSlowdownWithin(t *testing.T, maxFactor, utilization float64, startNeighbor func(*modelNode)) {
	testModelNode(t, func(t *testing.T, n *modelNode) {
		n.startOpenLoop("application", 100, utilization, true)
		baseline := n.measureLoads(10 * time.Second)["application"].getP99()
		startNeighbor(n)
		if p99 := n.measureLoads(20 * time.Second)["application"].getP99(); p99.Seconds() > maxFactor*baseline.Seconds() {
			t.Errorf("%s from %v to %v, expected a factor of at most %g", slowdownMessage, baseline, p99, maxFactor)
		}
	})
}

// The floor of a transfer share ignores the others' latency.
func TestKnownIssueTransfersSlowALightLoad(t *testing.T) {
	knownissue.ExpectFailure(t, slowdownMessage)
	requireSlowdownWithin(t, 1.5, 0.07, func(n *modelNode) {
		n.startFlood(Request{Flow: NewFlow("greedy", ""), Class: ClassBulk, IsTransfer: true}, 12)
	})
}

// Below 1/protectedProcessorDivisor of the processors, the allowed slowdown grows with the work that the flood adds.
func TestKnownIssueFloodSlowsALightLoad(t *testing.T) {
	knownissue.ExpectFailure(t, slowdownMessage)
	requireSlowdownWithin(t, 2, 0.1, func(n *modelNode) {
		n.startFlood(Request{Flow: NewFlow("greedy", ""), Class: ClassCommit}, 100)
	})
}

// A pin is a request of ClassOther that costs a log entry.
func TestKnownIssuePinsSlowALightLoad(t *testing.T) {
	knownissue.ExpectFailure(t, slowdownMessage)
	requireSlowdownWithin(t, 2, 0.1, func(n *modelNode) {
		n.startFlood(Request{Flow: NewFlow("greedy", ""), Class: ClassOther}, 100)
	})
}

// The ordered apply of a commit is indivisible, and maxBulkDelay bounds how rare the Scheduler makes it.
func TestKnownIssueLargeCommitsStallOthers(t *testing.T) {
	knownissue.ExpectFailure(t, slowdownMessage)
	requireSlowdownWithin(t, 2, 0.7, func(n *modelNode) { n.startLargeCommits(4, 30*time.Millisecond) })
}

// A utilization of 0.2 exceeds 1/protectedProcessorDivisor. The measurement includes the start of the flood.
func TestKnownIssueFloodSlowsASubstantialLoad(t *testing.T) {
	knownissue.ExpectFailure(t, slowdownMessage)
	requireSlowdownWithin(t, 2, 0.2, func(n *modelNode) {
		n.startFlood(Request{Flow: NewFlow("greedy", ""), Class: ClassCommit}, 100)
	})
}
