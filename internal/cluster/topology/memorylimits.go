package topology

// MemoryLimit is the memory limit of one member. The zero value stands for an unknown one.
type MemoryLimit struct {
	NodeID    NodeID
	ByteCount int64
}

// IsBelow reports whether the limit is known and less than byteCount.
func (l MemoryLimit) IsBelow(byteCount int64) bool { return l.ByteCount > 0 && l.ByteCount < byteCount }

// MemoryLimits has the lowest limit in each role that must apply what other nodes admit.
type MemoryLimits struct{ Voter, StorageNode MemoryLimit }

// SetMemoryLimits publishes limits.
func (v *View) SetMemoryLimits(limits MemoryLimits) {
	v.update(func(state *State) bool {
		isDifferent := limits != state.MemoryLimits
		state.MemoryLimits = limits
		return isDifferent
	})
}
