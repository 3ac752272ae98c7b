package placement

import (
	"strings"
	"testing"
)

func TestRepairIsAnnouncedOnlyWithADestination(t *testing.T) {
	for _, test := range []struct {
		nodeCount, downSeconds int
		expected               string
	}{
		{3, 5, "no other node can take its copies"},
		{3, 100, "no other node can take its copies"},
		{4, 5, "repair starts in"},
	} {
		m := newModel(t, 1, test.nodeCount, 1, nil)
		m.nodes[3].isRunning = false
		m.runSteps(test.downSeconds)
		problems := strings.Join(AssessRedundancy(m.input).Problems, "\n")
		if !strings.Contains(problems, test.expected) {
			t.Errorf("%d nodes, of which one is down for %d s, have the problems %q, expected %q", test.nodeCount, test.downSeconds, problems, test.expected)
		}
	}
}
