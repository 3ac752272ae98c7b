package certifier

import (
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// maxTermEndCount bounds Watermarks.TermEnds, which every heartbeat reply carries.
const maxTermEndCount = 32

// SetEntryTerm records the term of the next entry. No decision depends on it. It excludes Apply.
func (m *Machine) SetEntryTerm(term uint64) {
	marks := m.state.Watermarks
	if term == marks.EntryTerm {
		return
	}
	ends := topology.ListTermEnds(marks)
	marks.EntryTerm, marks.TermEnds = term, ends[max(0, len(ends)-maxTermEndCount):]
}
