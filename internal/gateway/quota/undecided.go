package quota

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
)

// lookupInterval is the minimum time between two lookups of one undecidedCommit.
const lookupInterval = 250 * time.Millisecond

// Commit identifies the record that a Reservation is for.
type Commit struct {
	ID       certifier.TransactionID
	Snapshot keyspace.Version
}

// undecidedCommit is the sends of one id that have ended with an unknown outcome. A record may still reach the log
// after any measurement, so growth stays unmeasured until the id is decided or snapshot is below the conflict floor.
type undecidedCommit struct {
	// growth and snapshot are the maxima of the sends, of which at most one commits.
	growth     object.Usage
	snapshot   keyspace.Version
	lookupTime time.Time
}

// retainGrowth replaces finishGrowth for a commit with an unknown outcome.
func (a *account) retainGrowth(commit Commit, growth object.Usage) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	earlier := a.undecided[commit.ID]
	retained := object.Usage{Bytes: max(growth.Bytes, earlier.growth.Bytes), ObjectCount: max(growth.ObjectCount, earlier.growth.ObjectCount)}
	a.undecided[commit.ID] = undecidedCommit{growth: retained, snapshot: max(commit.Snapshot, earlier.snapshot)}
	a.finished = a.finished.Add(growth).Add(earlier.growth).Subtract(retained)
	// The floor may have passed the snapshot during the send, and does not rise again on an idle cluster.
	a.checkedFloor = min(a.checkedFloor, a.undecided[commit.ID].snapshot)
}

// finishDecided ends the retention for id, which has a decision.
func (a *account) finishDecided(id certifier.TransactionID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.finished = a.finished.Add(a.undecided[id].growth)
	delete(a.undecided, id)
}

// finishExpired ends the retention for the commits that the certifier now refuses.
func (a *account) finishExpired(conflictFloor keyspace.Version) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if conflictFloor <= a.checkedFloor {
		return
	}
	a.checkedFloor = conflictFloor
	for id, commit := range a.undecided {
		if commit.snapshot < conflictFloor {
			a.finished = a.finished.Add(commit.growth)
			delete(a.undecided, id)
		}
	}
}

// claimLookup returns an undecided commit that no caller has looked up within lookupInterval.
func (a *account) claimLookup() (claimed Commit, isDue bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for id, commit := range a.undecided {
		if time.Since(commit.lookupTime) >= lookupInterval {
			commit.lookupTime = time.Now()
			a.undecided[id] = commit
			return Commit{ID: id, Snapshot: commit.snapshot}, true
		}
	}
	return Commit{}, false
}

// lookUpUndecided ends the retention for the commits of target that have a decision by now. It stops at the first without one.
func (e *Enforcer) lookUpUndecided(ctx context.Context, target *account) {
	for commit, isDue := target.claimLookup(); isDue; commit, isDue = target.claimLookup() {
		outcome, err := e.leader.LookupOutcome(ctx, commit.ID)
		if err != nil || !isDecision(outcome.Status) {
			if err == nil && commit.Snapshot >= e.leader.GetKnownVersion() {
				// The conflict floor never passes the newest version. Resolving the id instead would abort its resend.
				e.advanceVersion()
			}
			return
		}
		target.finishDecided(commit.ID)
	}
}

func isDecision(status certifier.Status) bool {
	return status == certifier.StatusCommitted || status == certifier.StatusAborted
}
