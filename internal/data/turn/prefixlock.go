package turn

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// MaxLockHold bounds the lifetime of a prefix lock, with its renewals. It is below the client's default timeout.
	MaxLockHold = 8 * time.Second
	// LockLease is the hold of a first attempt's prefix lock, and the extension of each renewal.
	LockLease = time.Second
	// MaxLockedPrefixCount bounds the prefixes of all locks of one principal.
	MaxLockedPrefixCount = 2048
)

// LockRequest describes a prefix lock.
type LockRequest struct {
	Ticket    Ticket
	Principal string
	Prefixes  []string
	Hold      time.Duration
	// Sequence orders the locks with an equal Hold. It is the same on all nodes.
	Sequence uint64
}

// hasPriorityOver is a total order, so holders cannot deadlock. A transaction requests a longer Hold after each conflict.
func (r *LockRequest) hasPriorityOver(other *LockRequest) bool {
	return cmp.Or(cmp.Compare(other.Hold, r.Hold), cmp.Compare(r.Sequence, other.Sequence), cmp.Compare(r.Ticket, other.Ticket)) < 0
}

// findCoveringPrefix returns a prefix of r that covers one of sortedKeys.
func (r *LockRequest) findCoveringPrefix(sortedKeys []string) (prefix string, isFound bool) {
	for _, prefix := range r.Prefixes {
		if index, _ := slices.BinarySearch(sortedKeys, prefix); index < len(sortedKeys) && keyspace.MatchesPrefix(sortedKeys[index], prefix) {
			return prefix, true
		}
	}
	return "", false
}

type prefixLock struct {
	LockRequest
	startTime, deadline time.Time
	expiryTimer         *time.Timer
	released            chan struct{}
}

// LockTable orders the commits of one gateway with the prefix locks of the whole cluster. A commit waits only for
// the locks that arrived before it, and a lock only for such commits. The zero value is ready for use.
type LockTable struct {
	mutex     sync.Mutex
	locks     map[Ticket]*prefixLock
	proposals map[*Proposal]struct{}
}

// Proposal is a commit from just before its record is proposed until its outcome is known.
type Proposal struct {
	sortedKeys    []string
	blockingLocks []*prefixLock
	// ended is nil until a lock waits for it.
	ended chan struct{}
}

// ProposalSet is the commits that a lock waits for.
type ProposalSet []chan struct{}

// WaitForEnd returns once all proposals of s or ctx have ended.
func (s ProposalSet) WaitForEnd(ctx context.Context) {
	for _, ended := range s {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}

// AddLock blocks later commits under the prefixes, and returns the earlier ones. It ignores a known ticket,
// and a request that would exceed MaxLockedPrefixCount.
func (t *LockTable) AddLock(request LockRequest) (earlierProposals ProposalSet, isAdded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	prefixCount := len(request.Prefixes)
	for _, lock := range t.locks {
		if lock.Principal == request.Principal {
			prefixCount += len(lock.Prefixes)
		}
	}
	if prefixCount > MaxLockedPrefixCount || t.locks[request.Ticket] != nil {
		return nil, false
	}
	if t.locks == nil {
		t.locks = map[Ticket]*prefixLock{}
	}
	now := time.Now()
	request.Hold = min(max(request.Hold, time.Millisecond), MaxLockHold)
	t.locks[request.Ticket] = &prefixLock{
		LockRequest: request, startTime: now, deadline: now.Add(request.Hold), released: make(chan struct{}),
		expiryTimer: time.AfterFunc(request.Hold, func() { t.ReleaseLock(request.Ticket) }),
	}
	for proposal := range t.proposals {
		if _, isCovered := request.findCoveringPrefix(proposal.sortedKeys); isCovered {
			if proposal.ended == nil {
				proposal.ended = make(chan struct{})
			}
			earlierProposals = append(earlierProposals, proposal.ended)
		}
	}
	return earlierProposals, true
}

// GetNextSequence returns a LockRequest.Sequence above those of all current locks.
func (t *LockTable) GetNextSequence() (sequence uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, lock := range t.locks {
		sequence = max(sequence, lock.Sequence+1)
	}
	return sequence
}

// HasLock reports whether ticket has a lock.
func (t *LockTable) HasLock(ticket Ticket) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.locks[ticket] != nil
}

// RenewLock makes a lock last for at least LockLease from now, within MaxLockHold. It ignores an unknown ticket.
func (t *LockTable) RenewLock(ticket Ticket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if lock := t.locks[ticket]; lock != nil {
		if lease := min(LockLease, MaxLockHold-time.Since(lock.startTime)); lease > max(time.Until(lock.deadline), 0) {
			lock.deadline = time.Now().Add(lease)
			lock.expiryTimer.Reset(lease)
		}
	}
}

// ReleaseLock ignores an unknown ticket.
func (t *LockTable) ReleaseLock(ticket Ticket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if lock := t.locks[ticket]; lock != nil {
		delete(t.locks, ticket)
		lock.expiryTimer.Stop()
		close(lock.released)
	}
}

// BeginProposal registers a commit that writes sortedKeys and has ticket, which may be 0. The caller must call EndProposal.
func (t *LockTable) BeginProposal(sortedKeys []string, ticket Ticket) *Proposal {
	proposal := &Proposal{sortedKeys: sortedKeys}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	own := t.locks[ticket]
	for _, lock := range t.locks {
		if _, isCovered := lock.findCoveringPrefix(sortedKeys); isCovered && (own == nil || lock.hasPriorityOver(&own.LockRequest)) {
			proposal.blockingLocks = append(proposal.blockingLocks, lock)
		}
	}
	if t.proposals == nil {
		t.proposals = map[*Proposal]struct{}{}
	}
	t.proposals[proposal] = struct{}{}
	return proposal
}

// EndProposal ignores a nil proposal.
func (t *LockTable) EndProposal(proposal *Proposal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.proposals, proposal); proposal != nil && proposal.ended != nil {
		close(proposal.ended)
	}
}

// IsBlocked reports whether WaitForLocks may wait.
func (p *Proposal) IsBlocked() bool { return len(p.blockingLocks) > 0 }

// WaitForLocks returns nil when the record may be proposed, or Overloaded once MaxHold has passed or ctx has ended.
func (p *Proposal) WaitForLocks(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, MaxHold)
	defer cancel()
	for _, lock := range p.blockingLocks {
		select {
		case <-lock.released:
		case <-ctx.Done():
			prefix, _ := lock.findCoveringPrefix(p.sortedKeys)
			return errcode.New(errcode.Overloaded, "a transaction has locked the prefix %q for at most %v; retry later", prefix, MaxLockHold)
		}
	}
	return nil
}
