package sequencer

import (
	"slices"
	"time"
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

// entry is the records that the leases have admitted to one log entry.
type entry struct {
	// The entry has the records that lease.Folders has numbered above startNumber, through endNumber.
	startNumber, endNumber uint64
	// startVersion is the version before the entry if no record in flight aborts. It is 0 while the entry is open.
	startVersion keyspace.Version
	// proposals end with the entry. Until it is closed, it has only those that folder leases have released.
	proposals []*proposal
	chains    []*chain
	order     appendOrder
	// done is closed once the entry is applied or lost.
	done chan struct{}
}

func newEntry(startNumber uint64) *entry {
	return &entry{startNumber: startNumber, done: make(chan struct{})}
}

func (t *leaseTable) getOpenEntry() *entry { return t.entries[len(t.entries)-1] }

// closeEntry passes proposals through the leases into the open entry, and returns that. The caller appends its chains in order,
// and then calls endEntry.
func (t *leaseTable) closeEntry(proposals []*proposal, leaderTime *sequencerpb.LeaderTime) *entry {
	t.appendMutex.Lock()
	defer t.appendMutex.Unlock()
	open, now, previousCount := t.getOpenEntry(), time.Now(), len(t.admittedIDs)
	folders, hasHolder := t.folders.getTable(), false
	admitReleased := func(firstIndex int) {
		for _, released := range open.proposals[firstIndex:] {
			if c := &released.chains[0]; released.meetsDeadline(leaderTime) && t.passRangeGate(released, c) {
				open.chains = append(open.chains, c)
			}
		}
	}
	admitReleased(0)
	for _, own := range proposals {
		if open.proposals = append(open.proposals, own); !own.meetsDeadline(leaderTime) {
			continue
		}
		for index := range own.chains {
			c := &own.chains[index]
			if c.status != certifier.StatusUnknown || !t.passRangeGate(own, c) {
				continue
			}
			if !folders.OfferRecord(&c.folders, now) {
				t.folders.holdChain(own, c)
				continue
			}
			open.chains, hasHolder = append(open.chains, c), hasHolder || c.folders.ID != 0
			firstIndex := len(open.proposals)
			t.applyFolderEffects()
			admitReleased(firstIndex)
		}
	}
	t.scheduleFolderAdvance()
	if open.startVersion = t.getVersion(); len(t.entries) > 1 {
		previous := t.entries[len(t.entries)-2]
		open.startVersion = previous.startVersion + open.startNumber - previous.startNumber
	}
	open.endNumber = folders.GetAdmittedCount()
	t.entries = append(t.entries, newEntry(open.endNumber))
	if open.order.predecessor = t.lastHolderAppend; hasHolder || len(t.admittedIDs) > previousCount {
		open.order.appended = make(chan struct{})
		t.lastHolderAppend = open.order.appended
	}
	if previousCount == 0 && len(t.admittedIDs) > 0 {
		go func() {
			t.lockQueue()
			t.queueMutex.Unlock()
		}()
	}
	return open
}

// meetsDeadline sets refusalTime if it returns false.
func (p *proposal) meetsDeadline(now *sequencerpb.LeaderTime) bool {
	if isPassed(p.appendDeadline, now) {
		p.refusalTime = now
	}
	return p.refusalTime == nil
}

// passRangeGate reports whether the range leases admit c, and otherwise sets its status. It requires appendMutex.
func (t *leaseTable) passRangeGate(own *proposal, c *chain) bool {
	if !t.gate.HasHolders() && c.rangeLeaseID == 0 {
		return true
	}
	isAdmitted := t.gate.AdmitRecord(c.rangeLeaseID, func(yield func(string) bool) {
		if !own.isResend {
			c.getFirstRecord().VisitWriteKeys(func(key []byte) bool { return yield(unsafe.String(unsafe.SliceData(key), len(key))) })
		}
	})
	if !isAdmitted {
		c.status = certifier.StatusBlocked
	} else if c.rangeLeaseID != 0 {
		t.admittedIDs = append(t.admittedIDs, c.rangeLeaseID)
	}
	return isAdmitted
}

// endEntry takes an entry that is applied, or lost with a nil result.
func (t *leaseTable) endEntry(ended *entry, result *certifier.Result) {
	ended.order.releaseSuccessors()
	close(ended.done)
	t.appendMutex.Lock()
	defer t.appendMutex.Unlock()
	index := slices.Index(t.entries, ended)
	if result != nil && result.Version != 0 {
		for _, later := range t.entries[index+1 : len(t.entries)-1] {
			later.startVersion = result.Version + later.startNumber - ended.endNumber
		}
	}
	t.entries = slices.Delete(t.entries, index, index+1)
}

// findEntry returns the last entry that has not ended and that begins at or before the record with number, or nil. It requires appendMutex.
func (t *leaseTable) findEntry(number uint64) *entry {
	for _, candidate := range slices.Backward(t.entries) {
		if candidate.startNumber < number {
			return candidate
		}
	}
	return nil
}

func (e *entry) encodeBody() []byte {
	runs := make([]certifier.Run, len(e.chains))
	for index, c := range e.chains {
		runs[index] = c.run
	}
	return certifier.EncodeRuns(runs...)
}

// endProposals distributes the result of the append. result is nil only with an error.
func (e *entry) endProposals(result *certifier.Result, err error) {
	if err == nil {
		outcomes := result.Outcomes
		for _, c := range e.chains {
			c.outcomes, outcomes = outcomes[:len(c.run.Records)], outcomes[len(c.run.Records):]
		}
	}
	for _, own := range e.proposals {
		if own.err = err; err == nil {
			own.version = result.Version
		}
		close(own.done)
	}
}
