package sequencer

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

const (
	// A lease is charged leaseBytes, which covers its waiting call, and twice its request.
	leaseBytes = 16 << 10
	// A request is charged at least minRangeBytes for each range, which bounds the time of one scan of the queue.
	minRangeBytes = 512
	// leaseBytes also covers a growth of maxUnchargedBytes, so that a full table refuses no small extension.
	maxUnchargedBytes = leaseBytes / 4
	// Leases take the node's memory divided by leaseMemoryDivisor.
	leaseMemoryDivisor = 8
	maxLeaseTableBytes = 4096 * leaseBytes
	// Advancing the queue visits every lease, so it pauses for advancePauseFactor times its duration.
	advancePauseFactor = 7
)

// leaseTable drives the lease.RangeQueue and the lease.Folders of a leader. On any other voter it is empty, or soon expires.
type leaseTable struct {
	getVersion   func() keyspace.Version
	requestEntry func()
	memory       admission.Queue

	// queueMutex guards the fields through isAdvanceDue.
	queueMutex   sync.Mutex
	queue        lease.RangeQueue
	waits        map[lease.ID]*leaseWait
	advanceTimer *time.Timer
	// Until pauseEndTime, events only set isAdvanceDue.
	pauseEndTime time.Time
	isAdvanceDue bool

	// appendMutex guards the fields below. It is taken after queueMutex, and is never held during a scan of the queue.
	appendMutex sync.Mutex
	gate        lease.RangeGate
	// admittedIDs are the leases of admitted records that the queue has not ended yet.
	admittedIDs []lease.ID
	folders     folderLeases
	// entries has the entries in flight, and last the open one.
	entries []*entry
	// lastHolderAppend is appendOrder.appended of the latest entry that has ended a lease, or nil.
	lastHolderAppend chan struct{}
}

// leaseWait is shared by the calls that wait for one grant.
type leaseWait struct {
	reservation   admission.Ticket
	reservedBytes int64
	isGuarded     bool
	// done is closed when the lease is granted or has ended. The fields below are set only by a grant.
	done chan struct{}
	// waitForVersion returns a version that includes the records before the grant. It is equal within a group.
	waitForVersion func() keyspace.Version
	group          uint64
}

// newLeaseTable calls requestEntry when records are waiting for the next call of closeEntry.
func newLeaseTable(memoryBytes int64, getVersion func() keyspace.Version, requestEntry func()) *leaseTable {
	t := &leaseTable{getVersion: getVersion, requestEntry: requestEntry, waits: map[lease.ID]*leaseWait{}, entries: []*entry{newEntry(0)}}
	t.folders.capacity = int(memoryBytes / leaseMemoryDivisor / folderLeaseBytes)
	t.memory.Name, t.memory.Capacity = "range lease bytes", min(memoryBytes/leaseMemoryDivisor, maxLeaseTableBytes)
	return t
}

// addRequest returns nil if the principal has no room for the lease, or if a renewal cannot register it.
func (t *leaseTable) addRequest(message *sequencerpb.LeaseRequest) *leaseWait {
	request := decodeLeaseRequest(message)
	t.lockQueue()
	defer t.queueMutex.Unlock()
	wait := t.waits[request.ID]
	if message.IsRenewal && (wait != nil || len(request.Protected) == 0 || t.queue.HasEnded(request.ID)) {
		return wait
	}
	// A repeated request may add writes, so the largest one is charged.
	if byteCount := int64(leaseBytes + max(2*message.SizeVT(), minRangeBytes*request.CountRanges())); wait == nil || byteCount > wait.reservedBytes+maxUnchargedBytes {
		reservation, err := t.memory.TryAdmit(getLeaseFlow(&request), byteCount)
		if err != nil {
			return nil
		}
		if wait == nil {
			wait = &leaseWait{isGuarded: request.IsGuarded, done: make(chan struct{})}
		}
		t.memory.Release(wait.reservation)
		wait.reservation, wait.reservedBytes = reservation, byteCount
	}
	isNewWait := t.queue.AddRequest(request, time.Now().Add(leasePollTimeout))
	if isNewWait && wait.waitForVersion != nil {
		wait = &leaseWait{reservation: wait.reservation, reservedBytes: wait.reservedBytes, isGuarded: wait.isGuarded, done: make(chan struct{})}
	}
	if t.waits[request.ID] = wait; isNewWait {
		t.advanceQueue()
	}
	return wait
}

