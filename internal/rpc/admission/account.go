package admission

import (
	"cmp"
	"container/heap"
	"container/list"
	"time"
)

// reserveDivisor is the inverse of the fraction of its holdings that an account must leave free.
const reserveDivisor = 8

// SlotCost is the cost of one slot in a Queue whose capacity comes from ComputeSlotCapacity.
const SlotCost = reserveDivisor

// ComputeSlotCapacity returns the capacity at which one flow gets slotCount slots. However small
// that is, it leaves a slot for another flow.
func ComputeSlotCapacity(slotCount int64) int64 { return (SlotCost+2)*slotCount + SlotCost }

// account is the state of a principal or a flow. It exists while it has tickets or waiters.
type account struct {
	key      uint64
	heldCost int64

	// These order the accounts that have waiters. rank is that of the account's next waiter; a flow's
	// omits what its principal holds. sequence makes equal ranks alternate.
	rank      int64
	sequence  uint64
	heapIndex int // -1 without waiters

	// Fields of a principal.
	flowCount    int
	waitingFlows accountHeap

	// Fields of a flow.
	principal *account
	// periodCosts[period%2] is the part of heldCost that was admitted in that period.
	periodCosts [2]int64
	waiters     list.List // of *waiter
	// advancedAt is when the first waiter became the first.
	advancedAt time.Time
	// holdTime is a moving average over the tickets that had to wait.
	holdTime time.Duration
	// lossRate is the recent fraction of the waiters and holders whose callers gave up.
	lossRate float64
}

// addHeldCost returns the part of cost that lies within share.
func (a *account) addHeldCost(cost, share int64) int64 {
	a.heldCost += cost
	return min(a.heldCost, share) - min(a.heldCost-cost, share)
}

func (a *account) getFirstWaiter() *waiter { return a.waiters.Front().Value.(*waiter) }

// computeRank returns reserveDivisor times the free capacity that a request needs. heldCost is the
// sum of what its flow and its principal hold. The first unit of cost needs no reserve, so that a
// queue with a capacity of a few units can fill.
func computeRank(cost, heldCost int64) int64 {
	return reserveDivisor*cost + 2*(cost-1) + heldCost
}

// accountTable finds accounts by key, and reuses removed ones.
type accountTable struct {
	accounts map[uint64]*account
	unused   []*account
}

func (t *accountTable) findOrAdd(key uint64) (found *account, isAdded bool) {
	if found = t.accounts[key]; found != nil {
		return found, false
	}
	if last := len(t.unused) - 1; last >= 0 {
		found, t.unused = t.unused[last], t.unused[:last]
	} else {
		found = &account{heapIndex: -1}
	}
	if t.accounts == nil {
		t.accounts = map[uint64]*account{}
	}
	found.key, found.holdTime, found.lossRate, t.accounts[key] = key, 0, 0, found
	return found, true
}

func (t *accountTable) removeAccount(removed *account) {
	delete(t.accounts, removed.key)
	t.unused = append(t.unused, removed)
}

// accountHeap implements heap.Interface. Its first account has the next waiter to admit.
type accountHeap []*account

func (h accountHeap) Len() int { return len(h) }

func (h accountHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].rank, h[j].rank), cmp.Compare(h[i].sequence, h[j].sequence)) < 0
}

func (h accountHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *accountHeap) Push(element any) {
	added := element.(*account)
	added.heapIndex, *h = len(*h), append(*h, added)
}

func (h *accountHeap) Pop() any {
	removed := (*h)[len(*h)-1]
	removed.heapIndex, *h = -1, (*h)[:len(*h)-1]
	return removed
}

// setRank moves member, or adds it behind the accounts of equal rank, whose sequences are lower.
func (h *accountHeap) setRank(member *account, rank int64, sequence uint64) {
	if member.rank = rank; member.heapIndex >= 0 {
		heap.Fix(h, member.heapIndex)
		return
	}
	member.sequence = sequence
	heap.Push(h, member)
}

func (h *accountHeap) removeAccount(member *account) {
	if member.heapIndex >= 0 {
		heap.Remove(h, member.heapIndex)
	}
}
