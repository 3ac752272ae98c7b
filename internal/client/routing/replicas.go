package routing

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	busyFolderSlotCount = 1024
	// busyFolderDuration is how long the reads of a busy folder go through gateways, which learn of its writes a round trip earlier.
	busyFolderDuration = time.Second
)

// busyFolders is a direct-mapped set. An entry that is overwritten early only changes a route.
type busyFolders [busyFolderSlotCount]atomic.Pointer[busyFolder]

type busyFolder struct {
	hash    uint64
	endTime time.Time
}

// MarkBusyFolder takes a folder whose replica was behind, or whose turn was taken.
func (r *Router) MarkBusyFolder(folder string) {
	hash := xxhash.Sum64String(folder)
	r.busyFolders[hash%busyFolderSlotCount].Store(&busyFolder{hash, time.Now().Add(busyFolderDuration)})
}

func (r *Router) isBusyFolder(folder string) bool {
	hash := xxhash.Sum64String(folder)
	entry := r.busyFolders[hash%busyFolderSlotCount].Load()
	return entry != nil && entry.hash == hash && time.Now().Before(entry.endTime)
}

// PickReplica returns the replica for the first read of a transaction in folder, or nil if a gateway should serve that.
func (r *Router) PickReplica(folder string) *Gateway {
	if !r.list.Load().hasRemoteReads || r.isBusyFolder(folder) {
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
