package lease

import "container/heap"

// dueHeap is a heap.Interface of the queues by their dueTime.
type dueHeap []*folderQueue

func (h *dueHeap) Len() int { return len(*h) }

func (h *dueHeap) Less(i, j int) bool { return (*h)[i].dueTime.Before((*h)[j].dueTime) }

func (h *dueHeap) Swap(i, j int) {
	queues := *h
	queues[i], queues[j] = queues[j], queues[i]
	queues[i].heapIndex, queues[j].heapIndex = i, j
}

func (h *dueHeap) Push(element any) {
	queue := element.(*folderQueue)
	queue.heapIndex, *h = len(*h), append(*h, queue)
}

func (h *dueHeap) Pop() any {
	lastIndex := len(*h) - 1
	queue := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return queue
}

// updateDueTime requires a queue with a holder. It is due at the end of the protection if it holds a record, and else at the expiry.
func (f *Folders) updateDueTime(queue *folderQueue) {
	if queue.dueTime = queue.holder.grantTime.Add(queue.holder.Term); len(queue.held) > 0 {
		queue.dueTime = queue.holder.protectionEndTime
	}
	if queue.heapIndex < 0 {
		heap.Push(&f.due, queue)
	} else {
		heap.Fix(&f.due, queue.heapIndex)
	}
}
