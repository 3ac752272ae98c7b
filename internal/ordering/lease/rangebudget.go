package lease

// Grants wait for the queue, and comparing all leases with each other takes quadratic time. So the work between
// two returns of Advance is limited. A step is one binary search in the ranges of a lease, of under 100 ns.
const (
	maxOwnerStepCount = 1 << 18
	maxTotalStepCount = 3 * maxOwnerStepCount
)

// stepBudget counts the steps since the last Advance. A scan of the queue that has begun may exceed the limits.
type stepBudget struct {
	totalStepCount    int
	stepCountsByOwner map[string]int
}

// runScan calls scan and charges its steps to owner, or returns false if owner has no steps left.
func (b *stepBudget) runScan(owner string, scan func()) bool {
	startCount := b.totalStepCount
	if startCount >= maxTotalStepCount || b.stepCountsByOwner[owner] >= maxOwnerStepCount {
		return false
	}
	if scan(); b.stepCountsByOwner == nil {
		b.stepCountsByOwner = map[string]int{}
	}
	b.stepCountsByOwner[owner] += b.totalStepCount - startCount
	return true
}

// hasConflict is RangeRequest.conflictsWith, and counts its steps.
func (b *stepBudget) hasConflict(own, other *rangeLease) bool {
	b.totalStepCount += max(1, min(own.CountRanges(), other.CountRanges()))
	return own.conflictsWith(&other.RangeRequest)
}

func (b *stepBudget) resetCounts() {
	b.totalStepCount = 0
	clear(b.stepCountsByOwner)
}
