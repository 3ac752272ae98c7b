package placement

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/topology"
	"github.com/palisade-docs/quire/internal/topology/topologypb"
)

// spreader chooses sets of nodes, and balances how many sets each node is in.
type spreader struct {
	candidates []*topologypb.Node
	loads      map[topology.NodeID]int
}

func newSpreader(candidates []*topologypb.Node) *spreader {
	return &spreader{candidates: candidates, loads: map[topology.NodeID]int{}}
}

// extendSet adds candidates to set until it has size members or none is left. It prefers an unused
// host, then the least used zone, then the least loaded node. salt varies the order of equal nodes.
func (s *spreader) extendSet(set []*topologypb.Node, size int, salt uint64) []*topologypb.Node {
	for len(set) < size {
		var best *topologypb.Node
		var bestRank [4]uint64
		for _, candidate := range s.candidates {
			if slices.Contains(set, candidate) {
				continue
			}
			rank := [4]uint64{2: uint64(s.loads[candidate.Id]), 3: mixBits(candidate.Id, salt)}
			for _, member := range set {
				if member.Host == candidate.Host {
					rank[0]++
				}
				if member.Zone == candidate.Zone {
					rank[1]++
				}
			}
			if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
				best, bestRank = candidate, rank
			}
		}
		if best == nil {
			break
		}
		set = append(set, best)
		s.loads[best.Id]++
	}
	return set
}

// mixBits orders nodes by id for salt 0, and pseudo-randomly for any other salt.
func mixBits(id topology.NodeID, salt uint64) uint64 {
	if salt == 0 {
		return id
	}
	mixed := (id ^ salt<<32) * 0x9e3779b97f4a7c15
	return (mixed ^ mixed>>29) * 0xbf58476d1ce4e5b9
}

func getSortedIDs(nodes []*topologypb.Node) []topology.NodeID {
	ids := make([]topology.NodeID, len(nodes))
	for index, node := range nodes {
		ids[index] = node.Id
	}
	slices.SortFunc(ids, cmp.Compare)
	return ids
}

func filterNodes(nodes []*topologypb.Node, isKept func(*topologypb.Node) bool) []*topologypb.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *topologypb.Node) bool { return !isKept(node) })
}