// getLeaseFlow separates the blocked records of a principal from its transactions, so that they leave room for those.
func getLeaseFlow(request *lease.RangeRequest) admission.Flow {
	if request.Kind == lease.KindRecord {
		return admission.NewClassFlow(request.Owner, "records")
	}
	return admission.NewClassFlow(request.Owner, "transactions")
}

func (t *leaseTable) hasLease(id lease.ID) bool {
	t.lockQueue()
	defer t.queueMutex.Unlock()
	return t.waits[id] != nil
}

func (t *leaseTable) renewLease(id lease.ID) {
	t.lockQueue()
	defer t.queueMutex.Unlock()
	t.queue.RenewLease(id, time.Now())
	t.advanceQueue()
}

// endLease only advances the queue for id 0.
func (t *leaseTable) endLease(id lease.ID) {
	t.lockQueue()
	defer t.queueMutex.Unlock()
	t.queue.EndLease(id, time.Now())
	t.advanceQueue()
}

// lockQueue locks queueMutex, and ends the leases of the records that were admitted since.
func (t *leaseTable) lockQueue() {
	t.queueMutex.Lock()
	t.appendMutex.Lock()
	ids := t.admittedIDs
	t.admittedIDs = nil
	t.appendMutex.Unlock()
	for _, id := range ids {
		t.queue.EndLease(id, time.Now())
	}
	if len(ids) > 0 {
		t.advanceQueue()
	}
}

// replaceGate returns the entries that the previous gate has admitted and that are still in flight.
func (t *leaseTable) replaceGate(gate lease.RangeGate) (earlierEntries []*entry) {
	t.appendMutex.Lock()
	defer t.appendMutex.Unlock()
	t.gate = gate
	for _, id := range t.admittedIDs {
		t.gate.RemoveHolder(id)
	}
	return slices.Clone(t.entries[:len(t.entries)-1])
}

// advanceQueue performs the effects of the preceding events. It requires queueMutex.
func (t *leaseTable) advanceQueue() {
	startTime := time.Now()
	if startTime.Before(t.pauseEndTime) {
		if t.endWaits(t.queue.TakeEnded()); !t.isAdvanceDue {
			t.isAdvanceDue = true
			t.scheduleAdvance(t.pauseEndTime)
		}
		return
	}
	effects := t.queue.Advance(startTime)
	t.endWaits(effects.Ended)
	if earlierEntries := t.replaceGate(t.queue.BuildGate()); len(effects.Granted) > 0 {
		t.announceGrants(effects, earlierEntries)
	}
	t.isAdvanceDue, t.pauseEndTime = false, time.Now().Add(min(advancePauseFactor*time.Since(startTime), lease.RenewalInterval))
	t.scheduleAdvance(effects.NextExpiry)
}

// scheduleAdvance replaces the timer by one for dueTime, or by none if that is zero.
func (t *leaseTable) scheduleAdvance(dueTime time.Time) {
	if t.advanceTimer != nil {
		t.advanceTimer.Stop()
	}
	if !dueTime.IsZero() {
		t.advanceTimer = time.AfterFunc(time.Until(dueTime), func() { t.endLease(0) })
	}
}

func (t *leaseTable) endWaits(ids []lease.ID) {
	for _, id := range ids {
		t.appendMutex.Lock()
		t.gate.RemoveHolder(id)
		t.appendMutex.Unlock()
		wait := t.waits[id]
		delete(t.waits, id)
		if t.memory.Release(wait.reservation); wait.waitForVersion == nil {
			close(wait.done)
		}
	}
}

func (t *leaseTable) announceGrants(effects lease.RangeEffects, earlierEntries []*entry) {
	group := rand.Uint64() | 1
	getSharedVersion := sync.OnceValue(t.getVersion)
	for _, id := range effects.Granted {
		if effects.HasGroup && t.waits[id].isGuarded {
			t.waits[id].group = group
		}
		t.waits[id].waitForVersion = func() keyspace.Version {
			for _, earlier := range earlierEntries {
				<-earlier.done
			}
			return getSharedVersion()
		}
		close(t.waits[id].done)
	}
}
