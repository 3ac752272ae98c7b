package slicerelay

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	// DefaultMaxVoterBytesPerSecond is the rate of bundles for each follower above which gateways relay them. A follower
	// sends three times as much. Four followers reach it at about 43,000 folder transactions per second. Below
	// that, the further messages would cost more than they save.
	DefaultMaxVoterBytesPerSecond = 16 << 20
	// There is a relay for every gatewaysPerRelay dedicated gateways, and at least minRelaysPerFollower for each follower.
	gatewaysPerRelay     = 3
	minRelaysPerFollower = 2
	measurementPeriodMs  = 1000
)

// policy chooses the relays of one gateway. It is a state machine without I/O or clock.
type policy struct {
	maxVoterBytesPerSecond float64
	// The gateway has sent bundleCount bundles of byteCount bytes since periodStart.
	periodStart            *topologypb.Watermarks
	bundleCount, byteCount int
	// relayIDs is immutable, and nil while the voters suffice.
	relayIDs []topology.NodeID
}

// recordBatch returns the relays for a batch. It assumes that the bundles of other gateways have the same mean size.
func (p *policy) recordBatch(state *topology.State, bundleCount, byteCount int) []topology.NodeID {
	p.bundleCount, p.byteCount = p.bundleCount+bundleCount, p.byteCount+byteCount
	start, end := p.periodStart, state.Watermarks
	if start != nil && start.LastGapEnd == end.LastGapEnd {
		if end.LogTimeMs < start.LogTimeMs+measurementPeriodMs {
			return p.relayIDs
		}
		commitRate := float64(end.Version-start.Version) * 1000 / float64(end.LogTimeMs-start.LogTimeMs)
		p.relayIDs = p.chooseRelays(state.Map, commitRate*float64(p.byteCount)/float64(max(1, p.bundleCount)))
	}
	p.periodStart, p.bundleCount, p.byteCount = end, 0, 0
	return p.relayIDs
}

func (p *policy) chooseRelays(clusterMap *topology.Map, bytesPerSecond float64) (ids []topology.NodeID) {
	followerCount, limit := max(1, len(clusterMap.GetVoterIDs())-1), p.maxVoterBytesPerSecond
	if p.relayIDs != nil {
		limit *= 0.75
	}
	for _, node := range clusterMap.Nodes {
		if node.IsCommitGateway && !node.IsVoter && !node.IsStorage {
			ids = append(ids, node.Id)
		}
	}
	relayCount := max(minRelaysPerFollower*followerCount, len(ids)/gatewaysPerRelay)
	if len(ids) < relayCount || bytesPerSecond <= limit*float64(followerCount) {
		return nil
	}
	return ids[:relayCount]
}

// assignRelays replaces each of ids that isUsable rejects by another one. It returns nil if it rejects most.
func assignRelays(ids []topology.NodeID, isUsable func(topology.NodeID) bool) (findRelay func(readerID topology.NodeID) topology.NodeID) {
	usableIDs := slices.DeleteFunc(slices.Clone(ids), func(id topology.NodeID) bool { return !isUsable(id) })
	if 2*len(usableIDs) <= len(ids) {
		return nil
	}
	return func(readerID topology.NodeID) topology.NodeID {
		count := uint64(len(ids))
		if id := ids[readerID%count]; len(usableIDs) == len(ids) || slices.Contains(usableIDs, id) {
			return id
		}
		return usableIDs[readerID/count%uint64(len(usableIDs))]
	}
}

// splitBatch returns the entries for each relay.
func splitBatch(batchID uint64, bundles [][]byte, recipients [][]object.Recipient, findRelay func(topology.NodeID) topology.NodeID) buffersByNode {
	buffers := buffersByNode{}
	var slicer object.Slicer
	var remaining, readers []object.Recipient
	for index, bundle := range bundles[:min(len(bundles), len(recipients))] {
		slicer.SetBundle(bundle)
		for remaining = append(remaining, recipients[index]...); len(remaining) > 0; readers = readers[:0] {
			relayID, mask := findRelay(remaining[0].ReaderID), object.SliceMask(0)
			remaining = slices.DeleteFunc(remaining, func(reader object.Recipient) (isSelected bool) {
				if isSelected = findRelay(reader.ReaderID) == relayID; isSelected {
					readers, mask = append(readers, reader), mask|reader.Slices
				}
				return isSelected
			})
			buffers.addEntry(relayID, entry{bundleID{batchID, uint32(index)}, slicer.SelectSlices(mask), readers})
		}
	}
	return buffers
}
