package topology

import "github.com/palisade-docs/quire/internal/cluster/topology/topologypb"

// HasWriteQuorum reports whether the members of group that isCounted accepts could acknowledge a write by
// themselves. If they could not, the other members have every acknowledged write between them.
func HasWriteQuorum(group *topologypb.BlobGroup, isCounted func(NodeID) bool) bool {
	var memberCount uint32
	for _, id := range group.GetMembers() {
		if isCounted(id) {
			memberCount++
		} else if id == group.RequiredMember {
			return false
		}
	}
	return memberCount >= group.GetWriteQuorum()
}
