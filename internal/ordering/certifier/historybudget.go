package certifier

import (
	"cmp"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/conflict"
)

// The size of the conflict history differs between voters, so no decision may depend on it. The leader
// instead logs the conflict floor that keeps its own history within the budget of the smallest voter.
const (
	historyMemoryDivisor  = 6
	minHistoryBudgetBytes = 32 << 20
	// generationsPerBudget is the inverse of the fraction of the budget that one raise of the floor frees.
	generationsPerBudget = 4
)

func (c *Config) getHistoryBudgetBytes() int {
	memoryBytes := cmp.Or(c.MemoryBytes, heapsize.GetMemoryLimit())
	if c.GetSmallestVoter != nil {
		if smallest := c.GetSmallestVoter(); smallest.IsBelow(memoryBytes) {
			memoryBytes = smallest.ByteCount
		}
	}
	return int(max(memoryBytes/historyMemoryDivisor, minHistoryBudgetBytes))
}

// setBudget requires the mutex.
func (h *writeHistory) setBudget(budgetBytes int) {
	h.budgetBytes = budgetBytes
	h.inline.SetGenerationBytes(budgetBytes / generationsPerBudget)
	h.bulk.SetGenerationBytes(budgetBytes / generationsPerBudget)
}

// findRequiredFloor returns the conflict floor at which h is within its budget, or 0 if it is already.
func (h *writeHistory) findRequiredFloor() keyspace.Version {
	if h.getMemoryBytes() <= h.budgetBytes {
		return 0
	}
	return conflict.FindFloorWithin(h.budgetBytes, h.inline, h.bulk)
}

// enforceHistoryBudget proposes a higher conflict floor if the last entry left the history above its budget.
func (m *Machine) enforceHistoryBudget(propose func(body []byte) error) {
	if floor := m.requiredFloor.Swap(0); floor != 0 {
		raise := &certifierpb.Command_RaiseConflictFloor{RaiseConflictFloor: &certifierpb.RaiseConflictFloor{Version: floor}}
		// After a failure, the next applied entry sets requiredFloor again.
		_ = propose(EncodeCommand(&certifierpb.Command{Kind: raise}))
	}
}
