package sequencer

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/rangelease"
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

// leaseTable drives the rangelease.Queue of a leader. On any other voter it is empty, or soon expires.
type leaseTable struct {
	getVersion func() keyspace.Version
	memory     admission.Queue

	// queueMutex guards the fields through isAdvanceDue.
	queueMutex   sync.Mutex
	queue        rangelease.Queue
	waits        map[rangelease.ID]*leaseWait
	advanceTimer *time.Timer
	// Until pauseEndTime, events only set isAdvanceDue.
	pauseEndTime time.Time
	isAdvanceDue bool

	// appendMutex guards the fields below. It is taken after queueMutex, and is never held during a scan of the queue.
	appendMutex sync.Mutex
	gate        rangelease.Gate
	// admittedIDs are the leases of admitted records that the queue has not ended yet.
	admittedIDs []rangelease.ID
	// appends has a channel for each entry in flight, which is closed at its end.
	appends []chan struct{}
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

func newLeaseTable(memoryBytes int64, getVersion func() keyspace.Version) *leaseTable {
	t := &leaseTable{getVersion: getVersion, waits: map[rangelease.ID]*leaseWait{}}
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
func getLeaseFlow(request *rangelease.Request) admission.Flow {
	if request.Kind == rangelease.KindRecord {
		return admission.NewClassFlow(request.Owner, "records")
	}
	return admission.NewClassFlow(request.Owner, "transactions")
}

func (t *leaseTable) hasLease(id rangelease.ID) bool {
	t.lockQueue()
	defer t.queueMutex.Unlock()
	return t.waits[id] != nil
}

func (t *leaseTable) renewLease(id rangelease.ID) {
	t.lockQueue()
	defer t.queueMutex.Unlock()
	t.queue.RenewLease(id, time.Now())
	t.advanceQueue()
}

// endLease only advances the queue for id 0.
func (t *leaseTable) endLease(id rangelease.ID) {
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

// beginAppend removes the blocked records from parts. The caller appends the others in order, and calls endAppend once they are applied or lost.
func (t *leaseTable) beginAppend(parts []*entryPart) (order *appendOrder, endAppend func()) {
	done := make(chan struct{})
	t.appendMutex.Lock()
	defer t.appendMutex.Unlock()
	order, t.appends = &appendOrder{predecessor: t.lastHolderAppend}, append(t.appends, done)
	previousCount := len(t.admittedIDs)
	for _, part := range parts {
		if t.gate.HasHolders() || len(part.order.GetLeaseIds()) > 0 {
			t.removeBlockedRecords(part)
		}
	}
	if len(t.admittedIDs) > previousCount {
		order.appended = make(chan struct{})
		if t.lastHolderAppend = order.appended; previousCount == 0 {
			go func() {
				t.lockQueue()
				t.queueMutex.Unlock()
			}()
		}
	}
	return order, func() {
		order.releaseSuccessors()
		close(done)
		t.appendMutex.Lock()
		defer t.appendMutex.Unlock()
		t.appends = slices.DeleteFunc(t.appends, func(other chan struct{}) bool { return other == done })
	}
}

// removeBlockedRecords requires appendMutex.
func (t *leaseTable) removeBlockedRecords(part *entryPart) {
	part.body, part.blockedIndexes = certifier.FilterRecords(part.body, func(index int, record certifier.EncodedRecord) bool {
		id, hasID := part.order.GetLeaseIds()[uint32(index)]
		isAdmitted := t.gate.AdmitRecord(rangelease.ID(id), func(yield func(string) bool) {
			if !part.isResend && (id != 0 || !hasID) {
				record.VisitWriteKeys(func(key []byte) bool { return yield(unsafe.String(unsafe.SliceData(key), len(key))) })
			}
		})
		if isAdmitted && id != 0 {
			t.admittedIDs = append(t.admittedIDs, rangelease.ID(id))
		}
		return isAdmitted
	})
}

// replaceGate returns the appends that the previous gate has admitted and that are still in flight.
func (t *leaseTable) replaceGate(gate rangelease.Gate) (earlierAppends []chan struct{}) {
	t.appendMutex.Lock()
	defer t.appendMutex.Unlock()
	t.gate = gate
	for _, id := range t.admittedIDs {
		t.gate.RemoveHolder(id)
	}
	return slices.Clone(t.appends)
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
	if earlierAppends := t.replaceGate(t.queue.BuildGate()); len(effects.Granted) > 0 {
		t.announceGrants(effects, earlierAppends)
	}
	t.isAdvanceDue, t.pauseEndTime = false, time.Now().Add(min(advancePauseFactor*time.Since(startTime), rangelease.RenewalInterval))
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

func (t *leaseTable) endWaits(ids []rangelease.ID) {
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

func (t *leaseTable) announceGrants(effects rangelease.Effects, earlierAppends []chan struct{}) {
	group := rand.Uint64() | 1
	getSharedVersion := sync.OnceValue(t.getVersion)
	for _, id := range effects.Granted {
		if effects.HasGroup && t.waits[id].isGuarded {
			t.waits[id].group = group
		}
		t.waits[id].waitForVersion = func() keyspace.Version {
			for _, done := range earlierAppends {
				<-done
			}
			return getSharedVersion()
		}
		close(t.waits[id].done)
	}
}
