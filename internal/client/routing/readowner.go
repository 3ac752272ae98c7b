package routing

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	// readWindowLength is the number of reads after which readCounter starts again.
	readWindowLength = 1024
	// One folder sends its owner at most 1/hotFolderDivisor of a gateway's mean share of the reads.
	hotFolderDivisor = 4
)

// readCounter estimates how many of a client's recent reads each folder had. A collision or a race
// only changes which gateway serves a read.
type readCounter struct {
	totalCount   atomic.Uint32
	folderCounts [readWindowLength]atomic.Int32
}

// countRead returns the reads of the folder with folderHash in the current window, including this one.
func (c *readCounter) countRead(folderHash uint64) int {
	if c.totalCount.Add(1)%readWindowLength == 0 {
		for index := range c.folderCounts {
			c.folderCounts[index].Store(0)
		}
	}
	return int(c.folderCounts[folderHash%readWindowLength].Add(1))
}

// PickReadGateway returns the gateway for a read of folder outside a transaction, or nil. Where gateways read from
// other nodes, that is the folder's owner, so that their caches hold different results. The excess of a hot
// folder, and all reads of a small cluster, rotate over the gateways. See journal/read-owners.md.
func (r *Router) PickReadGateway(folder string) *Gateway {
	list, folderHash := r.list.Load(), xxhash.Sum64String(folder)
	if list.hasRemoteReads && folder != "" && r.reads.countRead(folderHash)*len(list.preferred)*hotFolderDivisor <= readWindowLength {
		if owner := r.findReadOwner(folder); owner != nil {
			return r.bypassSlowGateway(owner, KindRead, folderHash)
		}
	}
	return r.PickCommitGateway(nil, KindRead)
}

// findReadOwner returns the owner of one of folder's replicas, or else findOwner. Only a client with many reads fetches
// the locations for this.
func (r *Router) findReadOwner(folder string) *Gateway {
	locations := r.locations.Load()
	if locations == nil && r.reads.totalCount.Load()%readWindowLength == 0 {
		r.RequestLocations()
	}
	if locations != nil {
		addresses := r.findReplicas(folder)
		if index := selectAddress(folder, len(addresses), func(index int) string { return addresses[index] }); index >= 0 {
			if owner := r.list.Load().byNodeID[locations.readOwnerIDs[addresses[index]]]; owner != nil && owner.getRank() == rankCommitGateway {
				return owner
			}
		}
	}
	return r.findOwner(folder)
}

// findOwner returns the usable commit gateway that rendezvous hashing assigns to folder, or nil.
func (r *Router) findOwner(folder string) *Gateway {
	preferred := r.list.Load().preferred
	getUsableAddress := func(index int) string {
		if preferred[index].getRank() != rankCommitGateway {
			return ""
		}
		return preferred[index].address
	}
	if index := selectAddress(folder, len(preferred), getUsableAddress); index >= 0 {
		return preferred[index]
	}
	return nil
}

// selectAddress returns the index of the address that rendezvous hashing assigns to folder, or -1 if getAddress returns ""
// for all. So the loss of an address moves only its own folders. All clients compute the same result.
func selectAddress(folder string, addressCount int, getAddress func(index int) string) int {
	folderHash, bestIndex, bestScore := xxhash.Sum64String(folder), -1, uint64(0)
	for index := range addressCount {
		address := getAddress(index)
		// This is the finalizer of SplitMix64.
		score := xxhash.Sum64String(address) ^ folderHash
		score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
		score = (score ^ score>>27) * 0x94d049bb133111eb
		if score ^= score >> 31; address != "" && score >= bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}
