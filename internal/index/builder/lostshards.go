package builder

import (
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// listLostRanges returns the stripes whose replicas have all been removed. Builders omit them, and
// searches that overlap them are refused.
func listLostRanges(clusterMap *topology.Map) (lost keyspace.RangeSet) {
	for _, entry := range clusterMap.Shards {
		if !slices.ContainsFunc(entry.Replicas, func(id topology.NodeID) bool { return clusterMap.FindNode(id) != nil }) {
			lost = lost.Union(clusterMap.GetShardRanges(entry.Id))
		}
	}
	return lost
}

// formatRanges returns a comparable form of ranges.
func formatRanges(ranges keyspace.RangeSet) string {
	var text []byte
	for _, keyRange := range ranges {
		text = fmt.Appendf(text, "%q%q", keyRange.Start, keyRange.End)
	}
	return string(text)
}
