package topology

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// maxRestartMarkCount bounds ClusterMap.RestartMarks. A fork before the oldest mark is not detected.
const maxRestartMarkCount = 64

// AppendRestartMark records in next, which is not yet committed, a restart that the leader of term ended at version.
func AppendRestartMark(next *topologypb.ClusterMap, id, term, version uint64) {
	marks := next.RestartMarks[max(0, len(next.RestartMarks)+1-maxRestartMarkCount):]
	next.RestartMarks = append(slices.Clone(marks), &topologypb.RestartMark{Id: id, Epoch: next.Epoch, Term: term, Version: version})
}

// GetLineage returns a map with only the fields of clusterMap that identify its history.
func GetLineage(clusterMap *topologypb.ClusterMap) *topologypb.ClusterMap {
	return &topologypb.ClusterMap{
		ClusterId: clusterMap.GetClusterId(), Epoch: clusterMap.GetEpoch(), NextNodeId: clusterMap.GetNextNodeId(), RestartMarks: clusterMap.GetRestartMarks(),
	}
}

// CompareLineages returns 0 if one history may have produced both maps. Otherwise one of them descends
// from old disk images: a if the result is negative, and b if it is positive. That is the one with a
// restart at an epoch which the other passed without one. If both restarted there, it is the one that has
// admitted fewer nodes, and then the one with the lower epoch.
func CompareLineages(a, b *topologypb.ClusterMap) int {
	marksOfA, marksOfB := listComparableMarks(a, b), listComparableMarks(b, a)
	for index := range min(len(marksOfA), len(marksOfB)) {
		if markOfA, markOfB := marksOfA[index], marksOfB[index]; markOfA.Id != markOfB.Id {
			return cmp.Or(cmp.Compare(markOfA.Epoch, markOfB.Epoch), cmp.Compare(a.NextNodeId, b.NextNodeId),
				cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(markOfA.Id, markOfB.Id))
		}
	}
	return cmp.Compare(len(marksOfB), len(marksOfA))
}

// listComparableMarks returns the marks of own that other must have too, if both have the same history.
func listComparableMarks(own, other *topologypb.ClusterMap) []*topologypb.RestartMark {
	return slices.DeleteFunc(slices.Clone(own.RestartMarks), func(mark *topologypb.RestartMark) bool {
		return mark.Epoch > other.Epoch || len(other.RestartMarks) >= maxRestartMarkCount && mark.Epoch < other.RestartMarks[0].Epoch
	})
}
