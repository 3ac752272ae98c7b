package sequencer

import (
	"slices"
	"time"
	"unsafe"

	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

// entry is the records that the leases have admitted to one log entry.
type entry struct {
	// number is that of lease.Folders.
	number uint64
	// proposals end with the entry. Until it is closed, it has only those that folder leases have released.
	proposals []*proposal
	chains    []*chain
	order     appendOrder
	// done is closed once the entry is applied or lost.
	done chan struct{}
}

func newEntry(number uint64) *entry { return &entry{number: number, done: make(chan struct{})} }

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
	t.entries = append(t.entries, newEntry(folders.CloseEntry()+1))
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

// endEntry takes an entry that is applied or lost.
func (t *leaseTable) endEntry(ended *entry) {
	ended.order.releaseSuccessors()
	close(ended.done)
	t.appendMutex.Lock()
	defer t.appendMutex.Unlock()
	t.entries = slices.DeleteFunc(t.entries, func(other *entry) bool { return other == ended })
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
