package certifier

import (
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

func TestTermEndsOutlastTheReadFloor(t *testing.T) {
	m := &Machine{state: newState(&certifierpb.State{Watermarks: &topologypb.Watermarks{}, Map: &topologypb.ClusterMap{}}, nil)}
	for endCount := range uint64(2 * maxTermEndCount) {
		m.SetEntryTerm(endCount + 1)
		marks := m.state.Watermarks
		if expected := min(int(endCount), maxTermEndCount); len(marks.TermEnds) != expected {
			t.Fatalf("term %d has %d term ends, expected %d", endCount+1, len(marks.TermEnds), expected)
		}
		marks.Version += 10
		marks.ReadFloor = marks.Version
	}
}
