package placement

import (
	"cmp"
	"slices"
)

// minLimitedFullness is the fraction of a disk up to which its size does not limit the node's shards. Shards bring load,
// and a larger disk has no more processors.
const minLimitedFullness = 0.1

// computeShardShares returns each node's share of shards with totalBytes, by member index and relative to the mean. The shares are as equal
// as they can be if no disk is fuller than both minLimitedFullness and the mean. It returns nil if all are 1.
func (p *planner) computeShardShares(totalBytes uint64) []float64 {
	nodes := slices.SortedFunc(slices.Values(p.shardPool.candidates), func(a, b *member) int {
		return cmp.Compare(a.Report.GetDiskTotalBytes(), b.Report.GetDiskTotalBytes())
	})
	// A node that has not reported to this leader counts as one of the largest, so that the others keep their shares.
	sized := filterItems(nodes, func(m *member) bool { return m.Report.GetDiskTotalBytes() > 0 })
	if len(sized) == 0 || totalBytes == 0 {
		return nil
	}
	nodes = append(sized, nodes[:len(nodes)-len(sized)]...)
	getDiskBytes := func(m *member) float64 {
		return float64(cmp.Or(m.Report.GetDiskTotalBytes(), sized[len(sized)-1].Report.DiskTotalBytes))
	}
	remainingBytes, totalDiskBytes := float64(totalBytes)*float64(p.shardPool.copyCount), 0.0
	for _, m := range nodes {
		totalDiskBytes += getDiskBytes(m)
	}
	meanBytes, maxFullness := remainingBytes/float64(len(nodes)), max(minLimitedFullness, remainingBytes/totalDiskBytes)
	if meanBytes <= maxFullness*getDiskBytes(nodes[0]) {
		return nil
	}
	shares := slices.Repeat([]float64{1}, len(p.shardPool.loads))
	for index, m := range nodes {
		byteCount := min(maxFullness*getDiskBytes(m), remainingBytes/float64(len(nodes)-index))
		shares[m.index], remainingBytes = byteCount/meanBytes, remainingBytes-byteCount
	}
	return shares
}

func (pl *pool) getShare(m *member) float64 {
	if pl.shares == nil {
		return 1
	}
	return pl.shares[m.index]
}

// getLoad returns the load of m relative to its share.
func (pl *pool) getLoad(m *member) float64 { return pl.loads[m.index] / pl.getShare(m) }
