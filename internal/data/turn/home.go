package turn

// Homes assigns each folder to one of a list of gateways. It uses rendezvous hashing, so two lists
// that differ in one gateway agree on the folders of all others. Clients and gateways must use the
// same hash.
type Homes []uint64

// AddGateway appends a gateway to the list.
func (h *Homes) AddGateway(address string) { *h = append(*h, computeStableHash(address)) }

// FindIndex returns the index of the home gateway of folder. h must not be empty.
func (h Homes) FindIndex(folder string) int {
	if len(h) == 1 {
		return 0
	}
	folderHash, bestIndex, bestScore := computeStableHash(folder), 0, uint64(0)
	for index, gatewayHash := range h {
		if score := mixBits(gatewayHash ^ folderHash); score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}

// computeStableHash is FNV-1a followed by mixBits. Unlike Table.hashName it is equal in every process.
func computeStableHash(name string) uint64 {
	hash := uint64(14695981039346656037)
	for index := range len(name) {
		hash = (hash ^ uint64(name[index])) * 1099511628211
	}
	return mixBits(hash)
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
