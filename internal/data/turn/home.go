package turn

import (
	"github.com/cespare/xxhash/v2"

	"github.com/palisade-docs/quire/internal/cluster/homebalance"
)

// FindHome returns the index of the home of folder among replicaCount replicas, or -1 if getAddress
// returns "" for all. It uses rendezvous hashing, so the loss of a replica moves only its own folders.
// Clients and nodes must compute the same result.
func FindHome(folder string, replicaCount int, getAddress func(index int) string) int {
	return FindBalancedHome(folder, nil, replicaCount, func(index int) (string, uint64) { return getAddress(index), 0 })
}

// FindBalancedHome is FindHome under penalties.
func FindBalancedHome(folder string, penalties homebalance.Penalties, replicaCount int, getReplica func(index int) (address string, nodeID uint64)) int {
	folderHash, bestIndex, bestScore := computeStableHash(folder), -1, uint64(0)
	for index := range replicaCount {
		address, nodeID := getReplica(index)
		if score := penalties.ScaleScore(nodeID, mixBits(computeStableHash(address)^folderHash)); address != "" && score >= bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}

// computeStableHash is equal in every process.
func computeStableHash(name string) uint64 { return xxhash.Sum64String(name) }

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
