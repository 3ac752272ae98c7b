package placement

import (
	"testing"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueDeadNodeWithAnUnindexedPackNeedsForcedRemoval(t *testing.T) {
	knownissue.ExpectFailure(t, "data would be lost")
	m := newModel(t, 1, 7, 1, new(uint32(1)))
	m.settle()
	m.nodes[7].isRunning = false
	m.input.Health[7].Report.UnindexedSegmentCount = 1
	m.settle()
	if err := validateRetirement(m.input, 7); err != nil {
		t.Errorf("validateRetirement returned %v after the repair, expected nil", err)
	}
}
