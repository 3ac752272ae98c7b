package topology

import (
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// GetFragmentSuccessor returns the node that is about to hold the fragments with index, or 0. coding may be nil.
func GetFragmentSuccessor(coding *topologypb.GroupCoding, index int) NodeID {
	if len(coding.GetSuccessors()) == 0 {
		return 0
	}
	return coding.Successors[index]
}

// ListFragmentNodes returns the fragment holders of a group and their successors, as far as they are members of the cluster.
func (m *Map) ListFragmentNodes(groupID uint64) []NodeID {
	coding := m.FindBlobGroup(groupID).GetCoding()
	return slices.DeleteFunc(slices.Concat(coding.GetHolders(), coding.GetSuccessors()), func(id NodeID) bool { return m.FindNode(id) == nil })
}
