package lease

import (
	"cmp"
	"container/heap"
	"slices"
	"sort"
	"time"
)

const (
	// MaxFolderTerm bounds the time from the grant of a folder lease to its expiry.
	MaxFolderTerm = 2 * time.Second
	// MaxFolderWaiterCount bounds the queue of one folder.
	MaxFolderWaiterCount = 2048
	// A folder is shared once sharedLeaseCount consecutive holders have not written into it. Its readers
	// do not conflict with each other, so only retries get its lease until a holder writes.
	sharedLeaseCount = 4
	// maxInitialInterval bounds the start value of meanInterval, because a queue often forms behind one stalled holder.
	maxInitialInterval = 50 * time.Millisecond
	// maxPredictedInterval bounds the predicted time of each waiter. Slower holders mostly come from a transient overload.
	maxPredictedInterval = 100 * time.Millisecond
	// The caches are direct-mapped. An entry that is overwritten early can cost one retry or one unused term.
	endedFolderSlotCount = 1 << 16
	folderSlotCount      = 1 << 14
)

// FolderHash identifies a folder. The hash must be secret, since folders that share one share their lease.
type FolderHash uint64

// FolderRequest asks for the lease of a folder. Repeating it changes only the times.
type FolderRequest struct {
	ID     ID
	Folder FolderHash
	// Owner identifies the principal that is charged for the entry.
	Owner uint64
	// Term is the time from the grant to the expiry. A waiter is dropped if its caller has been absent for that long.
	Term time.Duration
	// WaitEndTime is when the caller stops waiting for this request, and Deadline, unless it is zero, when it gives up.
	WaitEndTime, Deadline time.Time
	// IsRetry marks a transaction that has had a conflict. It goes before first attempts, and also gets a shared folder.
	IsRetry bool
}

// FolderState is the state of a FolderRequest.
type FolderState uint8

// The values are part of the wire format.
const (
	// FolderUnleased lets the transaction run without a lease: the folder is shared, the table is full, or the lease has ended.
	FolderUnleased FolderState = iota
	// FolderWaiting is a request in the queue.
	FolderWaiting
	// FolderGranted is the request of the holder.
	FolderGranted
	// FolderTooLate is a request whose grant would come after its deadline.
	FolderTooLate
	// FolderQueueFull is a request that has found MaxFolderWaiterCount others.
	FolderQueueFull
)

// FolderAnswer is the result of a FolderRequest.
type FolderAnswer struct {
	State FolderState
	// Position is 1 for the first waiter. It is also set for a refusal.
	Position int
	// Barrier is the number of the last admitted record that a holder's snapshot must include, or 0.
	Barrier uint64
}

// FolderEffects is what has changed since the previous call of TakeEffects.
type FolderEffects struct {
	// Woken lists the requests that have stopped waiting.
	Woken []ID
	// Released lists the held records that are now admitted, in their order.
	Released []*Record
}

type folderLease struct {
	FolderRequest
	queue *folderQueue
	// The fields below are set by the grant.
	grantTime, protectionEndTime time.Time
	barrier                      uint64
	// record is the holder's own while that is held.
	record *Record
}

// folderQueue exists while its folder has a holder.
type folderQueue struct {
	holder  *folderLease
	waiters []*folderLease
	held    []*Record
	// meanInterval is a moving average of the time from one grant to the next.
	meanInterval time.Duration
	// dueTime is the key of the queue in Folders.due.
	dueTime   time.Time
	heapIndex int
}

// endReason tells a late request or record what became of its lease.
type endReason uint8

const (
	endExpired endReason = iota
	endTooLate
	// endOrdered follows the lease's own record, or another that will abort it.
	endOrdered
)

type endedLease struct {
	id     ID
	folder FolderHash
	reason endReason
}

// folderSlot holds one value for the folder that has last used it.
type folderSlot struct {
	folder FolderHash
	value  uint64
}

type folderCache [folderSlotCount]folderSlot

func (c *folderCache) getValue(folder FolderHash) uint64 {
	if slot := c[folder%folderSlotCount]; slot.folder == folder {
		return slot.value
	}
	return 0
}

func (c *folderCache) setValue(folder FolderHash, value uint64) {
	c[folder%folderSlotCount] = folderSlot{folder, value}
}

