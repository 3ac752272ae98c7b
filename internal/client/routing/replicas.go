package routing

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	busyFolderSlotCount = 4096
	// busyFolderDuration is how long the reads of a busy folder go through gateways, which learn of its writes a round trip earlier.
	busyFolderDuration = 5 * time.Second
)

// busyFolders holds when each folder stops counting as busy, since readSliceOrigin. A collision only changes a route.
type busyFolders [busyFolderSlotCount]atomic.Int64

func (b *busyFolders) getSlot(folder string) *atomic.Int64 {
	return &b[xxhash.Sum64String(folder)%busyFolderSlotCount]
}

// MarkBusyFolder takes a folder whose replica was behind, or whose turn was taken.
func (r *Router) MarkBusyFolder(folder string) {
	r.busyFolders.getSlot(folder).Store(int64(time.Since(r.readSliceOrigin) + busyFolderDuration))
}

// PickReplica returns the replica for the first read of a transaction in folder, or nil if a gateway should serve that.
func (r *Router) PickReplica(folder string) *Gateway {
	if !r.list.Load().hasRemoteReads || r.busyFolders.getSlot(folder).Load() > int64(time.Since(r.readSliceOrigin)) {
		return nil
	}
	first := r.selectReplica(folder, nil)
	if first == nil || first.latencies[KindReplica].GetEstimate(time.Now()) <= slowLatencyFactor*r.policies[KindReplica].GetMedian()+latencyTolerance {
		return first
	}
	return r.selectReplica(folder, first)
}

// selectReplica returns the usable replica other than excluded that rendezvous hashing assigns to folder, or nil. It skips commit gateways.
func (r *Router) selectReplica(folder string, excluded *Gateway) *Gateway {
	addresses, list := r.findReplicas(folder), r.list.Load()
	if len(addresses) == 0 || !r.locations.Load().allowsDirectReads {
		return nil
	}
	index := selectAddress(folder, len(addresses), func(index int) string {
		if replica := list.byAddress[addresses[index]]; replica == nil || replica == excluded || replica.getRank() != rankOther {
			return ""
		}
		return addresses[index]
	})
	if index < 0 {
		return nil
	}
	return list.byAddress[addresses[index]]
}
