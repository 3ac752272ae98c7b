package cli

import (
	"strings"
	"testing"

	"github.com/palisade-docs/quire"
)

func TestIndexStatusPrintsNoUnknownFigure(t *testing.T) {
	for state, expectedFigures := range map[string]string{"unreachable": "- - - -", "loading": "- - - -", "following": "0 0 0 B 0 B"} {
		var output strings.Builder
		requireNoError(t, printIndexStatus(&output, &quire.IndexStatus{Partitions: []quire.IndexPartitionStatus{{State: state}}}))
		if text := strings.Join(strings.Fields(output.String()), " "); !strings.Contains(text, expectedFigures+" "+state) {
			t.Errorf("the output is %q, expected the figures %q", text, expectedFigures)
		}
	}
}