// Folders holds the folder leases of one leader. After each event the caller takes the effects.
type Folders struct {
	capacity      int
	leases        map[ID]*folderLease
	queues        map[FolderHash]*folderQueue
	countsByOwner map[uint64]int
	due           dueHeap
	ended         [endedFolderSlotCount]endedLease
	// readerCounts has the consecutive holders that have not written, and lastWrites the number of the last record that does.
	readerCounts, lastWrites folderCache
	// admittedCount numbers the admitted records.
	admittedCount uint64
	// meanHold is a moving average of the time from a grant to the holder's record.
	meanHold time.Duration
	// heldBytes is the sum of Record.ByteCount over the held records.
	heldBytes int
	effects   FolderEffects
}

// NewFolders returns a table for capacity holders and waiters. An owner gets at most as many as remain free.
func NewFolders(capacity int) *Folders {
	return &Folders{capacity: capacity, leases: map[ID]*folderLease{}, queues: map[FolderHash]*folderQueue{}, countsByOwner: map[uint64]int{}}
}

// RequestLease adds request, or reports the state of an earlier one with its id.
func (f *Folders) RequestLease(request FolderRequest, now time.Time) FolderAnswer {
	if own := f.leases[request.ID]; own != nil {
		if own.queue.holder == own {
			return FolderAnswer{State: FolderGranted, Barrier: own.barrier}
		}
		if own.Deadline = request.Deadline; request.WaitEndTime.After(own.WaitEndTime) {
			own.WaitEndTime = request.WaitEndTime
		}
		return FolderAnswer{State: FolderWaiting, Position: slices.Index(own.queue.waiters, own) + 1}
	}
	if ended := f.getEndedSlot(request.ID); ended.id == request.ID && ended.reason == endTooLate {
		return FolderAnswer{State: FolderTooLate}
	} else if ended.id == request.ID || !request.IsRetry && f.readerCounts.getValue(request.Folder) >= sharedLeaseCount {
		return FolderAnswer{}
	}
	request.Term = min(request.Term, MaxFolderTerm)
	own, hasRoom := &folderLease{FolderRequest: request, queue: f.queues[request.Folder]}, f.countsByOwner[request.Owner] < f.capacity-len(f.leases)
	if own.queue != nil {
		return f.addWaiter(own, hasRoom, now)
	}
	if !hasRoom {
		return FolderAnswer{}
	}
	own.queue = &folderQueue{heapIndex: -1}
	f.queues[own.Folder] = own.queue
	f.addLease(own)
	f.grantLease(own, now)
	return FolderAnswer{State: FolderGranted, Barrier: own.barrier}
}

func (f *Folders) addWaiter(own *folderLease, hasRoom bool, now time.Time) FolderAnswer {
	queue := own.queue
	index := len(queue.waiters)
	if own.IsRetry {
		index = sort.Search(index, func(index int) bool { return !queue.waiters[index].IsRetry })
	}
	answer := FolderAnswer{State: FolderWaiting, Position: index + 1}
	switch wait := time.Duration(answer.Position) * min(queue.meanInterval, maxPredictedInterval); {
	case len(queue.waiters) >= MaxFolderWaiterCount || !hasRoom && len(queue.waiters) >= MaxFolderWaiterCount/2:
		answer.State = FolderQueueFull
	case !hasRoom:
		return FolderAnswer{}
	case index > 0 && own.missesDeadline(now.Add(wait+queue.meanInterval)):
		answer.State = FolderTooLate
	default:
		queue.waiters = slices.Insert(queue.waiters, index, own)
		f.addLease(own)
	}
	return answer
}

func (l *folderLease) missesDeadline(endTime time.Time) bool {
	return !l.Deadline.IsZero() && l.Deadline.Before(endTime)
}

func (f *Folders) getEndedSlot(id ID) *endedLease { return &f.ended[id%endedFolderSlotCount] }

func (f *Folders) addLease(own *folderLease) {
	f.leases[own.ID] = own
	f.countsByOwner[own.Owner]++
}

func (f *Folders) removeLease(own *folderLease, reason endReason) {
	delete(f.leases, own.ID)
	if f.countsByOwner[own.Owner]--; f.countsByOwner[own.Owner] == 0 {
		delete(f.countsByOwner, own.Owner)
	}
	if *f.getEndedSlot(own.ID) = (endedLease{own.ID, own.Folder, reason}); own.queue.holder != own {
		f.effects.Woken = append(f.effects.Woken, own.ID)
	}
}

