package topology

// GetNodePhase returns an offset within period that depends on nodeID, for disk work that nodes would otherwise begin
// together. Multiples of the golden ratio spread any number of consecutive ids.
func GetNodePhase[T ~int | ~int64 | ~uint64](nodeID NodeID, period T) T {
	return period / 1000 * T(nodeID%1000*618%1000)
}
