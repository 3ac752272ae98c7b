package workload

import (
	"container/heap"
	"sync"
)

// balancer keeps folder sizes stable by choosing destinations. A random destination would make
// each size a random walk; the balancer picks the folder that is furthest below its target size,
// and for a move between tenants, the tenant that is furthest below.
//
// Files count at the destination from the reservation, and at the source until the commit.
type balancer struct {
	layout *layout
	// folders is indexed by folder and tenants by tenant. Only owned, active ones are in a heap.
	folders []*balance
	tenants []tenantBalancer
	// tenantHeap's mutex also guards each tenantBalancer.balance.
	tenantHeap balanceHeap
}

type tenantBalancer struct {
	// folders lists the members of folderHeap in a fixed order.
	folders    []int
	balance    balance
	folderHeap balanceHeap
}

// balance is the difference between a size and its target.
type balance struct {
	id, heapIndex int32
	surplus       int64
	// scale divides surplus, so that a small folder is refilled before a large one.
	scale int64
}

func newBalancer(layout *layout, activeFolders []int, getFileCount func(folder int) int) *balancer {
	b := &balancer{layout: layout, folders: make([]*balance, len(layout.folders)), tenants: make([]tenantBalancer, layout.tenantCount)}
	for _, folder := range activeFolders {
		target := int64(layout.folders[folder].targetSize)
		b.folders[folder] = &balance{id: int32(folder), surplus: int64(getFileCount(folder)) - target, scale: target}
		tenant := &b.tenants[layout.folders[folder].tenant]
		tenant.balance.surplus += b.folders[folder].surplus
		tenant.folders = append(tenant.folders, folder)
		heap.Push(&tenant.folderHeap, b.folders[folder])
	}
	for index := range b.tenants {
		if tenant := &b.tenants[index]; tenant.folderHeap.Len() > 0 {
			tenant.balance.id, tenant.balance.scale = int32(index), 1
			heap.Push(&b.tenantHeap, &tenant.balance)
		}
	}
	return b
}

// reserveDestination returns the destination for a transaction on source. The caller passes it
// to finishMove. prefersOtherTenant is ignored if only one choice has a folder.
func (b *balancer) reserveDestination(source int, prefersOtherTenant bool) int {
	tenant := b.layout.folders[source].tenant
	if b.tenantHeap.Len() > 1 && (prefersOtherTenant || b.tenants[tenant].folderHeap.Len() == 1) {
		tenant = b.tenantHeap.reserveLowest(tenant)
	}
	return int(b.tenants[tenant].folderHeap.reserveLowest(int32(source)))
}

// finishMove removes the files from source after a commit, and otherwise cancels the reservation.
func (b *balancer) finishMove(source, destination int, isCommitted bool) {
	folder := destination
	if isCommitted {
		folder = source
	}
	tenant := &b.tenants[b.layout.folders[folder].tenant]
	tenant.folderHeap.addFiles(b.folders[folder], -movesPerTransaction)
	if b.layout.folders[source].tenant != b.layout.folders[destination].tenant {
		b.tenantHeap.addFiles(&tenant.balance, -movesPerTransaction)
	}
}

// correctSize adds fileCountDelta to folder and to its tenant.
func (b *balancer) correctSize(folder, fileCountDelta int) {
	tenant := &b.tenants[b.layout.folders[folder].tenant]
	tenant.folderHeap.addFiles(b.folders[folder], fileCountDelta)
	b.tenantHeap.addFiles(&tenant.balance, fileCountDelta)
}

// balanceHeap orders balances by ascending relative surplus. Its length is fixed after newBalancer.
type balanceHeap struct {
	mutex    sync.Mutex
	balances []*balance
}

// reserveLowest adds one transaction's files to the lowest balance other than excludedID.
func (h *balanceHeap) reserveLowest(excludedID int32) int32 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := 0
	if h.balances[0].id == excludedID {
		index = 1
		if h.Len() > 2 && h.Less(2, 1) {
			index = 2
		}
	}
	lowest := h.balances[index]
	lowest.surplus += movesPerTransaction
	heap.Fix(h, index)
	return lowest.id
}

func (h *balanceHeap) addFiles(changed *balance, fileCountDelta int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	changed.surplus += int64(fileCountDelta)
	heap.Fix(h, int(changed.heapIndex))
}

func (h *balanceHeap) Len() int { return len(h.balances) }

func (h *balanceHeap) Less(a, b int) bool {
	return h.balances[a].surplus*h.balances[b].scale < h.balances[b].surplus*h.balances[a].scale
}

func (h *balanceHeap) Swap(a, b int) {
	h.balances[a], h.balances[b] = h.balances[b], h.balances[a]
	h.balances[a].heapIndex, h.balances[b].heapIndex = int32(a), int32(b)
}

func (h *balanceHeap) Push(item any) {
	added := item.(*balance)
	added.heapIndex = int32(len(h.balances))
	h.balances = append(h.balances, added)
}

func (h *balanceHeap) Pop() any {
	last := h.balances[len(h.balances)-1]
	h.balances = h.balances[:len(h.balances)-1]
	return last
}