func (f *Folders) grantLease(own *folderLease, now time.Time) {
	own.grantTime, own.protectionEndTime, own.barrier = now, now.Add(f.getProtection(own)), f.lastWrites.getValue(own.Folder)
	own.queue.holder = own
	f.updateDueTime(own.queue)
}

// ReleaseLease ends the lease id or the wait for it, also if its request is still on its way. isReader reports a
// holder that has finished without writing into its folder.
func (f *Folders) ReleaseLease(id ID, isReader bool, now time.Time) {
	switch own := f.leases[id]; {
	case own == nil:
		if slot := f.getEndedSlot(id); slot.id != id {
			*slot = endedLease{id: id}
		}
	case own.queue.holder != own:
		own.queue.waiters = slices.DeleteFunc(own.queue.waiters, func(waiter *folderLease) bool { return waiter == own })
		f.removeLease(own, endExpired)
	default:
		if isReader {
			f.countReader(own)
		}
		f.passFolders([]*folderLease{f.removeHolder(own, endExpired)}, now)
	}
}

// countReader releases the queue of holder's folder if that becomes shared.
func (f *Folders) countReader(holder *folderLease) {
	readerCount := f.readerCounts.getValue(holder.Folder) + 1
	if f.readerCounts.setValue(holder.Folder, readerCount); readerCount >= sharedLeaseCount {
		holder.queue.waiters = slices.DeleteFunc(holder.queue.waiters, func(waiter *folderLease) bool {
			if !waiter.IsRetry {
				f.removeLease(waiter, endExpired)
			}
			return !waiter.IsRetry
		})
	}
}

// passFolders follows removeHolder. It offers the records that the former holders have held, which may end further leases. Only
// then does it grant their folders again, so those records precede the next snapshots.
func (f *Folders) passFolders(formerHolders []*folderLease, now time.Time) {
	for index := 0; index < len(formerHolders); index++ {
		formerHolders = f.offerHeldRecords(formerHolders[index].queue, formerHolders, now)
	}
	for _, former := range formerHolders {
		f.grantNext(former, now)
	}
}

// removeHolder returns holder, for passFolders.
func (f *Folders) removeHolder(holder *folderLease, reason endReason) *folderLease {
	f.removeLease(holder, reason)
	holder.queue.holder = nil
	return holder
}

// grantNext gives the folder of previous to its first waiter that can still use it, or removes the queue.
func (f *Folders) grantNext(previous *folderLease, now time.Time) {
	queue, interval := previous.queue, now.Sub(previous.grantTime)
	queue.meanInterval = updateMean(cmp.Or(queue.meanInterval, min(interval, maxInitialInterval)), interval)
	for len(queue.waiters) > 0 {
		next := queue.waiters[0]
		queue.waiters[0], queue.waiters = nil, queue.waiters[1:]
		switch {
		case now.Sub(next.WaitEndTime) > next.Term:
			f.removeLease(next, endExpired)
		// The last waiter is granted in any case, since it takes the folder from nobody.
		case len(queue.waiters) > 0 && next.missesDeadline(now.Add(queue.meanInterval)):
			f.removeLease(next, endTooLate)
		default:
			f.grantLease(next, now)
			f.effects.Woken = append(f.effects.Woken, next.ID)
			return
		}
	}
	delete(f.queues, previous.Folder)
	heap.Remove(&f.due, queue.heapIndex)
}

func updateMean(mean, sample time.Duration) time.Duration { return mean + (sample-mean)/8 }

// Advance ends the protections and the leases that are over at now.
func (f *Folders) Advance(now time.Time) {
	for len(f.due) > 0 && !f.due[0].dueTime.After(now) {
		queue := f.due[0]
		if len(queue.held) == 0 {
			f.passFolders([]*folderLease{f.removeHolder(queue.holder, endExpired)}, now)
			continue
		}
		formerHolders := f.offerHeldRecords(queue, nil, now)
		if queue.holder != nil {
			f.updateDueTime(queue)
		}
		f.passFolders(formerHolders, now)
	}
}

// GetDueTime returns when Advance is due, or the zero time.
func (f *Folders) GetDueTime() time.Time {
	if len(f.due) == 0 {
		return time.Time{}
	}
	return f.due[0].dueTime
}

// TakeEffects returns the effects of the preceding events.
func (f *Folders) TakeEffects() (effects FolderEffects) {
	effects, f.effects = f.effects, FolderEffects{}
	return effects
}
