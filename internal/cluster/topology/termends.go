package topology

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// ListTermEnds returns marks.TermEnds, followed by the current term if it has commits. The caller must not modify them.
func ListTermEnds(marks *topologypb.Watermarks) []*topologypb.TermEnd {
	ends := marks.GetTermEnds()
	if marks.GetEntryTerm() == 0 || len(ends) > 0 && ends[len(ends)-1].Version == marks.Version {
		return ends
	}
	return append(slices.Clip(ends), &topologypb.TermEnd{Term: marks.EntryTerm, Version: marks.Version})
}

// FindSharedVersion returns the newest version through which the histories that a and b describe are known to be equal, or 0.
func FindSharedVersion(a, b []*topologypb.TermEnd) (version keyspace.Version) {
	for _, endOfA := range a {
		for _, endOfB := range b {
			if endOfA.Term == endOfB.Term {
				version = max(version, min(endOfA.Version, endOfB.Version))
			}
		}
	}
	return version
}
