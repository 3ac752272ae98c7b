package routing

import "time"

// PickReplica returns the replica for the first read of a transaction in folder, or nil if a gateway should serve that.
func (r *Router) PickReplica(folder string) *Gateway {
	if !r.list.Load().hasRemoteReads {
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
